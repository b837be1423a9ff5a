package tessera.cluster.follow;

import java.time.Duration;
import java.util.List;
import java.util.Optional;
import java.util.function.Supplier;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import tessera.cluster.env.ClusterLeases;
import tessera.cluster.env.FollowMessage;
import tessera.cluster.env.IntervalTimer;
import tessera.cluster.env.LocalNode;
import tessera.cluster.fresh.SentTimes;
import tessera.cluster.group.Member;
import tessera.cluster.group.Source;
import tessera.cluster.role.NodeContext;
import tessera.index.Refusal;
import tessera.store.config.Config;
import tessera.store.config.Formats;
import tessera.store.follow.FollowersFile;
import tessera.store.follow.KnownCluster;
import tessera.store.id.Lineage;
import tessera.store.id.Ownership;

/**
 * Keeps in touch with every cluster that has shared this one's history. Each node that could become
 * the primary asks each of them, once a second. One of the same history answers with who owns it,
 * the clusters that it knows, and a {@linkplain ClusterLeases lease}. One that has gone on by force
 * answers through its {@link Deposer}. The primary swaps what it knows with its own nodes, so that
 * this outlasts any of them.
 */
final class ClusterWatch {
  private static final Duration ASK = Duration.ofSeconds(1);

  private final NodeContext context;
  private final LocalNode self;
  private final FollowersFile known;
  private final Promoter promoter;
  private final Supplier<Source> own;
  private final IntervalTimer asking;
  private final SentTimes asked;
  private @Nullable Member lastToShare;

  ClusterWatch(NodeContext context, Promoter promoter, Supplier<Source> own) {
    this.context = context;
    this.self = context.self();
    this.known = self.store().followers();
    this.promoter = promoter;
    this.own = own;
    this.asking = new IntervalTimer(self, ASK);
    this.asked = new SentTimes(self.loop());
  }

  /** A deposed cluster asks too, since it can answer only a winner that finds it. */
  void tick() {
    noteOwnPlace();
    if (!asking.isDue()) {
      return;
    }
    self.source()
        .recorded()
        .ifPresent(it -> learn(KnownCluster.byHearsay(it.clusterId(), it.historyId(), it.peers())));
    known.save();
    shareAtHome();
    if (self.group().ordersWrites()) {
      askAll();
    }
  }

  /** Copies to the node's identity what its log and its coordinators say of other clusters. */
  void noteOwnPlace() {
    if (self.source().recorded().isPresent() || hasLoggedSharing()) {
      self.deposition().hear(recordedHeir().orElse(Ownership.UNNAMED));
    }
  }

  /** A new cluster's log has its parent's lineage until its first record is committed. */
  private boolean hasLoggedSharing() {
    return self.store().lineage().isShared()
        && context.freshness().isServing()
        && self.store().identity().unloggedAncestor().isEmpty();
  }

  private Optional<Ownership> recordedHeir() {
    Source heir = self.source().recorded().orElse(null);
    Lineage release = heir == null ? null : heir.release();
    return heir == null || release == null || release.role() == Lineage.Role.DEPOSED
        ? Optional.empty()
        : Optional.of(Ownership.of(heir.clusterId(), release));
  }

  private void askAll() {
    ClusterLeases leases = self.clusterLeases();
    leases.onAsking();
    List<KnownCluster> others = known.list().stream().filter(it -> !it.isRemoved()).toList();
    if (others.isEmpty()) {
      return;
    }
    var ask =
        new FollowMessage.AskIfDeposed(
            self.store().identity().clusterId(),
            self.store().historyId(),
            self.member().peer(),
            false,
            asked.stamp(self.nextId()));
    for (KnownCluster other : others) {
      leases
          .recentGrantorOf(other.clusterId())
          .map(List::of)
          .orElse(other.peers())
          .forEach(at -> self.sendToAnyAt(at, other.clusterId(), ask));
    }
  }

  void onFollower(Member from, FollowMessage.Follower news) {
    known.hearFrom(from.foreignClusterId(), self.store().historyId(), news.peers());
  }

