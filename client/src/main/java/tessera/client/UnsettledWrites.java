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

/**
 * A client's writes of unknown outcome, any of which could still land on top of a later one. No new
 * write starts until they are settled, so there are never more than ran at once. Thread-safe.
 */
final class UnsettledWrites {
  private static final String NOT_SENT = "not sent, since an earlier write could not be settled";
  private static final int MOST_AGES = 10_000;

  private final Map<String, Write> byKey = new ConcurrentHashMap<>();

  /** They outlast the settling, since a write's own caller may ask later. */
  private final Map<String, Supplier<Duration>> ages = new LinkedHashMap<>();

  /** Spares the cluster from every thread's asking about every key. */
  private final Lock settling = new ReentrantLock();

  synchronized void add(String key, Write write) {
    byKey.put(key, write);
    ages.putIfAbsent(key, write.age());
    if (ages.size() > MOST_AGES) {
      ages.remove(ages.keySet().iterator().next());
    }
  }

  /** Empty unless a write with this key has lately been in doubt. */
  synchronized Optional<Supplier<Duration>> ageOf(String key) {
    return Optional.ofNullable(ages.get(key));
  }

  void remove(String key) {
    byKey.remove(key);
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
        Write write = byKey.get(each);
        if (write != null) {
          write.settle(left);
          byKey.remove(each, write);
        }
      }
    } catch (TesseraException failure) {
      throw new UnavailableException(NOT_SENT, failure);
    } finally {
      settling.unlock();
    }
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
