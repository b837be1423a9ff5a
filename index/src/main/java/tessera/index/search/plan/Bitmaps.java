package tessera.index.search.plan;

import java.util.Arrays;
import java.util.List;
import tessera.index.postings.Postings;

/**
 * The docs in all of several dense lists, found 64 at a time.
 *
 * @param lists rarest first
 * @param inHeadline those of the lists whose word must be in a headline field
 */
record Bitmaps(List<Postings> lists, List<Postings> inHeadline, int segmentSize) implements Clause {
  private static final int MAX_STEPS = 8;

  @Override
  public int size() {
    return lists.getFirst().size();
  }

  @Override
  public int read(int from, int to, int want, DocBatch batch) {
    long[] bits = batch.bits;
    int wanted = Math.clamp((long) want * segmentSize / size() / Long.SIZE, 1, bits.length);
    int next = from;
    batch.count = 0;
    // Common words may have few docs in common, and a step has a cost of its own.
    for (int step = 0; step < MAX_STEPS && next < to && 2 * batch.count < want; step++) {
      int firstWord = next >>> 6;
      int end = (int) Math.min(to, (long) (firstWord + wanted) << 6);
      int wordCount = ((end - 1) >>> 6) - firstWord + 1;
      Arrays.fill(bits, 0, wordCount, -1L);
      bits[0] &= -1L << next;
      bits[wordCount - 1] &= -1L >>> -end;
      for (Postings list : inHeadline) {
        list.andHeadlineWords(firstWord, bits, wordCount);
      }
      for (Postings list : lists) {
        if (!inHeadline.contains(list)) {
          list.andWords(firstWord, bits, wordCount);
        }
      }
      int listed = list(firstWord, wordCount, batch);
      if (listed < wordCount) {
        return (firstWord + listed) << 6;
      }
      next = end;
      wanted = Math.min(bits.length, 2 * wanted);
    }
    return next;
  }

  /** Adds the docs of as many words as surely fit, and returns how many words those are. */
  private static int list(int firstWord, int wordCount, DocBatch batch) {
    int count = batch.count;
    int i = 0;
    for (; i < wordCount && count <= DocBatch.CAPACITY - Long.SIZE; i++) {
      for (long word = batch.bits[i]; word != 0; word &= word - 1) {
        batch.docs[count++] = ((firstWord + i) << 6) + Long.numberOfTrailingZeros(word);
      }
    }
    batch.count = count;
    return i;
  }

  @Override
  public int keep(int[] docs, int count) {
    int kept = count;
    for (Postings list : lists) {
      kept = list.keep(docs, kept);
    }
    for (Postings list : inHeadline) {
      kept = list.keepHeadline(docs, kept);
    }
    return kept;
  }
}
