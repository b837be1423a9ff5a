package tessera.bench.measure;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static java.util.concurrent.TimeUnit.MINUTES;
import static java.util.concurrent.TimeUnit.NANOSECONDS;
import static java.util.concurrent.TimeUnit.SECONDS;

import java.time.Duration;
import java.util.ArrayList;
import java.util.DoubleSummaryStatistics;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import java.util.function.LongFunction;
import java.util.stream.Gatherers;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import tessera.bench.cluster.Await;
import tessera.bench.engine.Engine;
import tessera.bench.engine.Engine.Ack;
import tessera.bench.engine.Engine.Answer;
import tessera.bench.engine.Engine.Server;
import tessera.bench.engine.Engine.Stats;
import tessera.bench.engine.JitTime;
import tessera.bench.engine.Proc;
import tessera.bench.engine.Query;
import tessera.bench.engine.Update;
import tessera.bench.load.Arrivals;
import tessera.bench.load.Flow;
import tessera.bench.load.Timings;
import tessera.index.schema.Schema;

/** Loads an empty engine, warms it, measures it under traffic, and checks its answers. */
public final class Run {
  private static final int LOAD_BATCH_SIZE = 1_000;
  private static final int RETRY_MILLIS = 50;
  private static final int MAX_TRIES = 1_200;
  private static final Duration MAX_WAIT = Duration.ofMinutes(30);
  private static final int ASKED_AT_ONCE = 64;
  private static final int MOST_IN_PART_ONE_IN = 50;
  private static final int READS_AT_REST = 500;
  private static final int MOMENTS_PER_PROGRESS_LINE = 10;

  /** Beyond any query that a run can reach. */
  private static final long FIRST_QUERY_AT_REST = 1L << 60;

  private static final Probe LOADED = new Probe("loaded0");
  private static final Probe FINISHED = new Probe("finished0");

  private final Engine engine;
  private final Load load;
  private final long seed;
  private final Consumer<String> progress;
  private final Scenario scenario;
  private final Feed feed;
  private final Sample sample;

  /** For searches that no few listings can answer. */
  private final Optional<FullCheck> fullCheck;

  private final Tour tour;
  private Map<String, Long> digests = Map.of();

  public Run(Engine engine, Load load, long seed, Consumer<String> progress) {
    this.engine = engine;
    this.load = load;
    this.seed = seed;
    this.progress = progress;
    scenario = load.catalogue().scenario(seed);
    feed = new Feed(scenario, load.slice(), load.slices());

    Schema schema = engine.inForce(load.catalogue().schema());
    boolean isShop = load.catalogue().mix() == Mix.SHOP;
    fullCheck =
        isShop ? Optional.of(new FullCheck(schema, load.catalogue().listings())) : Optional.empty();
    sample =
        new Sample(
            engine,
            schema,
            scenario,
            scenario.alsoWatched(),
            (batch, seq) -> fullCheck.ifPresent(check -> check.saved(batch, seq)));
    tour = new Tour(engine, load.features(), scenario, sample);
    if (!load.queryClass().isEmpty() && !scenario.classes().contains(load.queryClass())) {
      throw new IllegalArgumentException("the classes of search are " + scenario.classes());
    }
  }

  /** What is measured after the window, while the updates go on. */
  public interface Encore {
    /** Gives figures by name. It must write through {@code save} alone, which waits for success. */
    Map<String, Double> perform(Consumer<Update> save) throws InterruptedException;
  }

  public Result run() throws InterruptedException {
    return run(_ -> Map.of());
  }

  public Result run(Encore encore) throws InterruptedException {
    double loadedPerSecond = load();
    Stats loaded = stats(engine.primary());
    digests = tour.digests();
    Spell spell =
        spell(
            load,
            figures -> {
              tour.time().forEach(figures::put);
              encore.perform(update -> save(update, "encore-" + update.id())).forEach(figures::put);
              figures.put("first load/s", loadedPerSecond);
              figures.addLoaded(loaded);
            });
    return finish(spell.figures(), spell.timeline());
  }

  /** Returns the listings acknowledged a second, once every replica has them. */
  double load() throws InterruptedException {
    double loadedPerSecond = load.slice() == 0 ? loadCatalogue() : Double.NaN;
    awaitEverywhere(LOADED);
    return loadedPerSecond;
  }

  /** Sends traffic for its warm-up and its duration, and waits for the last answers. */
  Spell spell(Load sent) throws InterruptedException {
    return spell(sent, _ -> {});
  }

  /** Checks the answers of all the spells. */
  Result finish(Map<String, Double> figures, List<Moment> timeline) throws InterruptedException {
    List<Optional<String>> checks = new ArrayList<>();
    int differByFixes = 0;
    if (load.slice() == 0 && hearsOfEveryWrite()) {
      checks.addAll(checkWatched());
      for (var verdict : fullCheck.map(check -> check.verdicts(progress)).orElse(List.of())) {
        checks.add(verdict.fault());
        differByFixes += verdict.differsByFixes() ? 1 : 0;
      }
    }
    List<String> faults = checks.stream().flatMap(Optional::stream).toList();
    return new Result(
        seed,
        figures,
        timeline,
        checks.size(),
        (int) sample.checkedInPart(),
        differByFixes,
        faults,
        digests);
  }

