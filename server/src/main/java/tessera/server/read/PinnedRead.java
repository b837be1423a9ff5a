package tessera.server.read;

import static tessera.index.Refusal.Code.LAGGING;

import java.time.Duration;
import java.util.List;
import java.util.Objects;
import java.util.OptionalLong;
import java.util.concurrent.CancellationException;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.concurrent.atomic.AtomicReference;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import tessera.cluster.api.Ask;
import tessera.cluster.api.Partitions;
import tessera.cluster.api.ReadConsistency;
import tessera.cluster.api.Service;
import tessera.index.io.CorruptDataException;
import tessera.index.io.MappedReads;
import tessera.index.segment.IndexView;
import tessera.index.segment.LiveSegment;
import tessera.server.http.Problem;
import tessera.server.http.Requester;
import tessera.server.http.Response;
import tessera.store.changes.ChangeHistory;
import tessera.store.config.Config;
import tessera.store.id.Token;
import tessera.store.manifest.Manifest;
import tessera.store.read.Snapshot;

/**
 * One request's pin on one snapshot, from the service's granting it to its release.
 *
 * <p>A revoked pin need not mean an expired snapshot: the snapshot may live on in merged segments,
 * or on other nodes. So a revoked read asks the service again, and passes on what it is told.
 *
 * <p>It belongs to one thread at a time, but any may {@link #giveUp} on it.
 */
final class PinnedRead {
  /** Not an error of the node's, and nobody hears it; metrics count it under this code. */
  static final Problem ABANDONED =
      new Problem(499, "client_gone", "the client closed its connection", false);

  private static final int MAX_RESTARTS = 2;

  /**
   * A request that is ready to be given a snapshot.
   *
   * @param work run on an event loop; it answers the read, passes it on, or throws
   * @param refuse tells the client why there will be no answer
   */
  private record Plan(
      Service service,
      Requester requester,
      Supplier<CompletableFuture<Snapshot>> pin,
      boolean isNamedByClient,
      Consumer<PinnedRead> work,
      Consumer<Problem> refuse) {}

  /** Who answers the client. */
  private enum Speaker {
    UNDECIDED,
    WORK,
    WATCHER
  }

  private final Plan plan;
  private final Snapshot snapshot;
  private final Token token;
  private final int restarts;
  private final AtomicReference<Speaker> speaker = new AtomicReference<>(Speaker.UNDECIDED);
  private volatile BooleanSupplier leaveQueue = () -> false;
  private volatile @Nullable Runnable endWatch;
  private final AtomicReference<@Nullable Consumer<@Nullable Response>> onEnd =
      new AtomicReference<>();
  private volatile boolean isReleased;

  private PinnedRead(Plan plan, Snapshot snapshot, int restarts) {
    this.plan = plan;
    this.snapshot = snapshot;
    this.token = snapshot.token();
    this.restarts = restarts;
  }

  /** Pins a snapshot on these terms and gives it to the work, or answers why not. */
  static void start(
      Service service, Requester requester, ReadConsistency terms, Consumer<PinnedRead> work) {
    pin(
        new Plan(
            service,
            requester,
            () -> service.read(terms),
            terms.at().isPresent(),
            work,
            requester::refuse),
        0);
  }

  /** The same, for the snapshot that a gatherer asks for. */
  static void start(Service service, Requester gatherer, Ask ask, Consumer<PinnedRead> work) {
    Partitions partitions = service.partitions().orElseThrow();
    pin(new Plan(service, gatherer, () -> partitions.pin(ask), false, work, gatherer::refuse), 0);
  }

  /** Ends this read and starts another of the same snapshot. Call it on the event loop. */
  void renew(Consumer<PinnedRead> work, Consumer<Problem> refuse) {
    var same =
        new ReadConsistency(List.of(token()), OptionalLong.of(token().seq()), false, Duration.ZERO);
    release();
    pin(
        new Plan(plan.service(), requester(), () -> plan.service().read(same), true, work, refuse),
        0);
  }

  private static void pin(Plan plan, int restarts) {
    CompletableFuture<Snapshot> pinned;
    try {
      pinned = plan.pin().get();
    } catch (RuntimeException failure) {
      pinned = CompletableFuture.failedFuture(failure);
    }
    if (pinned.isDone()) {
      var _ = pinned.whenComplete((snapshot, failure) -> begin(plan, snapshot, failure, restarts));
      return;
    }
    CompletableFuture<Snapshot> waiting = pinned;
    Runnable forgetClient = plan.requester().whenAbandoned(() -> plan.service().withdraw(waiting));
    var _ =
        waiting.whenComplete(
            (snapshot, failure) -> {
              forgetClient.run();
              if (!plan.requester().onLoop(() -> begin(plan, snapshot, failure, restarts))
                  && failure == null) {
                snapshot.close();
              }
            });
  }

  private static void begin(
      Plan plan, Snapshot snapshot, @Nullable Throwable failure, int restarts) {
    if (failure == null) {
      new PinnedRead(plan, snapshot, restarts).run(plan.work());
    } else {
      plan.refuse()
          .accept(failure instanceof CancellationException ? ABANDONED : Problem.of(failure));
    }
  }

  Requester requester() {
    return plan.requester();
  }

  Token token() {
    return token;
  }

  boolean hasAncestors() {
    return snapshot.hasAncestors();
  }

  IndexView index() {
    return snapshot.index();
  }

  Config config() {
    return snapshot.config();
  }

  ChangeHistory changes() {
    return snapshot.manifest().map(Manifest::changes).orElse(ChangeHistory.startingAt(token.seq()));
  }

