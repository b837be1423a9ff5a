package tessera.bench.measure;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.concurrent.TimeUnit.NANOSECONDS;
import static java.util.stream.Collectors.groupingBy;
import static java.util.stream.Collectors.toList;

import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Optional;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.function.Supplier;
import java.util.stream.Gatherers;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import tessera.bench.engine.Engine.Answer;
import tessera.bench.engine.Query;
import tessera.bench.engine.Update;
import tessera.index.schema.Schema;
import tessera.verify.oracle.Json;
import tessera.verify.oracle.Oracle;
import tessera.verify.oracle.Unheld;
import tools.jackson.databind.JsonNode;

/**
 * Checks a sample of any searches against an oracle of the whole catalogue. While traffic runs it
 * only notes which batch got which seq. Afterwards it makes the batches again, and takes the oracle
 * through them and past each answer's snapshot. See journal/shop-workload.md. Thread-safe.
 */
final class FullCheck {
  // An answer costs the oracle in proportion to the catalogue.
  private static final long READS_TIMES_LISTINGS = 1_000_000_000;
  private static final int MIN_READS = 200;
  private static final int MAX_READS = 1_000;

  private static final int BATCHES_PER_TASK = 16;
  private static final int PRODUCTS_PER_BATCH = 200;

  /** The oracle holds the versions that about so many updates have made, beside the catalogue. */
  private static final int UPDATES_PER_STEP = 1_000_000;

  private record Read(Query query, Answer answer) {
    long snapshot() {
      return answer.body().get().required("snapshot").asLong();
    }
  }

  private record Prepared(long seq, int size, Oracle.Prepared batch) {}

  private final Schema schema;
  private final JsonNode synonyms;
  private final int updatesPerStep;
  private final NavigableMap<Long, List<Update>> probesBySeq = new TreeMap<>();
  private final NavigableMap<Long, Supplier<List<Update>>> batchesBySeq = new TreeMap<>();
  private final Reservoir<Read> reads;
  private long judgingNanosLeft = Long.MAX_VALUE;

  FullCheck(Schema schema, JsonNode synonyms, long listings) {
    this(schema, synonyms, listings, UPDATES_PER_STEP);
  }

  FullCheck(Schema schema, JsonNode synonyms, long listings, int updatesPerStep) {
    this.schema = schema;
    this.synonyms = synonyms;
    this.updatesPerStep = updatesPerStep;
    reads = new Reservoir<>(Math.clamp(READS_TIMES_LISTINGS / listings, MIN_READS, MAX_READS));
  }

  /** Must be told of every batch that was saved, in any order. */
  synchronized void saved(Batch batch, long seq) {
    batchesBySeq.put(seq, batch.again());
    if (Probe.isOne(batch.updates().getFirst().id())) {
      probesBySeq.put(seq, batch.updates());
    }
  }

  /** Offers the answer to a search that was served. */
  synchronized void keep(Query query, Answer answer) {
    reads.offer(() -> new Read(query, answer));
  }

  /**
   * Drops the answers so far. Fewer writes lie between the later ones, so they cost less. Those
   * that the oracle has not judged in the time given are left out, and not counted as checked.
   */
  synchronized void startAgain(Duration forJudging) {
    judgingNanosLeft = forJudging.toNanos();
    reads.clear();
  }

  /**
   * What is wrong with each answer that was kept, in the order of their snapshots.
   *
   * @param history spares replaying the updates before the first answer, if they are many
   */
  synchronized List<Optional<String>> faults(
      Optional<WriteHistory> history, Consumer<String> progress) {
    var replay = new Replay(progress);
    if (replay.waiting.isEmpty()) {
      return List.of();
    }
    long first = replay.waiting.firstKey();
    long from = 0;
    if (history.isPresent() && history.get().updatesUpTo(first) > updatesPerStep) {
      replay.startAt(first, history.get());
      from = first;
    }
    inParallel(
            batchesBySeq.subMap(from, false, replay.waiting.lastKey(), true).entrySet().stream(),
            saved -> replay.prepare(saved.getKey(), saved.getValue().get()))
        .forEachOrdered(replay::apply);
    replay.judgeUpTo(Long.MAX_VALUE);
    return replay.faults;
  }

