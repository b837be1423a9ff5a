package tessera.cluster.env;

import java.time.Duration;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.Predicate;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import tessera.cluster.group.Member;

/**
 * Which peers this node can send to, and by which way. The transport says when a connection has
 * failed, and only an answer to something sent since then takes that back: in a one-way cut the
 * peer's own messages go on arriving. All of it is a hint, on which no promise rests.
 */
public final class Reachability {
  private static final Logger LOG = LoggerFactory.getLogger(Reachability.class);

  /** Longer than the first connection to a node that has just come back may take. */
  private static final Duration BEFORE_BLAME = Duration.ofMillis(1500);

  /** A link flaps if it fails again this soon after it was trusted. */
  private static final Duration RELAPSE = Duration.ofMinutes(1);

  private static final int RELAYS_PER_GROUP = 3;

  private record Comeback(long at, Duration nextTrial) {}

  private final LocalNode self;
  private final IntervalTimer pinging;
  private final IntervalTimer complaints;

  // All by address.
  private final Set<String> hungUp = new HashSet<>();
  private final Map<String, FailedLink> failed = new HashMap<>();
  private final Map<String, Member> failedPeers = new TreeMap<>();
  private final Map<String, Comeback> comebacks = new HashMap<>();

  private @Nullable Member replacedPrimary;

  Reachability(LocalNode self) {
    this.self = self;
    this.pinging = new IntervalTimer(self, FailedLink.BETWEEN_PINGS);
    this.complaints = new IntervalTimer(self, Duration.ofMinutes(1));
  }

  /**
   * Whether the node's process has probably ended: its machine broke a connection or another run
   * has taken its address, and it has shown no sign of life since.
   */
  boolean hasEnded(Member node) {
    return node.equals(replacedPrimary)
        || (hungUp.contains(node.peer()) && !has(node, link -> link.isPeerAliveFor(Duration.ZERO)));
  }

  /** Whether nothing that is sent straight to the node arrives. */
  public boolean isCutFrom(Member node) {
    return has(node, FailedLink::isCut);
  }

  /** Whether the node has been alive for this long, with no way for large messages to reach it. */
  public boolean losesLargeMessagesFor(Duration time, Member node) {
    return has(
        node, link -> link.isPeerAliveFor(time) && !link.hasWorkingDetour() && !link.isOnTrial());
  }

  /** The nodes that are alive, and to which the link fails just now. */
  public List<Member> badlyLinked() {
    return withSuspectLinks().filter(peer -> !has(peer, FailedLink::isOnTrial)).toList();
  }

  private Stream<Member> withSuspectLinks() {
    return failedPeers.values().stream()
        .filter(peer -> has(peer, link -> link.isPeerAliveFor(BEFORE_BLAME)));
  }

  /** The nodes that this one reaches well, and whose small messages reach that peer. */
  public List<Member> soundRelaysTo(Member peer) {
    return linkTo(peer).stream()
        .flatMap(link -> link.relaysOfSmallMessages().stream())
        .filter(relay -> linkTo(relay).isEmpty())
        .toList();
  }

  /** What is wrong with those links, in words that follow this node's name. */
  public Optional<String> trouble() {
    return withSuspectLinks()
        .map(this::describeLinkTo)
        .reduce((some, next) -> some + ", and " + next);
  }

  /** The node that is to pass on messages for this one, if they cannot go straight there. */
  Optional<Member> detourTo(Member node) {
    return linkTo(node).flatMap(FailedLink::detour);
  }

  /** See {@link Network.Listener#disconnected}. */
  public void onHangUp(String peerAddress) {
    hungUp.add(peerAddress);
    failed.computeIfAbsent(peerAddress, this::newFailure);
  }

  /** See {@link Network.Listener#stalled}. */
  public void onStall(String peerAddress) {
    failed.computeIfAbsent(peerAddress, this::newFailure).noteUse();
  }

  private FailedLink newFailure(String peerAddress) {
    comebacks.values().removeIf(comeback -> self.passed(RELAPSE, comeback.at));
    Comeback last = comebacks.remove(peerAddress);
    return new FailedLink(self, last == null ? Duration.ZERO : last.nextTrial);
  }

  /** A message is going to this peer, or has come from it. */
  void noteUse(Member peer) {
    linkTo(peer).ifPresent(FailedLink::noteUse);
  }

