package tessera.store.write.bulk;

import java.util.Collection;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import tessera.index.memory.HeapBudget;
import tessera.index.memory.HeapPool;
import tessera.store.file.FileLease;
import tessera.store.manifest.Manifest;
import tessera.store.write.ListingId;

/**
 * A manifest on which a bulk batch is prepared, and the ids that have been written since. Belongs
 * to the loop. A job may read the ids while none can be noted.
 */
final class PinnedState {
  private static final int NOTED_ID_BYTES = 96;

  /** More would take the heap that other writes need, for as long as a scan lasts. */
  private static final long MAX_NOTED = HeapBudget.OF_THIS_JVM.batchBytes() / 8 / NOTED_ID_BYTES;

  final Manifest base;
  private final FileLease lease;
  private final HeapPool.Account heap;
  private Set<ListingId> changed = new HashSet<>();
  private volatile boolean knowsChanges = true;

  PinnedState(Manifest base, HeapPool pool) {
    this.base = base;
    lease = new FileLease(base.files());
    heap = pool.open();
  }

  /** Hears of every id that a later commit may have changed. */
  void note(Collection<ListingId> ids) {
    if (knowsChanges) {
      changed.addAll(ids);
      if (changed.size() > MAX_NOTED || !heap.tryCover((long) NOTED_ID_BYTES * changed.size())) {
        loseTrack();
      }
    }
  }

  /** Too much has changed to be noted, so nothing that was prepared on it can be used. */
  void loseTrack() {
    knowsChanges = false;
    changed = Set.of();
    heap.close();
  }

  /** Any thread. */
  boolean knowsChanges() {
    return knowsChanges;
  }

  boolean hasChanged(ListingId id) {
    return changed.contains(id);
  }

  List<ListingId> changed() {
    return List.copyOf(changed);
  }

  void close() {
    lease.release();
    heap.close();
  }
}
