package tessera.store.changes;

import java.util.Comparator;
import java.util.List;

/**
 * The changes that one state remembers.
 *
 * @param runs by their last seqs, oldest first
 * @param knownAfterSeq they have the id of every listing that a later seq has changed
 */
public record ChangeHistory(List<IdRun> runs, long knownAfterSeq) {
  public ChangeHistory {
    runs =
        runs.isEmpty()
            ? List.of()
            : runs.stream().sorted(Comparator.comparingLong(IdRun::lastSeq)).toList();
  }

  /** That of a state which remembers none up to its own seq. */
  public static ChangeHistory startingAt(long seq) {
    return new ChangeHistory(List.of(), seq);
  }

  /** The oldest runs, as far as the others come to so many bytes without them. */
  public List<IdRun> beyond(long keptBytes) {
    int count = runs.size();
    for (long bytes = 0; count > 0 && bytes < keptBytes; ) {
      bytes += runs.get(--count).part().lengthBytes();
    }
    return runs.subList(0, count);
  }
}
