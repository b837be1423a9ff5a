package tessera.store.write.queue;

import static tessera.index.Refusal.Code.UNAVAILABLE;

import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.OptionalLong;
import java.util.function.Consumer;
import java.util.function.LongSupplier;
import org.jspecify.annotations.Nullable;
import tessera.index.Refusal;
import tessera.store.context.StoreContext;
import tessera.store.env.DiskFullException;
import tessera.store.keys.Receipt;
import tessera.store.log.Edit;
import tessera.store.log.RecordTooLargeException;
import tessera.store.manifest.LogTail;
import tessera.store.write.Batch;
import tessera.store.write.WriteRequest;
import tessera.store.write.flush.Flush;
import tessera.store.write.flush.FlushRun;

/** Group commit: runs one {@link Flush} at a time, of the plain batches that are first in order. */
public final class Flusher implements BatchLogger {
  /** No further batch joins a flush of this many lines. */
  public static final int FULL_LINES = 16_384;

  /**
   * A merge that frees room first takes all that there is, until a checkpoint lets its inputs go.
   */
  private static final Duration WAIT_FOR_ROOM = Duration.ofSeconds(1);

  private static final Duration BETWEEN_TRIES = Duration.ofMillis(100);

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

  /** When deletes first found no room, if no flush has been logged since. */
  private OptionalLong fullSinceNanos = OptionalLong.empty();

  /** So many requests at the head of the queue get a flush each: together they failed. */
  private int flushedAlone;

  /** {@code onGap} runs when a flush has ended, and when the next has come due. */
  public Flusher(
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

  /** One flush, and the requests that wait for it. */
  private final class Run {
    private final List<WriteRequest> requests;
    private final FlushRun jobs;

    Run(List<WriteRequest> requests) {
      this.requests = requests;
      List<Batch> batches = requests.stream().map(WriteRequest::batch).toList();
      this.jobs = new FlushRun(context, tail, batches, _ -> false, this::fail);
    }

    void resolve() {
      jobs.resolve(this::build);
    }

    private void build() {
      requeueAfter(jobs.flush.verdicts().size());
      if (jobs.flush.hasCommit()) {
        jobs.build(servedMillis.getAsLong(), this::log);
      } else {
        answer();
      }
    }

    private void requeueAfter(int kept) {
      while (requests.size() > kept) {
        queue.putBack(new WriteQueue.Plain(requests.removeLast()));
      }
    }

    private void log(Edit.Commit commit, List<byte[]> parts) {
      try {
        tail.append(commit, parts);
      } catch (DiskFullException full) {
        if (mayWaitForRoom()) {
          requeueAfter(0);
          timer.pause(BETWEEN_TRIES);
          end();
        } else {
          refuse("the primary's disk is full");
        }
        onGap.run();
        return;
      } catch (RecordTooLargeException tooLarge) {
        splitOrRefuse(tooLarge);
        return;
      }
      fullSinceNanos = OptionalLong.empty();
      requests.forEach(request -> onLogged.accept(request.batch()));
      answer();
    }

    private boolean mayWaitForRoom() {
      if (!requests.stream().allMatch(request -> request.batch().onlyDeletes())) {
        return false;
      }
      long now = context.jobs().nanos();
      fullSinceNanos = OptionalLong.of(fullSinceNanos.orElse(now));
      return now - fullSinceNanos.getAsLong() < WAIT_FOR_ROOM.toNanos();
    }

    private void splitOrRefuse(Exception failure) {
      if (requests.size() == 1) {
        answers.refuseJudged(requests.getFirst(), FlushRun.refusalFor(failure));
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
        switch (jobs.flush.verdicts().get(i)) {
          case Flush.Verdict.Applied(Receipt receipt, _) -> answers.await(request, receipt);
          case Flush.Verdict.Remembered(Receipt receipt) -> answers.await(request, receipt);
          case Flush.Verdict.Refused(Refusal refusal, _) -> answers.refuseJudged(request, refusal);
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
      jobs.end();
      running = null;
    }

    private void fail(Exception failure) {
      if (StoreContext.isBug(failure)) {
        splitOrRefuse(failure);
      } else {
        context.absorb(failure);
        refuse("the primary found damaged data");
        onGap.run();
      }
    }
  }
}
