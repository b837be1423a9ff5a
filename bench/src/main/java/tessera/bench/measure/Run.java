package tessera.bench.measure;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static java.util.concurrent.TimeUnit.MINUTES;
import static java.util.concurrent.TimeUnit.NANOSECONDS;
import static java.util.concurrent.TimeUnit.SECONDS;

import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.DoubleSummaryStatistics;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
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
import tessera.bench.load.Timings;
import tessera.index.schema.Schema;

/** Loads an empty engine, warms it, measures it under traffic, and checks its answers. */
public final class Run {
  private static final int RETRY_MILLIS = 50;
  private static final int MAX_TRIES = 1_200;
  private static final Duration MAX_WAIT = Duration.ofHours(3);
  private static final Duration TIME_FOR_ORACLE = Duration.ofSeconds(30);
  private static final int ASKED_AT_ONCE = 64;
  private static final int MOST_IN_PART_ONE_IN = 50;
  private static final int READS_AT_REST = 500;
  private static final int MOMENTS_PER_PROGRESS_LINE = 10;

  /** Beyond any query that a run can reach. */
  private static final long FIRST_QUERY_AT_REST = 1L << 60;

  private static final Probe LOADED = loadedBy(0);

  /** More than a batch of any workload has on average. */
  private static final int UPDATES_PER_UNHEARD_BATCH = 100;

  /**
   * How the catalogue gets into the engine.
   *
   * @param loaders how many drivers, from the first on, load it together
   * @param ledger where the driver keeps what a later run needs. If it is there, nothing is loaded.
   */
  public record Loading(int loaders, Optional<Path> ledger) {
    static final Loading ALONE = new Loading(1, Optional.empty());
  }

  private final Engine engine;
  private final Load load;
  private final Loading loading;
  private final Optional<Ledger> earlier;
  private final long seed;
  private final Consumer<String> progress;
  private final Scenario scenario;
  private final Feed feed;
  private final Sample sample;

  /** For searches that no few listings can answer. */
  private final Optional<FullCheck> fullCheck;

  private final Tour tour;
  private Map<String, Long> digests = Map.of();
  private final Audit audit;

  public Run(Engine engine, Load load, long seed, Consumer<String> progress) {
    this(engine, load, Loading.ALONE, seed, progress);
  }

  public Run(Engine engine, Load load, Loading loading, long seed, Consumer<String> progress) {
    this.loading = loading;
    earlier = loading.ledger.filter(Files::exists).map(Ledger::read);
    this.engine = engine;
    this.load = load;
    this.seed = seed;
    this.progress = progress;
    scenario = load.catalogue().scenario(seed);
    feed = new Feed(scenario, load.slice(), load.slices());

    Schema schema = engine.inForce(load.catalogue().schema());
    audit = new Audit(engine, schema, feed, load.catalogue().mix().hasPages(), progress);
    fullCheck =
        load.catalogue().mix().hasPages() && engine.ranksAsOracle() && earlier.isEmpty()
            ? Optional.of(new FullCheck(schema, scenario.synonyms(), load.catalogue().listings()))
            : Optional.empty();
    sample =
        new Sample(
            engine,
            schema,
            scenario,
            scenario.alsoWatched(),
            (batch, seq) -> {
              fullCheck.ifPresent(check -> check.saved(batch, seq));
              audit.saved(batch, seq);
            });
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
    // An encore or a feature may change the schema or the synonyms.
    if (load.features().names().pattern().isEmpty()) {
      enableAudit();
    }
    return run(_ -> Map.of());
  }

  public Result run(Encore encore) throws InterruptedException {
    double loadedPerSecond = load();
    Stats loaded = indexStats();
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
    earlier.ifPresent(this::goOnFrom);
    double loadedPerSecond =
        earlier.isEmpty() && load.slice() < loading.loaders ? loadCatalogue() : Double.NaN;
    awaitEverywhere(LOADED);
    writeLedger();
    return loadedPerSecond;
  }

  /** Sends traffic for its warm-up and its duration, and waits for the last answers. */
  Spell spell(Load sent) throws InterruptedException {
    return spell(sent, _ -> {});
  }

  /** Every answer of the spells to come has its hits checked, and the writes are read back. */
  void enableAudit() {
    audit.enable();
  }

  /**
   * Sends one more spell, if whole pages are to be judged, and keeps only its answers for that. The
   * oracle can then start from its first snapshot.
   */
  void sampleForOracle(Load sent) throws InterruptedException {
    if (fullCheck.isPresent()) {
      fullCheck.get().startAgain(TIME_FOR_ORACLE);
      spell(sent);
    }
  }

