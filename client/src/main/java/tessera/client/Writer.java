package tessera.client;

import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ThreadFactory;
import java.util.concurrent.locks.Condition;
import java.util.concurrent.locks.ReentrantLock;
import java.util.function.BiConsumer;
import java.util.function.BooleanSupplier;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;
import tessera.client.OperationQueue.Entry;

/**
 * Gathers operations from any number of threads into batches, and applies each once, in order.
 *
 * <p>Nothing lingers: a batch is whatever arrived while the last was in flight. Adding blocks while
 * the cluster is behind. An operation that is invalid, or whose precondition fails, fails alone.
 * Any other failure stops the writer, since going on would change the order.
 *
 * <p>Futures complete on the writer's threads, so their callbacks must not call the writer.
 */
public final class Writer implements AutoCloseable {
  /** A writer's settings. Immutable. */
  public static final class Options {
    public static final Options DEFAULT = new Options(1, null);

    private final int batchesInFlight;
    private final @Nullable BiConsumer<Operation, RefusedException> onInvalid;

    private Options(int batches, @Nullable BiConsumer<Operation, RefusedException> onInvalid) {
      this.batchesInFlight = batches;
      this.onInvalid = onInvalid;
    }

    /**
     * More than the default of one is faster, and keeps only each listing's own order. Fewer are
     * used while batches are slow.
     */
    public Options batchesInFlight(int batches) {
      if (batches < 1) {
        throw new IllegalArgumentException("a writer needs at least one batch in flight");
      }
      return new Options(batches, onInvalid);
    }

    /**
     * Hears of each invalid operation. Without it, the next flush throws the refusal, and so does
     * that of the thread that added it.
     */
    public Options onInvalid(BiConsumer<Operation, RefusedException> listener) {
      return new Options(batchesInFlight, listener);
    }
  }

  private final Function<List<Operation>, Written> cluster;
  private final @Nullable BiConsumer<Operation, RefusedException> onInvalid;
  private final ReentrantLock lock = new ReentrantLock();
  private final Condition work = lock.newCondition();
  private final Condition progress = lock.newCondition();
  private final OperationQueue backlog;
  private volatile @Nullable RuntimeException stoppedBy;
  private boolean stopWasThrown;
  private final Rejections rejections = new Rejections();
  private boolean closed;

  Writer(Function<List<Operation>, Written> cluster, Options options) {
    this.cluster = cluster;
    this.backlog = new OperationQueue(options.batchesInFlight);
    this.onInvalid = options.onInvalid;
    ThreadFactory threads = Cluster.daemons("tessera-writer");
    for (int i = 0; i < options.batchesInFlight; i++) {
      threads.newThread(this::sendUntilClosed).start();
    }
  }

  /** See {@link Operation#put}. */
  public void put(Object listing) {
    add(Operation.put(listing));
  }

  /** See {@link Operation#patch}. */
  public void patch(String id, Object changes) {
    add(Operation.patch(id, changes));
  }

  public void delete(String id) {
    add(Operation.delete(id));
  }

  public void add(Operation operation) {
    CompletableFuture<Written> unused = submit(operation);
  }

  /** As {@link #add}, with the answer to the batch that holds it or else its own failure. */
  public CompletableFuture<Written> submit(Operation operation) {
    if (operation.isBulk()) {
      throw new IllegalArgumentException(
          "a writer keeps order by id, which an operation with a filter lacks; flush, and use write");
    }
    lock.lock();
    try {
      while (backlog.isFull() && stoppedBy == null) {
        progress.await();
      }
      requireRunning();
      work.signal();
      return backlog.add(operation);
    } catch (InterruptedException e) {
      Thread.currentThread().interrupt();
      throw new UnavailableException("interrupted", e);
    } finally {
      lock.unlock();
    }
  }

  /**
   * Returns once all that was added before is durable. Otherwise it throws why some is not, and
   * each future says what became of its own operation. An interrupt does not cut it short.
   */
  public void flush() {
    locked(
        () -> {
          drain();
          requireRunning();
        });
  }

