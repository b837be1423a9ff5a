package tessera.bench.measure;

import static java.util.concurrent.TimeUnit.MILLISECONDS;

import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentSkipListMap;
import java.util.stream.LongStream;
import tessera.bench.engine.Engine;
import tessera.bench.engine.Engine.Ack;
import tessera.bench.engine.Engine.Server;
import tessera.bench.engine.Query;
import tessera.bench.engine.Update;

/** One driver's updates, searches and probes, with their timings. */
final class Traffic implements AutoCloseable {
  // In an open loop these bounds only keep the driver within the servers' 10,000 connections.
  private static final int MAX_WRITES_IN_FLIGHT = 6_000;
  private static final int MAX_UPDATES_IN_FLIGHT = 1_000_000;
  private static final int MAX_READS_IN_FLIGHT_PER_REPLICA = 3_000;
  private static final int SATURATING_READS_PER_REPLICA = 64;

  private static final int BACK_OFF_MILLIS = 250;

  private static final int READS_PER_THREAD_SECOND = 25_000;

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
  private final Market market;
  private final Sample sample;
  private final Timings.Window window;
  private final List<Sender> writers;
  private final List<Sender> readers;

  /** Starts at once. */
  Traffic(Engine engine, Load load, Market market, Sample sample, Timings.Window window) {
    this.engine = engine;
    this.load = load;
    this.market = market;
    this.sample = sample;
    this.window = window;
    acks = new Timings(window);
    searches = new Timings(window);
    heavy = new Timings(window);
    lateness = new Timings(window);
    freshness = new Freshness(engine, sample, "probe" + load.slice() + "n", window);
    var probes =
        new Flow.Pace(
            load.updatesPerSecond() > 0 ? freshness.probesPerSecond() : 0,
            Freshness.PROBES_PER_SECOND * Freshness.GIVE_UP_SECONDS,
            Long.MAX_VALUE);
    Load.Besides besides = load.besides();
    exporters = new Exporters(engine, sample, "{}", besides.exports(), besides.exportRate());
    writers = List.of(new Flow(writePace(), this::batch), new Flow(probes, freshness::probe));
    readers = List.of(shoppers(), new Circuit(besides.heavySearches(), this::heavyRead), exporters);
  }

  /** Sends no more reads, and waits for the answers to those that were sent. */
  void finishReads() throws InterruptedException {
    finish(readers);
    searches.expect(load.searchesPerSecond());
  }

  void finishWrites() throws InterruptedException {
    finish(writers);
    acks.expect(writePace().perSecond());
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
    return new Flow.Pace(
        load.updatesPerSecond() / load.batchSize(),
        Math.clamp(updates / load.batchSize(), 1, MAX_WRITES_IN_FLIGHT / load.slices()),
        Long.MAX_VALUE);
  }

  private Sender shoppers() {
    double perSecond = load.searchesPerSecond();
    int replicas = engine.readers().size();
    if (Double.isInfinite(perSecond)) {
      return new Circuit(SATURATING_READS_PER_REPLICA * replicas, this::read);
    }
    int perReplica = MAX_READS_IN_FLIGHT_PER_REPLICA / Math.min(load.slices(), 3);
    var pace = new Flow.Pace(perSecond, perReplica * replicas, Long.MAX_VALUE);
    return new Flow(pace, (int) Math.ceil(perSecond / READS_PER_THREAD_SECOND), this::read);
  }

  /** The number, among all the drivers' requests, of this one's n-th. */
  private long sliced(long n) {
    return n * load.slices() + load.slice();
  }

  private Flow.Ready batch(long n) {
    long from = sliced(n) * load.batchSize();
    List<Update> updates =
        LongStream.range(from, from + load.batchSize()).mapToObj(market::update).toList();
    return dueNanos -> {
      lateness.record(dueNanos, true);
      return sample.write(updates, "write-" + from).thenCompose(ack -> answered(ack, dueNanos));
    };
  }

  /** Flat out, a refused batch keeps its place awhile, or refusing would be all the server did. */
  private CompletableFuture<Ack> answered(Ack ack, long dueNanos) {
    acks.record(dueNanos, ack.saved());
    return ack.saved() || Double.isFinite(load.updatesPerSecond())
        ? CompletableFuture.completedFuture(ack)
        : new CompletableFuture<Ack>().completeOnTimeout(ack, BACK_OFF_MILLIS, MILLISECONDS);
  }

  private Flow.Ready read(long n) {
    Query query = query(sliced(n));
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
                if (kept && answer.served() && window.holds(dueNanos)) {
                  sample.keep(query, answer);
                }
              });
    };
  }

  private Flow.Ready heavyRead(long n) {
    Query query = market.heavyQuery(n);
    // Each replica gets both kinds.
    Server replica = replica(n / 2);
    return dueNanos ->
        engine.read(replica, query).thenAccept(answer -> heavy.record(dueNanos, answer.served()));
  }

  private Server replica(long n) {
    return engine.readers().get((int) (n % engine.readers().size()));
  }

  private Query query(long n) {
    return load.queryClass().isEmpty() ? market.query(n) : market.query(n, load.queryClass());
  }
}
