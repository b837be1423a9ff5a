package tessera.bench.measure;

import static java.util.concurrent.TimeUnit.MILLISECONDS;

import java.util.BitSet;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ThreadLocalRandom;
import java.util.concurrent.atomic.LongAdder;
import java.util.function.DoubleUnaryOperator;
import java.util.stream.IntStream;
import tessera.bench.engine.Engine;
import tessera.bench.engine.Engine.Ack;
import tessera.bench.engine.Engine.Answer;
import tessera.bench.engine.Engine.Server;
import tessera.bench.engine.Query;
import tessera.bench.load.Arrivals;
import tessera.bench.load.Breakdown;
import tessera.bench.load.Circuit;
import tessera.bench.load.Flow;
import tessera.bench.load.Freshness;
import tessera.bench.load.Sender;
import tessera.bench.load.Timings;

/** One driver's updates, searches and probes, with their timings. */
final class Traffic implements AutoCloseable {
  // In an open loop these bounds only keep the driver within the servers' 10,000 connections.
  private static final int MAX_WRITES_IN_FLIGHT = 6_000;
  private static final int MAX_UPDATES_IN_FLIGHT = 1_000_000;
  private static final int MAX_READS_IN_FLIGHT_PER_REPLICA = 3_000;
  private static final int SATURATING_READS_PER_REPLICA = 64;

  /** More would queue for so long that a replica shed them, and it would spend its time on that. */
  private static final int SATURATING_PAGES_PER_REPLICA = 32;

  private static final int BACK_OFF_MILLIS = 250;

  /** Prime, so that probes fall evenly over the cycle of any flush or refresh. */
  private static final int PROBES_PER_SECOND = 23;

  /** Each probe is a search on every replica, of every partition, so a large cluster gets fewer. */
  private static final double MOST_PROBE_SEARCHES_PER_SECOND = 3_100;

  private static final long SLOW_NANOS = MILLISECONDS.toNanos(1_000);

  private static final int READS_PER_THREAD_SECOND = 25_000;
  private static final int BATCHES_FOR_A_MEAN = 100_000;

  final LongAdder savedUpdates = new LongAdder();
  final Timings acks;

  /** By class. */
  final Breakdown searches;

  /** In the order of the engine's readers. */
  final List<Timings> searchesByReplica;

  final Timings heavy;
  final Freshness freshness;
  final Exporters exporters;
  final Incidents incidents;

  /** How long after its due time a request left, which is the driver's own share of the rest. */
  final Timings lateness;

  private final Engine engine;
  private final Load load;
  private final Feed feed;
  private final Scenario scenario;
  private final Sample sample;
  private final Optional<FullCheck> fullCheck;
  private final Optional<Inspector> inspector;
  private final Pages checkablePages = new Pages();
  private final Timings.Window window;
  private final List<Sender> writers;
  private final List<Sender> readers;

  /** Starts at once. */
  Traffic(
      Engine engine,
      Load load,
      Feed feed,
      Sample sample,
      Optional<FullCheck> fullCheck,
      Optional<Inspector> inspector,
      Timings.Window window) {
    this.inspector = inspector;
    incidents = new Incidents(engine.partitions(), window);
    this.engine = engine;
    this.load = load;
    this.feed = feed;
    scenario = feed.scenario();
    this.sample = sample;
    this.fullCheck = fullCheck;
    this.window = window;
    acks = new Timings(window);
    searches = new Breakdown(window);
    searchesByReplica = engine.readers().stream().map(_ -> new Timings(window)).toList();
    heavy = new Timings(window);
    lateness = new Timings(window);
    freshness = new Freshness(engine.readers().stream().map(Server::http).toList(), window);
    double probesPerSecond =
        Math.min(
            PROBES_PER_SECOND,
            MOST_PROBE_SEARCHES_PER_SECOND / engine.readers().size() / engine.partitions());
    var probes =
        new Flow.Pace(
            Arrivals.even(load.updatesPerSecond() > 0 ? probesPerSecond : 0),
            PROBES_PER_SECOND * Freshness.GIVE_UP_SECONDS,
            Long.MAX_VALUE);
    Load.Besides besides = load.besides();
    exporters =
        new Exporters(
            engine, sample, inspector, "{}", besides.exports(), besides.exportRate(), window);
    writers =
        List.of(
            new Flow(writePace(), this::batch), new Flow(probes, 1, _ -> probe(feed.nextProbe())));
    readers =
        List.of(
            shoppers(),
            new Circuit(besides.heavySearches(), this::heavyRead),
            exporters,
            checkableSearches());
  }

