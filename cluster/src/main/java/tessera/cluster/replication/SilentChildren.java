package tessera.cluster.replication;

import java.time.Duration;
import java.util.HashMap;
import java.util.Map;
import tessera.cluster.env.HeartbeatMessage.SubtreeReport;
import tessera.cluster.env.LocalNode;
import tessera.cluster.env.Timeouts;
import tessera.cluster.group.Member;

/**
 * Notices that a node below this one has stopped reporting, so that its last reads may go unheard.
 * A child that has left counts too, since it may have left to stop.
 */
public final class SilentChildren {
  /** Three heartbeats. The news must reach the primary while what was read is still closing. */
  public static final Duration SILENT = Timeouts.DEFAULT.tree().quietChild();

  private final LocalNode self;
  private final Map<Member, Long> reportedAt = new HashMap<>();
  private boolean any;

  SilentChildren(LocalNode self) {
    this.self = self;
  }

  /** Whether any has fallen silent since the last call. */
  public boolean take() {
    boolean taken = any;
    any = false;
    return taken;
  }

  void onReport(Member from, SubtreeReport report) {
    // A report with no pin says nothing of what the node reads.
    if (report.oldestUsed() != null) {
      reportedAt.put(from, self.now());
    }
    any |= Boolean.TRUE.equals(report.silence());
  }

  void tick() {
    any |= reportedAt.values().removeIf(since -> self.passed(SILENT, since));
  }
}
