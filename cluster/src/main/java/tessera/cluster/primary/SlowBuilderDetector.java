package tessera.cluster.primary;

import java.util.List;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Judges, one window at a time, whether a partition's builder holds up the rounds by more than its
 * work explains. None of this is needed for safety. See {@code journal/slow-builders.md}.
 */
final class SlowBuilderDetector {
  private static final Logger LOG = LoggerFactory.getLogger(SlowBuilderDetector.class);

  /** A window is this many flush intervals, which is 5 s. */
  static final int INTERVALS_PER_WINDOW = 250;

  private static final int FEWEST_VOTES = 3;
  private static final double SLOW_FACTOR = 2.5;

  /** A smaller gain is not worth the moment for which a handover stops writes. */
  private static final double LEAST_EXCESS_MILLIS = 25;

  /** In a row. One pause, however long, spoils at most one. */
  private static final int SLOW_WINDOWS = 4;

  /** A new builder's code is being compiled during so many of its windows with votes. */
  private static final int WARMING_WINDOWS = 6;

  /** Each handover makes the next builder's grace this many times as long. */
  private static final int BACKOFF = 4;

  /** After so many sound windows in a row, the last handover has helped and is forgotten. */
  private static final int CURED_WINDOWS = 720;

  private final int partition;
  private long windows;
  private int slowWindows;
  private long soundWindows;
  private int handovers;
  private boolean hasAsked;

  SlowBuilderDetector(int partition) {
    this.partition = partition;
  }

  void onNewBuilder() {
    handovers += hasAsked ? 1 : 0;
    hasAsked = false;
    windows = 0;
    slowWindows = 0;
  }

  /** Ends a window, and returns whether the builder should be asked to hand over. */
  boolean judge(VoteTimes own, List<VoteTimes> all) {
    double[] fellowsMillis =
        all.stream()
            .filter(fellow -> !fellow.equals(own) && fellow.votes() >= FEWEST_VOTES)
            .mapToDouble(fellow -> fellow.meanMillisForWorkOf(own))
            .sorted()
            .toArray();
    if (own.votes() < FEWEST_VOTES || fellowsMillis.length == 0) {
      return false;
    }
    double usualMillis = fellowsMillis[fellowsMillis.length / 2];
    double limitMillis = Math.max(usualMillis * SLOW_FACTOR, usualMillis + LEAST_EXCESS_MILLIS);
    boolean isSlow = own.meanOwnMillis() > limitMillis;
    boolean hasGrace = ++windows <= WARMING_WINDOWS * StrictMath.pow(BACKOFF, handovers);
    slowWindows = isSlow && !hasGrace ? slowWindows + 1 : 0;
    soundWindows = isSlow ? 0 : soundWindows + 1;
    if (soundWindows >= CURED_WINDOWS) {
      handovers = 0;
      hasAsked = false;
    }
    if (slowWindows == SLOW_WINDOWS) {
      hasAsked = true;
      LOG.warn(
          "Asking the builder of partition {} to hand over: its votes take {} ms, where the others would take {}",
          partition,
          Math.round(own.meanOwnMillis()),
          Math.round(usualMillis));
    }
    return slowWindows >= SLOW_WINDOWS;
  }
}
