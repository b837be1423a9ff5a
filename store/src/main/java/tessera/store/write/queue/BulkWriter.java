package tessera.store.write.queue;

import static tessera.index.Refusal.Code.UNAVAILABLE;

import java.util.Optional;
import tessera.index.Refusal;
import tessera.store.file.Jobs;
import tessera.store.keys.Receipt;
import tessera.store.manifest.LogTail;
import tessera.store.write.WriteRequest;
import tessera.store.write.bulk.BulkFlush;
import tessera.store.write.bulk.BulkTask;
import tessera.store.write.bulk.BulkWorker;

/** The primary's side of the batches that select listings by a filter: their turns and answers. */
public final class BulkWriter implements BulkTask.Owner {
  private final Jobs jobs;
  private final LogTail tail;
  private final WriteQueue queue;
  private final PendingAnswers answers;
  private final BulkWorker worker;
  private final Runnable onGap;
  private final BulkScheduler scheduler;

  /** {@code onGap} runs when a turn has come due. */
  public BulkWriter(
      Jobs jobs,
      LogTail tail,
      WriteQueue queue,
      PendingAnswers answers,
      BulkWorker worker,
      Runnable onGap) {
    this.jobs = jobs;
    this.tail = tail;
    this.queue = queue;
    this.answers = answers;
    this.worker = worker;
    this.onGap = onGap;
    scheduler = new BulkScheduler(jobs, queue, answers, worker::wantsTurn, this, onGap);
  }

  public void add(WriteRequest request) {
    scheduler.add(request);
  }

  public boolean isEmpty() {
    return scheduler.isEmpty();
  }

  public void giveUpBuilds() {
    for (BulkTask task : scheduler.tasks()) {
      if (task.stage != BulkTask.Stage.READY && !task.hasPlace()) {
        task.refuse(UNAVAILABLE.because("the primary has changed"));
      }
    }
  }

  /** Starts what is due, but for flushes. Call it between flushes, while the tail is sound. */
  public void advance() {
    worker.advance();
    scheduler.advance();
  }

  /** Gives its turn to the task that is first in the queue. */
  public void flush(BulkTask task) {
    if (tail.isFull()) {
      return;
    }
    queue.removeFirst();
    if (task.isFor(tail.staged())) {
      worker.flush(task);
    } else {
      end(task);
      queue.putBack(new WriteQueue.Outdated(task.request));
      jobs.later(onGap);
    }
  }

  /** Refuses every batch. The caller takes their entries out of the queue. */
  public void refuseAll(String why) {
    while (!scheduler.isEmpty()) {
      scheduler.tasks().forEach(task -> task.refuse(UNAVAILABLE.because(why)));
    }
  }

  @Override
  public void flushed(BulkTask task, BulkFlush.Result result) {
    Optional<Refusal> excess = task.request.batch().limits.objectionTo(result.receipt().matched());
    if (excess.isPresent()) {
      task.refuse(excess.get());
      return;
    }
    if (!task.request.batch().isDryRun()) {
      task.noteLogged();
      tail.append(result.commit(), result.payload());
    }
    answer(task, result.receipt());
  }

  @Override
  public void answer(BulkTask task, Receipt receipt) {
    end(task);
    answers.await(task.request, receipt);
  }

  @Override
  public void refuse(BulkTask task, Refusal refusal, int place) {
    end(task);
    answers.refuseJudged(task.request, refusal);
  }

  @Override
  public void end(BulkTask task) {
    worker.end(task);
    scheduler.remove(task);
  }
}