  /** Checks the answers of all the spells. */
  Result finish(Map<String, Double> figures, List<Moment> timeline) throws InterruptedException {
    List<Optional<String>> checks = new ArrayList<>();
    if (load.slice() == 0 && hearsOfEveryWrite()) {
      checks.addAll(checkWatched());
      audit.readBack();
      fullCheck.ifPresent(check -> checks.addAll(check.faults(audit.wholeHistory(), progress)));
    }
    writeLedger();
    List<String> faults =
        Stream.concat(audit.faults(), checks.stream().flatMap(Optional::stream)).toList();
    return new Result(
        seed,
        figures,
        timeline,
        checks.size(),
        (int) sample.checkedInPart(),
        faults,
        digests,
        audit.inspection());
  }

  /** Adds figures of its own after the searches have stopped, while the updates go on. */
  private interface Afterwards {
    void addTo(Figures figures) throws InterruptedException;
  }

  private Spell spell(Load sent, Afterwards afterwards) throws InterruptedException {
    long startNanos = System.nanoTime() + sent.warmUp().toNanos();
    var window = new Timings.Window(startNanos, startNanos + sent.duration().toNanos());
    try (var traffic =
        new Traffic(engine, sent, feed, sample, fullCheck, audit.newInspector(), window)) {
      var jit = new JitTime(engine.readers().getFirst());
      var jitSeconds = new DoubleSummaryStatistics();
      List<Moment> timeline =
          watch(traffic, sent, startNanos, () -> jitSeconds.accept(jit.cpuSeconds()));
      List<Moment> measured = timeline.stream().filter(moment -> moment.seconds() >= 0).toList();
      traffic.finishReads();
      for (String line : traffic.exporters.failures().lines()) {
        progress.accept("exports failed: " + line);
      }
      var later = new Figures(measured);
      afterwards.addTo(later);
      traffic.finishWrites();
      audit.ended(traffic.incidents);
      var figures = new Figures(measured);
      if (sent.updatesPerSecond() > 0) {
        figures.addWrites(traffic);
      }
      if (sent.searchesPerSecond() > 0) {
        figures.addSearches(traffic);
      }
      figures.addBesides(sent.besides(), traffic);
      figures.addProcesses(traffic);
      figures.addPartitions(engine.places());
      figures.addWorstMinutes();
      figures.put(
          "replica JIT cores",
          (jitSeconds.getMax() - jitSeconds.getMin()) / (double) sent.duration().toSeconds());
      later.byName().forEach(figures::put);
      figures.addIndex();
      return new Spell(figures.byName(), timeline);
    }
  }

  private static Probe loadedBy(int slice) {
    return new Probe("loaded" + slice);
  }

  private void writeLedger() {
    loading.ledger.ifPresent(
        file -> sample.ledger(feed.position(), audit.savedHistory()).write(file));
  }

  /** A run that was cut short has written more than its ledger says, which must not be replayed. */
  private void goOnFrom(Ledger ledger) {
    sample.goOnFrom(ledger);
    long unheard = 0;
    if (load.slice() == 0) {
      Optional.ofNullable(ledger.history()).ifPresent(audit::followFrom);
      var probe = new Probe("resumed" + System.currentTimeMillis());
      unheard = save(probe.put(), probe.word()).seq() - 1 - ledger.lastSeq();
    }
    Feed.Position at = ledger.position();
    feed.goOnFrom(
        new Feed.Position(
            at.updates() + unheard * UPDATES_PER_UNHEARD_BATCH,
            at.queries(),
            at.probes() + unheard));
  }

