package tessera.verify.search;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.stream.Collectors.joining;
import static org.assertj.core.api.Assertions.assertThat;

import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.SplittableRandom;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import java.util.stream.Stream;
import tessera.index.Refusal;
import tessera.index.ranking.EntryKind;
import tessera.index.schema.Field;
import tessera.index.schema.Schema;
import tessera.index.vector.Codebook;
import tessera.store.SteppedLoop;
import tessera.store.Store;
import tessera.store.config.Config;
import tessera.store.config.ConfigChange;
import tessera.store.config.Formats;
import tessera.store.config.Limits;
import tessera.store.config.Tuning;
import tessera.store.env.FileDisk;
import tessera.store.read.Snapshot;
import tessera.store.read.StorageReport;
import tessera.store.write.Batch;
import tessera.store.write.StoreWriter;
import tessera.store.write.WriteOutcome;
import tessera.verify.oracle.Json;
import tessera.verify.oracle.Oracle;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.node.ObjectNode;

/**
 * A real store with no cluster around it, and an oracle that is fed the same batches. The store
 * chooses its merges, but they wait for {@link #merge}, so writes in between must be carried over
 * to their outputs. One thread writes; any may call {@link #pinNewest}.
 */
final class Catalogue implements AutoCloseable {
  private static final int USUAL_MERGE_WIDTH = 4;
  private static final int NO_MERGES = 1_000;

  /** Next to no merge is small enough to be logged without being asked for. */
  private static final long INLINE_MERGE_BYTES = 1 << 10;

  private static final Limits LIMITS =
      new Limits(Duration.ofSeconds(5), Duration.ofHours(1), Duration.ofHours(10), 0, 1);

  /** Long enough that writes are not taken for a bulk load, in which merges are put off. */
  private static final Duration STEP = Duration.ofMillis(500);

  private static final int MAX_STEPS = 200;

  final Oracle oracle;
  private final Schema firstSchema;
  private final Formats formats;
  private final FileDisk disk;
  private final SteppedLoop loop;
  private final SplittableRandom random = new SplittableRandom(1);
  private final List<Snapshot> held = new ArrayList<>();
  private volatile Store store;
  private StoreWriter writer;

  /** One of the default schema, all of it in memory. */
  Catalogue(Path directory) {
    this(directory, Schema.listings(), Schema.listings(), Long.MAX_VALUE);
  }

  /**
   * @param widest the schema once {@link #addFields} has been called, if it ever is
   * @param indexMemoryBytes segments that do not fit in this are read in place
   */
  Catalogue(Path directory, Schema schema, Schema widest, long indexMemoryBytes) {
    this(directory, schema, List.of(widest), indexMemoryBytes);
  }

  /** Takes every schema that it will be changed to. */
  Catalogue(Path directory, Schema schema, List<Schema> later, long indexMemoryBytes) {
    this(directory, schema, later, indexMemoryBytes, Formats.Range.THIS_RELEASE.newest());
  }

  /** One that the first release made, and whose formats have not risen. */
  static Catalogue ofFirstRelease(Path directory) {
    Schema schema = Schema.listings().changedBy("{\"analysis\":1}");
    var catalogue =
        new Catalogue(directory, schema, List.of(), Long.MAX_VALUE, new Formats(1, 1, 4, 1));
    catalogue.oracle.setFromFirstRelease(true);
    return catalogue;
  }

  static Catalogue ofPreviousRelease(Path directory, Schema schema) {
    return new Catalogue(directory, schema, List.of(), Long.MAX_VALUE, Formats.OF_FIFTH_RELEASE);
  }

  private Catalogue(
      Path directory, Schema schema, List<Schema> later, long indexMemoryBytes, Formats formats) {
    this.formats = formats;
    Map<Long, Schema> unreached = new HashMap<>();
    later.forEach(each -> unreached.put(Long.MAX_VALUE - unreached.size(), each));
    oracle = new Oracle(schema, unreached);
    oracle.rememberNoFiltersBefore(formats.hasLog(Formats.SIXTH_LOG) ? 0 : Long.MAX_VALUE);
    oracle.keepNoPastBefore(formats.hasLog(Formats.SEVENTH_LOG) ? 0 : Long.MAX_VALUE);
    firstSchema = schema;
    disk = FileDisk.open(directory);
    loop = new SteppedLoop(indexMemoryBytes);
    open(USUAL_MERGE_WIDTH);
  }

  /** Pins the newest snapshot until the catalogue is restarted or closed. */
  Snapshot snapshot() {
    held.add(pinNewest());
    return held.getLast();
  }

  /** The caller closes it. */
  Snapshot pinNewest() {
    return store.snapshots().newest();
  }

  /** The newest snapshot's segments, largest first. */
  List<StorageReport.Segment> segments() {
    return store.storage().segments();
  }

  void apply(Stream<? extends JsonNode> operations) {
    apply(operations.map(operation -> operation + "\n").collect(joining()).getBytes(UTF_8));
  }

  /** Writes a valid batch, which must get the oracle's answer. Empty if that is a refusal. */
  Optional<WriteOutcome.Saved> apply(byte[] ndjson) {
    Schema schema = oracle.schemaAt(oracle.seq());
    Batch batch = Batch.parse(ndjson, null, schema);
    Oracle.Prepared prepared = oracle.prepare(ndjson);
    if (oracle.refuses(prepared)) {
      assertThat(((WriteOutcome.Refused) outcomeOf(done -> writer.submit(batch, done))).code())
          .isIn(Refusal.Code.PRECONDITION_FAILED, Refusal.Code.INVALID_REQUEST);
      return Optional.empty();
    }
    WriteOutcome.Saved saved = save(done -> writer.submit(batch, done));
    assertThat(new Oracle.Outcome(saved.missing(), saved.stale(), saved.matched(), saved.spared()))
        .isEqualTo(oracle.apply(prepared, saved.token().seq()));
    return Optional.of(saved);
  }

