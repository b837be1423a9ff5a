package tessera.sim.cluster;

import java.util.HashMap;
import java.util.Map;
import org.jspecify.annotations.Nullable;
import tessera.cluster.group.Member;
import tessera.sim.world.SimulatedLoop;
import tessera.store.Store;
import tessera.store.config.Config;
import tessera.store.id.Epoch;
import tessera.store.id.Lineage;
import tessera.store.id.LogId;
import tessera.store.id.LogPosition;

/**
 * Where each machine stands. Most tasks are ticks and heartbeats that move none, and so leave an
 * {@link Invariant.OfStandings} nothing new to judge.
 */
final class Standings {
  private record Standing(
      SimulatedLoop process,
      Member self,
      long clusterId,
      long diskId,
      Epoch promised,
      LogId last,
      LogPosition durable,
      LogId committed,
      long newestSeq,
      long readableSeq,
      Lineage lineage,
      @Nullable Config config,
      boolean takesPart,
      boolean isServing) {}

  private static final class Judged {
    private @Nullable Standing standing;
    private long atMove = -1;
  }

  private final Map<Machine, Judged> judged = new HashMap<>();
  private long moves;

  long moves() {
    return moves;
  }

  /** Something else has changed that such invariants go by, such as a roster. */
  void noteMove() {
    moves++;
  }

  /** Whether anything has moved, on any machine, since this was last asked of that one. */
  boolean takeNews(Machine machine) {
    Judged own = judged.computeIfAbsent(machine, _ -> new Judged());
    Standing now = standingOf(machine);
    if (!now.equals(own.standing)) {
      own.standing = now;
      noteMove();
    }
    boolean isNews = own.atMove != moves;
    own.atMove = moves;
    return isNews;
  }

  private static Standing standingOf(Machine machine) {
    Store store = machine.store();
    return new Standing(
        machine.loop(),
        machine.self().orElseThrow(),
        store.identity().clusterId(),
        store.identity().diskId(),
        store.identity().promised(),
        store.log().last(),
        store.log().durable(),
        store.log().committed(),
        store.snapshots().newestSeq(),
        store.snapshots().readableSeq(),
        store.lineage(),
        store.config().orElse(null),
        machine.takesPart(),
        machine.isServing());
  }
}
