package tessera.server.read;

import static tessera.index.Refusal.Code.LAGGING;
import static tessera.index.Refusal.Code.SNAPSHOT_EXPIRED;

import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import tessera.cluster.ReadTerms;
import tessera.cluster.Service;
import tessera.index.segment.CorruptDataException;
import tessera.index.segment.IndexView;
import tessera.server.http.Exchange;
import tessera.server.http.Problem;
import tessera.server.http.Response;
import tessera.store.Token;
import tessera.store.read.Snapshot;

/** One request's pin on one snapshot, from the service's granting it to its release. */
final class Read {
  /** Not an error of the node's, and nobody hears it; metrics count it under this code. */
  private static final Problem ABANDONED =
      new Problem(499, "client_gone", "the client closed its connection", false);

  /**
   * A request that is ready to be given a snapshot.
   *
   * @param work run on the event loop; it answers the read, passes it on, or throws
   */
  private record Plan(Service service, Exchange exchange, ReadTerms terms, Consumer<Read> work) {}

  private final Plan plan;
  private final Snapshot snapshot;
  private final boolean mayRestart;

  private Read(Plan plan, Snapshot snapshot, boolean mayRestart) {
    this.plan = plan;
    this.snapshot = snapshot;
    this.mayRestart = mayRestart;
  }

  /** Pins a snapshot on these terms and gives it to the work, or answers why not. */
  static void start(Service service, Exchange exchange, ReadTerms terms, Consumer<Read> work) {
    // A read that named no snapshot is as well served by the next one, should its own be revoked.
    pin(new Plan(service, exchange, terms, work), /* mayRestart= */ terms.at().isEmpty());
  }

  private static void pin(Plan plan, boolean mayRestart) {
    CompletableFuture<Snapshot> pinned;
    try {
      pinned = plan.service().read(plan.terms());
    } catch (RuntimeException failure) {
      pinned = CompletableFuture.failedFuture(failure);
    }
    if (pinned.isDone()) {
      var _ =
          pinned.whenComplete((snapshot, failure) -> begin(plan, snapshot, failure, mayRestart));
      return;
    }
    // The wait is never cancelled, not even if the client leaves: its pin would have no owner.
    var _ =
        pinned.whenComplete(
            (snapshot, failure) -> {
              if (!plan.exchange().onLoop(() -> begin(plan, snapshot, failure, mayRestart))
                  && failure == null) {
                snapshot.close();
              }
            });
  }

  private static void begin(
      Plan plan, Snapshot snapshot, @Nullable Throwable failure, boolean mayRestart) {
    if (failure == null) {
      new Read(plan, snapshot, mayRestart).run(plan.work());
    } else {
      plan.exchange().respond(Problem.of(failure).toResponse());
    }
  }

  Exchange exchange() {
    return plan.exchange();
  }

  Token token() {
    return snapshot.token();
  }

  IndexView index() {
    return snapshot.index();
  }

  /** Runs a stage of the read on this thread. If it throws, the read ends with the reason. */
  void run(Consumer<Read> stage) {
    try {
      check();
      stage.accept(this);
    } catch (Throwable failure) {
      if (mayRestart && snapshot.isRevoked() && !exchange().isAbandoned()) {
        release();
        var _ = exchange().onLoop(() -> pin(plan, /* mayRestart= */ false));
      } else {
        exchange().respond(fail(failure).toResponse());
      }
    }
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
    long seq = token().seq();
    release();
    if (revoked) {
      return Problem.of(SNAPSHOT_EXPIRED, "snapshot " + seq + " was reclaimed during the read");
    }
    if (failure instanceof CorruptDataException damage) {
      plan.service().reportDamage(damage);
      return Problem.of(LAGGING, "this node found damaged data, and is copying it again");
    }
    return failure instanceof Stop ? ABANDONED : Problem.of(failure);
  }

  void release() {
    snapshot.close();
  }
}