  void raiseFloor(long floor) {
    var change = ConfigChange.SetLimits.ofFloor(floor, null);
    long since = save(done -> writer.reconfigure(change, done)).token().seq();
    oracle.setVersionFloor(floor, since);
    oracle.skipTo(since);
  }

  void setSynonyms(JsonNode rules) {
    var change = new ConfigChange.SetSynonyms(rules.toString(), null);
    long since = save(done -> writer.reconfigure(change, done)).token().seq();
    oracle.setSynonyms(rules, since);
    oracle.skipTo(since);
  }

  /** It must replace all the presets, models and rules that there are. */
  void setRanking(ObjectNode stored) {
    var change = new ConfigChange.SetRanking(EntryKind.takeChanges(stored.deepCopy()), null);
    long since = save(done -> writer.reconfigure(change, done)).token().seq();
    oracle.setRanking(stored, since);
    oracle.skipTo(since);
  }

  /** Begins to add fields. They come into force in a later {@link #merge}. */
  void addFields(String definitions) {
    save(done -> writer.reconfigure(new ConfigChange.AddFields(definitions), done));
  }

  /** It comes into force in a later {@link #merge}. */
  void setCodebook(Field field, Codebook codebook) {
    save(
        done ->
            writer.reconfigure(new ConfigChange.SetCodebook(field.name(), codebook.text()), done));
  }

  /** Begins to index for another schema, or gives that up if it is the one in force. */
  void reindex(Schema next) {
    ObjectNode file = (ObjectNode) Json.parse(next.toJson());
    String changes = file.put("analysis", next.analysis().version()).toString();
    save(done -> writer.reconfigure(new ConfigChange.Reindex(changes), done));
  }

  /** Logs the merges that are waiting. Those that this makes due are built, and wait in turn. */
  boolean mergeOnce() {
    var offers = writer.offers();
    offers.forEach(writer::logMerge);
    step();
    return !offers.isEmpty();
  }

  /** Merges until no merge is due. */
  void merge() {
    for (int steps = 0; mergeOnce() || !writer.offers().isEmpty(); steps++) {
      assertThat(steps).as("rounds of merges").isLessThan(MAX_STEPS);
    }
  }

  /** Recovers the store from its files. No snapshot from {@link #pinNewest} may be open. */
  void restart() {
    reopen(USUAL_MERGE_WIDTH);
  }

  /**
   * Runs a first load, and has nearly all of it merged into one segment. The store cannot be told
   * what to merge, so it is opened for ever narrower merges, and all the batches fall due at once.
   */
  void loadAsOneSegment(Runnable batches) {
    reopen(NO_MERGES);
    batches.run();
    long wanted = store.stats().listings() * 9 / 10;
    for (int width = segments().size();
        segments().getFirst().listings() < wanted;
        width = width * 3 / 4) {
      assertThat(width).as("a merge width that joins %s", segments()).isGreaterThan(1);
      reopen(width);
      merge();
    }
    restart();
  }

  @Override
  public void close() {
    closeStore();
    disk.close();
  }

  private void reopen(int mergeWidth) {
    closeStore();
    open(mergeWidth);
  }

  private void open(int mergeWidth) {
    Tuning tuning =
        new Tuning(Duration.ofMillis(20), 4 << 20, INLINE_MERGE_BYTES, mergeWidth, 8 << 20)
            .withBulkStepListings(4);
    store =
        Store.open(
            disk,
            loop,
            random,
            tuning,
            damage -> {
              throw damage;
            });
    if (store.identity().clusterId() == 0) {
      store.identity().join(1);
    }
    store.identity().promise(store.identity().promised().next());
    Config config = new Config(firstSchema.toJson(), LIMITS).withFormats(formats);
    writer = store.lead(config, false, this::commit);
    commit();
    loop.pass(Duration.ZERO);
    writer.start();
    step();
  }

  private void closeStore() {
    held.forEach(Snapshot::close);
    held.clear();
    store.close();
    loop.pass(Duration.ZERO);
  }

  private void commit() {
    store.log().sync(() -> store.log().commit(store.log().durable()));
  }

  private WriteOutcome.Saved save(Consumer<Consumer<WriteOutcome>> request) {
    WriteOutcome outcome = outcomeOf(request);
    assertThat(outcome).isInstanceOf(WriteOutcome.Saved.class);
    return (WriteOutcome.Saved) outcome;
  }

  /** Tries again while it is told that merges are behind. */
  private WriteOutcome outcomeOf(Consumer<Consumer<WriteOutcome>> request) {
    for (int tries = 0; tries < MAX_STEPS; tries++) {
      CompletableFuture<WriteOutcome> outcome = new CompletableFuture<>();
      request.accept(outcome::complete);
      step();
      if (!outcome.isDone()) {
        mergeOnce(); // What a bulk batch has indexed ahead is offered as a merge is.
      }
      assertThat(outcome).as("the write's outcome").isDone();
      if (!(outcome.resultNow() instanceof WriteOutcome.Refused refused
          && refused.code() == Refusal.Code.OVERLOADED)) {
        return outcome.resultNow();
      }
      mergeOnce();
    }
    throw new AssertionError("merges never caught up with writes");
  }

  /** Lets the store work, and free whatever no reader has pinned. */
  private void step() {
    writer.reclaim(store.snapshots().takeOldestUsed());
    loop.pass(STEP);
    Config config = store.config().orElseThrow();
    if (config.schemaSince() > oracle.seq()) {
      oracle.changeSchema(Schema.parse(config.schema()), config.schemaSince());
    }
  }
}
