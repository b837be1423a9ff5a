package tessera.bench.measure;

import static java.util.concurrent.TimeUnit.MINUTES;
import static java.util.concurrent.TimeUnit.NANOSECONDS;

import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.LongAdder;
import java.util.function.LongFunction;
import java.util.function.LongSupplier;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import tessera.bench.engine.Engine;
import tessera.bench.engine.Engine.Answer;
import tessera.bench.engine.Engine.Server;
import tessera.bench.engine.Proc;
import tessera.bench.engine.Query;
import tessera.bench.engine.Scan;
import tessera.bench.load.Arrivals;
import tessera.bench.load.Circuit;
import tessera.bench.load.Flow;
import tessera.bench.load.Sender;
import tessera.bench.load.Timings;
import tessera.bench.workload.Workload;
import tessera.verify.oracle.Json;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.node.ArrayNode;
import tools.jackson.databind.node.ObjectNode;

/**
 * Times features one after another, on the first replica: flat out, and then searches at half that
 * rate.
 *
 * <p>The oracle holds too few listings to judge a search for a common word. So each feature is
 * checked twice: as it is timed, by comparing the engines' answers before any update; and at the
 * end, on the aged index, by the oracle, once it is confined to the watched listings.
 */
final class Tour {
  private static final int CHECKED_SEARCHES = 8;
  private static final int MAX_DRAWS = 100_000;
  private static final int CHECKED_LISTINGS = 20_000;
  private static final int IN_FLIGHT_OF_MIX = 64;

  /** Beyond any query of the mix that a run can reach. */
  private static final long FIRST_TIMED = 1L << 59;

  private static final long FIRST_PACED = 1L << 58;
  private static final int MAX_PACED_IN_FLIGHT = 256;

  /** The CPU time is all of the replica's, its replay included. */
  private record Rate(double perSecond, double perCpuSecond) {}

  private final Engine engine;
  private final Server replica;
  private final Scenario scenario;
  private final Sample sample;
  private final List<Feature> features;
  private final Duration each;
  private final Pages pages = new Pages();

  Tour(Engine engine, Load.Features wanted, Scenario scenario, Sample sample) {
    this.engine = engine;
    this.replica = engine.readers().getFirst();
    this.scenario = scenario;
    this.sample = sample;
    this.features = Features.matching(wanted.names(), scenario);
    this.each = wanted.each();
    if (features.isEmpty() && !wanted.names().pattern().isEmpty()) {
      throw new IllegalArgumentException("no feature's name matches " + wanted.names());
    }
  }

  /** By search, a hash of its answer. Call it before any update. */
  Map<String, Long> digests() {
    Map<String, CompletableFuture<Answer>> answers = new LinkedHashMap<>();
    for (Feature feature : features) {
      if (feature instanceof Feature.Search search && search.compared()) {
        LongStream.range(0, CHECKED_SEARCHES)
            .mapToObj(n -> search.body().apply(scenario.draw(n)))
            .forEach(body -> answers.put(body, walk(search, body, () -> {})));
        answers.values().forEach(Tour::await);
      }
    }
    Map<String, Long> digests = new LinkedHashMap<>();
    answers.forEach((body, answer) -> digests.put(body, digest(body, await(answer))));
    return digests;
  }

  /** Figures by name: each feature's searches or exported listings a second, and more. */
  Map<String, Double> time() throws InterruptedException {
    // The classes of the mix and the exports have targets of their own.
    Duration longer = each.multipliedBy(3);
    Map<String, Double> figures = new LinkedHashMap<>();
    for (Feature feature : features) {
      if (feature.name().equals(Features.SYNONYMS)) {
        sample.setSynonyms(Workload.synonyms());
      }
      var served = new LongAdder();
      Rate rate =
          switch (feature) {
            case Feature.OfMix(String kind) ->
                rate(
                    longer,
                    IN_FLIGHT_OF_MIX,
                    served,
                    n -> read(pages.orSecondPage(scenario.query(n, kind)), served::increment));
            case Feature.Search search ->
                rate(
                    each,
                    search.inFlight(),
                    served,
                    n -> walk(search, search.body().apply(scenario.draw(n)), served::increment));
            case Feature.Export(String _, String request) -> {
              var exporter =
                  new Exporters(
                      engine,
                      sample,
                      Optional.empty(),
                      request,
                      1,
                      Double.POSITIVE_INFINITY,
                      Timings.Window.fromNow());
              yield rate(longer, exporter, exporter::listings);
            }
          };
      figures.put(feature.name() + "/s", rate.perSecond);
      figures.put(feature.name() + "/CPU-s", rate.perCpuSecond);
      if (feature instanceof Feature.Search search && search.pages() == 1) {
        figures.put(search.name() + " p99 ms", p99Millis(search, rate.perSecond / 2));
      }
    }
    return figures;
  }

  /** What is wrong with each answer checked, if anything. The writes must have stopped. */
  List<Optional<String>> check() {
    List<Optional<String>> checks = new ArrayList<>();
    for (Feature feature : features) {
      switch (feature) {
        case Feature.OfMix _ -> {}
        case Feature.Search search -> {
          if (search.compared() || engine.hasSnapshots()) {
            LongStream.iterate(0, n -> n + 1)
                .limit(MAX_DRAWS)
                .mapToObj(scenario::draw)
                .filter(draw -> scenario.holds(draw.listing().line()))
                .flatMap(draw -> confined(search, draw).stream())
                .limit(CHECKED_SEARCHES)
                .forEach(body -> checks.add(check(search, body)));
          }
        }
        case Feature.Export export -> checks.add(check(export));
      }
    }
    return checks;
  }

