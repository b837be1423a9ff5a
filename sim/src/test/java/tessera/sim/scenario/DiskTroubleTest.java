package tessera.sim.scenario;

import static java.time.Duration.ofSeconds;
import static org.assertj.core.api.Assertions.assertThat;
import static tessera.sim.cluster.Cluster.carrying;
import static tessera.sim.cluster.Cluster.sentBy;

import java.util.List;
import org.junit.jupiter.api.Test;
import tessera.cluster.env.FileMessage.AskFileList;
import tessera.sim.cluster.Machine;
import tessera.sim.world.SimulatedNetwork.Packet;
import tessera.store.env.Loop.Lane;

/** One node's bad disk is no other node's problem. */
class DiskTroubleTest extends Scenario {
  @Test
  void aPrimaryWhoseSyncHangsIsReplaced() {
    start(4);
    p.loop().stall(Lane.SYNC);
    log(W);

    cluster.await(
        "another node leads", () -> roster().primary().filter(it -> !p.is(it)).isPresent());
    p.loop().unstall(Lane.SYNC);
    assertRecoversWith(W);
  }

  @Test
  void aStandbyWithAFullDiskDoesNotTakeOver() {
    start(4);
    Machine favourite = s1.name().compareTo(s2.name()) < 0 ? s1 : s2;
    favourite.disk().fill(0);
    cluster.runFor(ofSeconds(1));
    p.kill();

    awaitPrimary(favourite.equals(s1) ? s2 : s1);
    cluster.save(W);
  }

  @Test
  void aRelayThatWasCopiedDoesNotMakeItsChildCopy() {
    start(6);
    Machine leaf = leaf();
    Machine relay = parentOf(leaf);
    cluster.save(W);
    cluster.runFor(limits().pinLease().plusSeconds(5));
    List<Packet> copies = watch(carrying(AskFileList.class));
    // The leaf stays a little behind, within its lease, while the relay gets a newer image.
    var starved = drop(logTo(leaf));
    cluster.save("later");
    relay.kill();
    relay.wipe();
    relay.start();
    cluster.await(relay + " serves again", relay::isServing);
    cluster.runFor(ofSeconds(2));
    starved.lift();

    cluster.await(leaf + " catches up", () -> cluster.holds(leaf, "later"));
    assertThat(copies).anyMatch(sentBy(relay)).noneMatch(sentBy(leaf));
  }
}
