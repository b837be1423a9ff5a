package tessera.bench.measure;

import java.time.Duration;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.function.ToDoubleFunction;
import java.util.stream.DoubleStream;
import java.util.stream.IntStream;
import tessera.bench.engine.Engine.Place;
import tessera.bench.engine.Engine.Stats;
import tessera.bench.load.Timings;

/** Works out a run's figures from its timings and counters. What has no value is left out. */
final class Figures {
  private static final double MIB = 1 << 20;
  private static final Duration IN_TIME = Duration.ofMillis(50);

  private final Map<String, Double> byName = new LinkedHashMap<>();
  private final List<Moment> timeline;
  private final Moment first;
  private final Moment last;
  private final double seconds;

  /** Takes the moments of the measured window, with one at each end. */
  Figures(List<Moment> timeline) {
    this.timeline = timeline;
    first = timeline.getFirst();
    last = timeline.getLast();
    seconds = last.seconds() - first.seconds();
  }

  Map<String, Double> byName() {
    return byName;
  }

  void put(String name, double value) {
    if (!Double.isNaN(value)) {
      byName.put(name, value);
    }
  }

  void addWrites(Traffic traffic) {
    double updates = (double) (last.updates() - first.updates());
    put("updates/s", updates / seconds);
    addTimings("ack", traffic.acks);
    put("searchable p50 ms", traffic.freshness.worst(timings -> timings.millisAt(50)));
    put("searchable p99 ms", traffic.freshness.worst(timings -> timings.millisAt(99)));
    put("searchable max ms", traffic.freshness.worst(timings -> timings.millisAt(100)));
    put("updates/CPU-s", updates / growth(0, Stats::cpuSeconds));
    put("written B/update", growth(0, Stats::writtenBytes) / updates);
    put(
        "shipped B/update",
        replicaGrowths(Stats::receivedBytes).max().orElse(Double.NaN) / updates);
  }

  void addSearches(Traffic traffic) {
    double searches = (double) (last.searches() - first.searches());
    put("searches/s", searches / seconds);
    put("searches/s within 50 ms", (double) traffic.searches.all().servedWithin(IN_TIME) / seconds);
    addTimings("search", traffic.searches.all());
    traffic.searches.parts().forEach(this::addTimings);
    if (last.servers().size() > 1) {
      put("searches/CPU-s", searches / replicaGrowths(Stats::cpuSeconds).sum());
    }
  }

  void addBesides(Load.Besides besides, Traffic traffic) {
    if (besides.exports() > 0) {
      put("exported/s", (double) (last.exported() - first.exported()) / seconds);
      put("exports failed", (double) traffic.exporters.failures().afterWarmUp());
      put("exports failed in warm-up", (double) traffic.exporters.failures().inWarmUp());
    }
    if (besides.heavySearches() > 0) {
      put("heavy/s", (double) traffic.heavy.served() / seconds);
      addTimings("heavy", traffic.heavy);
    }
  }

  void addProcesses(Traffic traffic) {
    put("primary cores", growth(0, Stats::cpuSeconds) / seconds);
    put("replica cores", replicaGrowths(Stats::cpuSeconds).max().orElse(Double.NaN) / seconds);
    put("driver cores", (last.driverCpuSeconds() - first.driverCpuSeconds()) / seconds);
    put("driver late p99 ms", traffic.lateness.millisAt(99));
    put("primary MiB", peak(0, Stats::memoryBytes) / MIB);
    put("replica MiB", replicaPeak(Stats::memoryBytes) / MIB);
    put("replica index MiB", replicaPeak(Stats::indexMemoryBytes) / MIB);
    put("primary MiB growth", growth(0, Stats::memoryBytes) / MIB);
  }

