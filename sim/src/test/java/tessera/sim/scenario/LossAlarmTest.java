package tessera.sim.scenario;

import static org.assertj.core.api.Assertions.assertThat;
import static tessera.sim.cluster.Cluster.around;

import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import tessera.sim.cluster.Machine;

/**
 * A restore gives up all writes since the backup, so the log asks for one only after a real loss.
 */
class LossAlarmTest extends PartitionScenario {
  private final List<String> alarms = new ArrayList<>();

  @BeforeEach
  void listen() {
    start();
    save(put(A, 1), put(B, 1));
    world.traceTo(
        line -> {
          if (line.contains("from a backup")) {
            alarms.add(line);
          }
        });
  }

  @Test
  void aReplacedPrimaryThatHearsABuilderFirstRaisesNone() {
    cutFromCoordinator(p);
    drop(around(p).and(around(s1, s2)));
    var fromThePartitions = drop(around(p));
    cluster.runFor(A_WHILE);
    save(put(A, 2));
    fromThePartitions.lift();
    cluster.runFor(A_WHILE);

    assertThat(alarms).isEmpty();
  }

  @Test
  void aPartitionThatReturnsWithOnlyOldDisksRaisesOne() {
    List<Machine> nodes = groupOf(A).machines();
    var disks = nodes.stream().map(Machine::backup).toList();
    for (int stock = 2; stock < 6; stock++) {
      save(put(A, stock));
      cluster.runFor(A_MOMENT);
    }
    cluster.checkOnlySeqs();
    agreeInThePrimarysPlace();

    for (int i = 0; i < nodes.size(); i++) {
      nodes.get(i).rollBack(disks.get(i));
    }
    nodes.forEach(Machine::start);

    cluster.await("an alarm", () -> !alarms.isEmpty());
    assertThat(alarms.getFirst()).contains("Partition 0 is at round");
  }
}
