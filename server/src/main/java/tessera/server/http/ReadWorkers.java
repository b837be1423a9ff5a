package tessera.server.http;

import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.RejectedExecutionException;

/**
 * One {@link ReadQueue} for the whole node and a thread for each core, for the reads that come from
 * other nodes. A search waits for the slowest of its partitions, so none of its asks may wait
 * behind another while a core is idle. Thread-safe.
 */
public final class ReadWorkers implements AutoCloseable {
  private final ReadQueue reads = new ReadQueue();
  private final ExecutorService threads =
      Executors.newFixedThreadPool(
          Runtime.getRuntime().availableProcessors(),
          Thread.ofPlatform().name("asks-", 1).daemon().factory());

  /** Has a read answered in its turn, or else refused because the node is overloaded. */
  public void enqueue(Runnable answer, Runnable refuse) {
    if (!reads.offer(new ReadQueue.Entry(System.nanoTime(), answer, refuse))
        || !execute(this::takeNext)) {
      refuse.run();
    }
  }

  /** Runs a later step of a read; false once this is closed. */
  public boolean execute(Runnable task) {
    try {
      threads.execute(task);
      return true;
    } catch (RejectedExecutionException closed) {
      return false;
    }
  }

  private void takeNext() {
    Runnable read = reads.take(System.nanoTime());
    if (read != null) {
      read.run();
    }
  }

  @Override
  public void close() {
    threads.close();
  }
}
