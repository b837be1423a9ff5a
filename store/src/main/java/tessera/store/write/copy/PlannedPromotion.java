package tessera.store.write.copy;

import java.time.Duration;
import java.util.Optional;
import org.jspecify.annotations.Nullable;
import tessera.store.config.Formats;
import tessera.store.context.StoreContext;
import tessera.store.follow.ForcedPromotion;
import tessera.store.follow.Promotion;
import tessera.store.id.Lineage;
import tessera.store.manifest.LogTail;
import tessera.store.round.Builders;
import tessera.store.write.round.RoundLog;

/**
 * Logs the changes of role in a planned promotion. The owner alone decides: it fences itself, and
 * then releases or resumes. The follower takes over only when it is told of the release.
 */
public final class PlannedPromotion implements Promotion {

  /** Writes wait for no longer than this, for their own drain and then for the follower's. */
  static final Duration HOLD = Duration.ofSeconds(3);

  /** After a hold that came to nothing, so that a command which keeps trying starves no write. */
  static final Duration RESPITE = Duration.ofSeconds(2);

  private final StoreContext context;
  private final LogTail tail;
  private final long clusterId;
  private final Builders builders;
  private final TurnLog turns;
  private final ForcedTurns forced;

  /** The follower for which it is draining, or 0. */
  private long drainingFor;

  private boolean hasPassedOnCopying;
  private long heldSinceNanos;
  private long mayHoldNanos;
  private final long openedNanos;

  /** The last timeline whose owner it has heard at work. No earlier leader can have ended that. */
  private long unreleasedTimeline = -1;

  /** {@code rounds} is null with one partition. */
  public PlannedPromotion(
      StoreContext context,
      LogTail tail,
      long clusterId,
      Builders builders,
      @Nullable RoundLog rounds,
      TurnLog.Writer writer) {
    this.context = context;
    this.tail = tail;
    this.clusterId = clusterId;
    this.builders = builders;
    this.turns = new TurnLog(tail, builders, rounds, writer);
    this.forced = new ForcedTurns(context, tail, clusterId, turns);
    this.openedNanos = context.jobs().nanos();
    this.mayHoldNanos = openedNanos;
  }

  @Override
  public Optional<Ask> ask(boolean isWanted) {
    Lineage own = lineage();
    if (own.role() != Lineage.Role.FOLLOWING || !turns.isSettled()) {
      return Optional.empty();
    }
    if (isWanted && context.jobs().nanos() - openedNanos > MOST_BEHIND.toNanos()) {
      unreleasedTimeline = own.timeline();
    }
    boolean asks =
        own.heir() == clusterId
            ? builders.all().stream().allMatch(this::isLevel)
            : isWanted && builders.all().stream().allMatch(Builders.Builder::isAvailable);
    return asks ? Optional.of(new Ask(clusterId, partitions(), own)) : Optional.empty();
  }

  @Override
  public void onAsk(Ask ask) {
    Lineage own = lineage();
    Lineage theirs = ask.copied();
    if (!turns.isSettled()
        || theirs.timeline() != own.timeline()
        || !theirs.turn().equals(own.turn())) {
      return;
    }
    if (own.takesWrites()
        && drainingFor == 0
        && context.jobs().nanos() - mayHoldNanos >= 0
        && tail.committed().config().formats().hasLog(Formats.SIXTH_LOG)) {
      drainingFor = ask.follower();
      heldSinceNanos = context.jobs().nanos();
      advance();
    } else if (isOwnFence(own) && own.heir() == ask.follower() && theirs.heir() == own.heir()) {
      turns.log(
          new Lineage(
              ask.partitions() == partitions() ? Lineage.Role.FOLLOWING : Lineage.Role.RELAYING,
              own.historyId(),
              own.timeline() + 1,
              own.epochOffset(),
              own.turn(),
              own.heir(),
              ask.partitions(),
              own.succession()));
    }
  }

