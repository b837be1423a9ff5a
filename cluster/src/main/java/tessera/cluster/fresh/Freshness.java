package tessera.cluster.fresh;

import java.util.ArrayDeque;
import java.util.Deque;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.function.LongSupplier;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import tessera.cluster.env.HeartbeatMessage.FreshnessProof;
import tessera.cluster.env.LocalNode;
import tessera.index.Refusal;
import tessera.store.config.Config;
import tessera.store.id.Epoch;
import tessera.store.id.Token;

/**
 * As of when this node's snapshot holds every acknowledged write, and so whether it may serve.
 *
 * <p>A freshness proof says that a token names all writes acknowledged before some time. The node
 * is fresh as of that time once it has reached the token.
 *
 * <p>A log that goes on to writes which the cluster has lost reaches that token too. So the log
 * must also have a record of the epoch in which the proof was heard, and thus be a prefix of its
 * leader's.
 */
public final class Freshness implements ReadPoint {
  private static final Logger LOG = LoggerFactory.getLogger(Freshness.class);
  private static final int MOST_PENDING = 1024;

  /** A time on the loop's elapsed clock, and the token that covers all before it. */
  private record Mark(Token token, long asOfNanos, Epoch heardIn, boolean ofCopies) {}

  private final LocalNode self;
  private final LongSupplier readableSeq;
  private final Supplier<Epoch> epoch;
  private final Supplier<Optional<String>> served;
  private final Deque<Mark> pending = new ArrayDeque<>();
  private @Nullable Mark heard;
  private @Nullable Mark heardFromOwner;
  private OptionalLong signOfLifeAt = OptionalLong.empty();

  private volatile @Nullable Mark reached;
  private volatile long maxLagNanos;
  private volatile boolean fenced = true;

  /** By the vouches of its own group's leader. */
  public Freshness(LocalNode self) {
    this(self, () -> NO_LIMIT, self::epoch, () -> Optional.of("reads"));
  }

  /**
   * @param readableSeq no later token counts as reached
   * @param epoch the one that the log must reach for a vouch that is heard now
   * @param served what it serves, if that is worth a line in the log
   */
  Freshness(
      LocalNode self,
      LongSupplier readableSeq,
      Supplier<Epoch> epoch,
      Supplier<Optional<String>> served) {
    this.self = self;
    this.readableSeq = readableSeq;
    this.epoch = epoch;
    this.served = served;
  }

  @Override
  public boolean isServing() {
    return !fenced && lagNanos() <= maxLagNanos;
  }

  /** Any thread. How much of the lag limit has been used up. */
  public double shareOfLimit() {
    return (double) lagNanos() / (double) maxLagNanos;
  }

  /** Any thread. {@link Long#MAX_VALUE} until the node has been fresh. */
  public long lagNanos() {
    Mark mark = reached;
    return mark == null ? Long.MAX_VALUE : self.loop().elapsedNanos() - mark.asOfNanos();
  }

  /** Takes a freshness proof whose age is counted up to now. */
  public void vouched(FreshnessProof proof) {
    long asOfNanos = self.loop().elapsedNanos() - proof.ageNanos();
    take(
        new Mark(proof.token(), asOfNanos, epoch.get(), proof.ofCopies() != null),
        proof.ageNanos());
  }

  void takeVouchOf(Freshness other) {
    Mark mark = other.heardFromOwner;
    if (mark != null) {
      take(mark, self.loop().elapsedNanos() - mark.asOfNanos());
    }
  }

  /** Whether it is only as fresh as a follower's copies. Any thread. */
  boolean restsOnCopies() {
    Mark mark = reached;
    return mark != null && mark.ofCopies();
  }

  boolean hearsAFollower() {
    return heard != null && heard.ofCopies();
  }

  private void take(Mark mark, long ageNanos) {
    if (heard != null && mark.asOfNanos() - heard.asOfNanos() <= 0) {
      return;
    }
    heard = mark;
    heardFromOwner = mark.ofCopies() ? heardFromOwner : mark;
    signOfLife(self.now() - ageNanos);
    if (pending.size() == MOST_PENDING) {
      pending.removeFirst();
    }
    pending.addLast(mark);
    update();
  }

  /** The newest vouch, to pass on, whether or not this node has reached it. */
  public @Nullable FreshnessProof proof() {
    return heard == null
        ? null
        : new FreshnessProof(
            heard.token(),
            self.loop().elapsedNanos() - heard.asOfNanos(),
            heard.ofCopies() ? true : null);
  }

  /** For how long no primary has vouched and the roster has not changed. */
  public long silentNanos() {
    return signOfLifeAt.isPresent() ? self.now() - signOfLifeAt.getAsLong() : Long.MAX_VALUE;
  }

  /** Gives a candidate time to finish, or a new primary time to vouch. */
  public void restartSilence() {
    signOfLife(self.now());
  }

  private void signOfLife(long at) {
    signOfLifeAt = OptionalLong.of(Math.max(at, signOfLifeAt.orElse(at)));
  }

  /** Stops serving until the node is vouched for anew. */
  public void forget() {
    fenced = true;
    reached = null;
    pending.clear();
  }

  /** Call it after each commit and as time passes. */
  public void update() {
    Optional<Config> config = self.store().readableConfig();
    if (config.isEmpty()) {
      return;
    }
    maxLagNanos = config.get().enforcedMaxLag().toNanos();
    takeReached();
    long lagNanos = lagNanos();
    if (!fenced && lagNanos > maxLagNanos) {
      fenced = true;
      served
          .get()
          .ifPresent(
              what ->
                  LOG.warn(
                      "Refusing {}: {} ms behind, which is past the lag limit",
                      what,
                      lagNanos / 1_000_000));
    } else if (fenced && lagNanos <= maxLagNanos / 2) {
      // Only well inside the limit, so that a node near it does not flap.
      fenced = false;
      served
          .get()
          .ifPresent(
              what ->
                  LOG.info(
                      "Serving {} at snapshot {}", what, self.store().snapshots().readableSeq()));
    }
  }

  private void takeReached() {
    while (!pending.isEmpty() && pending.getFirst().token().seq() <= readableSeq.getAsLong()) {
      if (pending.getFirst().heardIn().isAfter(self.store().log().last().epoch())) {
        return;
      }
      try {
        if (!self.store().snapshots().reached(pending.getFirst().token())) {
          return;
        }
        reached = pending.getFirst();
      } catch (Refusal lost) {
        LOG.debug("Ignoring a vouch from a history that was given up", lost);
      }
      pending.removeFirst();
    }
  }
}
