package tessera.bench.compare;

import java.util.DoubleSummaryStatistics;
import java.util.List;
import java.util.Objects;
import java.util.function.IntPredicate;
import java.util.stream.IntStream;
import tessera.bench.engine.Engine.Place;
import tessera.bench.measure.Moment;

/** The measured part of a run minute by minute, as CSV. Servers keep their first roles. */
final class Minutes {
  private static final String HEADING =
      "minute,updates,ack_p50_ms,ack_p99_ms,ack_max_ms,acks_missed,searchable_p99_ms,"
          + "searches,search_p50_ms,search_p99_ms,searches_missed,exported,segments,dead_percent,"
          + "primary_cores,builder_cores,busiest_builder_cores,replica_cores,busiest_replica_cores,"
          + "driver_cores,merge_debt_mean,merge_debt_max\n";

  private Minutes() {}

  static String csv(List<Moment> timeline, List<Place> places) {
    StringBuilder csv = new StringBuilder(HEADING);
    List<Integer> ends =
        IntStream.range(0, timeline.size())
            .filter(i -> timeline.get(i).minute() != null)
            .boxed()
            .toList();
    for (int i = 1; i < ends.size(); i++) {
      csv.append(line(timeline.subList(ends.get(i - 1), ends.get(i) + 1), places));
    }
    return csv.toString();
  }

  private static String line(List<Moment> moments, List<Place> places) {
    Moment first = moments.getFirst();
    Moment last = moments.getLast();
    Moment.Minute times = Objects.requireNonNull(last.minute());
    double seconds = last.seconds() - first.seconds();
    DoubleSummaryStatistics builders =
        cores(moments, i -> !places.isEmpty() && places.get(i).isBuilder());
    DoubleSummaryStatistics replicas =
        cores(
            moments,
            i ->
                places.isEmpty()
                    ? i > 0
                    : places.get(i).partition().isPresent() && !places.get(i).leads());
    DoubleSummaryStatistics debt =
        moments.stream()
            .mapToDouble(moment -> moment.index().mergeDebt())
            .filter(segments -> segments >= 0)
            .summaryStatistics();
    return Seconds.cells(
        last.seconds() / 60,
        (double) (last.updates() - first.updates()) / seconds,
        times.ackTimes().p50Millis(),
        times.ackTimes().p99Millis(),
        times.ackTimes().maxMillis(),
        (double) times.ackTimes().refused(),
        times.searchableP99Millis(),
        (double) (last.searches() - first.searches()) / seconds,
        times.searchTimes().p50Millis(),
        times.searchTimes().p99Millis(),
        (double) times.searchTimes().refused(),
        (double) (last.exported() - first.exported()) / seconds,
        last.index().segments(),
        100 * last.index().deadShare(),
        mean(cores(moments, i -> i == 0)),
        mean(builders),
        most(builders),
        mean(replicas),
        most(replicas),
        (last.driverCpuSeconds() - first.driverCpuSeconds()) / seconds,
        mean(debt),
        most(debt));
  }

  /** A server that was down at either end, or started again in between, is left out. */
  private static DoubleSummaryStatistics cores(List<Moment> moments, IntPredicate chosen) {
    Moment first = moments.getFirst();
    Moment last = moments.getLast();
    return IntStream.range(0, last.servers().size())
        .filter(chosen)
        .mapToDouble(i -> last.servers().get(i).cpuSeconds() - first.servers().get(i).cpuSeconds())
        .filter(cpuSeconds -> cpuSeconds >= 0)
        .map(cpuSeconds -> cpuSeconds / (last.seconds() - first.seconds()))
        .summaryStatistics();
  }

  private static double mean(DoubleSummaryStatistics cores) {
    return cores.getCount() == 0 ? Double.NaN : cores.getAverage();
  }

  private static double most(DoubleSummaryStatistics cores) {
    return cores.getCount() == 0 ? Double.NaN : cores.getMax();
  }
}
