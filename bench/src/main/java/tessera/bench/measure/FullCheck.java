package tessera.bench.measure;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.stream.Collectors.groupingBy;
import static java.util.stream.Collectors.toList;

import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Optional;
import java.util.TreeMap;
import java.util.function.Consumer;
import java.util.function.Supplier;
import java.util.stream.Gatherers;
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
  private static final long READS_TIMES_LISTINGS = 2_000_000_000;
  private static final int MIN_READS = 200;
  private static final int MAX_READS = 1_000;

  private static final int BATCHES_PER_TASK = 16;

  /** The oracle holds the versions that about so many updates have made, beside the catalogue. */
  private static final int UPDATES_PER_STEP = 1_000_000;

  /** A new cluster with an earlier analysis is of 0.3.0 or before. */
  static final int FIRST_ANALYSIS_THAT_ALWAYS_GUESSES = 4;

  /**
   * What was found of one answer.
   *
   * @param differsByFixes whether it is right for its earlier release, and would not be for this
   */
  record Verdict(Optional<String> fault, boolean differsByFixes) {}

  private record Read(Query query, Answer answer) {
    long snapshot() {
      return answer.body().get().required("snapshot").asLong();
    }
  }

  private record Prepared(long seq, int size, Oracle.Prepared batch) {}

  private final Schema schema;
  private final int updatesPerStep;
  private final NavigableMap<Long, Supplier<List<Update>>> batchesBySeq = new TreeMap<>();
  private final Reservoir<Read> reads;

  FullCheck(Schema schema, long listings) {
    this(schema, listings, UPDATES_PER_STEP);
  }

  FullCheck(Schema schema, long listings, int updatesPerStep) {
    this.schema = schema;
    this.updatesPerStep = updatesPerStep;
    reads = new Reservoir<>(Math.clamp(READS_TIMES_LISTINGS / listings, MIN_READS, MAX_READS));
  }

  /** Must be told of every batch that was saved, in any order. */
  synchronized void saved(Batch batch, long seq) {
    batchesBySeq.put(seq, batch.again());
  }

  /** Offers the answer to a search that was served. */
  synchronized void keep(Query query, Answer answer) {
    reads.offer(() -> new Read(query, answer));
  }

  /** One for each answer that was kept, in the order of their snapshots. */
  synchronized List<Verdict> verdicts(Consumer<String> progress) {
    var replay = new Replay(progress);
    if (!replay.waiting.isEmpty()) {
      batchesBySeq.headMap(replay.waiting.lastKey(), true).entrySet().stream()
          .gather(Gatherers.windowFixed(BATCHES_PER_TASK))
          .gather(
              Gatherers.mapConcurrent(
                  2 * Runtime.getRuntime().availableProcessors(),
                  batches -> batches.stream().map(replay::prepare).toList()))
          .forEachOrdered(batches -> batches.forEach(replay::apply));
      replay.judgeUpTo(Long.MAX_VALUE);
    }
    return replay.verdicts;
  }

  private final class Replay {
    final NavigableMap<Long, List<Read>> waiting =
        reads.stream().collect(groupingBy(Read::snapshot, TreeMap::new, toList()));
    final List<Verdict> verdicts = new ArrayList<>();
    private final Oracle oracle = new Oracle(schema);
    private final Consumer<String> progress;
    private long updates;

    Replay(Consumer<String> progress) {
      this.progress = progress;
    }

    Prepared prepare(Map.Entry<Long, Supplier<List<Update>>> saved) {
      List<Update> batch = saved.getValue().get();
      return new Prepared(
          saved.getKey(), batch.size(), oracle.prepare(Update.ndjson(batch).getBytes(UTF_8)));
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
      due.stream()
          .gather(Gatherers.mapConcurrent(Runtime.getRuntime().availableProcessors(), this::judge))
          .forEachOrdered(verdicts::add);
      progress.accept(
          "replayed %,d writes, checked %d answers".formatted(updates, verdicts.size()));
    }

    private Verdict judge(Read read) {
      Optional<String> fault = fault(read, Oracle.Guessing.ALWAYS);
      if (fault.isEmpty() || schema.analysis().version() >= FIRST_ANALYSIS_THAT_ALWAYS_GUESSES) {
        return new Verdict(fault, false);
      }
      Optional<String> byItsOwnRules = fault(read, Oracle.Guessing.AS_LAST_RESORT);
      return new Verdict(byItsOwnRules, byItsOwnRules.isEmpty());
    }

    private Optional<String> fault(Read read, Oracle.Guessing guessing) {
      JsonNode search = Json.parse(read.query.argument());
      long snapshot = read.snapshot();
      return Pages.askedFor(search, oracle.pages(snapshot, search, Unheld.NONE, guessing))
          .differenceFrom(read.answer.body().get())
          .map(difference -> "%s at %d: %s".formatted(search, snapshot, difference));
    }
  }
}
