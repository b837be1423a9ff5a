package tessera.store.write;

import static tessera.index.Refusal.Code.OVERLOADED;
import static tessera.index.Refusal.Code.TOO_LARGE;
import static tessera.index.Refusal.Code.UNAVAILABLE;

import java.time.Duration;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.Callable;
import java.util.function.Consumer;
import java.util.function.LongSupplier;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import tessera.index.Refusal;
import tessera.index.memory.HeapLedger;
import tessera.index.segment.Derived;
import tessera.store.Blob;
import tessera.store.blob.BlobStore;
import tessera.store.env.DiskFullException;
import tessera.store.env.Loop.Lane;
import tessera.store.file.DataFile;
import tessera.store.file.Host;
import tessera.store.file.Lease;
import tessera.store.keys.Receipt;
import tessera.store.keys.RequestKey;
import tessera.store.log.Position;
import tessera.store.log.RecordTooLargeException;
import tessera.store.manifest.Manifest;
import tessera.store.manifest.Tail;
import tessera.store.part.PartId;

/**
 * Commits the batches that select listings by a filter, each in a flush of its own.
 *
 * <p>Other writes wait only for a short one. A flush that finds many listings gives up its turn,
 * makes a {@link BulkDraft} beside the others, and needs its next turn only to bring that up to
 * date. One that finds much to index is given up: a {@link Prebuild} does that work while writes go
 * on, its file is copied ahead as a merge's is, and the batch is then flushed again with its help.
 * Nothing is logged before that one record, so a takeover finds the batch whole or not at all.
 */
final class BulkWriter {
  private static final int MAX_QUEUED = 1_000;
  private static final int MAX_AWAITING_BUILD = 16;

  /** A batch whose listings keep changing while it is built is refused after so many builds. */
  private static final int MAX_BUILDS = 3;

  /** After so many drafts that could not be used, a batch is flushed without one. */
  private static final int MAX_DRAFTS = 10;

  private static final Duration FIRST_GRACE = Duration.ofMillis(250);

  /** A request, with what has been built for it and the lease that keeps that. */
  private static final class Task {
    final Request request;
    final long number;
    int builds;
    @Nullable Prebuilt prebuilt;
    @Nullable Lease lease;

    @Nullable BulkDraft draft;
    int drafts;

    /** It has proved large, and so waits while another has a draft. */
    boolean isLarge;

    Overlays overlays = Overlays.FEW;

    /** That of its draft and its flush. */
    HeapLedger.@Nullable Account heap;

    /** A build waits until the state in which the flush was given up is committed. */
    Position givenUpAt = Position.START;

    /** Its client has just been seen waiting. That is good for one flush. */
    boolean confirmed;

    /** For how long the batches of other senders wait while its client is asked. */
    Duration grace = FIRST_GRACE;

    /** Its jobs stop, and what they bring is ignored. */
    volatile boolean ended;

    Task(Request request, long number) {
      this.number = number;
      this.request = request;
    }
  }

  private enum Overlays {
    FEW,
    /** So many would hold up every node, so the listings are indexed ahead instead. */
    AVOIDED,
    /** That has failed, and holding up the nodes is better than a refusal. */
    UNAVOIDABLE
  }

  /** What the tries of one batch have in common. */
  private record Sameness(@Nullable RequestKey key, long digest) {
    static Sameness of(Task task) {
      return new Sameness(task.request.batch().key, task.request.batch().digest);
    }
  }

  private enum Stage {
    DUE,
    BUILDING,
    /** Its file waits to be copied ahead. */
    OFFERED,
    QUEUED
  }

  private final Host host;
  private final Tail tail;
  private final BlobStore blobs;
  private final Answers answers;
  private final Rereading rereading;
  private final LongSupplier servedMillis;
  private final Runnable onGap;
  private final Derived caches = new Derived();
  private final Deque<Task> queue = new ArrayDeque<>();
  private @Nullable Task flushing;

  /** The senders that are being asked about a client, and until when the queue waits for each. */
  private final Map<String, Long> askedUntilNanos = new HashMap<>();

  /** The one task that has a draft. It is queued once that is finished. */
  private @Nullable Task drafter;

  /** The one task that has the right to build, and those that wait for it. */
  private @Nullable Task builder;

  private long added;
  private Stage stage = Stage.DUE;
  private final List<Task> awaitingBuild = new ArrayList<>();

  /** {@code onGap} runs when a flush has ended, and when one has come due. */
  BulkWriter(
      Host host,
      Tail tail,
      BlobStore blobs,
      Answers answers,
      Rereading rereading,
      LongSupplier servedMillis,
      Runnable onGap) {
    this.host = host;
    this.tail = tail;
    this.blobs = blobs;
    this.answers = answers;
    this.rereading = rereading;
    this.servedMillis = servedMillis;
    this.onGap = onGap;
  }

