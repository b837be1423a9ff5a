package tessera.bench.measure;

import static java.util.concurrent.TimeUnit.MILLISECONDS;

import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentSkipListMap;
import java.util.concurrent.atomic.LongAdder;
import java.util.function.DoubleUnaryOperator;
import java.util.stream.IntStream;
import tessera.bench.engine.Engine;
import tessera.bench.engine.Engine.Ack;
import tessera.bench.engine.Engine.Server;
import tessera.bench.engine.Query;

/** One driver's updates, searches and probes, with their timings. */
final class Traffic implements AutoCloseable {
  // In an open loop these bounds only keep the driver within the servers' 10,000 connections.
  private static final int MAX_WRITES_IN_FLIGHT = 6_000;
  private static final int MAX_UPDATES_IN_FLIGHT = 1_000_000;
  private static final int MAX_READS_IN_FLIGHT_PER_REPLICA = 3_000;
  private static final int SATURATING_READS_PER_REPLICA = 64;

  private static final int BACK_OFF_MILLIS = 250;

  private static final int READS_PER_THREAD_SECOND = 25_000;
  private static final int BATCHES_FOR_A_MEAN = 100_000;

  final LongAdder savedUpdates = new LongAdder();
  final Timings acks;
  final Timings searches;
  final Map<String, Timings> searchesByClass = new ConcurrentSkipListMap<>();
  final Timings heavy;
  final Freshness freshness;
  final Exporters exporters;

  /** How long after its due time a request left, which is the driver's own share of the rest. */
  final Timings lateness;

  private final Engine engine;
  private final Load load;
  private final Feed feed;
  private final Scenario scenario;
  private final Sample sample;
  private final Timings.Window window;
  private final List<Sender> writers;
  private final List<Sender> readers;

  /** Starts at once. */
  Traffic(Engine engine, Load load, Feed feed, Sample sample, Timings.Window window) {
    this.engine = engine;
    this.load = load;
    this.feed = feed;
    scenario = feed.scenario();
    this.sample = sample;
    this.window = window;
    acks = new Timings(window);
    searches = new Timings(window);
    heavy = new Timings(window);
    lateness = new Timings(window);
    freshness = new Freshness(engine, sample, window);
    var probes =
        new Flow.Pace(
            Arrivals.even(load.updatesPerSecond() > 0 ? freshness.probesPerSecond() : 0),
            Freshness.PROBES_PER_SECOND * Freshness.GIVE_UP_SECONDS,
            Long.MAX_VALUE);
    Load.Besides besides = load.besides();
    exporters = new Exporters(engine, sample, "{}", besides.exports(), besides.exportRate());
    writers =
        List.of(
            new Flow(writePace(), this::batch),
            new Flow(probes, _ -> freshness.probe(feed.nextProbe())));
    readers = List.of(shoppers(), new Circuit(besides.heavySearches(), this::heavyRead), exporters);
  }

  /** Sends no more reads, and waits for the answers to those that were sent. */
  void finishReads() throws InterruptedException {
    finish(readers);
    searches.addUnsent(readers.getFirst().unsent(window));
  }

  void finishWrites() throws InterruptedException {
    finish(writers);
    acks.addUnsent(writers.getFirst().unsent(window));
  }

  @Override
  public void close() {
    readers.forEach(Sender::close);
    writers.forEach(Sender::close);
    freshness.close();
  }

  private static void finish(List<Sender> senders) throws InterruptedException {
    senders.forEach(Sender::close);
    for (Sender sender : senders) {
      sender.join();
    }
  }

  private Flow.Pace writePace() {
    int saturating =
        load.updatesInFlight() > 0 ? load.updatesInFlight() : engine.saturatingUpdates();
    int updates = Double.isFinite(load.updatesPerSecond()) ? MAX_UPDATES_IN_FLIGHT : saturating;
    double meanSize =
        IntStream.range(0, BATCHES_FOR_A_MEAN).map(this::batchSize).average().orElseThrow();
    return new Flow.Pace(
        arrivals(load.updatesPerSecond() / meanSize, scenario.updateSwell(), ~feed.place()),
        Math.clamp((int) (updates / meanSize), 1, MAX_WRITES_IN_FLIGHT / load.slices()),
        Long.MAX_VALUE);
  }

  private int batchSize(long n) {
    return load.batchSize() > 0
        ? load.batchSize()
        : scenario.batchSize(n, Double.isInfinite(load.updatesPerSecond()));
  }

  private Arrivals arrivals(double perSecond, DoubleUnaryOperator swell, long seed) {
    return scenario.arrivesAtRandom()
        ? Arrivals.atRandom(perSecond, load.steady() ? _ -> 1 : swell, seed)
        : Arrivals.even(perSecond);
  }

  private Sender shoppers() {
    double perSecond = load.searchesPerSecond();
    int replicas = engine.readers().size();
    if (Double.isInfinite(perSecond)) {
      return new Circuit(SATURATING_READS_PER_REPLICA * replicas, this::read);
    }
    int perReplica = MAX_READS_IN_FLIGHT_PER_REPLICA / Math.min(load.slices(), 3);
    Arrivals arrivals = arrivals(perSecond, scenario.searchSwell(), feed.place());
    var pace = new Flow.Pace(arrivals, perReplica * replicas, Long.MAX_VALUE);
    return new Flow(pace, (int) Math.ceil(perSecond / READS_PER_THREAD_SECOND), this::read);
  }

  private Flow.Ready batch(long n) {
    Feed.Batch batch = feed.nextBatch(batchSize(n));
    int size = batch.updates().size();
    return dueNanos -> {
      lateness.record(dueNanos, true);
      return sample
          .write(batch.updates(), batch.idempotencyKey())
          .thenCompose(ack -> answered(ack, size, dueNanos));
    };
  }

  /** Flat out, a refused batch keeps its place awhile, or refusing would be all the server did. */
  private CompletableFuture<Ack> answered(Ack ack, int size, long dueNanos) {
    savedUpdates.add(ack.saved() ? size : 0);
    acks.record(dueNanos, ack.saved());
    return ack.saved() || Double.isFinite(load.updatesPerSecond())
        ? CompletableFuture.completedFuture(ack)
        : new CompletableFuture<Ack>().completeOnTimeout(ack, BACK_OFF_MILLIS, MILLISECONDS);
  }

  private Flow.Ready read(long n) {
    Query query = feed.nextQuery(load.queryClass());
    boolean kept = engine.hasSnapshots() && sample.covers(query);
    Server replica = replica(n);
    Timings ofClass = searchesByClass.computeIfAbsent(query.kind(), _ -> new Timings(window));
    return dueNanos -> {
      lateness.record(dueNanos, true);
      return engine
          .read(replica, query)
          .thenAccept(
              answer -> {
                searches.record(dueNanos, answer.served());
                ofClass.record(dueNanos, answer.served());
                feed.pages().answered(query, answer);
                if (kept && answer.served() && window.holds(dueNanos)) {
                  sample.keep(query, answer);
                }
              });
    };
  }

  private Flow.Ready heavyRead(long n) {
    Query query = scenario.heavyQuery(n);
    // Each replica gets both kinds.
    Server replica = replica(n / 2);
    return dueNanos ->
        engine.read(replica, query).thenAccept(answer -> heavy.record(dueNanos, answer.served()));
  }

  private Server replica(long n) {
    return engine.readers().get((int) (n % engine.readers().size()));
  }
}
