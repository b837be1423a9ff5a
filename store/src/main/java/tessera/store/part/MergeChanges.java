package tessera.store.part;

import java.util.Arrays;
import java.util.Optional;
import java.util.stream.IntStream;
import tessera.index.updates.PatchSet;

/**
 * Some of what reached a merge's inputs after its file was finished, as changes to its output.
 *
 * @param deleted ascending
 */
public record MergeChanges(int[] deleted, PatchSet patches) {
  public static final MergeChanges NONE = new MergeChanges(new int[0], PatchSet.EMPTY);

  public long sizeBytes() {
    return (long) deleted.length * Integer.BYTES + patches.bytes().length;
  }

  /** These and then those. */
  public MergeChanges then(MergeChanges later) {
    int[] both =
        IntStream.concat(IntStream.of(deleted), IntStream.of(later.deleted)).sorted().toArray();
    return new MergeChanges(both, patches.then(later.patches));
  }

  /** What is left to do after some of these, or nothing if those are not where these start. */
  public Optional<MergeChanges> after(MergeChanges done) {
    int[] rest = new int[deleted.length];
    int left = 0;
    int matched = 0;
    for (int doc : deleted) {
      if (matched < done.deleted.length && done.deleted[matched] == doc) {
        matched++;
      } else {
        rest[left++] = doc;
      }
    }
    int[] restDeleted = Arrays.copyOf(rest, left);
    return matched < done.deleted.length
        ? Optional.empty()
        : patches.after(done.patches).map(later -> new MergeChanges(restDeleted, later));
  }
}
