package tessera.store.merge;

import java.io.IOException;
import java.io.OutputStream;
import java.lang.foreign.Arena;
import java.util.List;
import java.util.Map;
import tessera.index.updates.PatchSet;
import tessera.store.Recipe;
import tessera.store.blob.SealedFile;
import tessera.store.file.DataFile;
import tessera.store.keys.KeyRun;
import tessera.store.keys.KeyRuns;
import tessera.store.manifest.Manifest;
import tessera.store.part.Changes;
import tessera.store.part.Stored;

/** The work of one merge, of segments or of keys. */
sealed interface Rewrite permits SegmentRewrite, Rewrite.OfKeys {
  List<? extends Stored> inputs();

  /** Writes the output's part, or nothing if it would be empty. For a job. */
  void write(OutputStream out, Arena scratch) throws IOException;

  /** How the file that {@link #write} filled can be made from the inputs. For the same job. */
  default Map<Long, Recipe> recipesOf(SealedFile output) {
    return Map.of();
  }

  /** The scratch files that {@link #write} uses. */
  default List<DataFile> spills() {
    return List.of();
  }

  /** Whether this state could open the output. */
  default boolean suits(Manifest staged) {
    return true;
  }

  /** Copies to the heap what it still needs of the scratch arena, which may then close. */
  default void leaveScratch() {}

  /** Does ahead, for the committed state, the work of the next two methods. For a job. */
  default Changes catchUp() {
    return Changes.NONE;
  }

  /** The output's positions that this state has deleted and the output has not, ascending. */
  default int[] deletedSince(Manifest staged) {
    return new int[0];
  }

  /** The output's patches that this state has and the output has not. */
  default PatchSet patchedSince(Manifest staged) {
    return PatchSet.EMPTY;
  }

  record OfKeys(List<KeyRun> inputs) implements Rewrite {
    @Override
    public void write(OutputStream out, Arena scratch) throws IOException {
      KeyRuns.merge(inputs, out, scratch);
    }
  }
}
