package tessera.index.terms;

import java.util.function.IntPredicate;

/**
 * Narrows a term's hash to the few blocks of the dictionary that may hold it. A hash is never taken
 * for the term: only the block's own keys say whether it is there.
 */
public sealed interface TermIndex permits FlatTermIndex, LegacyTermIndex {
  int NONE = -1;

  /** So many keys have such a hash that the term must be sought by its order. */
  int CROWDED = -2;

  /** Where a look-up reads first. */
  long homeOffset(int hash);

  /** {@link #NONE} if the term is surely absent. Otherwise a block, nearly always its own. */
  int likelyBlock(int hash);

  /**
   * The first of the term's possible blocks to pass a test; or {@link #NONE} or {@link #CROWDED}.
   */
  int firstBlock(int hash, IntPredicate test);
}
