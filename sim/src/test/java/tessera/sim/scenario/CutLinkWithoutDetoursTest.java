package tessera.sim.scenario;

import static tessera.sim.cluster.Cluster.carrying;

import java.util.function.Predicate;
import tessera.cluster.env.LinkMessage.Via;
import tessera.cluster.env.WriteMessage.Relay;
import tessera.sim.world.SimulatedNetwork.Packet;

/** No detour works, so the standby's parent takes its writes. */
class CutLinkWithoutDetoursTest extends CutLinkTest {
  @Override
  void start() {
    start(3);
    drop(carrying(Via.class));
  }

  @Override
  Predicate<Packet> relayedWrites() {
    return carrying(Relay.class);
  }
}
