package tessera.sim.client;

import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.concurrent.Future;
import java.util.function.Consumer;
import java.util.function.Function;
import tessera.cluster.api.ReadConsistency;
import tessera.cluster.api.Service;
import tessera.index.Refusal;
import tessera.index.io.CorruptDataException;
import tessera.sim.cluster.Machine;
import tessera.sim.probe.CatalogueReader;
import tessera.sim.probe.Reader;
import tessera.sim.world.SimulatedLoop;
import tessera.sim.world.Violation;
import tessera.sim.world.World;
import tessera.store.read.Snapshot;
import tessera.verify.history.Call;

/** One request to one process, which may end before it answers. */
final class Visit {
  private final World world;
  private final Machine machine;
  private final SimulatedLoop process;
  private final Service service;
  private final long sentNanos;
  private boolean answered;

  Visit(World world, Machine machine) {
    this.world = world;
    this.machine = machine;
    this.process = machine.loop();
    this.service = machine.service();
    this.sentNanos = world.nanos();
  }

  /** Either callback runs as the process, in a task of its own. */
  <T> void ask(
      Function<Service, CompletableFuture<T>> request,
      Consumer<T> done,
      Consumer<Refusal> refused) {
    answered = false;
    process.execute(
        () -> {
          var _ =
              request
                  .apply(service)
                  .whenComplete(
                      (value, failure) -> {
                        answered = true;
                        process.execute(
                            failure == null
                                ? () -> done.accept(value)
                                : () -> refused.accept(asRefusal(failure)));
                      });
        });
  }

  /**
   * Reads from a snapshot as a server does. A merge takes no seq, so a pin may be revoked while its
   * snapshot lives on: then the node is asked again, on these terms. The work owns the pin unless
   * it throws.
   */
  void use(
      Snapshot snapshot,
      ReadConsistency terms,
      Consumer<Snapshot> work,
      Consumer<Refusal> refused) {
    if (snapshot.isRevoked()) {
      world.coverage().count("pins revoked");
      snapshot.close();
      ask(each -> each.read(terms), again -> use(again, terms, work, refused), refused);
      return;
    }
    try {
      work.accept(snapshot);
    } catch (CorruptDataException damage) {
      snapshot.close();
      refused.accept(machine.readerFound(damage, service));
    }
  }

  CatalogueReader catalogue(Reader reader, Snapshot snapshot, ReadConsistency terms) {
    return new CatalogueReader(reader, service, snapshot, terms.at().isPresent());
  }

  /** Goes on once a read of a snapshot has ended. A refusal closes the snapshot. */
  <T> void after(
      CompletableFuture<T> read, Snapshot snapshot, Consumer<T> done, Consumer<Refusal> refused) {
    if (read.state() == Future.State.SUCCESS) {
      done.accept(read.resultNow());
    } else {
      ask(_ -> read, done, refused.andThen(_ -> snapshot.close()));
    }
  }

  /** Runs a task as the process, unless it has ended by then. */
  void later(Duration delay, Runnable task) {
    process.schedule(delay, task);
  }

  /** The call, as ending now. */
  Call call() {
    return new Call(machine.name(), sentNanos, world.nanos());
  }

  boolean isBroken() {
    return process.hasEnded();
  }

  boolean isOwedAnAnswer() {
    return !answered && !isBroken();
  }

  private Refusal asRefusal(Throwable failure) {
    Throwable cause = failure instanceof CompletionException ? failure.getCause() : failure;
    if (cause instanceof Refusal refusal) {
      return refusal;
    }
    throw new Violation(failure, machine + " failed a request with " + failure);
  }
}
