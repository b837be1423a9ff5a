package tessera.server.read;

import static tessera.index.Refusal.Code.LAGGING;

import java.time.Duration;
import java.util.List;
import java.util.OptionalLong;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import tessera.cluster.ReadTerms;
import tessera.cluster.Service;
import tessera.index.io.CorruptDataException;
import tessera.index.io.MappedReads;
import tessera.index.segment.IndexView;
import tessera.index.segment.LiveSegment;
import tessera.server.http.Exchange;
import tessera.server.http.Problem;
import tessera.server.http.Response;
import tessera.store.Config;
import tessera.store.Token;
import tessera.store.read.Snapshot;

/**
 * One request's pin on one snapshot, from the service's granting it to its release.
 *
 * <p>A revoked pin need not mean an expired snapshot: the snapshot may live on in merged segments,
 * or on other nodes. So a revoked read asks the service again, and passes on what it is told.
 */
final class Read {
  /** Not an error of the node's, and nobody hears it; metrics count it under this code. */
  private static final Problem ABANDONED =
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
      Exchange exchange,
      ReadTerms terms,
      Consumer<Read> work,
      Consumer<Problem> refuse) {}

  private final Plan plan;
  private final Snapshot snapshot;
  private final Token token;
  private final int restarts;

  private Read(Plan plan, Snapshot snapshot, int restarts) {
    this.plan = plan;
    this.snapshot = snapshot;
    this.token = snapshot.token();
    this.restarts = restarts;
  }

  /** Pins a snapshot on these terms and gives it to the work, or answers why not. */
  static void start(Service service, Exchange exchange, ReadTerms terms, Consumer<Read> work) {
    pin(
        new Plan(service, exchange, terms, work, problem -> exchange.respond(problem.toResponse())),
        0);
  }

  /** Ends this read and starts another of the same snapshot. Call it on the event loop. */
  void renew(Consumer<Read> work, Consumer<Problem> refuse) {
    var same =
        new ReadTerms(List.of(token()), OptionalLong.of(token().seq()), false, Duration.ZERO);
    release();
    pin(new Plan(plan.service(), exchange(), same, work, refuse), 0);
  }

  private static void pin(Plan plan, int restarts) {
    CompletableFuture<Snapshot> pinned;
    try {
      pinned = plan.service().read(plan.terms());
    } catch (RuntimeException failure) {
      pinned = CompletableFuture.failedFuture(failure);
    }
    if (pinned.isDone()) {
      var _ = pinned.whenComplete((snapshot, failure) -> begin(plan, snapshot, failure, restarts));
      return;
    }
    // The wait is never cancelled, not even if the client leaves: its pin would have no owner.
    var _ =
        pinned.whenComplete(
            (snapshot, failure) -> {
              if (!plan.exchange().onLoop(() -> begin(plan, snapshot, failure, restarts))
                  && failure == null) {
                snapshot.close();
              }
            });
  }

  private static void begin(
      Plan plan, Snapshot snapshot, @Nullable Throwable failure, int restarts) {
    if (failure == null) {
      new Read(plan, snapshot, restarts).run(plan.work());
    } else {
      plan.refuse().accept(Problem.of(failure));
    }
  }

  Exchange exchange() {
    return plan.exchange();
  }

  Token token() {
    return token;
  }

  IndexView index() {
    return snapshot.index();
  }

  Config config() {
    return snapshot.config();
  }

  List<LiveSegment> versions() {
    return snapshot.versions();
  }

  long listingsToIndex() {
    return snapshot.listingsToIndex();
  }

  /** Runs a stage of the read on this thread. If it throws, the read ends with the reason. */
  void run(Consumer<Read> stage) {
    try {
      check();
      stage.accept(this);
    } catch (Throwable failure) {
      if (isRenewable() && restarts < MAX_RESTARTS) {
        release();
        var _ = exchange().onLoop(() -> pin(plan, restarts + 1));
      } else {
        plan.refuse().accept(fail(failure));
      }
    }
  }

  /** Whether the pin has been revoked under a client that is still there. */
  boolean isRenewable() {
    return snapshot.isRevoked() && !exchange().isAbandoned();
  }

  /** Throws unless what has been computed so far may be sent, and someone is there to hear it. */
  void check() {
    if (snapshot.isRevoked() || exchange().isAbandoned()) {
      throw new Stop();
    }
  }

  /** Ends the read with its answer. Call it within {@link #run}. */
  void answer(Response response) {
    check();
    release();
    exchange().respond(response);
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
    return failure instanceof Stop ? ABANDONED : Problem.of(failure);
  }

  void release() {
    snapshot.close();
  }
}
