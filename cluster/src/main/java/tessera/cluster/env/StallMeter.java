package tessera.cluster.env;

import java.time.Duration;
import tessera.store.env.DecayingSum;

/**
 * How long this node has lately kept its work waiting: for a sync, or for a loop that stood still,
 * as it does in a slow write. Every member of a group syncs the same log, so they can be compared.
 */
public final class StallMeter {
  /** A longer wait is a stall. */
  private static final Duration STALL = Duration.ofMillis(200);

  private static final Duration MEMORY = Duration.ofSeconds(20);

  /** One sync cannot take so much of that time before its disk counts as hung. */
  private static final double SLOW_SHARE = 1.0 / 3;

  /** Nor can one pause, which counts as no longer than this. */
  private static final Duration LONGEST_PAUSE = Duration.ofSeconds(2);

  private final LocalNode self;
  private final DecayingSum stalledMillis = new DecayingSum(MEMORY);
  private final DecayingSum waitTimesMillis = new DecayingSum(MEMORY);
  private long tickedAt;

  public StallMeter(LocalNode self) {
    this.self = self;
    this.tickedAt = self.loop().nanos();
  }

  /** It is due once in each {@code interval}. */
  public void tick(Duration interval) {
    long now = self.loop().nanos();
    long gapMillis =
        Math.min(Duration.ofNanos(now - tickedAt).toMillis(), LONGEST_PAUSE.toMillis());
    long waitMillis =
        Math.max(gapMillis - interval.toMillis(), self.store().disk().syncingFor().toMillis());
    stalledMillis.add(waitMillis > STALL.toMillis() ? gapMillis : 0, now);
    waitTimesMillis.add(waitMillis * gapMillis, now);
    tickedAt = now;
  }

  public boolean isSlow() {
    return stalledMillis.at(self.loop().nanos()) > SLOW_SHARE * (double) MEMORY.toMillis();
  }

  /** The age of its oldest wait, as a mean over time. */
  public long meanWaitMillis() {
    return Math.round(waitTimesMillis.at(self.loop().nanos()) / (double) MEMORY.toMillis());
  }
}
