package tessera.client;

import java.time.Duration;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Queue;
import java.util.TreeSet;
import java.util.concurrent.CompletableFuture;

/**
 * A writer's unsettled operations, and the rule that keeps their order: a batch is a prefix of the
 * queue that shares no listing with a batch in flight. Guarded by its writer's lock.
 */
final class OperationQueue {
  private static final int MAX_BATCH_OPERATIONS = 10_000;
  private static final int MIN_BATCH_BYTES = 512 << 10;

  /** What a primary takes without shedding any, however busy it is. */
  private static final int WINDOW_BYTES = 4 << 20;

  /** More batches share the link while they are quick, and fewer once they are slow. */
  private static final Duration QUICK = Duration.ofSeconds(2);

  private static final Duration SLOW = Duration.ofSeconds(4);

  /** An operation, and its place among all that the writer was given. */
  record Entry(
      long number, Operation operation, Thread author, CompletableFuture<Written> outcome) {}

  private final Queue<Entry> queued = new ArrayDeque<>();
  // A batch in flight is known by the number of its first entry.
  private final TreeSet<Long> inFlight = new TreeSet<>();
  private final Map<String, Long> batchById = new HashMap<>();
  private final int batchBytes;
  private final int mostInFlight;
  private int mayBeInFlight = 1;
  private long queuedBytes;
  private long added;

  OperationQueue(int batchesInFlight) {
    mostInFlight = batchesInFlight;
    batchBytes = Math.max(MIN_BATCH_BYTES, WINDOW_BYTES / batchesInFlight);
  }

  boolean isFull() {
    return queued.size() >= 2 * MAX_BATCH_OPERATIONS || queuedBytes >= 2 * WINDOW_BYTES;
  }

  CompletableFuture<Written> add(Operation operation) {
    var entry = new Entry(added++, operation, Thread.currentThread(), new CompletableFuture<>());
    queued.add(entry);
    queuedBytes += operation.sizeBytes();
    return entry.outcome;
  }

  long added() {
    return added;
  }

  /** How many operations, from the first on, are settled. */
  long settled() {
    return inFlight.isEmpty() ? added - queued.size() : inFlight.first();
  }

  boolean hasBatch() {
    Entry head = queued.peek();
    return head != null
        && inFlight.size() < mayBeInFlight
        && !batchById.containsKey(head.operation.id());
  }

  /** Requires {@link #hasBatch}. */
  List<Entry> takeBatch() {
    List<Entry> batch = new ArrayList<>();
    Long name = queued.element().number;
    long bytes = 0;
    while (!queued.isEmpty() && bytes < batchBytes && batch.size() < MAX_BATCH_OPERATIONS) {
      Operation next = queued.element().operation;
      Long holder = batchById.putIfAbsent(next.id(), name);
      if (holder != null && !holder.equals(name)) {
        break;
      }
      batch.add(queued.remove());
      bytes += next.sizeBytes();
    }
    queuedBytes -= bytes;
    inFlight.add(name);
    return batch;
  }

  void settle(List<Entry> batch, Duration took) {
    if (took.compareTo(QUICK) < 0) {
      mayBeInFlight = Math.min(mayBeInFlight + 1, mostInFlight);
    } else if (took.compareTo(SLOW) > 0) {
      mayBeInFlight = Math.max(mayBeInFlight / 2, 1);
    }
    inFlight.remove(batch.get(0).number);
    batch.forEach(entry -> batchById.remove(entry.operation.id()));
  }
}