  /** Adds figures of its own after the searches have stopped, while the updates go on. */
  private interface Afterwards {
    void addTo(Figures figures) throws InterruptedException;
  }

  private Spell spell(Load sent, Afterwards afterwards) throws InterruptedException {
    long startNanos = System.nanoTime() + sent.warmUp().toNanos();
    var window = new Timings.Window(startNanos, startNanos + sent.duration().toNanos());
    try (var traffic = new Traffic(engine, sent, feed, sample, fullCheck, window)) {
      var jit = new JitTime(engine.readers().getFirst());
      var jitSeconds = new DoubleSummaryStatistics();
      List<Moment> timeline =
          watch(traffic, sent, startNanos, () -> jitSeconds.accept(jit.cpuSeconds()));
      List<Moment> measured = timeline.stream().filter(moment -> moment.seconds() >= 0).toList();
      traffic.finishReads();
      var later = new Figures(measured);
      afterwards.addTo(later);
      traffic.finishWrites();
      var figures = new Figures(measured);
      if (sent.updatesPerSecond() > 0) {
        figures.addWrites(traffic);
      }
      if (sent.searchesPerSecond() > 0) {
        figures.addSearches(traffic);
      }
      figures.addBesides(sent.besides(), traffic);
      figures.addProcesses(traffic);
      figures.put(
          "replica JIT cores",
          (jitSeconds.getMax() - jitSeconds.getMin()) / (double) sent.duration().toSeconds());
      later.byName().forEach(figures::put);
      figures.addIndex();
      return new Spell(figures.byName(), timeline);
    }
  }

  /** Returns the listings acknowledged a second. */
  private double loadCatalogue() throws InterruptedException {
    // A key or a write that had been sent before would be a cheap repeat.
    if (stats(engine.primary()).segments() > 0) {
      throw new IllegalStateException("the cluster has been written to; a run needs a new one");
    }
    long startNanos = System.nanoTime();
    double startCpuSeconds = driverCpuSeconds();
    writeAll("load-", load.catalogue().listings(), scenario::load);
    double seconds = (double) (System.nanoTime() - startNanos) / 1e9;
    double driverCores = (driverCpuSeconds() - startCpuSeconds) / seconds;
    progress.accept(
        "loaded %,d listings in %.1f s, the driver using %.1f cores"
            .formatted(load.catalogue().listings(), seconds, driverCores));
    engine.loaded();
    save(LOADED.put(), LOADED.word());
    return (double) load.catalogue().listings() / seconds;
  }

  private void writeAll(String keyPrefix, long count, LongFunction<Update> update)
      throws InterruptedException {
    var pace =
        new Flow.Pace(
            Arrivals.even(Double.POSITIVE_INFINITY),
            Math.ceilDiv(engine.saturatingUpdates(), LOAD_BATCH_SIZE),
            Math.ceilDiv(count, LOAD_BATCH_SIZE));
    LongFunction<Flow.Ready> batch =
        n -> {
          long end = Math.min(count, (n + 1) * LOAD_BATCH_SIZE);
          Batch made = Batch.of(update, n * LOAD_BATCH_SIZE, end, keyPrefix + n);
          return _ -> insist(made, MAX_TRIES);
        };
    try (var flow = new Flow(pace, batch)) {
      flow.join();
    }
  }

  private void save(Update update, String key) {
    insist(Batch.of(List.of(update), key), MAX_TRIES).join();
  }

  private CompletableFuture<Ack> insist(Batch batch, int tries) {
    if (tries == 0) {
      throw new IllegalStateException(
          "the batch " + batch.idempotencyKey() + " failed " + MAX_TRIES + " times");
    }
    return sample
        .write(batch)
        .thenCompose(
            ack ->
                ack.saved()
                    ? CompletableFuture.completedFuture(ack)
                    : CompletableFuture.completedFuture(ack)
                        .thenComposeAsync(
                            _ -> insist(batch, tries - 1),
                            CompletableFuture.delayedExecutor(RETRY_MILLIS, MILLISECONDS)));
  }

  private void awaitEverywhere(Probe probe) throws InterruptedException {
    List<Server> lacking = new ArrayList<>(engine.readers());
    Await.until(
        "every replica to find " + probe.word(),
        MAX_WAIT,
        () -> {
          lacking.removeAll(
              lacking.stream()
                  .gather(
                      Gatherers.mapConcurrent(
                          ASKED_AT_ONCE,
                          server ->
                              Optional.of(server).filter(_ -> probe.isFound(engine, server, ""))))
                  .flatMap(Optional::stream)
                  .toList());
          return lacking.isEmpty();
        });
  }

