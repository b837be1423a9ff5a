package tessera.store.write.queue;

import static tessera.index.Refusal.Code.OVERLOADED;
import static tessera.index.Refusal.Code.UNAVAILABLE;

import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;
import tessera.store.file.Jobs;
import tessera.store.write.Requester;
import tessera.store.write.WriteRequest;
import tessera.store.write.bulk.BulkTask;
import tessera.store.write.bulk.BulkTask.Stage;

/**
 * Gives the batches with filters their places in the {@link WriteQueue}. One at a time gets a
 * place, so that many cannot shut other writes out. Those pass the ones that wait here or are being
 * prepared, so such a batch gets its place only when its client has been seen again.
 */
final class BulkScheduler {
  private static final int MAX_TRIES = 1_000;
  private static final int MAX_AWAITING_BUILD = 16;

  /** For how long the batches of other senders wait while a client is asked for. */
  private static final Duration GRACE = Duration.ofMillis(250);

  /** Work ends when two checks in a row find no client, which leaves one time to repeat it. */
  private static final Duration CHECK_EVERY = Duration.ofSeconds(5);

  private final Jobs jobs;
  private final WriteQueue queue;
  private final PendingAnswers answers;
  private final Predicate<BulkTask> wantsTurn;
  private final BulkTask.Owner owner;
  private final Runnable onGap;

  /** All that have not ended, oldest first. */
  private final List<BulkTask> tasks = new ArrayList<>();

  /** The senders that are being asked about a client, and until when others wait for each. */
  private final Map<String, Long> askedUntilNanos = new HashMap<>();

  BulkScheduler(
      Jobs jobs,
      WriteQueue queue,
      PendingAnswers answers,
      Predicate<BulkTask> wantsTurn,
      BulkTask.Owner owner,
      Runnable onGap) {
    this.jobs = jobs;
    this.queue = queue;
    this.answers = answers;
    this.wantsTurn = wantsTurn;
    this.owner = owner;
    this.onGap = onGap;
  }

  /** Takes a request whose client has just been seen. */
  void add(WriteRequest request) {
    if (tasks.stream().mapToInt(task -> 1 + task.repeats.size()).sum() >= MAX_TRIES) {
      answers.refuse(request, OVERLOADED, "too many batches with filters are queued");
      return;
    }
    for (BulkTask earlier : tasks) {
      if (earlier.isRepeatedBy(request.batch())) {
        earlier.repeats.addLast(request);
        earlier.unattended = false;
        return;
      }
    }
    BulkTask task = new BulkTask(request, owner);
    tasks.add(task);
    if (task.equals(nextInTurn())) {
      enqueue(task);
    }
  }

  List<BulkTask> tasks() {
    return List.copyOf(tasks);
  }

  boolean isEmpty() {
    return tasks.isEmpty();
  }

  /** Forgets a task that has ended. Its repeats start afresh, and may find its answer. */
  void remove(BulkTask task) {
    if (task.repeats.isEmpty()) {
      tasks.remove(task);
    } else {
      BulkTask next = new BulkTask(task.repeats.removeFirst(), owner);
      next.repeats.addAll(task.repeats);
      tasks.set(tasks.indexOf(task), next);
    }
  }

  /** Sheds what waits past the limit, and asks the questions that are due. */
  void advance() {
    for (BulkTask task :
        tasks.stream()
            .filter(each -> each.stage == Stage.AWAITING_BUILD)
            .skip(MAX_AWAITING_BUILD)
            .toList()) {
      task.refuse(OVERLOADED.because("too many large batches with filters are waiting"));
    }
    for (BulkTask task = nextInTurn(); task != null; task = nextInTurn()) {
      enqueueIfWanted(task);
    }
    for (BulkTask task : tasks()) {
      if ((task.stage == Stage.DRAFTING || task.stage == Stage.BUILDING)
          && jobs.nanos() - task.checkDueNanos >= 0
          && askedUntilNanos(task) == null) {
        check(task);
      }
    }
  }

  private @Nullable BulkTask nextInTurn() {
    for (BulkTask task : tasks) {
      if (task.hasPlace()) {
        return null;
      }
    }
    for (BulkTask task : tasks) {
      if (wantsTurn.test(task)) {
        Long untilNanos = askedUntilNanos(task);
        if (untilNanos == null) {
          return task;
        } else if (jobs.nanos() - untilNanos < 0) {
          return null;
        }
      }
    }
    return null;
  }

  private void enqueueIfWanted(BulkTask task) {
    ask(task, GRACE, () -> enqueue(task), () -> dropLatestTry(task));
  }

  private void enqueue(BulkTask task) {
    task.stage = Stage.QUEUED;
    task.unattended = false;
    task.checkDueNanos = jobs.nanos() + CHECK_EVERY.toNanos();
    queue.add(new WriteQueue.Bulk(task));
  }

  private void check(BulkTask task) {
    task.checkDueNanos = jobs.nanos() + CHECK_EVERY.toNanos();
    ask(
        task,
        Duration.ZERO,
        () -> task.unattended = false,
        () -> {
          if (task.unattended) {
            task.checkDueNanos = jobs.nanos();
            dropLatestTry(task);
          }
          task.unattended = true;
        });
  }

  private void dropLatestTry(BulkTask task) {
    WriteRequest request = task.latestTry();
    if (task.repeats.pollLast() == null) {
      owner.end(task);
    }
    answers.refuse(request, UNAVAILABLE, "the batch's client has stopped waiting for it");
  }

  /** The answer is ignored if the task has meanwhile been repeated, or come to another stage. */
  private void ask(BulkTask task, Duration grace, Runnable waiting, Runnable gone) {
    WriteRequest asked = task.latestTry();
    if (!(asked.done() instanceof Requester requester)) {
      waiting.run();
      return;
    }
    Stage stage = task.stage;
    Consumer<Runnable> answered =
        action -> {
          askedUntilNanos.remove(requester.sender());
          if (task.stage == stage && asked.equals(task.latestTry())) {
            action.run();
          }
          jobs.later(onGap);
        };
    askedUntilNanos.put(requester.sender(), jobs.nanos() + grace.toNanos());
    requester.confirm(() -> answered.accept(waiting), () -> answered.accept(gone));
    if (askedUntilNanos.containsKey(requester.sender())) {
      jobs.after(grace, onGap);
    }
  }

  private @Nullable Long askedUntilNanos(BulkTask task) {
    return task.latestTry().done() instanceof Requester requester
        ? askedUntilNanos.get(requester.sender())
        : null;
  }
}
