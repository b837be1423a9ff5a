package tessera.bench.load;

import java.util.Collections;
import java.util.Comparator;
import java.util.Map;
import java.util.Optional;
import java.util.SortedMap;
import java.util.concurrent.ConcurrentSkipListMap;

/** Timings in all, and by class or by node, so that a slow one cannot hide among the rest. */
public final class Breakdown {
  private final Timings.Window window;
  private final Timings all;
  private final SortedMap<String, Timings> parts = new ConcurrentSkipListMap<>();

  public Breakdown(Timings.Window window) {
    this.window = window;
    all = new Timings(window);
  }

  /** The answer has just come. */
  public void record(String part, long dueNanos, boolean served) {
    long now = System.nanoTime();
    all.record(dueNanos, now, served);
    of(part).record(dueNanos, now, served);
  }

  public Timings all() {
    return all;
  }

  public Timings of(String part) {
    return parts.computeIfAbsent(part, _ -> new Timings(window));
  }

  public SortedMap<String, Timings> parts() {
    return Collections.unmodifiableSortedMap(parts);
  }

  /** The part with the highest 99th percentile. */
  public Optional<Map.Entry<String, Timings>> worst() {
    return parts.entrySet().stream()
        .filter(part -> !Double.isNaN(part.getValue().millisAt(99)))
        .max(Comparator.comparingDouble(part -> part.getValue().millisAt(99)));
  }
}
