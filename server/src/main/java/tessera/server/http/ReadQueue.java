package tessera.server.http;

import static java.util.concurrent.TimeUnit.MILLISECONDS;

import java.util.ArrayDeque;
import java.util.Queue;
import java.util.function.LongSupplier;
import org.jspecify.annotations.Nullable;

/**
 * Reads that have been taken from their sockets and not yet begun. Each connection has at most one
 * in it. Thread-safe.
 *
 * <p>They are answered in order, except that a read which is already late lets the others pass.
 * Otherwise one short stall on a busy node would make every read late until the backlog had gone.
 */
public final class ReadQueue {
  /** A read's work, or its refusal. */
  public record Entry(long arrivedNanos, Runnable answer, Runnable refuse) {}

  /** On an event loop, what is left of 20 ms is enough to read a request and to answer it. */
  static final long LATE_NANOS = MILLISECONDS.toNanos(15);

  /** A read that has waited this long lets no more pass. */
  static final long PATIENCE_NANOS = MILLISECONDS.toNanos(500);

  private final Queue<Entry> prompt = new ArrayDeque<>();
  private final Queue<Entry> late = new ArrayDeque<>();
  private final LoadShedder shedder;
  private final long lateNanos;

  ReadQueue() {
    this(System.nanoTime(), LATE_NANOS, () -> 0);
  }

  /**
   * @param lateNanos a read that has waited so long lets the others pass
   * @param toleratedNanos it sheds nothing until its backlog would take so long to answer
   */
  public ReadQueue(long nowNanos, long lateNanos, LongSupplier toleratedNanos) {
    this.lateNanos = lateNanos;
    shedder = new LoadShedder(nowNanos, toleratedNanos);
  }

  /** Returns false if the read is to be refused at once. */
  public synchronized boolean offer(Entry entry) {
    return shedder.admits(size(), entry.arrivedNanos()) && prompt.add(entry);
  }

  /** What to do with the next read, or null if there is none. */
  public synchronized @Nullable Runnable take(long nowNanos) {
    if (size() == 0) {
      return null;
    }
    while (!prompt.isEmpty() && longestWait(prompt, nowNanos) > lateNanos) {
      late.add(prompt.remove());
    }
    Queue<Entry> oldest = late.isEmpty() ? prompt : late;
    long waitedNanos = longestWait(oldest, nowNanos);
    if (!shedder.answers(waitedNanos, size() - 1, nowNanos)) {
      return oldest.remove().refuse();
    }
    return (prompt.isEmpty() || waitedNanos > PATIENCE_NANOS ? oldest : prompt).remove().answer();
  }

  /** That of the oldest read, or 0 if there is none. */
  synchronized long longestWaitNanos(long nowNanos) {
    return size() == 0 ? 0 : longestWait(late.isEmpty() ? prompt : late, nowNanos);
  }

  public synchronized int size() {
    return prompt.size() + late.size();
  }

  private static long longestWait(Queue<Entry> entries, long nowNanos) {
    return nowNanos - entries.element().arrivedNanos();
  }
}
