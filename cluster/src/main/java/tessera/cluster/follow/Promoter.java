package tessera.cluster.follow;

import java.time.Duration;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import java.util.function.Supplier;
import tessera.cluster.env.FollowMessage;
import tessera.cluster.env.IntervalTimer;
import tessera.cluster.env.LocalNode;
import tessera.cluster.group.Coordinator.Versioned;
import tessera.cluster.group.Member;
import tessera.cluster.group.Source;
import tessera.cluster.primary.Primary;
import tessera.cluster.role.NodeContext;
import tessera.cluster.role.RoleState;
import tessera.index.Refusal;
import tessera.store.follow.Promotion;
import tessera.store.id.Epoch;
import tessera.store.id.Lineage;

/**
 * Carries a planned {@link Promotion} between two clusters. The follower's primary asks, and the
 * owner's only answers, so either may be replaced at any step.
 */
final class Promoter {
  private static final Duration REPEAT = Duration.ofMillis(50);

  /** A command that has not been repeated for this long has ended. */
  private static final Duration WANTED = Duration.ofMillis(500);

  private static final Duration PATIENCE = Duration.ofSeconds(8);

  private final NodeContext context;
  private final LocalNode self;
  private final Supplier<RoleState> roleState;
  private final Supplier<Source> own;
  private final IntervalTimer asking;
  private OptionalLong wantedAt = OptionalLong.empty();

  private boolean isRecording;

  /** {@code own} describes this cluster to one that is to follow it. */
  Promoter(NodeContext context, Supplier<RoleState> roleState, Supplier<Source> own) {
    this.context = context;
    this.self = context.self();
    this.roleState = roleState;
    this.own = own;
    this.asking = new IntervalTimer(self, REPEAT);
  }

  /** On any node: has its cluster take the writes over, and gives the timeline once it has. */
  void promote(CompletableFuture<Long> result) {
    if (self.store().lineage().role() == Lineage.Role.RELAYING) {
      result.completeExceptionally(
          Refusal.Code.INVALID_REQUEST.because(
              "this cluster has handed over to one of another layout, and no longer copies; to go back, make a new follower"));
    } else {
      await(result, self.now());
    }
  }

  private void await(CompletableFuture<Long> result, long since) {
    Lineage lineage = self.store().lineage();
    // A node that is cut off may still think its cluster the owner.
    if (lineage.takesWrites()
        && context.commonSeq().isServing()
        && context.commonSeq().lagNanos() < self.now() - since) {
      result.complete(lineage.timeline());
    } else if (self.passed(PATIENCE, since)) {
      result.completeExceptionally(
          Refusal.Code.UNAVAILABLE.because(obstacle(lineage) + "; ask again"));
    } else if (!result.isDone()) {
      if (lineage.follows()) {
        self.directory()
            .primary()
            .ifPresent(
                primary -> self.send(primary, new FollowMessage.Promote(lineage.timeline())));
      }
      self.loop().schedule(REPEAT, () -> await(result, since));
    }
  }

  private String obstacle(Lineage lineage) {
    if (lineage.role() == Lineage.Role.COPYING) {
      return "this cluster is still copying its source";
    } else if (!lineage.follows()) {
      return "this cluster has no primary at work, or is handing over to its follower";
    } else if (lineage.heir() == self.store().identity().clusterId()) {
      return "the source has been fenced, and has not said whether it hands over or goes on";
    }
    return isCloseBehind()
        ? "the source did not hand over in time, and goes on taking the writes"
        : "this cluster is over a second behind its source, or cannot hear it";
  }

  void onPromote(FollowMessage.Promote command) {
    if (command.timeline() == self.store().lineage().timeline()) {
      wantedAt = OptionalLong.of(self.now());
    }
  }

  void tick() {
    if (!self.follows()) {
      wantedAt = OptionalLong.empty();
    } else if (asking.isDue()) {
      boolean isWanted =
          wantedAt.isPresent() && !self.passed(WANTED, wantedAt.getAsLong()) && isCloseBehind();
      promotion()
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
    Promotion side = promotion().orElse(null);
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
                    release -> record(ask.follower().after(release), () -> tell.accept(release))));
  }

  void onReleased(FollowMessage.Released news) {
    promotion().ifPresent(side -> side.onRelease(news.release()));
  }

  /** A forced recovery may lose the release from the log, and then finds it in the record. */
  private void record(Source heir, Runnable tell) {
    if (!isRecording) {
      isRecording = true;
      Epoch epoch = self.epoch();
      Consumer<Optional<Versioned>> done =
          written -> {
            isRecording = false;
            if (written.isPresent()) {
              self.source().learn(written.get().record());
              tell.run();
            }
          };
      context
          .coordination()
          .read(read -> write(heir, read.filter(found -> isOf(epoch, found)), done));
    }
  }

  private void write(Source heir, Optional<Versioned> read, Consumer<Optional<Versioned>> done) {
    if (read.isPresent()) {
      context
          .coordination()
          .coordinator()
          .compareAndSet(read.get(), read.get().record().following(heir), done);
    } else {
      done.accept(read);
    }
  }

  /** A successor that has claimed an epoch may have resumed, for lack of the release. */
  private static boolean isOf(Epoch epoch, Versioned found) {
    return found.record().roster().epoch().equals(epoch);
  }

  private boolean isCloseBehind() {
    return context.commonSeq().lagNanos() < Promotion.MOST_BEHIND.toNanos();
  }

  private Optional<Promotion> promotion() {
    return roleState.get() instanceof Primary leader ? leader.promotion() : Optional.empty();
  }
}
