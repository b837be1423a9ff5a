package tessera.store.merge;

import java.io.IOException;
import java.io.OutputStream;
import java.lang.foreign.Arena;
import java.util.List;
import java.util.Map;
import tessera.index.io.Scratch;
import tessera.store.blob.MergeDelta;
import tessera.store.blob.SealedFile;
import tessera.store.changes.IdRun;
import tessera.store.changes.IdRunWriter;
import tessera.store.file.DataFile;
import tessera.store.keys.KeyRun;
import tessera.store.keys.KeyRunWriter;
import tessera.store.manifest.Manifest;
import tessera.store.part.MergeChanges;
import tessera.store.part.StoredPart;
import tessera.store.segment.CatchUpRound;

/** The work of one merge, of segments, of keys or of ids. */
sealed interface MergeJob permits SegmentMergeJob, MergeJob.OfKeys, MergeJob.OfIds {
  List<? extends StoredPart> inputs();

  /**
   * Writes the output's part, or nothing if it would be empty. For a job.
   *
   * @param lasting for what it needs until it is logged
   * @param mostLateBytes what changes meanwhile is left out of the part if it is more than this
   */
  void write(OutputStream out, Arena lasting, Scratch scratch, long mostLateBytes)
      throws IOException;

  /** How the file that {@link #write} filled can be made from the inputs. For the same job. */
  default Map<Long, MergeDelta> deltasOf(SealedFile output) {
    return Map.of();
  }

  /** The scratch files that {@link #write} uses. */
  default List<DataFile> spills() {
    return List.of();
  }

  /** What they would have come to, once {@link #write} has failed. */
  default long expectedSpillBytes() {
    return 0;
  }

  /** Whether this state could open the output. */
  default boolean suits(Manifest staged) {
    return true;
  }

  /** Copies to the heap what it still needs of the lasting arena, which may then close. */
  default void leaveScratch() {}

  /** About the size of the changes that this state has, and the output and its rounds have not. */
  default long lateBytes(Manifest state) {
    return 0;
  }

  /** Writes those changes of a committed state. For a job. */
  default void writeRound(OutputStream out, CatchUpRound round, Manifest committed)
      throws IOException {
    throw new IllegalStateException("its inputs do not change");
  }

  /** Those changes, all on the heap. */
  default MergeChanges changesUpTo(Manifest state) {
    return MergeChanges.NONE;
  }

  /** Does that work ahead, for a committed state. For a job. */
  default MergeChanges catchUp(Manifest committed) {
    return MergeChanges.NONE;
  }

  record OfKeys(List<KeyRun> inputs) implements MergeJob {
    @Override
    public void write(OutputStream out, Arena lasting, Scratch scratch, long mostLateBytes)
        throws IOException {
      KeyRunWriter.merge(inputs, out, lasting);
    }
  }

  record OfIds(List<IdRun> inputs) implements MergeJob {
    @Override
    public void write(OutputStream out, Arena lasting, Scratch scratch, long mostLateBytes)
        throws IOException {
      IdRunWriter.merge(inputs, out);
    }
  }
}
