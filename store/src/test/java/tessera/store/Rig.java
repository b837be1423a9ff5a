package tessera.store;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.SplittableRandom;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.apache.lucene.util.BytesRefBuilder;
import org.assertj.core.api.ThrowableAssert.ThrowingCallable;
import tessera.index.Refusal;
import tessera.index.io.CorruptDataException;
import tessera.index.listing.Listing;
import tessera.index.listing.WriteMode;
import tessera.index.memory.HeapBudget;
import tessera.index.memory.HeapPool;
import tessera.index.schema.Schema;
import tessera.index.segment.LiveSegment;
import tessera.store.checkpoint.Image;
import tessera.store.config.Config;
import tessera.store.config.ConfigChange;
import tessera.store.config.Formats;
import tessera.store.config.Limits;
import tessera.store.config.Tuning;
import tessera.store.env.FileDisk;
import tessera.store.id.GroupId;
import tessera.store.id.Token;
import tessera.store.log.LogRecord;
import tessera.store.part.Blob;
import tessera.store.read.Snapshot;
import tessera.store.write.Batch;
import tessera.store.write.StoreWriter;
import tessera.store.write.WriteOutcome;

/** One store on real files, with a test standing in for its cluster. */
final class Rig implements AutoCloseable {
  static final long CLUSTER = 77;
  static final Schema SCHEMA = Schema.listings();
  static final Tuning SMALL =
      new Tuning(Duration.ofMillis(25), 32 << 10, 16 << 10, 4, 32 << 10).withBulkStepListings(64);

  final Path path;
  final SteppedLoop loop = new SteppedLoop();
  final List<CorruptDataException> damage = new ArrayList<>();
  final QuotaDisk quota;
  private final FileDisk disk;
  private final SplittableRandom random;
  Store store;
  StoreWriter writer;

  /** Whether a standby answers, so that records commit as soon as they are synced. */
  boolean commits = true;

  /** What the store is next opened with. */
  Tuning tuning = SMALL;

  /** What an empty log is configured with. */
  Schema schema = SCHEMA;

  Formats formats = Formats.Range.THIS_RELEASE.newest();

  Rig(Path path) {
    this(path, GroupId.SOLE);
  }

  Rig(Path path, GroupId group) {
    this.path = path;
    disk = FileDisk.open(path);
    quota = new QuotaDisk(disk);
    random = new SplittableRandom(path.getFileName().toString().hashCode());
    open();
    if (store.identity().clusterId() == 0) {
      store.identity().join(CLUSTER, group);
    }
  }

  /** The title changes with the stock, so that a further put of an id indexes it again. */
  static String put(String id, int stock) {
    return "{\"put\":{\"id\":\"%s\",\"title\":\"kettle %s v%d\",\"stock\":%d}}\n"
        .formatted(id, id, stock, stock);
  }

  /** Puts of the ids from {@code k<first>} on. */
  static String puts(int first, int count, int stock) {
    return IntStream.range(first, first + count)
        .mapToObj(n -> put("k" + n, stock))
        .collect(Collectors.joining());
  }

  static void assertRefused(Refusal.Code code, ThrowingCallable read) {
    assertThatThrownBy(read)
        .isInstanceOfSatisfying(Refusal.class, it -> assertThat(it.code()).isEqualTo(code));
  }

  static String patch(String id, int stock) {
    return "{\"patch\":{\"id\":\"%s\",\"stock\":%d}}\n".formatted(id, stock);
  }

  static String delete(String id) {
    return "{\"delete\":{\"id\":\"%s\"}}\n".formatted(id);
  }

  /** Each live listing's stock, by id. Fails on a duplicate. */
  static Map<String, Long> stock(Snapshot snapshot) {
    Map<String, Long> stock = new TreeMap<>();
    BytesRefBuilder stored = new BytesRefBuilder();
    for (LiveSegment live : snapshot.index().segments()) {
      for (int position = 0; position < live.segment().size(); position++) {
        if (live.isLive(position)) {
          live.stored(position, stored);
          Listing listing =
              Listing.fromStored(Arrays.copyOf(stored.bytes(), stored.length()), SCHEMA);
          long value = listing.number(SCHEMA.field("stock").orElseThrow()).orElseThrow();
          assertThat(stock.put(new String(listing.id(), UTF_8), value)).isNull();
        }
      }
    }
    return stock;
  }

  Map<String, Long> stock() {
    try (Snapshot newest = store.snapshots().newest()) {
      return stock(newest);
    }
  }

