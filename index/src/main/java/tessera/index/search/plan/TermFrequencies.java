package tessera.index.search.plan;

import tessera.index.segment.Derived;
import tessera.index.segment.IndexView;
import tessera.index.terms.Term;

/**
 * Roughly how common the terms of recent searches are, which tells a search what to look up first.
 * It forgets and confuses terms, at no cost but time. Any thread.
 */
final class TermFrequencies {
  private static final Derived.Key<TermFrequencies> KEY = new Derived.Key<>();

  private static final int SLOT_BITS = 16;
  private static final int LEVEL_MASK = 0xFF;
  private static final int LEVELS_PER_DOUBLING_BITS = 2;

  /** A term with a shorter list may as well pass for one that has never been seen. */
  private static final int MIN_SIZE = 16;

  /** Eight bits of a term's hash, and then its level. */
  private final char[] slots = new char[1 << SLOT_BITS];

  private TermFrequencies() {}

  static TermFrequencies of(IndexView view) {
    return view.derived().get(KEY, TermFrequencies::new);
  }

  /** Rises with a term's share of the listings, from 0 to 255. Most unknown terms are rare: 0. */
  int level(Term term) {
    int slot = slots[term.hash() >>> (Integer.SIZE - SLOT_BITS)];
    return slot >>> Byte.SIZE == (term.hash() & 0xFF) ? slot & LEVEL_MASK : 0;
  }

  /** Hears of a term's list in the largest segment. */
  void note(Term term, int size, int segmentSize) {
    // The leading bits of a float are its logarithm.
    int logarithm = Float.floatToRawIntBits((float) size / segmentSize);
    int belowAll = (Float.floatToRawIntBits(1) - logarithm) >>> (23 - LEVELS_PER_DOUBLING_BITS);
    int level = LEVEL_MASK - belowAll;
    // Writing only what is news spares the other threads' caches.
    if (size >= MIN_SIZE && level != level(term)) {
      slots[term.hash() >>> (Integer.SIZE - SLOT_BITS)] =
          (char) ((term.hash() << Byte.SIZE) | level);
    }
  }
}
