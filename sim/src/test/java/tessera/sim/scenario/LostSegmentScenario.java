package tessera.sim.scenario;

import static java.time.Duration.ofSeconds;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static tessera.sim.cluster.Cluster.around;
import static tessera.sim.cluster.Cluster.carrying;
import static tessera.sim.cluster.Cluster.sentBy;
import static tessera.sim.cluster.Cluster.sentTo;

import java.util.List;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.Set;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import tessera.cluster.api.ReadConsistency;
import tessera.cluster.env.Message;
import tessera.index.Refusal.Code;
import tessera.sim.cluster.Layout;
import tessera.sim.cluster.Machine;
import tessera.sim.world.SimulatedDisk.Backup;
import tessera.store.config.Formats;
import tessera.store.id.Token;
import tessera.store.read.Snapshot;
import tessera.store.read.StorageReport;
import tessera.store.write.WriteOutcome.Refused;
import tessera.store.write.WriteOutcome.Saved;

/** A run in which every node of the first partition may lose one segment. */
abstract class LostSegmentScenario extends PartitionScenario {
  record LostSegment(String name, long listingsLeft) {}

  LostSegment loseASegment() {
    while (segmentFiles().isEmpty()) {
      writeFor(ofSeconds(1));
    }
    cluster.runFor(A_WHILE);
    saveBatch();
    cluster.awaitHealthy();
    StorageReport.Segment lost = segmentFiles().getFirst();
    long left = listings() - lost.listings();
    cluster.checkOnlySeqs();
    for (Machine machine : groupOf(A).machines()) {
      machine.kill();
      machine.disk().delete(lost.name());
      machine.start();
    }
    cluster.runFor(A_WHILE);
    return new LostSegment(lost.name(), left);
  }

  private List<StorageReport.Segment> segmentFiles() {
    return builder.store().storage().segments().stream()
        .filter(segment -> builder.disk().list().contains(segment.name()))
        .toList();
  }

  private long listings() {
    return Stream.of(A, B).mapToLong(id -> groupOf(id).leader().store().stats().listings()).sum();
  }

  void assertGoesOnWith(long listings) {
    cluster.awaitHealthy();
    assertThat(listings()).as("the listings").isEqualTo(listings);
    Token later = save(put(A, 1), put(B, 1));
    cluster.machines().forEach(Machine::cutPower);
    recover();
    assertEveryNode(later, Optional.empty());
  }

  void assertEveryNode(Token token, Optional<Code> verdict) {
    cluster.runFor(A_MOMENT);
    assertThat(cluster.machines())
        .allSatisfy(
            each ->
                assertThat(refusalOf(each, after(token)))
                    .as("the verdict on %s", token)
                    .isEqualTo(verdict));
  }
}