  Map<String, Long> stockAt(long seq) {
    try (Snapshot snapshot = store.snapshots().at(seq)) {
      return stock(snapshot);
    }
  }

  void open() {
    store = Store.open(quota, loop, random, tuning, damage::add);
  }

  void restart() {
    store.close();
    open();
  }

  Rig lead() {
    return lead(Limits.DEFAULT, false);
  }

  Rig lead(Limits limits, boolean forced) {
    store.identity().promise(store.identity().promised().next());
    if (!store.identity().promised().isAfter(store.log().last().epoch())) {
      store.identity().promise(store.log().last().epoch().next());
    }
    writer =
        store.lead(new Config(schema.toJson(), limits).withFormats(formats), forced, this::commit);
    commit();
    loop.settle();
    writer.start();
    return this;
  }

  void commit() {
    store
        .log()
        .sync(
            () -> {
              if (commits) {
                store.log().commit(store.log().durable());
              }
            });
  }

  CompletableFuture<WriteOutcome> submit(String ndjson, String key) {
    CompletableFuture<WriteOutcome> outcome = new CompletableFuture<>();
    writer.submit(
        Batch.parse(ndjson.getBytes(UTF_8), key, schema),
        done -> assertThat(outcome.complete(done)).isTrue());
    assertThat(outcome).isNotDone();
    return outcome;
  }

  /** Submits a batch and waits for one flush; gives null if it has no outcome by then. */
  WriteOutcome write(String ndjson, String key) {
    CompletableFuture<WriteOutcome> outcome = submit(ndjson, key);
    loop.pass(SMALL.flushInterval());
    return outcome.getNow(null);
  }

  WriteOutcome dryRun(String ndjson) {
    CompletableFuture<WriteOutcome> outcome = new CompletableFuture<>();
    HeapPool.Account heap = new HeapPool(HeapBudget.OF_THIS_JVM).open();
    byte[] bytes = ndjson.getBytes(UTF_8);
    writer.submit(Batch.parse(bytes, null, WriteMode.DRY_RUN, schema, 1, heap), outcome::complete);
    loop.pass(SMALL.flushInterval());
    return outcome.resultNow();
  }

  Token save(String ndjson) {
    Token token = ((WriteOutcome.Saved) write(ndjson, null)).token();
    logMerges();
    return token;
  }

  void raiseFloor(long floor) {
    writer.reconfigure(ConfigChange.SetLimits.ofFloor(floor, null), _ -> {});
    loop.settle();
    assertThat(store.config().orElseThrow().limits().floor().value()).isEqualTo(floor);
  }

  void logMerges() {
    writer.offers().forEach(writer::logMerge);
    loop.settle();
  }

  /** Lets time pass with nobody reading, so that merges end and all that can go is deleted. */
  void rest() {
    for (int second = 0; second < 10; second++) {
      logMerges();
      writer.reclaim(store.log().committed().position());
      loop.pass(Duration.ofSeconds(1));
    }
  }

  /** Appends the records that this lacks, and commits as far as the other has. */
  void follow(Rig parent) {
    while (parent.store.log().last().position().isAfter(store.log().last().position())) {
      LogRecord record = parent.store.log().read(store.log().last().position().next());
      record.needs().forEach(blob -> fetch(blob, parent));
      store.log().append(LogRecord.decode(record.bytes().clone()));
    }
    store.log().commit(parent.store.log().committed().position());
    loop.settle();
  }

  void copy(Rig parent) {
    Image image = parent.image();
    image.blobs().forEach(blob -> fetch(blob, parent));
    store.recovery().install(image);
  }

  Image image() {
    CompletableFuture<Optional<Image>> image = new CompletableFuture<>();
    store.images().image(image::complete);
    loop.settle();
    return image.resultNow().orElseThrow();
  }

  byte[] read(Blob blob, long offset, int length) {
    CompletableFuture<Optional<byte[]>> bytes = new CompletableFuture<>();
    store.blobs().read(blob, offset, length, bytes::complete);
    loop.settle();
    return bytes.resultNow().orElseThrow();
  }

  void fetch(Blob blob, Rig parent) {
    for (long at = store.blobs().received(blob); !store.blobs().holds(blob); at += 5000) {
      assertThat(store.blobs().received(blob)).isEqualTo(at);
      store.blobs().write(blob, parent.read(blob, at, 5000), () -> {});
      loop.settle();
    }
  }

  List<String> files(String prefix) {
    return disk.list().stream().filter(name -> name.startsWith(prefix)).toList();
  }

  @Override
  public void close() {
    store.close();
    disk.close();
  }
}