  /** A forced recovery keeps every round that a partition has. */
  @Override
  public Optional<Lineage> release() {
    Lineage own = tail.committed().lineage();
    boolean awaitsTake = own.follows() && own.heir() != 0 && own.heir() != clusterId;
    boolean isKept = builders.all().isEmpty() || builders.all().stream().anyMatch(this::isLevel);
    return awaitsTake && isKept ? Optional.of(own) : Optional.empty();
  }

  @Override
  public void onRelease(Lineage release) {
    Lineage own = lineage();
    if (turns.isSettled()
        && own.role() == Lineage.Role.FOLLOWING
        && own.heir() == clusterId
        && release.timeline() == own.timeline() + 1
        && release.turn().equals(own.turn())) {
      // In doubt it passes every epoch that an earlier TAKE can have led to, and so seq jumps.
      boolean isInDoubt =
          tail.staged().log().following().isInDoubt() && unreleasedTimeline != own.timeline();
      long fenced = tail.staged().tokenEpoch().value();
      long offset = isInDoubt ? fenced : fenced + 1 - tail.nextId().epoch().value();
      turns.log(
          new Lineage(
              Lineage.Role.OPEN,
              own.historyId(),
              release.timeline(),
              offset,
              tail.nextId(),
              0,
              0,
              own.succession()));
    }
  }

  @Override
  public boolean isSettled() {
    return turns.isSettled();
  }

  @Override
  public ForcedPromotion forced() {
    return forced;
  }

  @Override
  public boolean holdsWrites() {
    return isUnderWay() || forced.holdsWrites();
  }

  private boolean isUnderWay() {
    return drainingFor != 0 || lineage().role() == Lineage.Role.FENCED;
  }

  /** Fences once it has drained, and takes writes again when it has held them for too long. */
  public void advance() {
    forced.advance();
    passOnCopying();
    if (!isUnderWay() || !turns.isAtWork()) {
      return;
    }
    Lineage own = lineage();
    boolean isOverdue = context.jobs().nanos() - heldSinceNanos >= HOLD.toNanos();
    if (isOverdue) {
      mayHoldNanos = context.jobs().nanos() + RESPITE.toNanos();
    }
    if (own.role() == Lineage.Role.FENCED) {
      if ((isOverdue || !isOwnFence(own)) && turns.mayLog()) {
        turnAsOwner(Lineage.Role.OPEN, 0);
      }
    } else if (isOverdue || own.follows()) {
      drainingFor = 0;
    } else if (turns.drain()) {
      long follower = drainingFor;
      drainingFor = 0;
      turnAsOwner(Lineage.Role.FENCED, follower);
    }
  }

  /**
   * A log that has lost its release begins to copy by the coordinators' record, which only this
   * group has. The round moves no seq, or the source's images would be behind it.
   */
  private void passOnCopying() {
    Lineage own = lineage();
    if (!hasPassedOnCopying
        && own.role() == Lineage.Role.COPYING
        && own.timeline() > 0
        && !builders.all().isEmpty()
        && turns.isSettled()
        && turns.mayLog()) {
      long offset =
          tail.staged().history().lastRoundEpoch().value() - tail.nextId().epoch().value();
      hasPassedOnCopying = turns.log(own.withOffset(offset));
    }
  }

  private int partitions() {
    return Math.max(1, builders.all().size());
  }

  private Lineage lineage() {
    return tail.staged().lineage();
  }

  /** A forced recovery may have taken the log back to a fence that it had ended. */
  private boolean isOwnFence(Lineage own) {
    return own.role() == Lineage.Role.FENCED && own.turn().epoch().equals(tail.nextId().epoch());
  }

  private boolean isLevel(Builders.Builder builder) {
    return builder.publishedRound() >= tail.committed().round();
  }

  private void turnAsOwner(Lineage.Role role, long heir) {
    Lineage own = lineage();
    turns.log(
        new Lineage(
            role,
            own.historyIdOr(clusterId),
            own.timeline(),
            own.epochOffset(),
            tail.nextId(),
            heir,
            0,
            own.succession()));
  }
}
