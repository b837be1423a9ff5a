package tessera.bench.traffic;

import static java.util.concurrent.TimeUnit.NANOSECONDS;

import java.util.Comparator;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.ConcurrentHashMap;
import org.HdrHistogram.ConcurrentHistogram;
import org.HdrHistogram.Histogram;

/** Times in microseconds, kept by node so that one slow node cannot hide among many. */
public final class Latencies {
  private static final int SIGNIFICANT_DIGITS = 3;

  private final Map<String, Histogram> byNode = new ConcurrentHashMap<>();

  void record(String node, long nanos) {
    byNode
        .computeIfAbsent(node, _ -> new ConcurrentHistogram(SIGNIFICANT_DIGITS))
        .recordValue(NANOSECONDS.toMicros(Math.max(0, nanos)));
  }

  public long count() {
    return byNode.values().stream().mapToLong(Histogram::getTotalCount).sum();
  }

  public Histogram all() {
    Histogram all = new Histogram(SIGNIFICANT_DIGITS);
    byNode.values().forEach(all::add);
    return all;
  }

  /** The node with the highest 99th percentile. */
  public Optional<Map.Entry<String, Histogram>> worst() {
    return byNode.entrySet().stream()
        .max(Comparator.comparingLong(entry -> entry.getValue().getValueAtPercentile(99)));
  }
}
