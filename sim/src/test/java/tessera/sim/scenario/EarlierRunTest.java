package tessera.sim.scenario;

import static java.time.Duration.ofSeconds;
import static org.assertj.core.api.Assertions.assertThat;
import static tessera.sim.cluster.Cluster.around;

import org.junit.jupiter.api.Test;
import tessera.cluster.env.DirectoryMessage;
import tessera.cluster.env.Network.Envelope;
import tessera.cluster.env.RoundMessage;
import tessera.cluster.group.Member;
import tessera.sim.cluster.Cluster;
import tessera.sim.cluster.Layout;
import tessera.sim.cluster.Machine;
import tessera.store.config.Formats;
import tessera.store.round.PartitionReport;
import tessera.store.write.WriteOutcome.Saved;

/** Messages that outlive the process that sent them. */
class EarlierRunTest extends Scenario {
  @Test
  void aBuildersAnswerToAnEarlierRunOfThePrimaryStopsNoWrites() {
    cluster = Cluster.running(world, Layout.of(3).withPartitions(2));
    cluster.save("first");
    Machine builder = cluster.partition(0).leader();
    var late =
        new Envelope(
            builder.store().identity().clusterId(),
            builder.self().orElseThrow(),
            builder.store().identity().promised(),
            new RoundMessage.Progress(Long.MAX_VALUE, PartitionReport.NONE, true));
    cluster.network().from(builder.name()).send(cluster.primary().name(), late);
    cluster.runFor(ofSeconds(1));

    for (int i = 0; i < 10; i++) {
      assertThat(cluster.await(cluster.put(cluster.primary(), "k" + i)))
          .as("a write after the late answer")
          .isInstanceOf(Saved.class);
    }
  }

  @Test
  void aPrimaryThatOnlySeemedReplacedBecomesAStandby() {
    cluster = Cluster.running(world, Layout.of(3));
    Machine former = cluster.primary();
    Member run = former.self().orElseThrow();
    var store = former.store();
    var earlier =
        new Member(
            run.name(),
            1,
            store.identity().diskId(),
            run.peer(),
            run.http(),
            run.zone(),
            run.group());
    var late =
        new Envelope(
            store.identity().clusterId(),
            earlier,
            store.identity().promised(),
            new DirectoryMessage.LeaderReply(),
            Formats.WIRE,
            null,
            null);
    cluster.network().drop(around(former).and(packet -> !packet.message().equals(late.message())));
    for (Machine standby : cluster.standbys()) {
      cluster.network().from(run.peer()).send(standby.self().orElseThrow().peer(), late);
    }
    cluster.awaitPrimaryOtherThan(former);

    cluster.heal();
    cluster.runFor(ofSeconds(5));
    for (int i = 0; i < 10; i++) {
      assertThat(cluster.standbys()).contains(former);
      cluster.runFor(ofSeconds(1));
    }
  }
}