  /** Takes a question of another cluster, which may have been passed on by a node of this one. */
  void onAsk(FollowMessage.AskIfDeposed ask) {
    Long id = ask.id();
    if (id == null || ask.historyId() != self.store().historyId()) {
      return;
    }
    Optional<KnownCluster> asker = known.find(ask.clusterId());
    if (asker.isEmpty()) {
      learn(KnownCluster.byHearsay(ask.clusterId(), ask.historyId(), List.of(ask.replyTo())));
    } else if (asker.get().isRemoved()) {
      known.hearFrom(ask.clusterId(), ask.historyId(), List.of(ask.replyTo()));
    }
    Optional<Duration> lease = promoter.leastTimeToForce();
    if (lease.isPresent()) {
      var answer =
          new FollowMessage.Account(
              id, own.get().peers(), owner(), lease.get().toNanos(), formatsRead(), known.list());
      self.sendToAnyAt(ask.replyTo(), ask.clusterId(), answer);
    } else if (!ask.wasPassedOn()) {
      self.primary()
          .filter(primary -> !primary.equals(self.member()))
          .ifPresent(primary -> self.send(primary, ask.passedOn()));
    }
  }

  private Formats formatsRead() {
    return self.clusterLeases()
        .ownReaders()
        .map(ClusterLeases.Readers::formats)
        .orElseGet(this::formats);
  }

  private Formats formats() {
    return self.store().config().map(Config::formats).orElse(Formats.PREVIOUS);
  }

  private @Nullable Ownership owner() {
    Lineage lineage = self.store().lineage();
    return lineage.follows()
        ? recordedHeir().orElse(null)
        : Ownership.of(self.store().identity().clusterId(), lineage);
  }

  /** From a cluster of the same history. */
  void onAccount(Member from, FollowMessage.Account account) {
    long clusterId = from.foreignClusterId();
    known.hearFrom(clusterId, self.store().historyId(), account.peers());
    account.known().forEach(this::learn);
    Optional.ofNullable(account.owner())
        .filter(it -> it.timeline() > self.store().lineage().timeline())
        .ifPresent(self.deposition()::hear);
    asked
        .sentAtNanos(account.id())
        .ifPresent(
            at ->
                self.clusterLeases()
                    .grant(clusterId, from.peer(), at + account.leaseNanos(), account.reads()));
  }

  private void shareAtHome() {
    Member primary = self.directory().primary().orElse(null);
    Ownership otherOwner = self.store().identity().otherOwner().orElse(null);
    if (primary == null || (otherOwner == null && known.list().isEmpty())) {
      return;
    }
    var news =
        new FollowMessage.KnownClusters(known.list(), self.clusterLeases().silent(), otherOwner);
    Stream<Member> listeners =
        primary.equals(self.member())
            ? Stream.concat(self.others(), self.directory().allMembers().stream())
            : Stream.of(primary);
    listeners
        .filter(node -> !node.name().equals(self.name()) && readsTheList(node))
        .distinct()
        .forEach(node -> self.send(node, news));
  }

  /** From a node of this cluster. */
  void onKnownClusters(Member from, FollowMessage.KnownClusters news) {
    lastToShare = from;
    news.known().forEach(this::learn);
    Optional.ofNullable(news.otherOwner()).ifPresent(self.deposition()::hear);
    self.clusterLeases().setSilentToThePrimary(news.silent());
  }

  /** See {@link tessera.cluster.api.Service#removeCluster}. */
  void remove(long clusterId) {
    if (!formats().hasLog(Formats.SEVENTH_LOG)
        && self.directory().primary().filter(this::readsTheList).isEmpty()) {
      throw Refusal.Code.UNAVAILABLE.because(
          "removing a cluster needs every node of this one to run this release; try again 10 s after the last is upgraded");
    } else if (known.find(clusterId).isEmpty()) {
      throw Refusal.Code.INVALID_REQUEST.because(
          "cluster: this node knows no other cluster " + clusterId);
    } else if (self.clusterLeases().ofThisHistory().stream()
            .anyMatch(other -> other.clusterId() == clusterId)
        && !self.clusterLeases().silent().contains(clusterId)) {
      throw Refusal.Code.INVALID_REQUEST.because(
          "cluster: %d has answered in the last few seconds; stop it first".formatted(clusterId));
    }
    known.remove(clusterId);
    shareAtHome();
  }

  /** A node of 0.6.0 does not. Until the formats rise, the primary begins once none is left. */
  private boolean readsTheList(Member node) {
    return formats().hasLog(Formats.SEVENTH_LOG)
        || node.equals(lastToShare)
        || self.clusterLeases().ownReaders().filter(it -> it.runs().contains(node)).isPresent();
  }

  private void learn(KnownCluster other) {
    if (other.clusterId() != self.store().identity().clusterId()) {
      known.merge(other);
    }
  }
}
