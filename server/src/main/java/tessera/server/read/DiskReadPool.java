package tessera.server.read;

import java.util.function.Consumer;
import org.apache.lucene.util.BytesRef;
import org.apache.lucene.util.BytesRefBuilder;
import tessera.index.memory.HeapBudget;
import tessera.index.search.answer.DeferredHits;
import tessera.index.segment.ColdListing;
import tessera.server.http.Response;

/**
 * The threads that wait for the disk, so that no event loop does. There are several for each core,
 * since they are mostly asleep. They start when needed, and a node with memory enough has none.
 */
final class DiskReadPool implements AutoCloseable {
  private static final int THREADS =
      Math.clamp(
          4L * Runtime.getRuntime().availableProcessors(),
          16,
          HeapBudget.OF_THIS_JVM.diskThreads());

  private static final int QUEUED = 512;

  private final WorkerPool pool = new WorkerPool("disk reads", THREADS, QUEUED);
  private final ReadDeadlines deadlines;

  DiskReadPool(ReadDeadlines deadlines) {
    this.deadlines = deadlines;
  }

  /** Passes a read on to one of the threads, or throws {@code overloaded}. */
  void run(PinnedRead read, Consumer<PinnedRead> stage) {
    Runnable task = () -> read.run(stage);
    deadlines.watch(read);
    read.willQueue(() -> pool.withdraw(task));
    pool.execute(task);
  }

  /** Tries a stage on this thread, an event loop. Returns false if it came to need the disk. */
  static boolean tryWithoutWaiting(Runnable stage) {
    try {
      ColdListing.withoutWaiting(stage);
      return true;
    } catch (ColdListing.WouldWait e) {
      return false;
    }
  }

  /** Ends a read with an answer, once its gaps have been filled. The answer may then be cleared. */
  void send(PinnedRead read, AnswerBuffer answer, DeferredHits deferred) {
    if (deferred.isEmpty()) {
      read.answer(answer.toResponse());
    } else if (deferred.mayWait(answer.length())) {
      BytesRef written = answer.json().toBytesRef();
      run(read, _ -> fillAndSend(read, written, deferred));
    } else {
      fillAndSend(read, answer.json().get(), deferred);
    }
  }

  private static void fillAndSend(PinnedRead read, BytesRef written, DeferredHits deferred) {
    BytesRefBuilder json = new BytesRefBuilder();
    json.grow(2 * written.length);
    deferred.fill(written, json);
    read.answer(Response.json(json.bytes(), json.length()));
  }

  @Override
  public void close() {
    pool.close();
  }
}
