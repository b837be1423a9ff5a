package tessera.bench.search;

import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import org.HdrHistogram.Histogram;

/** How long one contestant took, by kind of request. */
final class Times {
  private final Map<String, Histogram> nanos = new TreeMap<>();

  void add(String kind, long tookNanos) {
    of(kind).recordValue(tookNanos);
  }

  Set<String> kinds() {
    return nanos.keySet();
  }

  double meanMicros(String kind) {
    return of(kind).getMean() / 1e3;
  }

  double p99Micros(String kind) {
    return of(kind).getValueAtPercentile(99) / 1e3;
  }

  String cell(String kind) {
    return "%,.1f / %,.0f".formatted(meanMicros(kind), p99Micros(kind));
  }

  private Histogram of(String kind) {
    return nanos.computeIfAbsent(kind, _ -> new Histogram(3));
  }
}
