package tessera.index.search.plan;

/**
 * Sorts docs of a limited range and drops repeats, by setting their bits. A second bitmap says
 * which words of the first are in use, so the cost follows the docs and not the range.
 */
final class DocWindow {
  static final int SPAN = 1 << 20;

  private final long[] bits = new long[SPAN / Long.SIZE];
  private final long[] inUse = new long[bits.length / Long.SIZE];

  /** Adds a doc, less the window's first. */
  void add(int offset) {
    bits[offset >>> 6] |= 1L << offset;
    inUse[offset >>> 12] |= 1L << (offset >>> 6);
  }

  void add(int[] docs, int count, int first) {
    for (int i = 0; i < count; i++) {
      add(docs[i] - first);
    }
  }

  /**
   * Empties the window into a batch, as far as that has room.
   *
   * @param end no doc at or after this one was added
   * @param horizon those from this one on are dropped
   * @return the first doc that the batch does not speak for
   */
  int drain(int first, int end, int horizon, DocBatch batch) {
    int[] docs = batch.docs;
    int count = 0;
    int next = horizon;
    for (int group = 0; group <= (end - 1 - first) >>> 12; group++) {
      for (long words = inUse[group]; words != 0; words &= words - 1) {
        int index = (group << 6) + Long.numberOfTrailingZeros(words);
        for (long word = bits[index]; word != 0; word &= word - 1) {
          int doc = first + (index << 6) + Long.numberOfTrailingZeros(word);
          if (doc < next && count < docs.length) {
            docs[count++] = doc;
          } else {
            next = Math.min(next, doc);
          }
        }
        bits[index] = 0;
      }
      inUse[group] = 0;
    }
    batch.count = count;
    return next;
  }
}