  void add(Request request) {
    if (queue.size() < MAX_QUEUED) {
      queue.addLast(new Task(request, ++added));
    } else {
      answers.refuse(request, OVERLOADED, "too many batches with filters are queued");
    }
  }

  boolean isFlushing() {
    return flushing != null;
  }

  boolean isEmpty() {
    return flushing == null && builder == null && drafter == null && queue.isEmpty();
  }

  /** The parts that no merge may replace now. */
  Set<PartId> heldParts() {
    return draft().map(BulkDraft::parts).orElse(Set.of());
  }

  /** Served time may not pass this now. */
  long latestMillis() {
    return draft().map(BulkDraft::datedMillis).orElse(Long.MAX_VALUE);
  }

  /** Hears of each batch without a filter that is logged. */
  void note(Batch batch) {
    draft().ifPresent(draft -> draft.note(batch.lines.stream().map(Batch.Line::id).toList()));
  }

  private Optional<BulkDraft> draft() {
    return Optional.ofNullable(drafter).map(task -> task.draft);
  }

  void giveUpBuilds() {
    Refusal refusal = UNAVAILABLE.because("the primary has changed");
    awaitingBuild.forEach(task -> refuse(task, refusal));
    awaitingBuild.clear();
    if (drafter != null && draft().filter(BulkDraft::isFinished).isEmpty()) {
      refuse(drafter, refusal);
    }
    if (builder != null && stage != Stage.QUEUED) {
      refuse(builder, refusal);
    }
  }

  Optional<Blob> offer() {
    return builder != null && builder.prebuilt != null && stage == Stage.OFFERED
        ? Optional.of(builder.prebuilt.file().blob())
        : Optional.empty();
  }

  /** Lets the batch commit that made this offer, if any did. */
  void approve(Blob copied) {
    if (builder != null && offer().equals(Optional.of(copied))) {
      stage = Stage.QUEUED;
      queue.addFirst(builder);
      host.jobs().later(onGap);
    }
  }

  /** Refuses the batch whose file waits to be copied ahead, if one does. */
  void giveUpOffer(Refusal refusal) {
    if (builder != null && offer().isPresent()) {
      refuse(builder, refusal);
    }
  }

  /** Starts what is due. Call it between flushes, while the tail is sound. */
  void advance() {
    if (builder != null
        && stage == Stage.DUE
        && !builder.givenUpAt.isAfter(tail.committed().position())) {
      build(builder);
    }
    while (flushing == null && !tail.isFull()) {
      Task task = nextInTurn();
      if (task == null) {
        return;
      } else if (task.confirmed) {
        flush(task);
      } else {
        confirm(task);
      }
    }
  }

  private @Nullable Task nextInTurn() {
    var voices = voices();
    for (Task task : queue) {
      if (task.isLarge && drafter != null && !task.equals(drafter)) {
        continue;
      }
      Long untilNanos =
          !task.confirmed
                  && voices.getOrDefault(Sameness.of(task), task).request.done()
                      instanceof Requester requester
              ? askedUntilNanos.get(requester.sender())
              : null;
      if (untilNanos == null) {
        return task;
      } else if (host.jobs().nanos() - untilNanos < 0) {
        return null;
      }
    }
    return null;
  }

  private void flush(Task task) {
    queue.remove(task);
    task.confirmed = false;
    queue.forEach(passed -> passed.confirmed = false);
    if (isCurrent(task, tail.staged())) {
      flushing = task;
      new Run(task).start();
    }
  }

  /**
   * The latest try of each keyed batch. It speaks for the others, or a batch that outlasts each try
   * would never commit.
   */
  private Map<Sameness, Task> voices() {
    Map<Sameness, Task> voices = new HashMap<>();
    Stream.concat(queue.stream(), awaitingBuild.stream())
        .filter(task -> task.request.batch().key != null)
        .forEach(
            task -> voices.merge(Sameness.of(task), task, (a, b) -> a.number > b.number ? a : b));
    return voices;
  }

  private void confirm(Task task) {
    Task voice = voices().getOrDefault(Sameness.of(task), task);
    if (!(voice.request.done() instanceof Requester requester)) {
      task.confirmed = true;
      return;
    }
    long askedNanos = host.jobs().nanos();
    askedUntilNanos.put(requester.sender(), askedNanos + task.grace.toNanos());
    requester.confirm(
        () -> {
          if (flushing != null) {
            // It was passed, and the answer will be old by its turn.
            task.grace = FIRST_GRACE.plusNanos(2 * (host.jobs().nanos() - askedNanos));
          }
          if (queue.remove(task)) {
            task.confirmed = flushing == null;
            queue.addFirst(task);
          }
          answered(requester);
        },
        () -> {
          if (queue.remove(voice) || awaitingBuild.remove(voice)) {
            end(voice);
            answers.turnAway(voice.request, "the batch's client has stopped waiting for it");
          }
          answered(requester);
        });
    if (askedUntilNanos.containsKey(requester.sender())) {
      host.jobs().after(task.grace, onGap);
    }
  }

