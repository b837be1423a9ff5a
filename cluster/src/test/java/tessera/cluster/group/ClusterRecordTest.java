package tessera.cluster.group;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import org.junit.jupiter.api.Test;
import tessera.store.config.Config;
import tessera.store.config.Formats;
import tessera.store.config.Limits;
import tessera.store.id.GroupId;

class ClusterRecordTest {
  private static final Formats OLD = new Formats(2, Formats.SECOND_LOG, 5, 2);
  private static final Config CONFIG = new Config("", Limits.DEFAULT);
  private static final Member NODE = new Member("n", 1, 1, "n:1", "n:2", "");
  private static final Roster LISTED =
      Roster.INITIAL.claimedBy(NODE).with(new Group(NODE, List.of(NODE)));

  @Test
  void anOldLogsGroupUnderThisReleasesInitWasWrittenWithoutEvidence() {
    assertThat(new ClusterRecord(1, CONFIG, LISTED).wasRewrittenByAnOldNode(OLD)).isTrue();
  }

  @Test
  void anOldBackupThatIsClonedIntoPartitionsIsNotTakenForThat() {
    ClusterRecord clone = new ClusterRecord(1, CONFIG, LISTED).forGroup(new GroupId(0, 2));
    assertThat(clone.forAllGroups()).noneMatch(record -> record.wasRewrittenByAnOldNode(OLD));
  }

  @Test
  void anUpgradeIsNotTakenForThat() {
    assertThat(new ClusterRecord(1, CONFIG.withFormats(OLD), LISTED).wasRewrittenByAnOldNode(OLD))
        .isFalse();
    assertThat(new ClusterRecord(1, CONFIG, LISTED).wasRewrittenByAnOldNode(Formats.PREVIOUS))
        .isFalse();
    assertThat(new ClusterRecord(1, CONFIG, LISTED.underLease()).wasRewrittenByAnOldNode(OLD))
        .isFalse();
  }
}