  /** Returns the listings acknowledged a second. */
  private double loadCatalogue() throws InterruptedException {
    boolean isAlone = loading.loaders == 1;
    // A key or a write that had been sent before would be a cheap repeat.
    if (isAlone ? indexStats().segments() > 0 : LOADED.isFound(engine, engine.primary(), "")) {
      throw new IllegalStateException("the cluster has been written to; a run needs a new one");
    }
    long startNanos = System.nanoTime();
    double startCpuSeconds = driverCpuSeconds();
    long listings = load.catalogue().listings();
    loader(loading.loaders)
        .saveAll(
            "load-" + load.slice() + "-",
            Math.ceilDiv(listings - load.slice(), loading.loaders),
            n -> scenario.load(n * loading.loaders + load.slice()));
    for (int other = 1; load.slice() == 0 && other < loading.loaders; other++) {
      awaitEverywhere(loadedBy(other));
    }
    double seconds = (double) (System.nanoTime() - startNanos) / 1e9;
    double driverCores = (driverCpuSeconds() - startCpuSeconds) / seconds;
    progress.accept(
        "loaded %,d listings in %.1f s, the driver using %.1f cores"
            .formatted(
                load.slice() == 0 ? listings : listings / loading.loaders, seconds, driverCores));
    engine.loaded();
    if (load.slice() == 0 && !scenario.synonyms().isEmpty()) {
      sample.setSynonyms(scenario.synonyms());
    }
    List<Ledger.Saved> watched = isAlone || load.slice() > 0 ? List.of() : watchedOfAllLoaders();
    long seq = save(loadedBy(load.slice()).put(), loadedBy(load.slice()).word()).seq();
    if (!isAlone) {
      sample.goOnFrom(new Ledger(feed.position(), seq, seq, watched, null));
    }
    if (load.slice() == 0) {
      audit.followFrom(new WriteHistory.Saved(seq, List.of()));
    }
    return load.slice() == 0 ? (double) listings / seconds : Double.NaN;
  }

  /** Each is put once, and nothing is read until all are in, so any early seqs will do. */
  private List<Ledger.Saved> watchedOfAllLoaders() {
    List<List<Update>> batches =
        LongStream.range(0, load.catalogue().listings())
            .parallel()
            .filter(scenario::holdsLoaded)
            .mapToObj(scenario::load)
            .toList()
            .stream()
            .gather(Gatherers.windowFixed(Loader.BATCH_SIZE))
            .toList();
    return IntStream.range(0, batches.size())
        .mapToObj(i -> new Ledger.Saved(i + 1L, batches.get(i)))
        .toList();
  }

  /** One of so many drivers that write at once. */
  private Loader loader(int drivers) {
    return new Loader(
        batch -> sample.write(batch).join(), engine.saturatingUpdates(), drivers, progress);
  }

  private Ack save(Update update, String key) {
    return insist(Batch.of(List.of(update), key), MAX_TRIES).join();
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
    long minutes = 0;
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
      boolean endsMinute = isEdge || (second > 0 && second / 60 > minutes);
      minutes = Math.max(0, second / 60);
      Moment moment = take(traffic, startNanos, endsMinute);
      timeline.add(moment);
      if (second >= 0) {
        eachMeasuredSecond.run();
      }
      if (second % MOMENTS_PER_PROGRESS_LINE == 0
          && (second != 0 || sent.warmUp().toSeconds() > MOMENTS_PER_PROGRESS_LINE)) {
        progress.accept(
            "%4d s: %,d updates, %,d searches, %.0f segments"
                .formatted(second, moment.updates(), moment.searches(), moment.index().segments()));
      }
    }
    return timeline;
  }

  private Moment take(Traffic traffic, long startNanos, boolean endsMinute) {
    double seconds = (double) (System.nanoTime() - startNanos) / 1e9;
    long updates = traffic.savedUpdates.sum();
    long searches = traffic.searches.all().everServed();
    long exported = traffic.exporters.listings();
    List<Stats> servers = allStats();
    return new Moment(
        seconds,
        updates,
        searches,
        exported,
        traffic.acks.takeRecent(),
        traffic.searches.all().takeRecent(),
        traffic.searchesByReplica.stream().map(Timings::takeRecent).toList(),
        traffic.freshness.worst(timings -> timings.takeRecent().maxMillis()),
        driverCpuSeconds(),
        servers,
        engine.places().isEmpty() ? null : PartitionStats.of(servers, engine.places()),
        endsMinute ? traffic.takeMinute() : null);
  }

  private List<Stats> allStats() {
    return engine.servers().stream()
        .gather(Gatherers.mapConcurrent(ASKED_AT_ONCE, this::stats))
        .toList();
  }

  private Stats indexStats() {
    return engine.places().isEmpty()
        ? stats(engine.primary())
        : PartitionStats.of(allStats(), engine.places());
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
    loader(1).saveAll("settle-", settling.size(), n -> settling.get((int) n));
    Probe finished = feed.nextProbe();
    save(finished.put(), finished.word());
    awaitEverywhere(finished);
    writeLedger();
    progress.accept(
        "checking answers against %,d watched listings".formatted(sample.watchedListings()));

    List<Optional<String>> checks = new ArrayList<>(sample.checkKeptReads());
    progress.accept("checked against the oracle: " + sample.checkedByClass());
    if (load.catalogue().mix().hasPages()) {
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
