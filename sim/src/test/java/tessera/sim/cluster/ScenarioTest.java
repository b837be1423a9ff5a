package tessera.sim.cluster;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.time.Duration.ofSeconds;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static tessera.sim.cluster.Cluster.around;
import static tessera.sim.cluster.Cluster.carrying;
import static tessera.sim.cluster.Cluster.sentTo;

import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;
import tessera.cluster.api.ReadConsistency;
import tessera.cluster.env.LogMessage.Append;
import tessera.sim.world.SimulatedDisk.Backup;
import tessera.sim.world.Violation;
import tessera.sim.world.World;
import tessera.store.config.Limits;
import tessera.store.read.Snapshot;
import tessera.store.write.WriteOutcome;
import tessera.store.write.WriteOutcome.Saved;

/** Scripted runs, of which the last shows that the simulator sees a loss when there is one. */
class ScenarioTest {
  @AutoClose private final World world = new World(1);

  @Test
  void aWriteOnOneStandbyOutlivesThePrimary() {
    Cluster cluster = Cluster.running(world, Layout.of(4));
    Machine primary = cluster.primary();
    Machine behind = cluster.standbys().getFirst();
    cluster.network().drop(sentTo(behind).and(carrying(Append.class)));
    cluster.save("kettle");
    primary.cutPower();
    cluster.heal();

    cluster.awaitPrimaryOtherThan(primary);
    assertThat(cluster.holds(cluster.primary(), "kettle")).isTrue();
  }

  @Test
  void aPrimaryThatIsCutOffStopsServing() {
    Cluster cluster = Cluster.running(world, Layout.of(3));
    Machine former = cluster.primary();
    cluster.network().hold(around(former));
    cluster.awaitPrimaryOtherThan(former);
    cluster.save("kettle");

    cluster.runFor(cluster.layout().limits().maxLag());
    assertThat(former.isServing()).isFalse();
    cluster.heal();
    cluster.awaitHealthy();
    assertThat(cluster.holds(former, "kettle")).isTrue();
  }

  @Test
  void aReaderThatNeverLeavesHoldsNoMoreThanThePinnedBytesLimit() {
    long limitBytes = 256 << 10;
    Limits limits = new Limits(ofSeconds(5), ofSeconds(3), Duration.ofHours(1), limitBytes, 1);
    Cluster cluster = Cluster.running(world, Layout.of(5).with(limits));
    try (Snapshot pin = cluster.read(cluster.replicas().getFirst(), ReadConsistency.NEWEST)) {
      for (int i = 0; i < 3_000; i++) {
        // A put that changes nothing would retire nothing.
        String title = i % 2 == 0 ? "red" : "tan";
        byte[] update =
            "{\"put\":{\"id\":\"kettle\",\"title\":\"%s\"}}".formatted(title).getBytes(UTF_8);
        WriteOutcome outcome =
            cluster.await(cluster.primary().call(service -> service.write(update, null)));
        assertThat(outcome).isInstanceOf(Saved.class);
        cluster.runFor(Duration.ofMillis(20));
        assertThat(cluster.machines())
            .allSatisfy(each -> assertThat(each.disk().usedBytes()).isLessThan(2 * limitBytes));
      }
      assertThat(pin.isRevoked()).isTrue();
    }
  }

  @Test
  void twoOldDisksInOnePairAreOutsideTheFaultModelAndAreCaught() {
    Cluster cluster = Cluster.running(world, Layout.of(2));
    List<Machine> machines = cluster.machines();
    List<Backup> backups = machines.stream().map(Machine::backup).toList();
    cluster.save("kettle");
    for (int i = 0; i < machines.size(); i++) {
      machines.get(i).rollBack(backups.get(i));
    }
    machines.forEach(Machine::start);

    assertThatThrownBy(() -> cluster.runFor(ofSeconds(20)))
        .isInstanceOf(Violation.class)
        .hasMessageContaining("committed");
  }
}
