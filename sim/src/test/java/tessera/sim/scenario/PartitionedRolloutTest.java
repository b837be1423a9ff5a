package tessera.sim.scenario;

import static java.time.Duration.ofMinutes;
import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import org.junit.jupiter.api.Test;
import tessera.sim.cluster.Machine;
import tessera.store.config.Formats;

/** The formats are the whole cluster's, so every node of every group must read them. */
class PartitionedRolloutTest extends PartitionScenario {
  private static final Formats OLD = Formats.Range.THIS_RELEASE.newest();
  private static final Formats NEW =
      new Formats(OLD.wire(), OLD.log(), OLD.segment(), OLD.analysis() + 1);

  @Test
  void theFormatsWaitForEveryNodeOfEveryPartition() {
    start();
    save(put(A, 1), put(B, 1));
    Machine last = groupOf(B).machines().getLast();
    cluster.machines().stream().filter(each -> !each.equals(last)).forEach(this::upgrade);
    assertThat(formatsAfterAWhile()).as("the formats, with one old node").containsExactly(OLD);

    cluster.await(last.stop());
    assertThat(formatsAfterAWhile()).as("the formats, with that one stopped").containsExactly(OLD);

    last.start();
    upgrade(last);
    assertThat(formatsAfterAWhile()).containsExactly(NEW);
    save(put(A, 2), put(B, 2));
  }

  private void upgrade(Machine machine) {
    cluster.await(machine.stop());
    machine.install(new Formats.Range(Formats.Range.THIS_RELEASE.oldest(), NEW));
    machine.start();
    cluster.awaitHealthy();
  }

  private List<Formats> formatsAfterAWhile() {
    cluster.runFor(ofMinutes(2));
    return cluster.running().stream()
        .map(each -> each.store().config().orElseThrow().formats())
        .distinct()
        .toList();
  }
}
