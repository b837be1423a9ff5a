package tessera.cluster.primary;

import java.time.Duration;
import java.util.ArrayDeque;
import java.util.Deque;
import tessera.cluster.env.Self;
import tessera.store.log.Position;

/**
 * The oldest position that any node has reported within one lease: all before it may be reclaimed.
 */
final class PinLeases {
  /** Allows for a report's way up the tree, one heartbeat a level. */
  private static final Duration REPORT_DELAY = Duration.ofSeconds(1);

  private record Lease(Position position, long heardAt) {}

  private final Self self;

  /** Rising in position and time: a lease is dropped once a later one holds at least as much. */
  private final Deque<Lease> leases = new ArrayDeque<>();

  /** A new primary has not heard what is in use, so it begins with a lease on everything. */
  PinLeases(Self self) {
    this.self = self;
    report(Position.START);
  }

  void report(Position oldestUsed) {
    while (!leases.isEmpty() && !oldestUsed.isAfter(leases.getLast().position())) {
      leases.removeLast();
    }
    leases.addLast(new Lease(oldestUsed, self.now()));
  }

  Position oldestHeld(Duration lease) {
    while (leases.size() > 1
        && self.passed(lease.plus(REPORT_DELAY), leases.getFirst().heardAt())) {
      leases.removeFirst();
    }
    return leases.getFirst().position();
  }
}
