package tessera.index.search;

import java.util.List;
import java.util.function.IntPredicate;

/** A test that is put to a whole batch of one segment's positions, which may be in any order. */
@FunctionalInterface
interface Sieve {
  Sieve ALL = (_, count) -> count;

  /** Moves the positions that pass to the front, in their order, and returns how many they are. */
  int keep(int[] positions, int count);

  static Sieve where(IntPredicate passes) {
    return (positions, count) -> {
      int kept = 0;
      for (int i = 0; i < count; i++) {
        if (passes.test(positions[i])) {
          positions[kept++] = positions[i];
        }
      }
      return kept;
    };
  }

  /** Keeps what passes them all. */
  static int keepAll(List<? extends Sieve> sieves, int[] positions, int count) {
    int kept = count;
    for (int i = 0; i < sieves.size() && kept > 0; i++) {
      kept = sieves.get(i).keep(positions, kept);
    }
    return kept;
  }
}
