package tessera.sim.scenario;

import static java.time.Duration.ofMinutes;
import static java.time.Duration.ofSeconds;
import static org.assertj.core.api.Assertions.assertThat;
import static tessera.sim.cluster.Cluster.carrying;

import java.util.List;
import org.junit.jupiter.api.Test;
import tessera.cluster.env.RoundMessage.Deliver;
import tessera.index.Refusal.Code;
import tessera.sim.cluster.Layout;
import tessera.sim.cluster.Machine;
import tessera.sim.world.SimulatedNetwork.Packet;
import tessera.store.write.WriteOutcome.Saved;

/** What the primary takes while the first partition is down, under a long lag limit. */
class AbsentPartitionTest extends PartitionScenario {
  private static final String COLOUR = "{\"colour\": {\"type\": \"keyword\"}}";

  @Override
  void start() {
    Layout layout = Layout.of(2).withPartitions(2);
    start(layout.with(layout.limits().withMaxLag(ofMinutes(10))));
    cluster.partition(0).machines().forEach(Machine::kill);
  }

  @Test
  void thousandsOfRoundsGoOnAndAreDeliveredInPieces() {
    start();
    for (int i = 0; i < 4200; i++) {
      assertThat(cluster.await(write(put(B, i)))).as("batch %d", i).isInstanceOf(Saved.class);
    }
    List<Packet> deliveries = watch(carrying(Deliver.class));
    recover();

    save(put(A, 1), put(B, 1));
    assertThat(deliveries).allMatch(each -> ((Deliver) each.message()).rounds().size() <= 512);
  }

  @Test
  void changesOfTheConfigurationStopNoWrite() {
    start();
    for (int i = 0; i < 20; i++) {
      assertThat(cluster.await(cluster.setLimits(p, limits()))).isInstanceOf(Saved.class);
    }
    save(put(B, 1));
    recover();
    save(put(A, 1));
  }

  @Test
  void aChangeOfTheSchemaIsRefusedUntilEachPartitionHasToldItsRoom() {
    start();
    takeOver(s1);
    cluster.runFor(ofSeconds(1));

    assertThat(refusalOf(cluster.await(cluster.addFields(s1, COLOUR)))).isEqualTo(Code.UNAVAILABLE);
    recover();
    assertThat(cluster.await(cluster.addFields(s1, COLOUR))).isInstanceOf(Saved.class);
  }
}
