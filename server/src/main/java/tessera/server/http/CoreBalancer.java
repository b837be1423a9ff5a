package tessera.server.http;

import java.util.BitSet;
import java.util.List;
import java.util.concurrent.CopyOnWriteArrayList;

/**
 * Keeps busy loops on different cores. Beside a thread that works and naps by turns, Linux can
 * leave two of them on one core for half a second, while another core is mostly idle. Pinning them
 * would cure that too, but a loop could then not leave a core that another process has taken. See
 * journal/the-held-rate.md.
 */
final class CoreBalancer {
  /** A loop that has been moved meanwhile says so within a round, and a move takes some 50 µs. */
  static final long PATIENCE_NANOS = 2_000_000;

  private final CoreAffinity affinity;
  private final List<Seat> seats = new CopyOnWriteArrayList<>();

  CoreBalancer(CoreAffinity affinity) {
    this.affinity = affinity;
  }

  Seat newSeat() {
    Seat seat = new Seat();
    seats.add(seat);
    return seat;
  }

  /** Where one loop works. Only its thread calls it. */
  final class Seat {
    private volatile int core = CoreAffinity.UNKNOWN;
    private boolean isShared;
    private long sharedSinceNanos;

    /** Call it as a round begins. */
    void work(boolean isBehind, long nowNanos) {
      core = affinity.core();
      boolean wasShared = isShared;
      isShared = isBehind && core != CoreAffinity.UNKNOWN && takenByOthers().get(core);
      if (!wasShared) {
        sharedSinceNanos = nowNanos;
      } else if (isShared && nowNanos - sharedSinceNanos >= PATIENCE_NANOS) {
        affinity.leave(takenByOthers());
        core = affinity.core();
        isShared = false;
      }
    }

    /** Call it when the loop has run out of reads. */
    void rest() {
      core = CoreAffinity.UNKNOWN;
      isShared = false;
    }

    private BitSet takenByOthers() {
      BitSet taken = new BitSet();
      for (Seat seat : seats) {
        int other = seat.core;
        if (!seat.equals(this) && other != CoreAffinity.UNKNOWN) {
          taken.set(other);
        }
      }
      return taken;
    }
  }
}
