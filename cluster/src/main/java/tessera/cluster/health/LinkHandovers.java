package tessera.cluster.health;

import java.time.Duration;
import java.util.List;
import java.util.Map;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import tessera.cluster.env.AdminMessage.AskHandOver;
import tessera.cluster.env.IntervalTimer;
import tessera.cluster.env.LocalNode;
import tessera.cluster.env.NodePoller;
import tessera.cluster.env.Reachability;
import tessera.cluster.env.StatusMessage.NodeReport;
import tessera.cluster.group.Leader;
import tessera.cluster.group.Member;
import tessera.store.id.GroupId;

/**
 * Asks for a handover, as an operator would, when a leader's own machine loses large packets. No
 * detour helps then, and the leader's heartbeats keep its standbys from taking over.
 */
final class LinkHandovers {
  private static final Logger LOG = LoggerFactory.getLogger(LinkHandovers.class);
  private static final Duration POLL = Duration.ofMillis(500);

  /** Long enough for the links to the relays to fail too, if the fault is at this end. */
  private static final Duration PATIENCE = Duration.ofSeconds(4);

  private final LocalNode self;
  private final Reachability links;
  private final NodePoller poller;
  private final IntervalTimer looking;

  /** Only its own group knows which node is a standby, so each is proposed in turn. */
  private int turn;

  LinkHandovers(LocalNode self, NodePoller poller) {
    this.self = self;
    this.links = self.reachability();
    this.poller = poller;
    this.looking = new IntervalTimer(self, POLL);
  }

  void tick() {
    if (!looking.isDue()) {
      return;
    }
    for (Member peer : links.badlyLinked()) {
      if (links.losesLargeMessagesFor(PATIENCE, peer)) {
        self.directory()
            .leader(peer.group())
            .filter(leader -> leader.member().equals(peer))
            .ifPresent(this::replaceOneEnd);
      }
    }
  }

  private void replaceOneEnd(Leader other) {
    GroupId group = other.member().group();
    List<Member> sound =
        links.soundRelaysTo(other.member()).stream()
            .filter(node -> node.group().equals(group))
            .toList();
    long unsound = links.badlyLinked().stream().filter(node -> node.group().equals(group)).count();
    // If this node's side is no larger than the leader's, the fault may as well be here.
    if (sound.size() + (group.equals(self.group()) ? 1 : 0) > unsound) {
      List<Member> near = sound.stream().filter(node -> !self.isFar(node)).toList();
      List<Member> best = near.isEmpty() ? sound : near;
      ask(other, best.get(Math.floorMod(turn++, best.size())), "large packets do not reach it");
    } else if (self.primary().filter(self.member()::equals).isPresent()
        && self.roster().standbys().size() >= 2
        && links.badlyLinked().containsAll(self.roster().standbys())) {
      var own = new Leader(self.epoch(), self.member());
      poller.ask(self.roster().standbys(), POLL, nodeReports -> giveWay(own, nodeReports));
    }
  }

  /** Only to a standby with sound links, or the role would go round a network that is all bad. */
  private void giveWay(Leader own, Map<Member, NodeReport> nodeReports) {
    nodeReports.entrySet().stream()
        .filter(entry -> !entry.getKey().equals(own.member()) && isSound(entry.getValue()))
        .findFirst()
        .ifPresent(entry -> ask(own, entry.getKey(), "its large packets reach nobody"));
  }

  private boolean isSound(NodeReport standby) {
    return standby.coordinated() && standby.unheard().stream().allMatch(self.name()::equals);
  }

  private void ask(Leader leader, Member successor, String why) {
    LOG.warn("Asking {} to hand over to {}: {}", leader.member().name(), successor.name(), why);
    self.send(leader.member(), new AskHandOver(self.nextId(), successor.name(), leader.epoch()));
    looking.postpone(PATIENCE);
  }
}