  private void answered(Requester requester) {
    askedUntilNanos.remove(requester.sender());
    host.jobs().later(onGap);
  }

  /** Refuses all that is queued for a flush. */
  void refuseQueued(String why) {
    while (!queue.isEmpty()) {
      refuse(queue.removeFirst(), UNAVAILABLE.because(why));
    }
  }

  void close() {
    giveUpBuilds();
    if (flushing != null) {
      queue.addFirst(flushing);
      flushing = null;
    }
    refuseQueued("the primary has changed");
  }

  /** Has the batch read again, and returns false, if it is for another schema. */
  private boolean isCurrent(Task task, Manifest state) {
    if (task.request.batch().schema.fingerprint() == state.schema().fingerprint()) {
      return true;
    }
    end(task);
    rereading.add(task.request);
    return false;
  }

  private void needsBuild(Task task) {
    dropPrebuilt(task);
    task.givenUpAt = tail.staged().position();
    if (task.builds == MAX_BUILDS) {
      refuse(
          task, OVERLOADED.because("the selected listings keep changing while they are indexed"));
    } else if (builder == null || builder.equals(task)) {
      builder = task;
      stage = Stage.DUE;
    } else if (awaitingBuild.size() < MAX_AWAITING_BUILD) {
      awaitingBuild.add(task);
    } else {
      refuse(task, OVERLOADED.because("too many large batches with filters are waiting"));
    }
  }

  private void build(Task task) {
    if (!isCurrent(task, tail.committed())) {
      return;
    }
    stage = Stage.BUILDING;
    task.builds++;
    new Prebuild(
            host,
            tail.committed(),
            tail.newPartId(PartId.Kind.SEGMENT),
            () -> task.ended || host.jobs().isStopped(),
            new Prebuild.Listener() {
              @Override
              public void built(@Nullable Prebuilt prebuilt) {
                if (!task.ended) {
                  offer(task, prebuilt);
                }
              }

              @Override
              public void failed(Exception failure) {
                if (!task.ended) {
                  fail(task, failure);
                  onGap.run();
                }
              }
            })
        .start(task.request.batch(), task.overlays == Overlays.AVOIDED, caches);
  }

  private void offer(Task task, @Nullable Prebuilt prebuilt) {
    if (prebuilt == null) {
      stage = Stage.QUEUED;
      queue.addFirst(task);
      onGap.run();
    } else {
      stage = Stage.OFFERED;
      task.prebuilt = prebuilt;
      task.lease = new Lease(List.of(prebuilt.file().extent().file()));
      blobs.adopt(prebuilt.file());
    }
  }

  private void fail(Task task, Exception failure) {
    if (task.overlays == Overlays.AVOIDED
        && (failure instanceof Refusal
            || failure instanceof DiskFullException
            || (failure instanceof BulkFlush.TooMuchToIndex && task.builds > 0))) {
      task.overlays = Overlays.UNAVOIDABLE;
      task.builds = 0;
      setAside(task);
      queue.addFirst(task);
      return;
    }
    switch (failure) {
      case BulkFlush.TooMuchToIndex _ -> needsBuild(task);
      case Refusal refusal -> refuse(task, refusal);
      case RecordTooLargeException tooLarge ->
          refuse(task, TOO_LARGE.because("this batch's record comes to " + tooLarge.getMessage()));
      case Exception bug when Host.isBug(bug) -> refuse(task, Faults.refusalFor(bug));
      default -> {
        host.absorb(failure);
        boolean isFull = failure instanceof DiskFullException;
        refuse(
            task,
            UNAVAILABLE.because(
                isFull ? "the primary's disk is full" : "the primary found damaged data"));
      }
    }
  }

  private void refuse(Task task, Refusal refusal) {
    end(task);
    answers.refuseJudged(task.request, refusal);
  }

  private void end(Task task) {
    task.ended = true;
    setAside(task);
  }

  /** Those that waited for its build are flushed afresh, since some may be repeats of it. */
  private void setAside(Task task) {
    dropPrebuilt(task);
    if (task.equals(builder)) {
      builder = null;
      queue.addAll(awaitingBuild);
      awaitingBuild.clear();
    }
  }

  private void dropDraft(Task task) {
    if (task.heap != null) {
      task.heap.close();
      task.heap = null;
    }
    if (task.draft != null) {
      task.draft.close();
      task.draft = null;
      drafter = null;
    }
  }