  /** Takes every message that the node heeds. */
  public void onMessage(Member from, Message message) {
    heardFrom(from);
    switch (message) {
      case LinkMessage.Via(Network.Envelope passed) -> self.passOn(passed);
      case LinkMessage.Ping ping -> {
        // Not by a silent detour: if both ends did that, neither would learn that the link is back.
        Member via =
            ping.via() != null
                ? ping.via()
                : linkTo(from).flatMap(FailedLink::workingDetour).orElse(null);
        self.sendVia(via, from, new LinkMessage.Pong(ping.id(), ping.via(), ping.isLarge()));
      }
      case LinkMessage.Pong pong -> {
        FailedLink link = failed.get(from.peer());
        if (link != null && link.onPong(from, pong)) {
          mended(from);
          comebacks.put(from.peer(), new Comeback(self.now(), link.nextTrial()));
        }
      }

      default -> {}
    }
  }

  public void tick() {
    if (failed.isEmpty() || !pinging.isDue()) {
      return;
    }
    failedPeers.clear();
    Stream.concat(self.everyone(), self.directory().allMembers().stream())
        .filter(node -> failed.containsKey(node.peer()))
        .forEach(node -> failedPeers.put(node.peer(), node));
    failed.keySet().retainAll(failedPeers.keySet());
    failedPeers.values().stream()
        .filter(peer -> has(peer, FailedLink::isInUse))
        .forEach(this::probe);
    trouble().filter(_ -> complaints.isDue()).ifPresent(why -> LOG.warn("This node {}", why));
  }

  private void probe(Member peer) {
    linkTo(peer).ifPresent(link -> link.ping(peer, () -> possibleRelaysTo(peer)));
  }

  /**
   * A few of the peer's group and of this node's. Links within the relay tree get none, or a large
   * cluster would crowd in on those few.
   */
  private List<Member> possibleRelaysTo(Member peer) {
    List<Member> ends = List.of(self.member(), peer);
    if (peer.group().equals(self.group())
        && self.primary().filter(ends::contains).isEmpty()
        && !self.roster().members().containsAll(ends)) {
      return List.of();
    }
    return Stream.of(self.directory().members(peer.group()).stream(), self.others())
        .flatMap(
            group ->
                group
                    .filter(node -> !node.sharesAddressWith(peer))
                    .filter(node -> !node.sharesAddressWith(self.member()) && !isCutFrom(node))
                    .sorted(Comparator.comparing(self::isFarFrom))
                    .limit(RELAYS_PER_GROUP))
        .distinct()
        .toList();
  }

  private void heardFrom(Member other) {
    hungUp.remove(other.peer());
    noteUse(other);
    if (other.equals(replacedPrimary)) {
      // A late message from an earlier run made it seem replaced, and it may no longer lead.
      replacedPrimary = null;
    }
    self.primary()
        .filter(primary -> primary.sharesAddressWith(other))
        .ifPresent(primary -> replacedPrimary = primary.equals(other) ? null : primary);
    if (!failedPeers.getOrDefault(other.peer(), other).name().equals(other.name())) {
      // It has taken the address of the node that is being pinged, and would answer no such ping.
      mended(other);
    }
  }

  /** A run that has just registered has had no connection to break. */
  void onNewRun(Member run) {
    hungUp.remove(run.peer());
    mended(run);
  }

  private void mended(Member peer) {
    failed.remove(peer.peer());
    failedPeers.remove(peer.peer());
    comebacks.remove(peer.peer());
  }

  private String describeLinkTo(Member peer) {
    return faultOfLinkTo(peer)
        + peer.name()
        + detourTo(peer).map(relay -> " (reached by way of " + relay.name() + ")").orElse("");
  }

  private String faultOfLinkTo(Member peer) {
    if (has(peer, FailedLink::isOnTrial)) {
      return "has a flapping link to ";
    }
    return isCutFrom(peer) ? "has no link to " : "loses large packets to ";
  }

  private boolean has(Member node, Predicate<FailedLink> state) {
    return linkTo(node).filter(state).isPresent();
  }

  private Optional<FailedLink> linkTo(Member node) {
    return Optional.ofNullable(failed.get(node.peer()));
  }
}
