package tessera.cluster.follow;

import java.time.Duration;
import java.util.List;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.function.Consumer;
import java.util.function.Supplier;
import java.util.stream.Stream;
import tessera.cluster.api.PromotionTerms;
import tessera.cluster.env.FollowMessage;
import tessera.cluster.env.IntervalTimer;
import tessera.cluster.env.LocalNode;
import tessera.cluster.group.Member;
import tessera.cluster.group.Source;
import tessera.cluster.role.NodeContext;
import tessera.store.follow.KnownCluster;
import tessera.store.follow.Promotion;
import tessera.store.id.Epoch;
import tessera.store.id.Lineage;
import tessera.store.id.Succession.Rival;

/**
 * Carries a planned {@link Promotion} between two clusters. The follower's primary asks, and the
 * owner's only answers, so either may be replaced at any step. If that fails and the operator
 * accepts a loss, it forces one.
 */
final class Promoter {
  static final Duration REPEAT = Duration.ofMillis(50);

  /** A command that has not been repeated for this long has ended. */
  private static final Duration WANTED = Duration.ofMillis(500);

  /** The same for one that accepts a loss, whose wait would begin anew. */
  private static final Duration URGED = Duration.ofSeconds(2);

  /** For how long a command that accepts a loss first tries without one. */
  private static final Duration BEFORE_FORCE = Duration.ofSeconds(5);

  /** By so much a lease ends earlier than a promotion can be forced, for clocks that differ. */
  private static final Duration LEASE_MARGIN = Duration.ofSeconds(1);

  private final NodeContext context;
  private final LocalNode self;
  private final Supplier<Optional<Promotion>> promotion;
  private final TurnRecorder recorder;
  private final Supplier<Source> own;
  private final IntervalTimer asking;
  private OptionalLong wantedAt = OptionalLong.empty();

  /**
   * The first and the last of a run of commands that accept a loss, by a clock that counts pauses.
   */
  private OptionalLong urgedSinceNanos = OptionalLong.empty();

  private long urgedAtNanos;
  private Epoch urgedIn = Epoch.NONE;

  /** {@code own} describes this cluster to one that is to follow it. */
  Promoter(
      NodeContext context,
      Supplier<Optional<Promotion>> promotion,
      Supplier<Source> own,
      TurnRecorder recorder) {
    this.context = context;
    this.self = context.self();
    this.promotion = promotion;
    this.recorder = recorder;
    this.own = own;
    this.asking = new IntervalTimer(self, REPEAT);
  }

  void onPromote(FollowMessage.Promote command) {
    Lineage lineage = self.store().lineage();
    Optional<Long> heir = self.source().uncopiedOwnerId();
    if (command.timeline() != lineage.timeline()
        || (heir.isPresent() && !heir.get().equals(command.givenUpId()))) {
      return;
    }
    wantedAt = OptionalLong.of(self.now());
    if (command.terms() != PromotionTerms.PLANNED && lineage.follows() && hasUrgedLongEnough()) {
      promotion.get().ifPresent(side -> side.forced().take(self.newClusterId(), others(lineage)));
    } else if (command.terms() == PromotionTerms.SOURCE_IS_GONE) {
      promotion
          .get()
          .ifPresent(
              side ->
                  lineage
                      .succession()
                      .rivals()
                      .forEach(rival -> side.forced().dropRival(rival.clusterId())));
    }
  }

  /**
   * Commands that were held up arrive together, and so force nothing after their operator has left.
   */
  private boolean hasUrgedLongEnough() {
    long now = self.loop().elapsedNanos();
    if (!isUrged(now)) {
      urgedSinceNanos = OptionalLong.of(now);
      urgedIn = self.epoch();
    }
    urgedAtNanos = now;
    return now - urgedSinceNanos.getAsLong() >= BEFORE_FORCE.toNanos();
  }

  /** Each primary counts for itself, since it does not know which leases the last one gave. */
  private boolean isUrged(long nowNanos) {
    return urgedSinceNanos.isPresent()
        && urgedIn.equals(self.epoch())
        && nowNanos - urgedAtNanos <= URGED.toNanos();
  }

  /**
   * On the primary: a time, which may be none, within which no promotion is forced. A successor
   * begins to count only after this primary was last confirmed.
   */
  Optional<Duration> leastTimeToForce() {
    long now = self.loop().elapsedNanos();
    long urgedNanos = isUrged(now) ? now - urgedSinceNanos.getAsLong() : 0;
    long goneNanos = Math.max(urgedNanos, context.freshness().lagNanos());
    return promotion
        .get()
        .filter(side -> self.group().ordersWrites() && side.isSettled())
        .map(
            _ ->
                Duration.ofNanos(
                    Math.max(0, BEFORE_FORCE.minus(LEASE_MARGIN).toNanos() - goneNanos)));
  }

  /** Any of the source's other followers can have been promoted too. */
  private List<Rival> others(Lineage lineage) {
    return Stream.concat(
            Stream.of(source(lineage)),
            self.clusterLeases().ofThisHistory().stream().map(KnownCluster::asRival))
        .toList();
  }

  /** An old owner learns where its heir is only as it records its release. */
  private Rival source(Lineage lineage) {
    return self.source()
        .recorded()
        .map(known -> new Rival(known.clusterId(), self.source().peersOf(known)))
        .or(() -> self.store().followers().find(lineage.heir()).map(KnownCluster::asRival))
        .orElse(new Rival(lineage.heir(), List.of()));
  }

  void tick() {
    if (!self.follows()) {
      wantedAt = OptionalLong.empty();
      urgedSinceNanos = OptionalLong.empty();
    } else if (asking.isDue()) {
      boolean isWanted =
          wantedAt.isPresent() && !self.passed(WANTED, wantedAt.getAsLong()) && isCloseBehind();
      promotion
          .get()
          .flatMap(side -> side.ask(isWanted))
          .ifPresent(
              ask ->
                  self.source()
                      .namedPrimary()
                      .ifPresent(
                          owner ->
                              self.send(
                                  owner, new FollowMessage.AskTurn(own.get(), ask.copied()))));
    }
  }

  void onAskTurn(Member from, FollowMessage.AskTurn ask) {
    Promotion side = promotion.get().orElse(null);
    long follower = from.foreignClusterId();
    if (side == null || ask.follower().clusterId() != follower) {
      return;
    }
    side.onAsk(new Promotion.Ask(follower, ask.follower().partitions(), ask.copied()));
    Optional<Lineage> recorded =
        self.source()
            .recorded()
            .map(Source::release)
            .filter(release -> release.timeline() == self.store().lineage().timeline());
    Consumer<Lineage> tell = release -> self.send(from, new FollowMessage.Released(release));
    recorded.ifPresentOrElse(
        tell,
        () ->
            side.release()
                .filter(release -> release.heir() == follower)
                .ifPresent(
                    release ->
                        recorder.record(
                            _ -> ask.follower().after(release), () -> tell.accept(release))));
  }

  void onReleased(FollowMessage.Released news) {
    promotion.get().ifPresent(side -> side.onRelease(news.release()));
  }

  private boolean isCloseBehind() {
    return context.commonSeq().lagNanos() < Promotion.MOST_BEHIND.toNanos();
  }
}
