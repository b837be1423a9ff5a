package tessera.sim.scenario;

import static java.time.Duration.ofSeconds;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static tessera.sim.cluster.Cluster.carrying;
import static tessera.sim.cluster.Cluster.sentTo;

import java.util.List;
import org.junit.jupiter.api.Test;
import tessera.cluster.api.BackupService.Started;
import tessera.cluster.env.Message.HoldBackup;
import tessera.sim.cluster.Machine;
import tessera.store.id.Token;
import tessera.store.part.Blob;

/** A backup of several partitions is of one round. */
class JointBackupTest extends PartitionScenario {
  @Test
  void aPartitionThatIsAskedLateGivesTheRoundThatTheKeysAreOf() {
    start();
    Token before = save(put(A, 1));
    var asks = hold(carrying(HoldBackup.class).and(sentTo(firstPartition())));
    var backup = p.call(service -> service.backups().start());
    cluster.await("the partition is asked", () -> asks.caught() > 0);
    save(put(A2, 1), put(B, 1));
    asks.lift();

    assertThat(cluster.await(backup).contents().snapshot()).isEqualTo(before);
    assertThat(backup.join().contents().listings()).as("the backup's listings").isEqualTo(2);
  }

  @Test
  void aPartitionThatLacksAnAcknowledgedWriteIsWaitedFor() {
    start();
    var rounds = drop(roundsTo(builder));
    save(put(A, 1));
    var backup = builder.call(service -> service.backups().start());
    cluster.runFor(ofSeconds(2));
    rounds.lift();

    assertThat(cluster.await(backup).contents().listings()).isEqualTo(2);
  }

  @Test
  void aDeadNodeIsPassedOverAndADeadPartitionIsNamed() {
    start();
    cluster.runFor(ofSeconds(3));
    cluster.partition(0).standbys().forEach(Machine::cutPower);
    p.service().backups().end(begin().id());

    builder.cutPower();
    // More than the others hold at a time, so each must have been let go.
    for (int i = 0; i < 7; i++) {
      assertThatThrownBy(this::begin).hasMessageContaining("no node of partition 0");
    }
  }

  @Test
  void allImagesAreHeldWhileAnyIsReadThroughAnyNode() {
    start();
    Started backup = begin();
    List<Blob> files = backup.contents().image().blobs();
    for (int i = 0; i < 3; i++) {
      cluster.runFor(ofSeconds(30));
      assertThat(read(backup, files.getLast())).hasSize(8);
    }
    assertThat(read(backup, files.getFirst())).hasSize(8);

    cluster.runFor(ofSeconds(75));
    assertThatThrownBy(() -> read(backup, files.getFirst())).hasMessageContaining("left unread");
  }

  private Started begin() {
    return cluster.await(p.call(service -> service.backups().start()));
  }

  private byte[] read(Started backup, Blob file) {
    return cluster.await(
        builder.call(service -> service.backups().read(backup.id(), file.name(), 0, 8, false)));
  }

  private Machine[] firstPartition() {
    return cluster.partition(0).machines().toArray(Machine[]::new);
  }
}
