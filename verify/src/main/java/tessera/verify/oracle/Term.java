package tessera.verify.oracle;

import java.util.Arrays;
import java.util.BitSet;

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

  int holderCount() {
    return holderCount;
  }

  void markHolders(BitSet listingNumbers) {
    for (int i = 0; i < holderCount; i++) {
      listingNumbers.set(holders[i]);
    }
  }
}
