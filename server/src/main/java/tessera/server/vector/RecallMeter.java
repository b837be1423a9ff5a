package tessera.server.vector;

import java.io.IOException;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.List;
import java.util.OptionalDouble;

/**
 * Measures one codebook, a little at a time: the share of some listings' ten nearest that a search
 * finds by default.
 */
final class RecallMeter {
  private static final int NEAREST = 10;
  private static final int PROBES = 100;
  private static final long STRETCH_NANOS = Duration.ofSeconds(2).toNanos();

  // A codebook is stale once its recall is under this, and has fallen by more than chance explains.
  private static final double GOOD = 0.9;
  private static final double FALL = 0.05;

  private final Duration interval;
  private final Deque<String> probes = new ArrayDeque<>();
  private long dueNanos = System.nanoTime();
  private int found;
  private int sought;
  private OptionalDouble first = OptionalDouble.empty();
  private OptionalDouble latest = OptionalDouble.empty();

  RecallMeter(Duration interval) {
    this.interval = interval;
  }

  void measureSome(VectorReads reads, long vectors) throws IOException {
    long startNanos = System.nanoTime();
    if (probes.isEmpty() && startNanos - dueNanos >= 0) {
      List<String> ids = reads.ids(PROBES, vectors);
      int count = Math.min(PROBES, ids.size());
      for (int i = 0; i < count; i++) {
        probes.add(ids.get(i * ids.size() / count));
      }
      dueNanos = startNanos + interval.toNanos();
      found = 0;
      sought = 0;
    }
    while (!probes.isEmpty() && System.nanoTime() - startNanos < STRETCH_NANOS) {
      List<String> exact = reads.nearest(probes.element(), NEAREST, /* isExact= */ true);
      List<String> usual = reads.nearest(probes.remove(), NEAREST, /* isExact= */ false);
      found += (int) exact.stream().filter(usual::contains).count();
      sought += exact.size();
    }
    if (probes.isEmpty() && sought > 0) {
      latest = OptionalDouble.of((double) found / sought);
      first = first.isPresent() ? first : latest;
    }
  }

  OptionalDouble recall() {
    return latest;
  }

  boolean isStale() {
    return latest.isPresent() && latest.getAsDouble() < Math.min(GOOD, first.orElseThrow() - FALL);
  }
}
