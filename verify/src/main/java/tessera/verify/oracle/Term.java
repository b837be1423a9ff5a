package tessera.verify.oracle;

import java.util.Arrays;
import java.util.BitSet;
import java.util.List;

/**
 * A word, or one value of a keyword field. There is one instance of each, so identity is equality.
 *
 * <p>It remembers every listing that ever had it. That only narrows where a search looks: whether a
 * listing matches is decided from the listing alone.
 */
final class Term {
  private int[] holders = new int[1];
  private int holderCount;

  void addHolder(int listingNumber) {
    if (holderCount == holders.length) {
      holders = Arrays.copyOf(holders, holderCount + holderCount / 2 + 1);
    }
    holders[holderCount++] = listingNumber;
  }

  /** The same, beside other threads that do this. */
  synchronized void addShared(int listingNumber) {
    addHolder(listingNumber);
  }

  /** The numbers of the listings that ever had any of these. */
  static BitSet holdersOfAny(List<Term> terms) {
    BitSet listingNumbers = new BitSet();
    for (Term term : terms) {
      for (int i = 0; i < term.holderCount; i++) {
        listingNumbers.set(term.holders[i]);
      }
    }
    return listingNumbers;
  }
}