  /** Flushes. If the writer has stopped it throws, whichever thread met the failure first. */
  @Override
  public void close() {
    locked(
        () -> {
          closed = true;
          work.signalAll();
          drain();
        });
  }

  private void drain() {
    long goal = backlog.added();
    await(progress, () -> backlog.settled() >= goal);
    requireUnstopped();
    rejections.throwToThisThread(closed);
  }

  private void requireRunning() {
    requireUnstopped();
    if (closed) {
      throw new IllegalStateException("the writer is closed");
    }
  }

  /** The failure itself is thrown only once, since an exception cannot suppress itself. */
  private void requireUnstopped() {
    if (stoppedBy != null) {
      await(progress, () -> backlog.settled() == backlog.added());
      if (stopWasThrown) {
        throw new IllegalStateException("the writer has stopped", stoppedBy);
      }
      stopWasThrown = true;
      throw stoppedBy;
    }
  }

  private void sendUntilClosed() {
    for (List<Entry> batch = nextBatch(); !batch.isEmpty(); batch = nextBatch()) {
      long startNanos = System.nanoTime();
      try {
        send(batch);
      } finally {
        settle(batch, Duration.ofNanos(System.nanoTime() - startNanos));
      }
    }
  }

  private List<Entry> nextBatch() {
    lock.lock();
    try {
      await(work, () -> backlog.hasBatch() || (closed && backlog.settled() == backlog.added()));
      List<Entry> batch = backlog.hasBatch() ? backlog.takeBatch() : List.of();
      work.signal();
      progress.signalAll();
      return batch;
    } finally {
      lock.unlock();
    }
  }

  private void settle(List<Entry> batch, Duration took) {
    locked(
        () -> {
          backlog.settle(batch, took);
          progress.signalAll();
        });
  }

  private void send(List<Entry> batch) {
    if (stoppedBy != null) {
      fail(batch, new UnavailableException("not sent, since an earlier write failed", stoppedBy));
      return;
    }
    try {
      sendOrSplit(batch);
    } catch (RuntimeException | Error thrown) {
      RuntimeException failure =
          thrown instanceof RuntimeException plain ? plain : new IllegalStateException(thrown);
      locked(() -> stop(failure));
      fail(batch, failure);
    }
  }

  /** One bad line refuses a whole batch, so halves are sent until it stands alone. */
  private void sendOrSplit(List<Entry> batch) {
    try {
      Written written = cluster.apply(batch.stream().map(Entry::operation).toList());
      batch.forEach(entry -> entry.outcome().complete(written));
    } catch (RefusedException refusal) {
      if (!refusal.isAboutContent()) {
        throw refusal;
      }
      if (batch.size() > 1) {
        send(batch.subList(0, batch.size() / 2));
        send(batch.subList(batch.size() / 2, batch.size()));
      } else {
        Operation alone = batch.get(0).operation();
        var own = new RefusedException(alone, refusal);
        fail(batch, own);
        if (onInvalid != null) {
          onInvalid.accept(alone, own);
        } else {
          locked(() -> rejections.add(batch.get(0).author(), own));
        }
      }
    }
  }

  /** Of several failures, an unknown outcome matters most. */
  private void stop(RuntimeException failure) {
    if (stoppedBy == null || failure instanceof OutcomeUnknownException) {
      stoppedBy = failure;
    }
  }

  private static void fail(List<Entry> batch, RuntimeException failure) {
    batch.forEach(entry -> entry.outcome().completeExceptionally(failure));
  }

  private static void await(Condition signal, BooleanSupplier holds) {
    while (!holds.getAsBoolean()) {
      signal.awaitUninterruptibly();
    }
  }

  private void locked(Runnable action) {
    lock.lock();
    try {
      action.run();
    } finally {
      lock.unlock();
    }
  }
}
