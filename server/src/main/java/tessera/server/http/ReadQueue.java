package tessera.server.http;

import java.util.ArrayDeque;
import java.util.Queue;
import org.jspecify.annotations.Nullable;

/**
 * The reads that one loop has taken from its sockets and not yet begun, oldest first. Each
 * connection has at most one in it. Thread-safe, since other loops help with it.
 */
final class ReadQueue {
  /** A read's work, or its refusal. */
  record Entry(long arrivedNanos, Runnable answer, Runnable refuse) {}

  private final Queue<Entry> entries = new ArrayDeque<>();
  private final Overload overload = new Overload(System.nanoTime());

  /** Returns false if the read is to be refused at once. */
  synchronized boolean offer(Entry entry) {
    return overload.admits(entries.size(), entry.arrivedNanos()) && entries.add(entry);
  }

  /** What to do with the oldest read, or null unless there are more than {@code leaving}. */
  synchronized @Nullable Runnable take(int leaving, long nowNanos) {
    if (entries.size() <= leaving) {
      return null;
    }
    Entry entry = entries.remove();
    return overload.answers(nowNanos - entry.arrivedNanos(), entries.size(), nowNanos)
        ? entry.answer()
        : entry.refuse();
  }

  synchronized int size() {
    return entries.size();
  }
}