  /** The times of all the seconds that have been taken since the last call. */
  Moment.Minute takeMinute() {
    return new Moment.Minute(
        acks.takeRecentsTogether(),
        searches.all().takeRecentsTogether(),
        freshness.worst(timings -> timings.takeRecentsTogether().p99Millis()));
  }

  /** Sends no more reads, and waits for the answers to those that were sent. */
  void finishReads() throws InterruptedException {
    finish(readers);
    finish(List.copyOf(inspector.stream().toList()));
    searches.all().addUnsent(readers.getFirst().unsent(window));
  }

  void finishWrites() throws InterruptedException {
    finish(writers);
    incidents.finish(System.nanoTime());
    acks.addUnsent(writers.getFirst().unsent(window));
  }

  @Override
  public void close() {
    readers.forEach(Sender::close);
    writers.forEach(Sender::close);
    inspector.ifPresent(Inspector::close);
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
        ? Arrivals.atRandom(
            perSecond,
            seconds -> ramp(seconds) * (load.steady() ? 1 : swell.applyAsDouble(seconds)),
            seed)
        : Arrivals.even(perSecond);
  }

  private double ramp(double seconds) {
    double rampSeconds = load.ramps() ? 2.0 / 3 * (double) load.warmUp().toSeconds() : 0;
    return seconds < rampSeconds ? Math.max(0.02, seconds / rampSeconds) : 1;
  }

  private Sender shoppers() {
    double perSecond = load.searchesPerSecond();
    int replicas = engine.readers().size();
    if (Double.isInfinite(perSecond)) {
      boolean hasPages = load.catalogue().mix().hasPages();
      int each = hasPages ? SATURATING_PAGES_PER_REPLICA : SATURATING_READS_PER_REPLICA;
      return new Circuit(each * replicas, this::read);
    }
    int perReplica = MAX_READS_IN_FLIGHT_PER_REPLICA / Math.min(load.slices(), 3);
    Arrivals arrivals = arrivals(perSecond, scenario.searchSwell(), feed.place());
    var pace = new Flow.Pace(arrivals, perReplica * replicas, Long.MAX_VALUE);
    return new Flow(pace, (int) Math.ceil(perSecond / READS_PER_THREAD_SECOND), this::read);
  }

  private Flow.Ready batch(long n) {
    Batch batch = feed.nextBatch(batchSize(n));
    int size = batch.updates().size();
    BitSet partitions = incidents.partitionsOf(batch.updates());
    return dueNanos -> {
      lateness.record(dueNanos, true);
      incidents.sent(partitions, System.nanoTime());
      return sample.write(batch).thenCompose(ack -> answered(ack, size, partitions, dueNanos));
    };
  }

  /** Flat out, a refused batch keeps its place awhile, or refusing would be all the server did. */
  private CompletableFuture<Ack> answered(Ack ack, int size, BitSet partitions, long dueNanos) {
    if (ack.saved()) {
      incidents.acknowledged(partitions, ack.seq(), System.nanoTime());
    } else {
      incidents.failed("batches", ack.cause(), dueNanos);
    }
    savedUpdates.add(ack.saved() ? size : 0);
    acks.record(dueNanos, ack.saved());
    return ack.saved() || Double.isFinite(load.updatesPerSecond())
        ? CompletableFuture.completedFuture(ack)
        : new CompletableFuture<Ack>().completeOnTimeout(ack, BACK_OFF_MILLIS, MILLISECONDS);
  }

