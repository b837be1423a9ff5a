package tessera.cluster.replica;

import java.time.Duration;
import java.util.ArrayDeque;
import java.util.Comparator;
import java.util.Deque;
import java.util.List;
import java.util.Optional;
import tessera.cluster.env.LocalNode;
import tessera.cluster.env.Timeouts;
import tessera.cluster.replication.PinGossip;
import tessera.store.id.LogPosition;

/**
 * The positions that a node and those below it have used, until that is sure to have reached the
 * primary. Each is repeated until the parent has answered a probe that carried it, and is then the
 * parent's to pass on. The latest are told to a new parent too, since the last may have died with
 * them.
 */
final class PinReports {
  /** Spans the time that it takes to notice that a parent has lost touch with the primary. */
  private static final Duration IN_DOUBT = Timeouts.DEFAULT.tree().pinsInDoubt();

  private static final class Use {
    final LogPosition position;
    final List<Long> read;
    final boolean silence;
    final long notedAt;

    /** The latest probes that have carried it are those from this one on. */
    long firstProbe = UNSENT;

    boolean isAnswered;

    Use(LogPosition position, List<Long> read, boolean silence, long notedAt) {
      this.silence = silence;
      this.read = read;
      this.position = position;
      this.notedAt = notedAt;
    }
  }

  private static final long UNSENT = Long.MAX_VALUE;

  private final LocalNode self;
  private final Deque<Use> uses = new ArrayDeque<>();

  /** The probes that have carried any, and may yet be answered. */
  private final Deque<Long> probes = new ArrayDeque<>();

  PinReports(LocalNode self) {
    this.self = self;
  }

  /**
   * Call it once a heartbeat.
   *
   * @param silence whether a node below this one has fallen silent
   * @param parentIsWell whether the parent is in touch with the primary
   */
  void note(
      Optional<LogPosition> used,
      List<Long> read,
      boolean silence,
      boolean parentIsWell,
      Duration lease) {
    used.ifPresent(position -> uses.addLast(new Use(position, read, silence, self.now())));
    while (!uses.isEmpty() && mayForget(uses.getFirst(), parentIsWell, lease)) {
      uses.removeFirst();
    }
    while (probes.size() > uses.size()) {
      probes.removeFirst();
    }
  }

  /** What a probe with this id is to carry. Ids rise. */
  Optional<LogPosition> send(long probe) {
    probes.addLast(probe);
    uses.forEach(use -> use.firstProbe = Math.min(use.firstProbe, probe));
    return uses.stream()
        .filter(use -> !use.isAnswered)
        .map(use -> use.position)
        .min(Comparator.naturalOrder());
  }

  /** The snapshots that were read, which go with that. */
  List<Long> unansweredReads() {
    return uses.stream()
        .filter(use -> !use.isAnswered)
        .flatMap(use -> use.read.stream())
        .distinct()
        .sorted()
        .limit(PinGossip.MOST_READ)
        .toList();
  }

  /** Whether the news of a silence goes with that. */
  boolean hasUnansweredSilence() {
    return uses.stream().anyMatch(use -> use.silence && !use.isAnswered);
  }

  /** Hears that the parent has answered a probe. */
  void answered(long probe) {
    if (probes.contains(probe)) {
      probes.removeIf(earlier -> earlier <= probe);
      uses.forEach(use -> use.isAnswered |= use.firstProbe <= probe);
    }
  }

  void parentChanged() {
    probes.clear();
    for (Use use : uses) {
      use.firstProbe = UNSENT;
      use.isAnswered = false;
    }
  }

  private boolean mayForget(Use use, boolean parentIsWell, Duration lease) {
    return self.passed(IN_DOUBT, use.notedAt)
        && ((use.isAnswered && parentIsWell) || self.passed(lease, use.notedAt));
  }
}
