package tessera.store.changes;

import java.util.List;
import tessera.store.file.Extent;
import tessera.store.part.Part;
import tessera.store.part.StoredPart;

/**
 * Changed ids in order, each with the last seq of the commit that last changed it. Opening one
 * reads nothing. {@link IdRunWriter} gives the format.
 *
 * @param lastSeq the newest of those seqs. The bytes count back from it, since a builder makes them
 *     before its round has seqs.
 */
public record IdRun(Part part, Extent extent, long lastSeq) implements StoredPart {
  /** That of the run which merges these. */
  public static long lastSeqOf(List<IdRun> runs) {
    return runs.stream().mapToLong(IdRun::lastSeq).max().orElseThrow();
  }
}