  /** The mean cores of a partition's nodes, by the roles that they began with. */
  void addPartitions(List<Place> places) {
    for (boolean leads : List.of(true, false)) {
      put(
          leads ? "mean builder cores" : "mean standby or replica cores",
          IntStream.range(0, places.size())
              .filter(i -> places.get(i).partition().isPresent() && places.get(i).leads() == leads)
              .mapToDouble(i -> growth(i, Stats::cpuSeconds) / seconds)
              .average()
              .orElse(Double.NaN));
    }
  }

  void addWorstMinutes() {
    List<Moment.Minute> minutes =
        timeline.stream().skip(1).map(Moment::minute).filter(Objects::nonNull).toList();
    if (minutes.size() > 1) {
      put("worst minute: ack p99 ms", worst(minutes, minute -> minute.ackTimes().p99Millis()));
      put("worst minute: searchable p99 ms", worst(minutes, Moment.Minute::searchableP99Millis));
      put(
          "worst minute: search p99 ms",
          worst(minutes, minute -> minute.searchTimes().p99Millis()));
    }
  }

  private static double worst(List<Moment.Minute> minutes, ToDoubleFunction<Moment.Minute> time) {
    return minutes.stream()
        .mapToDouble(time)
        .filter(millis -> !Double.isNaN(millis))
        .max()
        .orElse(Double.NaN);
  }

  /** Merge debt is flat if the last third of the run has no more than the first. */
  void addIndex() {
    int third = Math.max(1, timeline.size() / 3);
    List<Moment> early = timeline.subList(0, third);
    List<Moment> late = timeline.subList(timeline.size() - third, timeline.size());
    put("segments", mean(timeline, Stats::segments));
    put("dead %", 100 * mean(timeline, Stats::deadShare));
    put("segments early", mean(early, Stats::segments));
    put("segments late", mean(late, Stats::segments));
    put("index MiB early", mean(early, Stats::indexBytes) / MIB);
    put("index MiB late", mean(late, Stats::indexBytes) / MIB);
    put("index MiB at end", last.index().indexBytes() / MIB);
    put("late B/listing", mean(late, stats -> stats.indexBytes() / stats.listings()));
    put("late B/listing, all files", mean(late, stats -> stats.fileBytes() / stats.listings()));
  }

  void addLoaded(Stats loaded) {
    put("loaded B/listing", loaded.indexBytes() / loaded.listings());
    put("loaded B/listing, all files", loaded.fileBytes() / loaded.listings());
    put("loaded segments", loaded.segments());
  }

  private void addTimings(String name, Timings timings) {
    put(name + " p50 ms", timings.millisAt(50));
    put(name + " p99 ms", timings.millisAt(99));
    put(name + " p99.9 ms", timings.millisAt(99.9));
    if (timings.missedPercent() > 0) {
      put(name + " missed %", timings.missedPercent());
      put(name + " served p99 ms", timings.servedMillisAt(99));
      put(name + " refused p99 ms", timings.refusedMillisAt(99));
    }
  }

  private double growth(int server, ToDoubleFunction<Stats> counter) {
    return counter.applyAsDouble(last.servers().get(server))
        - counter.applyAsDouble(first.servers().get(server));
  }

  private IntStream replicas() {
    return IntStream.range(1, last.servers().size());
  }

  private DoubleStream replicaGrowths(ToDoubleFunction<Stats> counter) {
    return replicas().mapToDouble(server -> growth(server, counter));
  }

  private double replicaPeak(ToDoubleFunction<Stats> gauge) {
    return replicas().mapToDouble(server -> peak(server, gauge)).max().orElse(Double.NaN);
  }

  private double peak(int server, ToDoubleFunction<Stats> gauge) {
    return timeline.stream()
        .mapToDouble(moment -> gauge.applyAsDouble(moment.servers().get(server)))
        .max()
        .orElseThrow();
  }

  private static double mean(List<Moment> moments, ToDoubleFunction<Stats> gauge) {
    return moments.stream()
        .map(Moment::index)
        .mapToDouble(gauge)
        .filter(value -> !Double.isNaN(value))
        .average()
        .orElse(Double.NaN);
  }
}
