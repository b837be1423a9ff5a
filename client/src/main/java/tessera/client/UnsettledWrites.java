package tessera.client;

import static java.util.concurrent.TimeUnit.NANOSECONDS;

import java.time.Duration;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.locks.Lock;
import java.util.concurrent.locks.ReentrantLock;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * A client's writes of unknown outcome, any of which could still land on top of a later one. No new
 * write starts until they are settled, unless it is a write by filter that is being repeated. That
 * may need longer than any timeout, and its caller still waits for it. Thread-safe.
 */
final class UnsettledWrites {
  private static final String NOT_SENT = "not sent, since an earlier write could not be settled";

  /** The primary keeps the work on a filter for this long after its client has left. */
  private static final Duration TIME_TO_REPEAT = Duration.ofSeconds(5);

  /** So that a late repeat is not taken for a new write. */
  private static final Duration AGE_KEPT = Write.KEY_LIFE.multipliedBy(2);

  /** {@code repeatByAge} is the age of the write until which other threads leave it to this one. */
  private record Doubt(Write write, Thread caller, Duration repeatByAge, boolean isRepeating) {
    Duration timeToRepeat() {
      return caller.equals(Thread.currentThread())
          ? Duration.ZERO
          : repeatByAge.minus(write.age().get());
    }
  }

  private final Map<String, Doubt> byKey = new ConcurrentHashMap<>();

  /** Of the writes that were in doubt, oldest first. Settling one may not have told its outcome. */
  private final Map<String, Supplier<Duration>> ages = new LinkedHashMap<>();

  /** Spares the cluster from every thread's asking about every key. */
  private final Lock settling = new ReentrantLock();

  synchronized void add(String key, Write write) {
    Thread caller = Thread.currentThread();
    boolean mayBeRepeated = write.hasFilter() && !caller.isInterrupted();
    Duration repeatByAge = mayBeRepeated ? write.age().get().plus(TIME_TO_REPEAT) : Duration.ZERO;
    byKey.put(key, new Doubt(write, caller, repeatByAge, false));
    ages.keySet().stream().takeWhile(old -> ageOf(old).isEmpty()).toList().forEach(ages::remove);
    ages.put(key, write.age());
  }

  /** The time since the first try under a key that was in doubt. */
  synchronized Optional<Supplier<Duration>> ageOf(String key) {
    return Optional.ofNullable(ages.get(key))
        .filter(age -> byKey.containsKey(key) || age.get().compareTo(AGE_KEPT) < 0);
  }

  /** Its caller knows the outcome. */
  synchronized void forget(String key) {
    remove(key);
    ages.remove(key);
  }

  synchronized void remove(String key) {
    byKey.remove(key);
    notifyAll();
  }

  synchronized void setRepeating(String key, boolean repeating) {
    Doubt doubt = byKey.get(key);
    if (doubt != null && doubt.write.hasFilter()) {
      byKey.put(key, new Doubt(doubt.write, doubt.caller, doubt.repeatByAge, repeating));
      notifyAll();
    }
  }

  /**
   * Settles them all, unless a write with this key would be a repeat of one.
   *
   * @throws UnavailableException if that fails in the time that is left
   */
  void settleBefore(String key, Supplier<Duration> left) {
    if (byKey.isEmpty() || byKey.containsKey(key)) {
      return;
    }
    List<String> earlier = List.copyOf(byKey.keySet());
    lock(left.get());
    try {
      for (String each : earlier) {
        Doubt doubt = awaitRepeat(each, left);
        if (doubt != null && !doubt.isRepeating) {
          doubt.write.settle(left);
          byKey.remove(each, doubt);
        }
      }
    } catch (InterruptedException e) {
      Thread.currentThread().interrupt();
      throw new UnavailableException("interrupted", e);
    } catch (TesseraException failure) {
      throw new UnavailableException(NOT_SENT, failure);
    } finally {
      settling.unlock();
    }
  }

  private synchronized @Nullable Doubt awaitRepeat(String key, Supplier<Duration> left)
      throws InterruptedException {
    Doubt doubt = byKey.get(key);
    while (doubt != null && !doubt.isRepeating) {
      long nanos = Math.min(doubt.timeToRepeat().toNanos(), left.get().toNanos());
      if (nanos <= 0) {
        break;
      }
      NANOSECONDS.timedWait(this, nanos);
      doubt = byKey.get(key);
    }
    return doubt;
  }

  private void lock(Duration patience) {
    try {
      if (!settling.tryLock(patience.toNanos(), NANOSECONDS)) {
        throw new UnavailableException(NOT_SENT, null);
      }
    } catch (InterruptedException e) {
      Thread.currentThread().interrupt();
      throw new UnavailableException("interrupted", e);
    }
  }
}