  /** Takes the counters once a second, until the measured window ends. */
  private List<Moment> watch(
      Traffic traffic, Load sent, long startNanos, Runnable eachMeasuredSecond)
      throws InterruptedException {
    List<Moment> timeline = new ArrayList<>();
    for (long second = -sent.warmUp().toSeconds();
        second <= sent.duration().toSeconds();
        second++) {
      long earlyNanos = startNanos + SECONDS.toNanos(second) - System.nanoTime();
      boolean isEdge = second == 0 || second == sent.duration().toSeconds();
      if (earlyNanos < 0 && !isEdge) {
        // A server was slow to give its figures, which must not make the run longer.
        continue;
      }
      NANOSECONDS.sleep(earlyNanos);
      var moment =
          new Moment(
              (double) (System.nanoTime() - startNanos) / 1e9,
              traffic.savedUpdates.sum(),
              traffic.searches.all().everServed(),
              traffic.exporters.listings(),
              traffic.acks.takeRecent(),
              traffic.searches.all().takeRecent(),
              traffic.searchesByReplica.stream().map(Timings::takeRecent).toList(),
              traffic.freshness.worst(timings -> timings.takeRecent().maxMillis()),
              driverCpuSeconds(),
              Stream.concat(Stream.of(engine.primary()), engine.replicas().stream())
                  .gather(Gatherers.mapConcurrent(ASKED_AT_ONCE, this::stats))
                  .toList());
      timeline.add(moment);
      if (second >= 0) {
        eachMeasuredSecond.run();
      }
      if (second % MOMENTS_PER_PROGRESS_LINE == 0
          && (second != 0 || sent.warmUp().toSeconds() > MOMENTS_PER_PROGRESS_LINE)) {
        progress.accept(
            "%4d s: %,d updates, %,d searches, %.0f segments"
                .formatted(
                    second, moment.updates(), moment.searches(), moment.primary().segments()));
      }
    }
    return timeline;
  }

  private static double driverCpuSeconds() {
    return Proc.cpuSeconds(ProcessHandle.current().pid());
  }

  private Stats stats(Server server) {
    Stats own = engine.stats(server);
    return server.pid().isPresent() ? Proc.refine(own, server.pid().getAsLong()) : own;
  }

  private boolean hearsOfEveryWrite() {
    if (!sample.sawEveryWrite()) {
      // A long restart outlasts the patience of the batches that were under way.
      sample.batchesInDoubt().values().stream()
          .gather(Gatherers.mapConcurrent(ASKED_AT_ONCE, batch -> insist(batch, MAX_TRIES).join()))
          .forEach(_ -> {});
    }
    if (!sample.sawEveryWrite()) {
      progress.accept("cannot check answers: this driver did not hear of every write");
      return false;
    }
    return true;
  }

  /** One entry for each answer checked: what was wrong with it, if anything. */
  private List<Optional<String>> checkWatched() throws InterruptedException {
    List<Update> settling = sample.applyWrites();
    writeAll("settle-", settling.size(), n -> settling.get((int) n));
    save(FINISHED.put(), FINISHED.word());
    awaitEverywhere(FINISHED);

    List<Optional<String>> checks = new ArrayList<>(sample.checkKeptReads());
    if (fullCheck.isPresent()) {
      return checks;
    }
    Stream<Query> searches =
        LongStream.iterate(FIRST_QUERY_AT_REST, n -> n + 1)
            .limit(READS_AT_REST * 1_000L)
            .mapToObj(scenario::query)
            .filter(sample::covers)
            .limit(READS_AT_REST);
    Stream<Query> gets = sample.recentIds(READS_AT_REST).stream().map(Query::get);
    List<Query> atRest = Stream.concat(searches, gets).toList();
    IntStream.range(0, atRest.size())
        .boxed()
        .gather(
            Gatherers.mapConcurrent(
                Runtime.getRuntime().availableProcessors(),
                n -> check(engine.readers().get(n % engine.readers().size()), atRest.get(n))))
        .forEach(checks::addAll);
    checks.addAll(tour.check());
    long inPart = sample.checkedInPart();
    String partly =
        "%d of %d answers had hits that are not watched".formatted(inPart, checks.size());
    progress.accept(partly);
    if (inPart * MOST_IN_PART_ONE_IN > checks.size()) {
      checks.add(Optional.of(partly));
    }
    return checks;
  }

  /** Checks an answer, and its second page if it has one. */
  private List<Optional<String>> check(Server server, Query query) {
    Answer answer = read(server, query);
    List<Optional<String>> checks = new ArrayList<>(List.of(sample.fault(query, answer)));
    Pages.second(query, answer)
        .ifPresent(next -> checks.add(sample.fault(next, read(server, next))));
    return checks;
  }

  private Answer read(Server server, Query query) {
    return engine.read(server, query).orTimeout(1, MINUTES).join();
  }
}
