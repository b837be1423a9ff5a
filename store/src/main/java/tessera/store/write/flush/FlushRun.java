package tessera.store.write.flush;

import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.Callable;
import java.util.function.BiConsumer;
import java.util.function.Consumer;
import java.util.function.IntPredicate;
import tessera.index.Refusal;
import tessera.index.memory.HeapPool;
import tessera.store.context.StoreContext;
import tessera.store.env.Loop.Lane;
import tessera.store.file.DataFile;
import tessera.store.log.Edit;
import tessera.store.log.RecordTooLargeException;
import tessera.store.manifest.LogTail;
import tessera.store.write.Batch;
import tessera.store.write.DiskState;
import tessera.store.write.InternalErrors;

/** One {@link Flush} of the staged state on its way through the lanes. Belongs to the loop. */
public final class FlushRun {
  public final Flush flush;
  private final StoreContext context;
  private final LogTail tail;
  private final List<DataFile> files;
  private final HeapPool.Account heap;
  private final Consumer<Exception> failed;
  private boolean hasEnded;

  public FlushRun(
      StoreContext context,
      LogTail tail,
      List<Batch> batches,
      IntPredicate isWithheld,
      Consumer<Exception> failed) {
    this.context = context;
    this.tail = tail;
    this.failed = failed;
    this.files = tail.staged().files();
    this.heap =
        context.jobs().heap().open(batches.stream().mapToLong(each -> each.heapBytes).sum());
    this.flush = new Flush(tail.staged(), batches, isWithheld, heap, DiskState.of(context.space()));
  }

  /** Goes on once the flush has its verdicts. */
  public void resolve(Runnable next) {
    List<Callable<Flush.Found>> lookUps = flush.lookUps();
    if (flush.isSmall()) {
      steps(List.of(() -> flush.resolve(callAll(lookUps))), _ -> next.run());
    } else {
      steps(lookUps, found -> steps(List.of(() -> flush.resolve(found)), _ -> next.run()));
    }
  }

  /** Runs jobs in turn, on this thread. */
  static <T> List<T> callAll(List<Callable<T>> jobs) {
    List<T> results = new ArrayList<>();
    for (Callable<T> job : jobs) {
      try {
        results.add(job.call());
      } catch (RuntimeException failure) {
        throw failure;
      } catch (Exception failure) {
        throw new IllegalStateException("a flush does no I/O", failure);
      }
    }
    return results;
  }

  /** Goes on with the commit, and the bytes of its parts. */
  public void build(long servedMillis, BiConsumer<Edit.Commit, List<byte[]>> next) {
    steps(
        flush.builds(tail::newPartId, servedMillis, tail.notesChangedIds()),
        made -> next.accept(flush.commit(made, servedMillis), Flush.payload(made)));
  }

  /** Gives back its heap. What its jobs still bring is ignored. */
  public void end() {
    hasEnded = true;
    heap.close();
  }

  /** Runs jobs at once, and goes on with their results, in their order. */
  private <T> void steps(List<Callable<T>> jobs, Consumer<List<T>> next) {
    context.jobs().runAll(Lane.FLUSH, files, jobs, unlessEnded(next), unlessEnded(failed));
  }

  private <T> Consumer<T> unlessEnded(Consumer<T> next) {
    return result -> {
      if (!hasEnded) {
        next.accept(result);
      }
    };
  }

  /**
   * Why a batch is refused whose flush, with no other batch, met a bug or made too large a record.
   */
  public static Refusal refusalFor(Exception failure) {
    return failure instanceof RecordTooLargeException
        ? Refusal.Code.TOO_LARGE.because(
            "this batch's index comes to " + failure.getMessage() + "; split it")
        : InternalErrors.refusalFor(failure);
  }
}
