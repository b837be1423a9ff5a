package tessera.index.search.plan;

import java.util.List;
import java.util.function.IntPredicate;

/** A test that is put to a whole batch of one segment's docs, which may be in any order. */
@FunctionalInterface
public interface DocFilter {
  DocFilter ALL = (_, count) -> count;

  /** Moves the docs that pass to the front, in their order, and returns how many they are. */
  int keep(int[] docs, int count);

  /**
   * Loads the cache lines that {@link #keep} will read for a few docs, so that the misses of many
   * segments overlap. Link 0 is what a doc leads to directly, and link 1 what is found through
   * that.
   *
   * @return a sum to {@link tessera.index.io.PrefetchBatch#keep}
   */
  default int load(int[] docs, int count, int link) {
    return 0;
  }

  static DocFilter where(IntPredicate passes) {
    return (docs, count) -> {
      int kept = 0;
      for (int i = 0; i < count; i++) {
        if (passes.test(docs[i])) {
          docs[kept++] = docs[i];
        }
      }
      return kept;
    };
  }

  /** Keeps what passes them all. */
  static int keepAll(List<? extends DocFilter> filters, int[] docs, int count) {
    int kept = count;
    for (int i = 0; i < filters.size() && kept > 0; i++) {
      kept = filters.get(i).keep(docs, kept);
    }
    return kept;
  }
}
