package tessera.cluster.group;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.Optional;
import org.junit.jupiter.api.Test;
import tessera.store.config.Config;
import tessera.store.config.Formats;
import tessera.store.config.Limits;
import tessera.store.id.Epoch;
import tessera.store.id.GroupId;

class ClusterRecordTest {
  private static final Formats OLD = new Formats(2, Formats.SECOND_LOG, 5, 2);
  private static final Config CONFIG = new Config("", Limits.DEFAULT);
  private static final Member NODE = new Member("n", 1, 1, "n:1", "n:2", "");
  private static final Roster LISTED =
      Roster.INITIAL.claimedBy(NODE).with(new Group(NODE, List.of(NODE)));

  private static ClusterRecord madeWith(Formats formats, Roster roster) {
    return new ClusterRecord(1, CONFIG.withFormats(formats), roster);
  }

  private static boolean isRewritten(ClusterRecord record, int version) {
    return record.wasRewrittenByAnOldNode(version, Optional.of(OLD));
  }

  @Test
  void anOldLogsGroupUnderALaterReleasesInitWasWrittenWithoutEvidence() {
    assertThat(isRewritten(new ClusterRecord(1, CONFIG, LISTED), 2)).isTrue();
    assertThat(isRewritten(madeWith(Formats.LEAST_WRITTEN, LISTED), 2)).isTrue();
  }

  @Test
  void soWasARosterWithMoreChangesThanItsRecord() {
    assertThat(madeWith(OLD, LISTED).wasRewrittenByAnOldNode(1, Optional.empty())).isTrue();
    assertThat(isRewritten(madeWith(OLD, LISTED.claimedBy(NODE)), 2)).isTrue();
  }

  @Test
  void anOldNodeGainsNothingByWritingItAgainAndAgain() {
    ClusterRecord again = madeWith(OLD, LISTED).lost().with(LISTED);
    assertThat(again.wasRewrittenByAnOldNode(99, Optional.empty())).isTrue();
  }

  @Test
  void anOldBackupThatIsClonedIntoPartitionsIsNotTakenForThat() {
    ClusterRecord clone = new ClusterRecord(1, CONFIG, LISTED).forGroup(new GroupId(0, 2));
    assertThat(clone.forAllGroups()).noneMatch(record -> isRewritten(record, 0));
  }

  @Test
  void norIsACloneOfThisRelease() {
    Roster restored = Roster.restored(new Epoch(7), "n", 1);
    assertThat(isRewritten(new ClusterRecord(1, CONFIG, restored), 0)).isFalse();
    assertThat(isRewritten(new ClusterRecord(1, CONFIG, restored.claimedBy(NODE)), 1)).isFalse();
  }

  @Test
  void anUpgradeIsNotTakenForThat() {
    assertThat(isRewritten(madeWith(OLD, LISTED), 2)).isFalse();
    assertThat(isRewritten(madeWith(OLD, Roster.restored(new Epoch(7), "n", 1)), 0)).isFalse();
    assertThat(
            madeWith(Formats.LEAST_WRITTEN, LISTED)
                .wasRewrittenByAnOldNode(2, Optional.of(Formats.LEAST_WRITTEN)))
        .isFalse();
    assertThat(isRewritten(new ClusterRecord(1, CONFIG, LISTED.underLease()), 1)).isFalse();
  }
}
