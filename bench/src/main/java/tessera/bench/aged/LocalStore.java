package tessera.bench.aged;

import static java.util.stream.Collectors.joining;

import java.io.IOException;
import java.nio.file.Path;
import java.security.SecureRandom;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;
import tessera.index.schema.Schema;
import tessera.store.Store;
import tessera.store.config.Config;
import tessera.store.config.Limits;
import tessera.store.config.SynonymRules;
import tessera.store.config.Tuning;
import tessera.store.env.FileDisk;
import tessera.store.env.ThreadLoop;
import tessera.store.read.Snapshot;
import tessera.store.read.StorageReport;
import tessera.store.write.Batch;
import tessera.store.write.StoreWriter;
import tessera.store.write.WriteOutcome;

/**
 * A primary's store with no standby: a record is committed once it is synced, and a merge is logged
 * as soon as it is done. Thread-safe.
 */
final class LocalStore implements AutoCloseable {
  private static final Duration TICK = Duration.ofMillis(20);

  private final Schema schema;
  private final ThreadLoop loop;
  private final Store store;
  private final StoreWriter writer;
  private final CompletableFuture<Boolean> serving = new CompletableFuture<>();

  private LocalStore(FileDisk disk, ThreadLoop loop, Schema schema, String synonyms) {
    this.schema = schema;
    this.loop = loop;
    store = Store.open(disk, loop, new SecureRandom(), Tuning.DEFAULT, ThreadLoop::halt);
    if (store.identity().clusterId() == 0) {
      store.identity().join(1);
    }
    store.identity().promise(store.identity().promised().next());
    Config config =
        new Config(schema.toJson(), Limits.DEFAULT).withSynonyms(new SynonymRules(synonyms, 0));
    writer = store.lead(config, false, this::commit);
    writer.start();
    commit();
    loop.schedule(TICK, this::tend);
  }

  /** Opens what the directory holds, if anything, and returns once it can be searched. */
  static LocalStore open(Path directory, Schema schema, String synonyms, long memoryBytes)
      throws IOException {
    FileDisk disk = FileDisk.open(directory);
    var loop = new ThreadLoop("store", memoryBytes, ThreadLoop::halt);
    LocalStore opened =
        CompletableFuture.supplyAsync(
                () -> new LocalStore(disk, loop, schema, synonyms), loop::execute)
            .join();
    opened.serving.join();
    return opened;
  }

  /** Parses the batch on this thread. The future says whether it was saved or refused. */
  CompletableFuture<Boolean> write(byte[] ndjson) {
    Batch batch = Batch.parse(ndjson, null, schema);
    var outcome = new CompletableFuture<WriteOutcome>();
    loop.execute(() -> writer.submit(batch, outcome::complete));
    return outcome.thenApply(WriteOutcome.Saved.class::isInstance);
  }

  Snapshot newest() {
    return store.snapshots().newest();
  }

  /** Whether segments are still being copied into memory, as they are after a start. */
  boolean isLoading() {
    return onLoop(store.recovery()::isLoading);
  }

  /** Such as "31 segments, 24% dead, 2,100 MiB". */
  String describe() {
    long live = 0;
    long dead = 0;
    long bytes = 0;
    StorageReport storage = onLoop(store::storage);
    for (StorageReport.Segment segment : storage.segments()) {
      live += segment.listings();
      dead += segment.deleted();
      bytes += segment.bytes();
    }
    return "%d segments, %d%% dead, %,d MiB"
        .formatted(storage.segments().size(), 100 * dead / Math.max(1, live + dead), bytes >> 20);
  }

  /** Such as "bytes a listing: segments 220, tables 12". */
  String describeMemory() {
    StorageReport storage = onLoop(store::storage);
    long listings = storage.segments().stream().mapToLong(StorageReport.Segment::listings).sum();
    return storage.memory().byName().entrySet().stream()
        .filter(use -> use.getValue() > 0)
        .map(use -> "%s %.1f".formatted(use.getKey(), (double) use.getValue() / (double) listings))
        .collect(joining(", ", "bytes a listing: ", ""));
  }

  /** Stops the loop. The files are left as a crash would leave them, which loses nothing saved. */
  @Override
  public void close() {
    loop.close();
  }

  private <T> T onLoop(Supplier<T> task) {
    return CompletableFuture.supplyAsync(task, loop::execute).join();
  }

  private void commit() {
    store
        .log()
        .sync(
            () -> {
              store.log().commit(store.log().durable());
              serving.complete(true);
            });
  }

  private void tend() {
    writer.offers().forEach(writer::logMerge);
    writer.reclaim(store.snapshots().takeOldestUsed());
    loop.schedule(TICK, this::tend);
  }
}
