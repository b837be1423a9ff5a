package tessera.store.write;

import java.util.Collection;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import tessera.index.memory.HeapBudget;
import tessera.index.memory.HeapLedger;
import tessera.store.file.Lease;
import tessera.store.manifest.Manifest;

/**
 * A manifest on which a bulk batch is prepared, and the ids that have been written since. Belongs
 * to the loop. A job may read the ids while none can be noted.
 */
final class PinnedState {
  private static final int NOTED_ID_BYTES = 96;

  /** More would take the heap that other writes need, for as long as a scan lasts. */
  private static final long MAX_NOTED = HeapBudget.OF_THIS_JVM.batchBytes() / 8 / NOTED_ID_BYTES;

  final Manifest base;
  private final Lease lease;
  private final HeapLedger.Account heap;
  private Set<Id> changed = new HashSet<>();
  private volatile boolean knowsChanges = true;

  PinnedState(Manifest base, HeapLedger ledger) {
    this.base = base;
    lease = new Lease(base.files());
    heap = ledger.open();
  }

  /** Hears of every id that a later commit may have changed. */
  void note(Collection<Id> ids) {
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

  boolean hasChanged(Id id) {
    return changed.contains(id);
  }

  List<Id> changed() {
    return List.copyOf(changed);
  }

  void close() {
    lease.release();
    heap.close();
  }
}
