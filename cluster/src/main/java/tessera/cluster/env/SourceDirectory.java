package tessera.cluster.env;

import java.time.Duration;
import java.util.List;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import tessera.cluster.group.ClusterRecord;
import tessera.cluster.group.Member;
import tessera.cluster.group.Source;
import tessera.store.id.GroupId;
import tessera.store.id.Lineage;

/**
 * The nodes and the primary of the cluster that this one follows, as far as this node has heard.
 * All are {@linkplain Member#foreign foreign}, and hints on which no promise rests.
 */
public final class SourceDirectory {
  private static final Duration ASK = Duration.ofMillis(200);
  private static final Duration ASK_MEMBERS = Duration.ofSeconds(2);

  /** After this long without its word, a primary is sent no writes and the others are asked. */
  private static final Duration SILENT = Timeouts.DEFAULT.failover().unconfirmed();

  private final LocalNode self;
  private final IntervalTimer asking;
  private final IntervalTimer askingMembers;
  private final IntervalTimer rereading;
  private @Nullable Source source;
  private long recordedByClusterId;
  private List<Member> members = List.of();
  private @Nullable Member primary;
  private @Nullable Member named;
  private OptionalLong confirmedAt = OptionalLong.empty();
  private int turn;

  /** One referral is taken in a turn, or two nodes that name each other would be asked for ever. */
  private boolean wasReferred;

  SourceDirectory(LocalNode self) {
    this.self = self;
    this.asking = new IntervalTimer(self, ASK);
    this.askingMembers = new IntervalTimer(self, ASK_MEMBERS);
    this.rereading = new IntervalTimer(self, Duration.ofMillis(500));
  }

  /** A promotion changes only the record of the group that orders writes. */
  public void learn(ClusterRecord record) {
    Source next = record.source();
    if (next == null || !record.group().ordersWrites()) {
      return;
    }
    if (source != null && source.clusterId() != next.clusterId()) {
      members = List.of();
      primary = null;
      named = null;
    }
    source = next;
    recordedByClusterId = record.clusterId();
  }

  /** Whether the coordinators may know a source, or addresses of it, that this node does not. */
  boolean wantsTheRecord() {
    return self.follows()
        && !self.deposition().hasHappened()
        && workingPrimary().isEmpty()
        && rereading.isDue();
  }

  /** A node may move to a new cluster, which has none. */
  public Optional<Source> recorded() {
    return Optional.ofNullable(source)
        .filter(_ -> recordedByClusterId == self.store().identity().clusterId());
  }

  /** In a follower: the cluster that has the writes now, if its source has handed over to that. */
  public Optional<Long> otherHeirId() {
    return self.deposition()
        .heirId()
        .filter(_ -> self.follows())
        .filter(id -> recorded().filter(own -> own.clusterId() == id).isEmpty());
  }

  /** The owner whose writes this cluster does not copy, and so would give up if it were forced. */
  public Optional<Long> uncopiedOwnerId() {
    Lineage lineage = self.store().lineage();
    return otherHeirId()
        .or(() -> Optional.of(lineage.heir()).filter(_ -> lineage.role() == Lineage.Role.RELAYING));
  }

  public List<Member> members(GroupId group) {
    return members.stream().filter(node -> node.group().equals(group)).toList();
  }

  public List<String> httpAddresses() {
    return members.stream().map(Member::http).filter(address -> !address.isEmpty()).toList();
  }

  /** The last that said of itself that it takes writes. */
  public Optional<Member> primary() {
    return Optional.ofNullable(primary);
  }

  /** The primary that was named last, whether or not it takes writes. */
  public Optional<Member> namedPrimary() {
    return Optional.ofNullable(named);
  }

  /** The {@link #primary}, if it has said so lately. */
  public Optional<Member> workingPrimary() {
    return primary()
        .filter(node -> !self.isUnreachable(node))
        .filter(_ -> confirmedAt.isPresent() && !self.passed(SILENT, confirmedAt.getAsLong()));
  }

  public void onOwner(Member from, FollowMessage.Owner answer) {
    long clusterId = from.foreignClusterId();
    if (recorded().filter(own -> own.clusterId() == clusterId).isEmpty()) {
      return;
    }
    if (answer.members().size() > 1) {
      members = answer.members().stream().map(node -> node.foreign(clusterId)).toList();
      askingMembers.postpone(ASK_MEMBERS);
    }
    if (answer.takesWrites()) {
      primary = from;
      named = from;
      confirmedAt = OptionalLong.of(self.now());
      return;
    }
    if (from.equals(primary)) {
      confirmedAt = OptionalLong.empty();
    }
    if (answer.primary() != null && workingPrimary().isEmpty()) {
      named = answer.primary().foreign(clusterId);
      if (!named.equals(from) && !wasReferred) {
        wasReferred = true;
        self.send(named, new FollowMessage.AskOwner(false));
      }
    }
  }

  public void tick() {
    Source known = source;
    if (known == null || self.deposition().hasHappened() || !asking.isDue()) {
      return;
    }
    var ask = new FollowMessage.AskOwner(members.isEmpty() || askingMembers.isDue());
    primary().ifPresent(node -> self.send(node, ask));
    if (workingPrimary().isEmpty()) {
      wasReferred = false;
      List<String> peers = peersOf(known);
      self.sendToAnyAt(peers.get(Math.floorMod(turn++, peers.size())), known.clusterId(), ask);
    }
  }

  /** Where the nodes are that can be its primary, as last heard and as recorded. */
  public List<String> peersOf(Source known) {
    return Stream.concat(
            members(GroupId.primaryOf(known.partitions())).stream().map(Member::peer),
            known.peers().stream())
        .distinct()
        .toList();
  }
}
