package tessera.store.write;

import static tessera.index.Refusal.Code.TOO_LARGE;
import static tessera.index.Refusal.Code.UNAVAILABLE;

import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.Callable;
import java.util.function.Consumer;
import java.util.function.LongSupplier;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import tessera.index.Refusal;
import tessera.index.memory.HeapPool;
import tessera.store.context.StoreContext;
import tessera.store.env.DiskFullException;
import tessera.store.env.Loop.Lane;
import tessera.store.file.DataFile;
import tessera.store.keys.Receipt;
import tessera.store.log.RecordTooLargeException;
import tessera.store.manifest.LogTail;

/** Group commit: runs one {@link Flush} at a time, of the plain batches that are first in order. */
final class Flusher implements BatchLogger {
  /** No further batch joins a flush of this many lines. */
  static final int FULL_LINES = 16_384;

  private final StoreContext context;
  private final LogTail tail;
  private final PendingAnswers answers;
  private final LongSupplier servedMillis;
  private final Consumer<Batch> onLogged;
  private final Runnable onGap;
  private final WriteQueue queue;
  private final FlushTimer timer;
  private @Nullable Run running;

  private boolean lastWasAlone = true;

  /** So many requests at the head of the queue get a flush each: together they failed. */
  private int flushedAlone;

  /** {@code onGap} runs when a flush has ended, and when the next has come due. */
  Flusher(
      StoreContext context,
      LogTail tail,
      WriteQueue queue,
      PendingAnswers answers,
      LongSupplier servedMillis,
      Consumer<Batch> onLogged,
      Runnable onGap) {
    this.onLogged = onLogged;
    this.context = context;
    this.tail = tail;
    this.queue = queue;
    this.answers = answers;
    this.servedMillis = servedMillis;
    this.onGap = onGap;
    this.timer = new FlushTimer(context, onGap);
  }

  @Override
  public boolean isFlushing() {
    return running != null;
  }

  /**
   * Starts a flush if one is due. The first in the queue must be plain. A lone writer never waits;
   * when there are several, waiting out the interval makes fewer and larger segments, unless
   * nothing more can join.
   */
  @Override
  public void flushIfDue() {
    if (tail.isFull()) {
      return;
    }
    boolean idle = lastWasAlone && answers.isEmpty();
    if (timer.tryStart(idle || queue.plainLines() >= FULL_LINES || !queue.isAllPlain())) {
      Run run = new Run(take());
      running = run;
      run.resolve();
    }
  }

  @Override
  public void refuseRunning(String why) {
    if (running != null) {
      running.refuse(why);
    }
  }

  private List<WriteRequest> take() {
    List<WriteRequest> taken = new ArrayList<>();
    for (int lines = 0;
        lines < FULL_LINES && queue.first() instanceof WriteQueue.Plain(WriteRequest request); ) {
      queue.removeFirst();
      taken.add(request);
      lines += request.batch().lines.size();
      if (flushedAlone > 0) {
        flushedAlone--;
        break;
      }
    }
    lastWasAlone = taken.size() == 1;
    return taken;
  }

  /** One flush on its way through the lanes. Once it is not the running one, it is ignored. */
  private final class Run {
    private final List<WriteRequest> requests;
    private final List<DataFile> files = tail.staged().files();
    private final HeapPool.Account heap;
    private final Flush flush;

    Run(List<WriteRequest> requests) {
      this.requests = requests;
      this.heap =
          context
              .jobs()
              .heap()
              .open(requests.stream().mapToLong(each -> each.batch().heapBytes).sum());
      this.flush =
          new Flush(
              tail.staged(),
              requests.stream().map(WriteRequest::batch).toList(),
              new Versioning(tail.staged()),
              heap);
    }

    void resolve() {
      steps(files, flush.lookUps(), found -> step(files, () -> flush.resolve(found), _ -> build()));
    }

    private void build() {
      requeueAfter(flush.verdicts().size());
      if (!flush.hasCommit()) {
        answer();
        return;
      }
      long millis = servedMillis.getAsLong();
      steps(files, flush.builds(tail::newPartId, millis), made -> log(made, millis));
    }

    private void requeueAfter(int kept) {
      while (requests.size() > kept) {
        queue.putBack(new WriteQueue.Plain(requests.removeLast()));
      }
    }

    private void log(List<Flush.Made> made, long millis) {
      try {
        tail.append(flush.commit(made, millis), Flush.payload(made));
      } catch (DiskFullException full) {
        refuse("the primary's disk is full");
        onGap.run();
        return;
      } catch (RecordTooLargeException tooLarge) {
        splitOrRefuse(
            () ->
                TOO_LARGE.because(
                    "this batch's index comes to " + tooLarge.getMessage() + "; split it"));
        return;
      }
      requests.forEach(request -> onLogged.accept(request.batch()));
      answer();
    }

    private void splitOrRefuse(Supplier<Refusal> why) {
      if (requests.size() == 1) {
        answers.refuseJudged(requests.getFirst(), why.get());
      } else {
        flushedAlone = requests.size();
        requeueAfter(0);
      }
      end();
      onGap.run();
    }

    private void answer() {
      for (int i = 0; i < requests.size(); i++) {
        WriteRequest request = requests.get(i);
        switch (flush.verdicts().get(i)) {
          case Flush.Verdict.Logged(Receipt receipt) -> answers.await(request, receipt);
          case Flush.Verdict.Refused(Refusal refusal) -> answers.refuseJudged(request, refusal);
        }
      }
      end();
      onGap.run();
    }

    void refuse(String why) {
      requests.forEach(request -> answers.refuse(request, UNAVAILABLE, why));
      end();
    }

    private void end() {
      heap.close();
      running = null;
    }

    /** Runs jobs at once, and goes on with their results, in their order. */
    private <T> void steps(List<DataFile> uses, List<Callable<T>> jobs, Consumer<List<T>> next) {
      context
          .jobs()
          .runAll(
              Lane.FLUSH,
              uses,
              jobs,
              results -> {
                if (this.equals(running)) {
                  next.accept(results);
                }
              },
              failure -> {
                if (this.equals(running)) {
                  fail(failure);
                }
              });
    }

    private void fail(Exception failure) {
      if (StoreContext.isBug(failure)) {
        splitOrRefuse(() -> InternalErrors.refusalFor(failure));
      } else {
        context.absorb(failure);
        refuse("the primary found damaged data");
        onGap.run();
      }
    }

    private <T> void step(List<DataFile> uses, Callable<T> job, Consumer<T> next) {
      steps(uses, List.of(job), results -> next.accept(results.getFirst()));
    }
  }
}
