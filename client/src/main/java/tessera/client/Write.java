package tessera.client;

import java.nio.ByteBuffer;
import java.time.Duration;
import java.time.Instant;
import java.util.Collections;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.atomic.AtomicReference;
import java.util.function.Consumer;
import java.util.function.LongSupplier;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * One batch under one key. Once a try's outcome is unknown, only an answer that the cluster keeps
 * under the key makes it known.
 */
final class Write {
  /** How long the cluster promises to remember a key. */
  static final Duration KEY_LIFE = Duration.ofMinutes(10);

  /** For a last try to reach the primary while its key is still known. */
  private static final Duration KEY_MARGIN = Duration.ofSeconds(15);

  /** A primary starts a try at most 4 s after some node has seen it to be within its deadline. */
  private static final Duration LATEST_START = Duration.ofSeconds(5);

  /** Whether another call, of any process, has sent the batch under its key. */
  private enum EarlierCall {
    NONE,
    POSSIBLE,
    KNOWN
  }

  private final Cluster cluster;
  private final String key;
  private final Request request;
  private final boolean hasFilter;
  private final Consumer<Written> onWritten;
  private volatile Supplier<Duration> age;
  private EarlierCall earlierCall = EarlierCall.NONE;
  private @Nullable OutcomeUnknownException unknown;

  /** Whether the cluster has kept all keys since the first try. Null until a settle has said. */
  private volatile @Nullable Boolean wasKeyKept;

  /** The age after which no try can start. Null once later writes have relied on that. */
  private final AtomicReference<@Nullable Duration> lapsesAtAge =
      new AtomicReference<>(Duration.ZERO);

  Write(
      Cluster cluster,
      String key,
      List<Operation> operations,
      Consumer<Written> onWritten,
      LongSupplier nanos,
      LongSupplier wallMillis) {
    this(cluster, key, operations, request(operations, key), onWritten, nanos, wallMillis);
  }

  Write(
      Cluster cluster,
      String key,
      List<Operation> operations,
      Request request,
      Consumer<Written> onWritten,
      LongSupplier nanos,
      LongSupplier wallMillis) {
    this.age = stopwatch(nanos, wallMillis);
    this.cluster = cluster;
    this.key = key;
    this.request = request;
    this.hasFilter = operations.stream().anyMatch(Operation::isBulk);
    this.onWritten = onWritten;
  }

  /** For a key that the caller gave. One of a client's own form came from a doubtful write. */
  synchronized Written sendAsRepeat() {
    Optional<Supplier<Duration>> known =
        cluster.unsettled.ageOf(key).or(() -> IdempotencyKeys.madeAt(key).map(this::ageSince));
    earlierCall = known.isPresent() ? EarlierCall.KNOWN : EarlierCall.POSSIBLE;
    age = known.orElse(age);
    return send();
  }

  synchronized Written send() {
    if (isInDoubt() && keyLeft().isNegative()) {
      throw unknown != null ? unknown : OutcomeUnknownException.forgotten(key);
    }
    Supplier<Duration> timeLeft = Transport.countdown(cluster.timeouts.write());
    if (unknown == null) {
      try {
        cluster.unsettled.settleBefore(key, timeLeft);
      } catch (UnavailableException notSent) {
        throw unappliedHere(notSent);
      }
    }
    cluster.unsettled.setRepeating(key, true);
    try {
      return tryFor(timeLeft);
    } finally {
      cluster.unsettled.setRepeating(key, false);
    }
  }

  boolean hasFilter() {
    return hasFilter;
  }

  private boolean isInDoubt() {
    return unknown != null || earlierCall == EarlierCall.KNOWN;
  }

  /** No try of this call was applied, which leaves nothing to settle. Another call's may be. */
  private RuntimeException unappliedHere(RuntimeException failure) {
    boolean isOfTheBatch = failure instanceof RefusedException refusal && refusal.isOfTheRequest();
    return earlierCall == EarlierCall.NONE || (earlierCall == EarlierCall.POSSIBLE && isOfTheBatch)
        ? failure
        : new OutcomeUnknownException(key, this::send, failure);
  }

  private Supplier<Duration> ageSince(Instant firstTry) {
    Duration before = Duration.between(firstTry, Instant.now());
    Supplier<Duration> since = age;
    return before.isNegative() ? since : () -> since.get().plus(before);
  }