  /** A file that a record has named stays. */
  private void dropPrebuilt(Task task) {
    dropDraft(task);
    if (task.prebuilt != null && task.lease != null) {
      blobs.dropIfSpare(task.prebuilt.file().blob());
      task.lease.release();
    }
    task.prebuilt = null;
    task.lease = null;
  }

  /** One flush on its way through the lanes. Once its task has ended, it is ignored. */
  private final class Run {
    private final Task task;
    private final Batch batch;
    private final Manifest base = tail.staged();
    private final List<DataFile> uses;
    private final BulkFlush flush;
    private final HeapLedger.Account heap;

    Run(Task task) {
      this.task = task;
      batch = task.request.batch();
      if (task.draft != null && !task.draft.suits(base)) {
        dropDraft(task);
      }
      heap = task.heap != null ? task.heap : host.jobs().heap().open(batch.heapBytes);
      task.heap = heap;
      uses =
          task.prebuilt == null
              ? base.files()
              : base.filesAnd(task.prebuilt.file().extent().file());
      flush =
          new BulkFlush(
              base,
              batch,
              task.prebuilt,
              host.tuning(),
              HeldRoom.of(host.room()),
              servedMillis.getAsLong());
    }

    void start() {
      step(
          () -> Optional.ofNullable(batch.key).flatMap(base::receipt),
          first -> first.ifPresentOrElse(this::answer, this::select));
    }

    private void select() {
      BulkDraft draft = task.draft;
      if (draft == null) {
        step(() -> Targets.find(base, batch, caches, heap), this::plan);
      } else {
        step(() -> draft.restIn(base, caches), rest -> apply(rest.targets(), rest.kept()));
      }
    }

    private void plan(Targets targets) {
      if (task.overlays == Overlays.FEW
          && targets.size() - targets.namedCount() > host.tuning().bulkOverlayListings()) {
        task.overlays = Overlays.AVOIDED;
      }
      if (task.overlays == Overlays.AVOIDED) {
        targets.indexAll();
      }
      task.isLarge = targets.size() - targets.namedCount() > host.tuning().bulkInlineListings();
      if (!task.isLarge || (drafter == null && task.drafts == MAX_DRAFTS)) {
        apply(targets, List.of());
        return;
      }
      if (drafter == null) {
        startDraft(targets);
      } else {
        dropDraft(task);
        queue.addFirst(task);
      }
      flushing = null;
      onGap.run();
    }

    private void startDraft(Targets targets) {
      targets.dropNamed();
      var draft =
          new BulkDraft(targets, task.prebuilt, servedMillis.getAsLong(), host.jobs().heap());
      drafter = task;
      task.draft = draft;
      task.drafts++;
      host.jobs()
          .runAll(
              Lane.DRAFT,
              uses,
              new BulkFlush(
                      base,
                      batch,
                      task.prebuilt,
                      host.tuning(),
                      HeldRoom.of(host.room()),
                      draft.datedMillis())
                  .draftJobs(targets, tail::newPartId),
              pieces -> {
                if (!task.ended) {
                  draft.finish(pieces);
                  queue.addFirst(task);
                  onGap.run();
                }
              },
              failure -> {
                if (!task.ended) {
                  fail(task, failure);
                  onGap.run();
                }
              });
    }

    private void apply(Targets targets, List<Callable<BulkFlush.Made>> drafted) {
      List<Callable<BulkFlush.Made>> jobs = new ArrayList<>(flush.jobs(targets, tail::newPartId));
      jobs.addAll(drafted);
      if (drafter == null || task.equals(drafter)) {
        steps(jobs, this::assemble);
      } else {
        step(
            targets::ids,
            ids -> {
              draft().ifPresent(others -> others.note(ids));
              steps(jobs, this::assemble);
            });
      }
    }

    private void assemble(List<BulkFlush.Made> made) {
      PartId keysId = tail.newPartId(PartId.Kind.KEYS);
      step(() -> flush.result(made, keysId), this::log);
    }

    private void log(BulkFlush.Result result) {
      try {
        tail.append(result.commit(), result.payload());
      } catch (DiskFullException | RecordTooLargeException failure) {
        giveUp(failure);
        return;
      }
      answer(result.receipt());
    }

    private void answer(Receipt receipt) {
      end(task);
      answers.await(task.request, receipt);
      flushing = null;
      onGap.run();
    }

    private void giveUp(Exception failure) {
      if (!task.ended) {
        fail(task, failure);
        flushing = null;
        onGap.run();
      }
    }

    private <T> void step(Callable<T> job, Consumer<T> next) {
      steps(List.of(job), results -> next.accept(results.getFirst()));
    }

    private <T> void steps(List<Callable<T>> jobs, Consumer<List<T>> next) {
      host.jobs()
          .runAll(
              Lane.FLUSH,
              uses,
              jobs,
              results -> {
                if (!task.ended) {
                  next.accept(results);
                }
              },
              this::giveUp);
    }
  }
}
