package tessera.store.env;

import static java.util.stream.Collectors.joining;

import java.time.Duration;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.function.LongSupplier;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Times one kind of step that writes wait for, and now and then logs where the slowest spent its
 * time. Belongs to the loop.
 */
public final class SlowSteps {
  private static final Logger LOG = LoggerFactory.getLogger(SlowSteps.class);
  private static final Duration PERIOD = Duration.ofSeconds(20);

  private final String kind;
  private final Duration slow;
  private final LongSupplier nanos;
  private final Map<String, Long> totalNanosByStage = new LinkedHashMap<>();
  private long sinceNanos;
  private int count;
  private int slowCount;
  private @Nullable Step slowest;

  /** {@code kind} is a plural. */
  public SlowSteps(String kind, Duration slow, LongSupplier nanos) {
    this.kind = kind;
    this.slow = slow;
    this.nanos = nanos;
    sinceNanos = nanos.getAsLong();
  }

  public Step start() {
    return new Step();
  }

  private void add(Step step) {
    count++;
    step.nanosByStage.forEach((stage, took) -> totalNanosByStage.merge(stage, took, Long::sum));
    if (step.tookNanos() > slow.toNanos()) {
      slowCount++;
      slowest = slowest != null && slowest.tookNanos() > step.tookNanos() ? slowest : step;
    }
    if (step.lastNanos - sinceNanos >= PERIOD.toNanos()) {
      report();
      sinceNanos = step.lastNanos;
    }
  }

  private void report() {
    if (slowest != null) {
      LOG.info(
          "{} of {} {} took over {} ms. The mean was {}, and the slowest {}",
          slowCount,
          count,
          kind,
          slow.toMillis(),
          describe(totalNanosByStage, count),
          describe(slowest.nanosByStage, 1) + slowest.remark);
    }
    count = 0;
    slowCount = 0;
    totalNanosByStage.clear();
    slowest = null;
  }

  private static String describe(Map<String, Long> nanosByStage, int steps) {
    double divisor = 1e6 * steps;
    long allNanos = nanosByStage.values().stream().mapToLong(Long::longValue).sum();
    return nanosByStage.entrySet().stream()
        .map(stage -> stage.getKey() + " " + Math.round(stage.getValue() / divisor))
        .collect(joining(", ", Math.round(allNanos / divisor) + " (", ")"));
  }

  /** One that never ends is not counted. */
  public final class Step {
    private final Map<String, Long> nanosByStage = new LinkedHashMap<>();
    private final long startNanos = nanos.getAsLong();
    private long lastNanos = startNanos;
    private String remark = "";

    /** What to add if it is the slowest. */
    public void remark(String text) {
      remark = "; " + text;
    }

    /** The time since the last call was spent on this. */
    public void passed(String stage) {
      long now = nanos.getAsLong();
      nanosByStage.merge(stage, now - lastNanos, Long::sum);
      lastNanos = now;
    }

    public void endAfter(String stage) {
      passed(stage);
      add(this);
    }

    private long tookNanos() {
      return lastNanos - startNanos;
    }
  }
}