  List<LiveSegment> versions() {
    return snapshot.versions();
  }

  long deletesKeptFromMillis() {
    return snapshot.deletesKeptFromMillis();
  }

  long listingsToIndex() {
    return snapshot.listingsToIndex();
  }

  int partitionCount() {
    return plan.service().partitions().map(Partitions::count).orElse(1);
  }

  /** See {@link Partitions#ask}. */
  CompletableFuture<byte[][]> ask(Ask.Kind kind, int textHash, byte[][] bodies) {
    return plan.service()
        .partitions()
        .orElseThrow()
        .ask(kind, token, plan.isNamedByClient(), textHash, bodies);
  }

  /** The same for an export, whose thread may wait, and whose client has been told its snapshot. */
  byte[][] askAndWait(Ask.Kind kind, byte[][] bodies) {
    Partitions partitions = plan.service().partitions().orElseThrow();
    return ExportRetries.insist(bodies, some -> partitions.ask(kind, token, true, some), this);
  }

  /**
   * Passes the read on, to go on with a stage on its event loop once the partitions have replied.
   */
  void resumeAfter(CompletableFuture<?> replies, Runnable stage) {
    willQueue(() -> replies.cancel(false));
    Consumer<PinnedRead> resumed =
        _ -> {
          if (replies.isCompletedExceptionally()) {
            throw new CompletionException(replies.exceptionNow());
          }
          stage.run();
        };
    var _ =
        replies.whenComplete(
            (_, _) -> {
              if (!replies.isCancelled() && !requester().onLoop(() -> run(resumed))) {
                release();
              }
            });
  }

  /** Passes the read back to its event loop, to go on with a stage there. */
  void resume(Runnable stage) {
    resumeAfter(CompletableFuture.completedFuture(this), stage);
  }

  /** Runs a stage of the read on this thread. If it throws, the read ends with the reason. */
  void run(Consumer<PinnedRead> stage) {
    try {
      check();
      stage.accept(this);
    } catch (Throwable failure) {
      if (!takeWord()) {
        var _ = fail(failure);
        requester().reserveAnswer(0);
      } else if (isRenewable() && restarts < MAX_RESTARTS) {
        release();
        var _ = requester().onLoop(() -> pin(plan, restarts + 1));
      } else {
        plan.refuse().accept(fail(failure));
      }
    }
  }

  /** Whether the pin has been revoked under a client that is still there. */
  boolean isRenewable() {
    return snapshot.isRevoked() && !requester().isAbandoned();
  }

  /** Throws unless what has been computed so far may be sent, and someone is there to hear it. */
  void check() {
    if (snapshot.isRevoked() || requester().isAbandoned() || speaker.get() == Speaker.WATCHER) {
      throw new ReadAborted();
    }
  }

  /** Ends the read with its answer. Call it within {@link #run}. */
  void answer(Response response) {
    check();
    if (!takeWord()) {
      throw new ReadAborted();
    }
    tellOf(response);
    release();
    requester().respond(response);
  }

  /** Has a listener given the answer, which is valid only during that call, or else null. */
  void tellOfEnd(Consumer<@Nullable Response> listener) {
    onEnd.set(listener);
  }

  private void tellOf(@Nullable Response answer) {
    Consumer<@Nullable Response> listener = onEnd.getAndSet(null);
    if (listener != null) {
      listener.accept(answer);
    }
  }

  /** Ends the read with a failure, and gives what the client is to be told. */
  Problem fail(Throwable failure) {
    boolean revoked = snapshot.isRevoked();
    release();
    if (revoked) {
      return Problem.of(LAGGING, "this node could not keep a snapshot for long enough to answer");
    }
    Throwable cause =
        MappedReads.isFault(failure)
            ? MappedReads.damage(CorruptDataException.SOME_FILE, (InternalError) failure)
            : failure;
    if (cause instanceof CorruptDataException damage) {
      plan.service().reportDamage(damage);
      return Problem.of(LAGGING, "this node found damaged data, and is copying it again");
    }
    return failure instanceof ReadAborted ? ABANDONED : Problem.of(failure);
  }

  /** Takes what removes the read from the queue that it is about to join, if it is still there. */
  void willQueue(BooleanSupplier leave) {
    leaveQueue = leave;
  }

  /**
   * Answers at once, unless the work has. A thread that has the read may be using the snapshot, so
   * that keeps the pin until its next check.
   */
  void giveUp(Problem why) {
    if (speaker.compareAndSet(Speaker.UNDECIDED, Speaker.WATCHER)) {
      if (leaveQueue.getAsBoolean()) {
        release();
      }
      plan.refuse().accept(why);
    }
  }

  boolean isWatched() {
    return endWatch != null;
  }

  void watchUntilReleased(Runnable end) {
    endWatch = end;
  }

  /** Call it on a read that is watched. The task must be safe to repeat. */
  void whenReleased(Runnable task) {
    Runnable before = Objects.requireNonNull(endWatch);
    endWatch =
        () -> {
          before.run();
          task.run();
        };
  }

  boolean isReleased() {
    return isReleased;
  }

  void release() {
    isReleased = true;
    snapshot.close();
    tellOf(null);
    Runnable end = endWatch;
    if (end != null) {
      end.run();
    }
  }

  /** False if the client has had its answer from {@link #giveUp}. */
  private boolean takeWord() {
    return speaker.compareAndExchange(Speaker.UNDECIDED, Speaker.WORK) != Speaker.WATCHER;
  }
}
