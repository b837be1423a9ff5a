package tessera.index.listing;

import java.util.List;

/**
 * A batch divided among partitions. Its lines have not been validated.
 *
 * @param shares of the partitions that it has lines for, in their order. A line with a filter is in
 *     all.
 * @param idHashes one for each line that names a listing
 * @param sizeBytes about what it takes of the heap
 * @param conditionalBytes at least the length of its lines with an {@code if} or an {@code add}
 * @param rewrites how many of its patches may have their listings indexed again
 */
public record SplitBatch(
    List<BatchShare> shares,
    int[] idHashes,
    int lineCount,
    long sizeBytes,
    int conditionalBytes,
    int rewrites,
    boolean onlyDeletes) {
  /** Of a batch whose lines were all skipped. */
  public static final SplitBatch EMPTY = new SplitBatch(List.of(), new int[0], 0, 0, 0, 0, false);

  /** Whether a line selects listings by a filter. */
  public boolean hasFilter() {
    return idHashes.length < lineCount;
  }
}
