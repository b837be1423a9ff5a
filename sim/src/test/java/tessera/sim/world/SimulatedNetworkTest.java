package tessera.sim.world;

import static java.time.Duration.ofSeconds;
import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.List;
import java.util.stream.LongStream;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import tessera.cluster.env.Network;
import tessera.cluster.env.Network.Envelope;
import tessera.cluster.env.StatusMessage.AskNodeReport;
import tessera.cluster.group.Member;
import tessera.store.id.Epoch;

class SimulatedNetworkTest implements Network.Listener {
  private static final List<Long> IDS = LongStream.range(0, 20).boxed().toList();

  @AutoClose private final World world = new World(1);
  private final SimulatedNetwork network = new SimulatedNetwork(world);
  private final List<Long> received = new ArrayList<>();
  private final List<String> hints = new ArrayList<>();

  @BeforeEach
  void listen() {
    network.listen("b", new SimulatedLoop(world, "b"), this);
  }

  @Test
  void heldPacketsArriveInOrderOnceTheRuleIsLifted() {
    SimulatedNetwork.Rule rule = network.hold(packet -> packet.from().equals("a"));
    sendAll("a", "b");
    assertThat(received).isEmpty();
    rule.lift();
    world.runFor(ofSeconds(1));
    assertThat(received).isEqualTo(IDS);
  }

  @Test
  void aRuleCutsOnlyTheWayThatItChooses() {
    SimulatedNetwork.Rule rule = network.drop(packet -> packet.from().equals("a"));
    sendAll("a", "b");
    sendAll("c", "b");
    assertThat(received).isEqualTo(IDS);
    assertThat(rule.caught()).isEqualTo(IDS.size());
  }

  @Test
  void reorderedPacketsArriveOnceEach() {
    network.reorder(_ -> true, ofSeconds(1));
    sendAll("a", "b");
    assertThat(received).containsExactlyInAnyOrderElementsOf(IDS).isNotEqualTo(IDS);
  }

  @Test
  void onlyAMachineThatIsOnSaysThatItsProcessEnded() {
    network.unplug("off");
    sendAll("b", "off");
    network.refuse("killed");
    world.runFor(ofSeconds(1));
    assertThat(hints).containsExactly("killed");
  }

  private void sendAll(String from, String to) {
    Member sender = new Member(from, 1, 1, from, from, "");
    IDS.forEach(
        id ->
            network
                .from(from)
                .send(to, new Envelope(1, sender, Epoch.NONE, new AskNodeReport(id))));
    world.runFor(ofSeconds(2));
  }

  @Override
  public boolean received(Envelope envelope) {
    received.add(((AskNodeReport) envelope.message()).id());
    return true;
  }

  @Override
  public void disconnected(String peerAddress) {
    hints.add(peerAddress);
  }
}
