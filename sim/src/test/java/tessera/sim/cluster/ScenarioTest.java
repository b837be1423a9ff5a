package tessera.sim.cluster;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static tessera.sim.cluster.Cluster.around;
import static tessera.sim.cluster.Cluster.carrying;
import static tessera.sim.cluster.Cluster.sentTo;

import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;
import tessera.cluster.env.Message.Append;
import tessera.sim.world.SimulatedDisk.Backup;
import tessera.sim.world.Violation;
import tessera.sim.world.World;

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
  void twoOldDisksInOnePairAreOutsideTheFaultModelAndAreCaught() {
    Cluster cluster = Cluster.running(world, Layout.of(2));
    List<Machine> machines = cluster.machines();
    List<Backup> backups = machines.stream().map(Machine::backup).toList();
    cluster.save("kettle");
    for (int i = 0; i < machines.size(); i++) {
      machines.get(i).rollBack(backups.get(i));
    }
    machines.forEach(Machine::start);

    assertThatThrownBy(() -> cluster.runFor(Duration.ofSeconds(20)))
        .isInstanceOf(Violation.class)
        .hasMessageContaining("committed");
  }
}
