package tessera.bench.compare;

import static java.util.stream.Collectors.joining;

import java.util.List;
import java.util.Locale;
import java.util.stream.DoubleStream;
import tessera.bench.engine.Engine.Stats;
import tessera.bench.load.Timings.Recent;
import tessera.bench.measure.Moment;

/** A run second by second, as CSV. The warm-up has negative times. */
final class Seconds {
  private static final String HEADING =
      "second,updates,ack_p99_ms,searches,search_misses,search_p50_ms,search_p99_ms,"
          + "search_max_ms,searchable_max_ms,exported,segments,driver_cores,searches_over_20_ms\n";

  private static final String HEADING_BY_NODE =
      "node,second,cores,received_mb,segments,search_misses,search_p99_ms,searches_over_20_ms\n";
  private static final Recent NO_SEARCHES = new Recent(0, 0, Double.NaN, Double.NaN, Double.NaN);

  private Seconds() {}

  static String csv(List<Moment> timeline) {
    StringBuilder csv = new StringBuilder(HEADING);
    for (int i = 1; i < timeline.size(); i++) {
      csv.append(line(timeline.get(i - 1), timeline.get(i)));
    }
    return csv.toString();
  }

  /**
   * A line for each second and node. The primary is named first, and it and any standbys that hold
   * no listings take no searches.
   */
  static String csvByNode(List<Moment> timeline, List<String> nodes) {
    StringBuilder csv = new StringBuilder(HEADING_BY_NODE);
    for (int i = 1; i < timeline.size(); i++) {
      for (int node = 0; node < timeline.get(i).servers().size(); node++) {
        csv.append(nodes.get(node))
            .append(',')
            .append(line(timeline.get(i - 1), timeline.get(i), node));
      }
    }
    return csv.toString();
  }

  private static String line(Moment before, Moment now, int node) {
    double seconds = now.seconds() - before.seconds();
    Stats was = before.servers().get(node);
    Stats is = now.servers().get(node);
    Recent searches =
        node == 0 || node > now.searchTimesByReplica().size()
            ? NO_SEARCHES
            : now.searchTimesByReplica().get(node - 1);
    return cells(
        now.seconds(),
        (is.cpuSeconds() - was.cpuSeconds()) / seconds,
        (is.receivedBytes() - was.receivedBytes()) / seconds / 1e6,
        is.segments(),
        (double) searches.refused(),
        searches.p99Millis(),
        (double) searches.over20Millis());
  }

  private static String line(Moment before, Moment now) {
    double seconds = now.seconds() - before.seconds();
    return cells(
        now.seconds(),
        (double) (now.updates() - before.updates()) / seconds,
        now.ackTimes().p99Millis(),
        (double) (now.searches() - before.searches()) / seconds,
        (double) now.searchTimes().refused(),
        now.searchTimes().p50Millis(),
        now.searchTimes().p99Millis(),
        now.searchTimes().maxMillis(),
        now.worstSearchableMillis(),
        (double) (now.exported() - before.exported()) / seconds,
        now.index().segments(),
        (now.driverCpuSeconds() - before.driverCpuSeconds()) / seconds,
        (double) now.searchTimes().over20Millis());
  }

  static String cells(double... values) {
    return DoubleStream.of(values)
        .mapToObj(value -> Double.isNaN(value) ? "" : String.format(Locale.ROOT, "%.2f", value))
        .collect(joining(",", "", "\n"));
  }
}
