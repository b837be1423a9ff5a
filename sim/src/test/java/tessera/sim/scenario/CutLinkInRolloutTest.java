package tessera.sim.scenario;

import static tessera.sim.cluster.Cluster.carrying;

import java.util.function.Predicate;
import tessera.cluster.env.Message.Relay;
import tessera.sim.world.SimulatedNetwork.Packet;

/** While a node may be of 0.4.0 there are no detours, and the standby's parent takes its writes. */
class CutLinkInRolloutTest extends CutLinkTest {
  @Override
  void start() {
    startOnThePreviousRelease(3);
  }

  @Override
  Predicate<Packet> relayedWrites() {
    return carrying(Relay.class);
  }
}