  /** A probe that is refused is not timed: this is the freshness of what was accepted. */
  private Flow.Ready probe(Probe probe) {
    return dueNanos ->
        sample
            .write(List.of(probe.put()), probe.word())
            .thenCompose(
                ack ->
                    ack.saved()
                        ? freshness.time(
                            dueNanos, http -> probe.isFound(engine, reader(http), ack.token()))
                        : CompletableFuture.allOf());
  }

  private Server reader(String http) {
    return engine.readers().stream()
        .filter(server -> server.http().equals(http))
        .findAny()
        .orElseThrow();
  }

  private Flow.Ready read(long n) {
    Query query = feed.nextQuery(load.queryClass());
    boolean kept = engine.hasSnapshots() && sample.covers(query);
    Server replica = engine.forShopper(replica(n));
    Timings ofReplica = searchesByReplica.get(engine.readers().indexOf(replica));
    return dueNanos -> {
      lateness.record(dueNanos, true);
      return engine
          .read(replica, query)
          .thenCompose(first -> orSecondTry(first, replica, query, dueNanos))
          .thenAccept(
              answer -> {
                searches.record(query.kind(), dueNanos, answer.served());
                ofReplica.record(dueNanos, answer.served());
                feed.pages().answered(query, answer);
                inspect(replica, query, answer, dueNanos);
                if (!answer.served() || !window.holds(dueNanos)) {
                  return;
                }
                if (kept) {
                  sample.keep(query, answer);
                } else if (!query.isGet()) {
                  fullCheck.ifPresent(check -> check.keep(query, answer));
                }
              });
    };
  }

  /** Clients and load balancers go to another node when a connection fails. */
  private CompletableFuture<Answer> orSecondTry(
      Answer first, Server asked, Query query, long dueNanos) {
    if (!first.cause().equals(Answer.NONE)) {
      return CompletableFuture.completedFuture(first);
    }
    incidents.failed("first tries of searches", first.cause(), dueNanos);
    return engine.read(engine.forShopper(replica(engine.readers().indexOf(asked) + 1L)), query);
  }

  private void inspect(Server replica, Query query, Answer answer, long dueNanos) {
    if (!answer.served()) {
      incidents.failed("searches", answer.cause(), dueNanos);
      return;
    }
    if (System.nanoTime() - dueNanos > SLOW_NANOS) {
      incidents.failed("searches", "served after more than a second", dueNanos);
    }
    if (!query.isGet()) {
      inspector.ifPresent(it -> it.offer(replica, query, answer));
    }
  }

  /** In a large catalogue, hardly any of the timed searches are confined to watched listings. */
  private Sender checkableSearches() {
    double perSecond = load.besides().checkedPerSecond();
    List<String> watchedIds = perSecond > 0 ? sample.watchedIds() : List.of();
    long first = feed.place();
    return new Flow(
        new Flow.Pace(Arrivals.even(perSecond), MAX_READS_IN_FLIGHT_PER_REPLICA, Long.MAX_VALUE),
        1,
        n ->
            scenario
                .checkable(first + n, watchedIds)
                .filter(sample::canJudge)
                .map(query -> checkableRead(checkablePages.orSecondPage(query)))
                .orElse(_ -> CompletableFuture.allOf()));
  }

  private Flow.Ready checkableRead(Query query) {
    Server replica = engine.forShopper(replica(ThreadLocalRandom.current().nextInt(1 << 30)));
    return _ ->
        engine
            .read(replica, query)
            .thenAccept(
                answer -> {
                  checkablePages.answered(query, answer);
                  if (answer.served()) {
                    sample.keep(query, answer);
                  }
                });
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
