package tessera.server.read;

import static tessera.index.Refusal.Code.OVERLOADED;

import java.time.Duration;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.Future;
import tessera.index.Refusal;
import tessera.server.http.Problem;

/**
 * Ends the reads that have left their event loop, at their deadline or when their clients go,
 * whatever their threads are doing. Thread-safe.
 */
final class ReadDeadlines {
  private final Duration limit;

  /** When each read was given up that still has its thread. */
  private final Map<PinnedRead, Long> unstopped = new ConcurrentHashMap<>();

  ReadDeadlines(Duration limit) {
    this.limit = limit;
  }

  /** Call it before a read is passed to another thread. Only the first call counts. */
  void watch(PinnedRead read) {
    if (!read.isWatched()) {
      Future<?> timer = read.requester().after(limit, () -> giveUp(read, Problem.of(tooLong())));
      Runnable forgetClient =
          read.requester().whenAbandoned(() -> giveUp(read, PinnedRead.ABANDONED));
      read.watchUntilReleased(
          () -> {
            timer.cancel(false);
            forgetClient.run();
            unstopped.remove(read);
          });
    }
  }

  /** For a thread that need not wait for the timer, which a busy loop runs late. */
  void check(long elapsedNanos) {
    if (elapsedNanos > limit.toNanos()) {
      throw tooLong();
    }
  }

  /** The longest that a thread has now gone without noticing that its read is over. */
  Duration longestStuck() {
    long nowNanos = System.nanoTime();
    return Duration.ofNanos(
        unstopped.values().stream().mapToLong(since -> nowNanos - since).max().orElse(0));
  }

  private void giveUp(PinnedRead read, Problem why) {
    read.giveUp(why);
    unstopped.putIfAbsent(read, System.nanoTime());
    if (read.isReleased()) {
      unstopped.remove(read);
    }
  }

  private Refusal tooLong() {
    return OVERLOADED.because("the read took over " + limit.toMillis() + " ms");
  }
}
