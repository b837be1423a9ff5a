package tessera.bench.engine;

import static java.lang.Double.NaN;

import java.io.IOException;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Optional;
import java.util.OptionalInt;
import java.util.OptionalLong;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;
import java.util.stream.Stream;
import tessera.index.schema.Schema;
import tools.jackson.databind.JsonNode;

/** A running search engine. Its futures never fail: a request that goes wrong is not served. */
public interface Engine {
  /** A process at HOST:PORT. It has a pid if it is on this machine. */
  record Server(String http, OptionalLong pid) {}

  /** A server's part in a partitioned cluster, as it was at the start. */
  record Place(OptionalInt partition, boolean leads) {
    public boolean isBuilder() {
      return leads && partition.isPresent();
    }
  }

  /** What became of a batch. */
  enum Outcome {
    SAVED,
    /** None of it was applied. */
    REFUSED,
    /** Any part of it may have been applied. */
    UNKNOWN
  }

  /** The answer to a write. Engines that put batches in no order give a seq of 0 and no token. */
  record Ack(Outcome outcome, long seq, String token, String cause) {
    public Ack(Outcome outcome, long seq, String token) {
      this(outcome, seq, token, outcome.name().toLowerCase(Locale.ROOT));
    }

    static Ack of(Outcome outcome) {
      return new Ack(outcome, 0, "");
    }

    public boolean saved() {
      return outcome == Outcome.SAVED;
    }
  }

  /** The answer to a read. Its body, in Tessera's form, is parsed only if someone looks. */
  record Answer(boolean served, Supplier<JsonNode> body, String cause) {
    /** The cause when the connection failed. */
    public static final String NONE = "no answer";

    public Answer(boolean served, Supplier<JsonNode> body) {
      this(served, body, served ? "" : "refused");
    }
  }

  /**
   * A server's own account of itself. NaN stands for what it does not tell.
   *
   * @param deadShare of the segments' positions, those whose listing is deleted or replaced
   * @param indexBytes the segments that a search reads, deleted listings included
   * @param fileBytes those, the log, unfinished merges and whatever old readers keep
   * @param mergeDebt how many segments are overdue for a merge
   * @param indexMemoryBytes the process's own memory for the index, outside the heap
   */
  record Stats(
      double cpuSeconds,
      double memoryBytes,
      double writtenBytes,
      double receivedBytes,
      double segments,
      double listings,
      double deadShare,
      double indexBytes,
      double fileBytes,
      double mergeDebt,
      double indexMemoryBytes) {
    public static final Stats UNKNOWN =
        new Stats(NaN, NaN, NaN, NaN, NaN, NaN, NaN, NaN, NaN, NaN, NaN);
  }

  Server primary();

  /** The schema that it was started with, under the analysis by which it answers. */
  default Schema inForce(Schema asked) {
    // No other engine joins or splits words, and nor does the first analysis.
    return asked.changedBy("{\"analysis\":1}");
  }

  /** May be empty, and then the primary takes the reads. */
  List<Server> replicas();

  /** The primary, and then the replicas. */
  default List<Server> servers() {
    return Stream.concat(Stream.of(primary()), replicas().stream()).toList();
  }

  /** The first of the replicas: all that hold listings. */
  default List<Server> readers() {
    return replicas().isEmpty() ? List.of(primary()) : replicas();
  }

  /** In the order of the {@link #servers}. Empty unless it has several partitions. */
  default List<Place> places() {
    return List.of();
  }

  default int partitions() {
    return 1 + places().stream().mapToInt(place -> place.partition.orElse(0)).max().orElse(0);
  }

  /** The reader that gets a shopper whose turn falls on this one. */
  default Server forShopper(Server reader) {
    return reader;
  }

  /** Whether acknowledgements number the batches, and reads say how many they saw. */
  boolean hasSnapshots();

  /** Whether this checkout's oracle describes its typos, given-up words and scores. */
  default boolean ranksAsOracle() {
    return hasSnapshots();
  }

  /** How many unacknowledged updates keep it as busy as it can usefully be. */
  int saturatingUpdates();

  /** Sends operations to the primary. */
  CompletableFuture<Ack> write(List<Update> updates, String idempotencyKey);

  CompletableFuture<Answer> read(Server server, Query query);

  /** Starts an export. The request is in Tessera's form. */
  Scan export(Server server, String request) throws IOException;

  Stats stats(Server server);

  /** By name, the share of a server's listings that each of its segments has, if it tells. */
  default Map<String, Double> segmentShares(Server server) {
    return Map.of();
  }

  /** Puts rules in force. An engine that has them from its start gives no acknowledgement. */
  default Optional<Ack> setSynonyms(JsonNode rules) {
    return Optional.empty();
  }

  /** Called once the catalogue is in, for engines that load it under other settings. */
  default void loaded() {}
}