  private static <T> Stream<Prepared> inParallel(Stream<T> batches, Function<T, Prepared> prepare) {
    return batches
        .gather(Gatherers.windowFixed(BATCHES_PER_TASK))
        .gather(
            Gatherers.mapConcurrent(
                2 * Runtime.getRuntime().availableProcessors(),
                some -> some.stream().map(prepare).toList()))
        .flatMap(List::stream);
  }

  private final class Replay {
    final NavigableMap<Long, List<Read>> waiting =
        reads.stream().collect(groupingBy(Read::snapshot, TreeMap::new, toList()));
    final List<Optional<String>> faults = new ArrayList<>();
    private final Oracle oracle = new Oracle(schema);
    private final Consumer<String> progress;
    private long updates;

    Replay(Consumer<String> progress) {
      this.progress = progress;
      oracle.setSynonyms(synonyms, 0);
    }

    /** Gives the oracle the listings of one snapshot, in batches that take earlier seqs. */
    void startAt(long snapshot, WriteHistory history) {
      int count = (int) history.market().size();
      int perBatch = Math.max(PRODUCTS_PER_BATCH, (int) Math.ceilDiv(count, snapshot - 1));
      Stream<List<Integer>> products =
          IntStream.range(0, count).boxed().gather(Gatherers.windowFixed(perBatch));
      long startNanos = System.nanoTime();
      progress.accept("giving the oracle the listings of the snapshot " + snapshot);
      oracle.load(
          inParallel(
                  products,
                  some ->
                      prepare(
                          snapshot,
                          some.stream()
                              .flatMap(product -> history.listingsOf(product, snapshot))
                              .map(listing -> Update.put(listing.toString()))
                              .toList()))
              .map(Prepared::batch));
      List<Update> probes =
          probesBySeq.headMap(snapshot, true).values().stream().flatMap(List::stream).toList();
      oracle.apply(prepare(snapshot, probes).batch, snapshot);
      oracle.forgetEarlierSnapshots();
      progress.accept(
          "the oracle has them after %.0f s"
              .formatted((double) (System.nanoTime() - startNanos) / 1e9));
    }

    Prepared prepare(long seq, List<Update> batch) {
      return new Prepared(seq, batch.size(), oracle.prepare(Update.ndjson(batch).getBytes(UTF_8)));
    }

    void apply(Prepared next) {
      oracle.apply(next.batch, next.seq);
      updates += next.size;
      if (updates % updatesPerStep < next.size) {
        judgeUpTo(next.seq);
        oracle.forgetEarlierSnapshots();
      }
    }

    void judgeUpTo(long seq) {
      Map<Long, List<Read>> reached = waiting.headMap(seq, true);
      List<Read> due = reached.values().stream().flatMap(List::stream).toList();
      reached.clear();
      ExecutorService judges =
          Executors.newFixedThreadPool(
              Runtime.getRuntime().availableProcessors(), Thread.ofPlatform().daemon().factory());
      List<CompletableFuture<Optional<String>>> verdicts =
          due.stream()
              .map(read -> CompletableFuture.supplyAsync(() -> fault(read), judges))
              .toList();
      long startNanos = System.nanoTime();
      CompletableFuture.allOf(verdicts.toArray(CompletableFuture<?>[]::new))
          .completeOnTimeout(null, judgingNanosLeft, NANOSECONDS)
          .join();
      judgingNanosLeft = Math.max(0, judgingNanosLeft - (System.nanoTime() - startNanos));
      verdicts.stream().filter(Future::isDone).map(CompletableFuture::join).forEach(faults::add);
      // None may read the oracle while it changes, or take the next run's cores.
      judges.shutdownNow();
      judges.close();
      progress.accept(
          "replayed %,d writes, checked %d of %d answers"
              .formatted(updates, faults.size(), reads.stream().count()));
    }

    private Optional<String> fault(Read read) {
      JsonNode search = Json.parse(read.query.argument());
      long snapshot = read.snapshot();
      return Pages.askedFor(search, oracle.pages(snapshot, search, Unheld.NONE))
          .differenceFrom(read.answer.body().get())
          .map(difference -> "%s at %d: %s".formatted(search, snapshot, difference));
    }
  }
}
