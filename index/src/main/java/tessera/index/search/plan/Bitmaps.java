package tessera.index.search.plan;

import java.util.Arrays;
import java.util.List;
import tessera.index.SearchContext;
import tessera.index.postings.Postings;

/**
 * The docs that pass several tests, each of which takes 64 docs at a time.
 *
 * @param lists dense lists that have every member, rarest first; perhaps none
 * @param inHeadline those of the lists whose word must be in a headline field
 * @param masks the other tests
 */
record Bitmaps(List<Postings> lists, List<Postings> inHeadline, List<Mask> masks, int segmentSize)
    implements Clause {

  private static final int MAX_STEPS = 8;

  @Override
  public int size() {
    return lists.isEmpty() ? segmentSize : lists.getFirst().size();
  }

  @Override
  public int read(int from, int to, int want, DocBatch batch) {
    int wanted = Math.clamp((long) want * segmentSize / size() / Long.SIZE, 1, batch.bits.length);
    int next = from;
    batch.count = 0;
    // Common words may have few docs in common, and a step has a cost of its own.
    for (int step = 0; step < MAX_STEPS && next < to && 2 * batch.count < want; step++) {
      int firstWord = next >>> 6;
      int end = (int) Math.min(to, (long) (firstWord + wanted) << 6);
      int wordCount = intersect(next, end, batch.bits);
      int listed = batch.addBits(batch.bits, firstWord, wordCount);
      if (listed < wordCount) {
        return (firstWord + listed) << 6;
      }
      next = end;
      wanted = Math.min(batch.bits.length, 2 * wanted);
    }
    return next;
  }

  /** The members of a range, or any number past the budget if there are more than that. */
  long count(int from, int to, long budget, DocBatch batch, SearchContext context) {
    long[] bits = batch.bits;
    long words = Math.min(budget, segmentSize) * segmentSize / size() / Long.SIZE;
    int wanted = Math.clamp(2 * words, 1, bits.length);
    long count = 0;
    for (int next = from; next < to && count <= budget; ) {
      context.check();
      int end = (int) Math.min(to, (long) ((next >>> 6) + wanted) << 6);
      count += countBits(bits, intersect(next, end, bits));
      next = end;
      wanted = Math.min(bits.length, 2 * wanted);
    }
    return count;
  }

  @Override
  public int keep(int[] docs, int count) {
    int kept = count;
    for (int i = 0; i < lists.size(); i++) {
      Postings list = lists.get(i);
      kept = inHeadline.contains(list) ? list.keepHeadline(docs, kept) : list.keep(docs, kept);
    }
    return DocFilter.keepAll(masks, docs, kept);
  }

  @Override
  public int load(int[] docs, int count, int link) {
    int sum = 0;
    for (int i = 0; i < lists.size(); i++) {
      sum += lists.get(i).load(docs, count, link, false);
    }
    for (int i = 0; i < masks.size(); i++) {
      sum += masks.get(i).load(docs, count, link);
    }
    return sum;
  }

  @Override
  public int loadStart(int from, int link) {
    int sum = 0;
    for (int i = 0; i < lists.size(); i++) {
      sum += lists.get(i).loadFrom(from, link);
    }
    return sum;
  }

  /** Leaves the members of a range as bits, from the word of its start on. Returns the words. */
  private int intersect(int from, int to, long[] bits) {
    int firstWord = from >>> 6;
    int wordCount = ((to - 1) >>> 6) - firstWord + 1;
    Arrays.fill(bits, 0, wordCount, -1L);
    bits[0] &= -1L << from;
    bits[wordCount - 1] &= -1L >>> -to;
    for (int i = 0; i < lists.size(); i++) {
      if (inHeadline.contains(lists.get(i))) {
        lists.get(i).andHeadlineWords(firstWord, bits, wordCount);
      } else {
        lists.get(i).andWords(firstWord, bits, wordCount);
      }
    }
    for (int i = 0; i < masks.size(); i++) {
      masks.get(i).andWords(firstWord, bits, wordCount);
    }
    return wordCount;
  }

  private static int countBits(long[] bits, int wordCount) {
    int count = 0;
    for (int i = 0; i < wordCount; i++) {
      count += Long.bitCount(bits[i]);
    }
    return count;
  }
}
