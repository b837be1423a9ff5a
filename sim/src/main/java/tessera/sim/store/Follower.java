package tessera.sim.store;

import java.time.Duration;
import java.util.List;
import java.util.Optional;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import tessera.sim.world.World;
import tessera.store.Store;
import tessera.store.checkpoint.Image;
import tessera.store.id.LogPosition;
import tessera.store.log.LogRecord;
import tessera.store.part.Blob;

/**
 * Keeps a store in step with the leader's, as a standby does: it takes records before they commit,
 * drops those that the leader lost, and copies an image when it is too far behind.
 */
final class Follower {
  private static final Duration POLL = Duration.ofMillis(5);

  private final World world;
  private final StoreProcess process;
  private final Supplier<Leader> leader;

  /** The process whose callback must come before anything else is done. */
  private @Nullable StoreProcess awaited;

  private @Nullable Image image;

  Follower(World world, StoreProcess process, Supplier<Leader> leader) {
    this.world = world;
    this.process = process;
    this.leader = leader;
    process.loop().execute(this::poll);
  }

  StoreProcess process() {
    return process;
  }

  private void poll() {
    Leader current = leader.get();
    if (current.isLeading() && (awaited == null || !awaited.isUp())) {
      awaited = null;
      step(current);
    }
    process.loop().schedule(POLL, this::poll);
  }

  private void step(Leader current) {
    Store store = process.store();
    Store source = current.process().store();
    if (source.identity().promised().isAfter(store.identity().promised())) {
      store.identity().promise(source.identity().promised());
      image = null;
    }
    dropConflicts(store, source);
    if (source.log().retainedAfter().isAfter(store.log().last().position())) {
      copyImage(current.process());
      return;
    }
    for (int i = world.dice().between(1, 8);
        i > 0 && !store.log().last().equals(source.log().last());
        i--) {
      LogRecord record = source.log().read(store.log().last().position().next());
      if (!holdsAll(record.needs(), current.process())) {
        break;
      }
      store.log().append(record);
      if (world.dice().chance(0.5)) {
        store.log().sync(() -> {});
      }
    }
    store.log().commit(source.log().committed().position().min(store.log().last().position()));
    if (awaited == null) {
      holdsAll(current.writer().offers(), current.process());
    }
  }

  private void dropConflicts(Store store, Store source) {
    LogPosition shared = store.log().last().position().min(source.log().last().position());
    while (shared.value() > 0
        && !store.log().epochAt(shared).equals(source.log().epochAt(shared))) {
      shared = new LogPosition(shared.value() - 1);
    }
    if (store.log().last().position().isAfter(shared)) {
      store.log().truncateAfter(shared);
      world.coverage().count("truncations");
    }
  }

  private void copyImage(StoreProcess source) {
    Image wanted = image;
    if (wanted == null) {
      awaited = source;
      source.loop().execute(() -> source.store().images().image(this::imageMade));
    } else if (holdsAll(wanted.blobs(), source)) {
      world.note(() -> "installs " + wanted);
      process.store().recovery().install(wanted);
      image = null;
      world.coverage().count("images installed");
    }
  }

  private void imageMade(Optional<Image> made) {
    image = made.orElse(null);
    awaited = null;
  }

  /** If not, asks for a piece of the first blob that is missing. */
  private boolean holdsAll(List<Blob> blobs, StoreProcess source) {
    Optional<Blob> missing =
        blobs.stream().filter(blob -> !process.store().blobs().holds(blob)).findFirst();
    missing.ifPresent(blob -> fetch(blob, source));
    return missing.isEmpty();
  }

  private void fetch(Blob blob, StoreProcess source) {
    long offset = process.store().blobs().received(blob);
    int length = (int) Math.min(blob.lengthBytes() - offset, world.dice().spread(2_000, 100_000));
    awaited = source;
    source
        .store()
        .blobs()
        .read(
            blob,
            offset,
            length,
            bytes -> {
              awaited = process;
              process.loop().execute(() -> accept(blob, offset, bytes));
            });
  }

  private void accept(Blob blob, long offset, Optional<byte[]> bytes) {
    if (bytes.isPresent() && process.store().blobs().received(blob) == offset) {
      world.coverage().count("pieces of blobs copied");
      process.store().blobs().write(blob, bytes.get(), () -> awaited = null);
    } else {
      image = null;
      awaited = null;
    }
  }
}