  private Written tryFor(Supplier<Duration> timeLeft) {
    Duration lapse = age.get().plus(cluster.timeouts.write()).plus(LATEST_START);
    boolean wasPassed = lapsesAtAge.updateAndGet(last -> last == null ? null : lapse) == null;
    Call call =
        Call.write(
            cluster,
            wasPassed ? Request.settle(key) : request,
            () -> Collections.min(List.of(timeLeft.get(), keyLeft())));
    try {
      Written written = Written.of(call.run().json());
      cluster.unsettled.forget(key);
      onWritten.accept(written);
      return written;
    } catch (RuntimeException failure) {
      boolean definite = failure instanceof TesseraException && !call.mayHaveTakenEffect();
      if (isOfEveryTry(failure)) {
        cluster.unsettled.remove(key);
        if (isInDoubt() || call.mayHaveTakenEffect()) {
          // A key that is reused has another body's write.
          Optional<Written> own = confirmRefusal(timeLeft).filter(written -> !isKeyReused(failure));
          cluster.unsettled.forget(key);
          own.ifPresent(onWritten);
          return own.orElseThrow(() -> failure);
        }
        throw failure;
      }
      if (definite && unknown == null) {
        throw unappliedHere(failure);
      }
      unknown = new OutcomeUnknownException(key, this::send, failure);
      cluster.unsettled.add(key, this);
      throw unknown;
    }
  }

  /**
   * Makes sure that no try is applied from now on. Every try's deadline is within the key's life.
   */
  void settle(Supplier<Duration> left) throws InterruptedException {
    if (keyLeft().isNegative()) {
      return;
    }
    try {
      settle(cluster, key, left, this::noteKeysKept).ifPresent(onWritten);
    } catch (RefusedException refusal) {
      if (refusal.isForFullDisk()) {
        awaitLapse(left, refusal);
      } else if (!refusal.code().equals("write_lost")) {
        throw refusal;
      }
    }
  }

  /** Writes take effect in the order in which they start, so this one then cannot land on top. */
  private void awaitLapse(Supplier<Duration> left, RefusedException otherwise)
      throws InterruptedException {
    for (Duration lapse = lapsesAtAge.get(); lapse != null; lapse = lapsesAtAge.get()) {
      Duration wait = lapse.minus(age.get());
      if (wait.isNegative()) {
        lapsesAtAge.compareAndSet(lapse, null);
      } else if (wait.compareTo(left.get()) > 0) {
        throw otherwise;
      } else {
        Thread.sleep(wait.toMillis() + 1);
      }
    }
  }

  /** What was written under a key, if anything. Nothing else will be. */
  static Optional<Written> settle(
      Cluster cluster, String key, Supplier<Duration> left, Consumer<RefusedException> ifNothing) {
    try {
      return Optional.of(Written.of(Call.write(cluster, Request.settle(key), left).run().json()));
    } catch (RefusedException refusal) {
      if (isOfEveryTry(refusal)) {
        ifNothing.accept(refusal);
        return Optional.empty();
      }
      throw refusal;
    }
  }

  /**
   * A recovery may have given up the key of a try that was applied. Only a settle tells of that.
   * Gives what the settle finds written after all.
   */
  private Optional<Written> confirmRefusal(Supplier<Duration> left) {
    if (wasKeyKept == null) {
      try {
        Optional<Written> found = settle(cluster, key, left, this::noteKeysKept);
        if (found.isPresent()) {
          return found;
        }
      } catch (TesseraException failure) {

        unknown = new OutcomeUnknownException(key, this::send, failure);
        throw unknown;
      }
    }
    if (Boolean.FALSE.equals(wasKeyKept)) {
      throw OutcomeUnknownException.forgotten(key);
    }
    return Optional.empty();
  }

  private void noteKeysKept(RefusedException settled) {
    wasKeyKept =
        settled.problem().path("keys_kept_ms").asLong(Long.MAX_VALUE) >= age.get().toMillis();
  }

  /** The time since its first try. */
  Supplier<Duration> age() {
    return age;
  }

  private Duration keyLeft() {
    return KEY_LIFE.minus(KEY_MARGIN).minus(age.get());
  }

  /** The monotonic clock stands still while a machine sleeps, and the wall clock may go back. */
  private static Supplier<Duration> stopwatch(LongSupplier nanos, LongSupplier wallMillis) {
    long startNanos = nanos.getAsLong();
    long startMillis = wallMillis.getAsLong();
    return () ->
        Collections.max(
            List.of(
                Duration.ofNanos(nanos.getAsLong() - startNanos),
                Duration.ofMillis(wallMillis.getAsLong() - startMillis)));
  }

  /** If the key is another body's, no try of this one can be applied. */
  private static boolean isOfEveryTry(RuntimeException failure) {
    return failure instanceof RefusedException refusal
        && (refusal.problem().path("remembered").asBoolean(false) || isKeyReused(refusal));
  }

  private static boolean isKeyReused(RuntimeException failure) {
    return failure instanceof RefusedException refusal && refusal.code().equals("key_reused");
  }

  static Request request(List<Operation> operations, String key) {
    var lines = ByteBuffer.allocate(operations.stream().mapToInt(Operation::sizeBytes).sum());
    operations.forEach(operation -> operation.writeTo(lines));
    return Request.write(lines.array(), key);
  }
}
