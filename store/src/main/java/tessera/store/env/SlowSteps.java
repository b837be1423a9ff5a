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
  private long sinceNanos;
  private int count;
  private int slowCount;
  private long totalNanos;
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
    totalNanos += step.tookNanos();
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
          "{} of {} {} took over {} ms. The mean was {} ms, and the slowest {}",
          slowCount,
          count,
          kind,
          slow.toMillis(),
          totalNanos / count / 1_000_000,
          slowest.describe());
    }
    count = 0;
    slowCount = 0;
    totalNanos = 0;
    slowest = null;
  }

  /** One that never ends is not counted. */
  public final class Step {
    private final Map<String, Long> nanosByStage = new LinkedHashMap<>();
    private final long startNanos = nanos.getAsLong();
    private long lastNanos = startNanos;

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

    private String describe() {
      return nanosByStage.entrySet().stream()
          .map(stage -> stage.getKey() + " " + stage.getValue() / 1_000_000)
          .collect(joining(", ", tookNanos() / 1_000_000 + " (", ")"));
    }
  }
}
