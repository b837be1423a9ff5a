package tessera.bench.compare;

import static java.util.stream.Collectors.joining;

import java.util.List;
import java.util.Locale;
import java.util.stream.DoubleStream;
import tessera.bench.measure.Moment;

/** A run second by second, as CSV. The warm-up has negative times. */
final class Seconds {
  private static final String HEADING =
      "second,updates,ack_p99_ms,searches,search_misses,search_p50_ms,search_p99_ms,"
          + "search_max_ms,searchable_max_ms,exported,segments,driver_cores\n";

  private Seconds() {}

  static String csv(List<Moment> timeline) {
    StringBuilder csv = new StringBuilder(HEADING);
    for (int i = 1; i < timeline.size(); i++) {
      csv.append(line(timeline.get(i - 1), timeline.get(i)));
    }
    return csv.toString();
  }

  private static String line(Moment before, Moment now) {
    double seconds = now.seconds() - before.seconds();
    return DoubleStream.of(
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
            now.primary().segments(),
            (now.driverCpuSeconds() - before.driverCpuSeconds()) / seconds)
        .mapToObj(value -> Double.isNaN(value) ? "" : String.format(Locale.ROOT, "%.2f", value))
        .collect(joining(",", "", "\n"));
  }
}
