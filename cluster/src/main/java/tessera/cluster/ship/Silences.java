package tessera.cluster.ship;

import java.time.Duration;
import java.util.HashMap;
import java.util.Map;
import tessera.cluster.env.Message.Report;
import tessera.cluster.env.Self;
import tessera.cluster.group.Member;

/**
 * Notices that a node below this one has stopped reporting, so that its last reads may go unheard.
 * A child that has left counts too, since it may have left to stop.
 */
public final class Silences {
  /** Three heartbeats. The news must reach the primary while what was read is still closing. */
  private static final Duration SILENT = Duration.ofMillis(300);

  private final Self self;
  private final Map<Member, Long> reportedAt = new HashMap<>();
  private boolean any;

  Silences(Self self) {
    this.self = self;
  }

  /** Whether any has fallen silent since the last call. */
  public boolean take() {
    boolean taken = any;
    any = false;
    return taken;
  }

  void onReport(Member from, Report report) {
    reportedAt.put(from, self.now());
    any |= Boolean.TRUE.equals(report.silence());
  }

  void tick() {
    any |= reportedAt.values().removeIf(since -> self.passed(SILENT, since));
  }
}