  private Rate rate(
      Duration time, int inFlight, LongAdder served, LongFunction<CompletableFuture<?>> send)
      throws InterruptedException {
    return rate(time, new Circuit(inFlight, n -> _ -> send.apply(FIRST_TIMED + n)), served::sum);
  }

  /** Half as long again goes first, to warm what the feature alone uses. */
  private Rate rate(Duration time, Sender sender, LongSupplier count) throws InterruptedException {
    Rate rate;
    try (sender) {
      NANOSECONDS.sleep(time.toNanos() / 2);
      long startNanos = System.nanoTime();
      long before = count.getAsLong();
      double startCpuSeconds = cpuSeconds();
      NANOSECONDS.sleep(time.toNanos());
      double done = (double) (count.getAsLong() - before);
      rate =
          new Rate(
              done * 1e9 / (System.nanoTime() - startNanos),
              done / (cpuSeconds() - startCpuSeconds));
    }
    sender.join();
    return rate;
  }

  private double cpuSeconds() {
    return replica.pid().isPresent() ? Proc.cpuSeconds(replica.pid().getAsLong()) : Double.NaN;
  }

  /** In an open loop, from each search's due time. */
  private double p99Millis(Feature.Search search, double perSecond) throws InterruptedException {
    var timings = new Timings(Timings.Window.fromNow());
    long count = (long) Math.ceil(perSecond * (double) each.toNanos() / 1e9);
    LongFunction<Flow.Ready> maker =
        n -> {
          var query = new Query(search.name(), search.body().apply(scenario.draw(FIRST_PACED + n)));
          return dueNanos ->
              engine
                  .read(replica, query)
                  .thenAccept(answer -> timings.record(dueNanos, answer.served()));
        };
    try (var flow =
        new Flow(new Flow.Pace(Arrivals.even(perSecond), MAX_PACED_IN_FLIGHT, count), maker)) {
      flow.join();
    }
    return timings.millisAt(99);
  }

  private CompletableFuture<Answer> read(Query query, Runnable onServed) {
    return engine
        .read(replica, query)
        .thenApply(
            answer -> {
              pages.answered(query, answer);
              if (answer.served()) {
                onServed.run();
              }
              return answer;
            });
  }

  /** The first page's answer, with the hits of all the pages. */
  private CompletableFuture<Answer> walk(Feature.Search search, String body, Runnable onServed) {
    if (search.pages() == 1) {
      return read(new Query(search.name(), body), onServed);
    }
    return walk((ObjectNode) Json.parse(body), search.pages(), Json.object(), onServed);
  }

  private CompletableFuture<Answer> walk(
      ObjectNode request, int pages, ObjectNode whole, Runnable onServed) {
    return read(new Query("page", request.toString()), onServed)
        .thenCompose(
            answer -> {
              JsonNode page = answer.served() ? answer.body().get() : Json.object();
              if (whole.isEmpty()) {
                whole.setAll((ObjectNode) page);
              } else if (page.get("hits") instanceof ArrayNode hits) {
                whole.withArray("hits").addAll(hits);
              }
              return pages > 1 && page.has("next")
                  ? walk(request.set("after", page.get("next")), pages - 1, whole, onServed)
                  : CompletableFuture.completedFuture(new Answer(answer.served(), () -> whole));
            });
  }

  private static long digest(String body, Answer answer) {
    if (!answer.served()) {
      throw new IllegalStateException(body + " was refused");
    }
    ObjectNode agreed =
        ((ObjectNode) answer.body().get()).retain("listings", "hits", "total", "facets");
    // Past the bound on counting, the peers take their facets from other matches than Tessera does.
    return Json.hash(agreed.at("/total/exact").asBoolean() ? agreed : agreed.without("facets"));
  }

  private Optional<String> check(Feature.Search search, ObjectNode confined) {
    Answer answer = await(walk(search, confined.toString(), () -> {}));
    if (search.pages() > 1) {
      confined.put("limit", search.pages() * confined.path("limit").asInt(20));
    }
    return sample.fault(new Query(search.name(), confined.toString()), answer);
  }

  /** The search, changed so that its answer depends on watched listings alone, if it can be. */
  private Optional<ObjectNode> confined(Feature.Search search, Draw draw) {
    var body = (ObjectNode) Json.parse(search.body().apply(draw));
    if (body.has("ids")) {
      body.putArray("ids").add("absent").add(draw.text("id"));
      return Optional.of(body);
    }
    if (!body.has("match")) {
      ObjectNode aisle = Json.object();
      aisle.putObject("filter").put("category", draw.text("category"));
      body.withObject("/filter").put("category", draw.text("category"));
      return Optional.of(body).filter(_ -> scenario.confines(aisle.toString()));
    }
    // How many words a match may lack is decided before any filter, so each word must confine it.
    return Optional.of(draw.keeping(word -> confines(Json.object(), word)))
        .filter(watched -> !watched.text("title").isEmpty())
        .map(watched -> (ObjectNode) Json.parse(search.body().apply(watched)))
        .filter(
            words ->
                Stream.of(words.path("q").asString().split(" ", -1))
                    .allMatch(word -> confines(words.deepCopy(), word)));
  }

  private boolean confines(ObjectNode search, String word) {
    return scenario.confines(search.put("q", word).toString());
  }

  private Optional<String> check(Feature.Export export) {
    try (Scan scan = engine.export(replica, export.request())) {
      return sample.fault(
          Exporters.read(scan, sample, export.request(), n -> n < CHECKED_LISTINGS));
    } catch (IOException e) {
      return Optional.of(export.name() + " failed: " + e.getMessage());
    }
  }

  private static Answer await(CompletableFuture<Answer> answer) {
    return answer.orTimeout(2, MINUTES).join();
  }
}
