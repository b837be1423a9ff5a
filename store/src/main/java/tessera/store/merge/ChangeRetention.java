package tessera.store.merge;

import java.util.List;
import java.util.Optional;
import tessera.index.updates.PatchSet;
import tessera.store.changes.ChangeHistory;
import tessera.store.changes.IdRun;
import tessera.store.env.DiskFullException;
import tessera.store.log.Edit;
import tessera.store.manifest.LogTail;
import tessera.store.part.PartId;
import tessera.store.space.DiskSpace;

/**
 * Keeps the runs of changed ids within a share of the leader's disk. Their readers can start again
 * from a whole export, whereas writes would wait for room.
 */
record ChangeRetention(LogTail tail, DiskSpace space) {
  private static final int DISK_DIVISOR = 32;

  /** A run expires whole, and a reader may pass over all of it, so it stays this small. */
  private static final int RUN_DIVISOR = 16;

  /** Merges leave about a hundred. If they cannot keep up, each commit would take ever longer. */
  private static final int MAX_RUNS = 4096;

  long mostRunBytes() {
    return Math.min(tail.committed().config().keptChangesBytes(), allowedBytes()) / RUN_DIVISOR;
  }

  /** It drops a quarter more than it must, so that not every commit needs a record of this. */
  void dropExcess() {
    ChangeHistory changes = tail.staged().changes();
    long allowedBytes = tail.wantsRoom() ? 0 : allowedBytes();
    if (!changes.beyond(allowedBytes).isEmpty()) {
      drop(changes.beyond(allowedBytes / 4 * 3));
    } else if (changes.runs().size() > MAX_RUNS) {
      drop(changes.runs().subList(0, changes.runs().size() - MAX_RUNS / 4 * 3));
    }
  }

  private void drop(List<IdRun> runs) {
    if (!tail.isSound()) {
      return;
    }
    List<PartId> ids = runs.stream().map(IdRun::id).toList();
    try {
      tail.append(new Edit.Merge(ids, Optional.empty(), new int[0], PatchSet.EMPTY), List.of());
    } catch (DiskFullException evenWithBallast) {
      // The next call tries again.
    }
  }

  private long allowedBytes() {
    return space.sharedCapacityBytes() / DISK_DIVISOR;
  }
}
