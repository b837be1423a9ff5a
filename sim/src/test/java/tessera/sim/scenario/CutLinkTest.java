package tessera.sim.scenario;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.time.Duration.ofMillis;
import static java.time.Duration.ofSeconds;
import static org.assertj.core.api.Assertions.assertThat;
import static tessera.sim.cluster.Cluster.sentBy;
import static tessera.sim.cluster.Cluster.sentTo;

import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.Predicate;
import org.junit.jupiter.api.Test;
import tessera.cluster.api.Caller;
import tessera.cluster.env.LinkMessage.Via;
import tessera.cluster.env.WriteMessage.Forward;
import tessera.index.Refusal.Code;
import tessera.sim.world.SimulatedNetwork.Packet;
import tessera.store.env.Loop.Lane;
import tessera.store.write.WriteOutcome.Saved;

/** Only the link between the primary and one standby fails. */
class CutLinkTest extends Scenario {
  @Test
  void writesGoByWayOfAnotherNodeUntilItHeals() {
    cut();
    var outcome = cluster.put(s1, W);
    cluster.runFor(ofMillis(500));

    assertThat(outcome).isCompletedWithValueMatching(Saved.class::isInstance);
    var settled = s1.call(node -> node.settle(W));
    assertThat(cluster.await(settled)).isEqualTo(outcome.join());
    assertThat(cluster.await(cluster.setLimits(s1, limits()))).isInstanceOf(Saved.class);

    recover();
    var relayed = watch(relayedWrites());
    assertThat(cluster.await(cluster.put(s1, "next"))).isInstanceOf(Saved.class);
    assertThat(relayed).isEmpty();
  }

  @Test
  void aRelayedWriteWhoseClientHasLeftIsNotApplied() {
    cut();
    var hasLeft = new AtomicBoolean();
    Caller client =
        (waiting, gone) -> {
          if (hasLeft.get()) {
            gone.accept(Code.UNAVAILABLE.because("the client has left"));
          } else {
            waiting.run();
          }
        };
    var link = hold(relayedWrites());
    var _ = s1.call(node -> node.write(line("{'put':{'id':'w'}}"), null, client));
    cluster.await("it is on its way", () -> link.caught() > 0);
    hasLeft.set(true);
    link.lift();

    assertRecoversWithout(W);
  }

  @Test
  void aSlowBatchWithAFilterIsAwaited() {
    cut();
    for (int i = 0; i < 10; i++) {
      saveBatch();
    }
    cluster.runFor(ofSeconds(5));
    p.loop().stall(Lane.MERGE);
    byte[] rename = line("{'patch_where':{'id':{'exists':true}},'set':{'title':'renamed'}}");
    var outcome = s1.call(node -> node.write(rename, null));
    cluster.runFor(ofSeconds(25));
    assertThat(outcome).isNotDone();
    p.loop().unstall(Lane.MERGE);

    assertThat(cluster.await(outcome)).isInstanceOf(Saved.class);
  }

  void start() {
    start(3);
  }

  Predicate<Packet> relayedWrites() {
    return packet ->
        packet.message() instanceof Via via && via.passed().message() instanceof Forward;
  }

  private void cut() {
    start();
    drop(sentBy(s1).and(sentTo(p)).or(sentBy(p).and(sentTo(s1))));
    cluster.runFor(ofSeconds(10));
    assertThat(cluster.primary()).isEqualTo(p);
  }

  private static byte[] line(String quoted) {
    return quoted.replace('\'', '"').getBytes(UTF_8);
  }
}
