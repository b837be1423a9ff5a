package tessera.store.write.flush;

import java.util.List;
import java.util.Optional;
import tessera.index.memory.HeapPool;
import tessera.store.id.Epoch;
import tessera.store.log.Edit;
import tessera.store.manifest.Manifest;
import tessera.store.part.PartId;
import tessera.store.read.Snapshot;
import tessera.store.write.Batch;
import tessera.store.write.DiskState;

/**
 * Does a batch's work on a snapshot and logs nothing, so that a node has compiled the code for
 * writes before it takes over. Any thread.
 */
public final class DryRun {
  private DryRun() {}

  /** The commit that the batch would make, unless it would be refused. */
  public static Optional<Edit.Commit> of(byte[] ndjson, Snapshot snapshot) {
    return snapshot.manifest().flatMap(base -> of(ndjson, base));
  }

  private static Optional<Edit.Commit> of(byte[] ndjson, Manifest base) {
    try (HeapPool.Account heap = HeapPool.OF_THIS_JVM.open()) {
      Batch batch = Batch.parse(ndjson, null, base.schema());
      var flush = new Flush(base, List.of(batch), _ -> false, heap, DiskState.BOUNDLESS);
      if (!flush.resolve(FlushRun.callAll(flush.lookUps())).hasCommit()) {
        return Optional.empty();
      }
      var builds =
          flush.builds(
              kind -> new PartId(kind, Epoch.NONE, 0), base.servedMillis(), /* notesIds= */ false);
      return Optional.of(flush.commit(FlushRun.callAll(builds), base.servedMillis()));
    }
  }
}
