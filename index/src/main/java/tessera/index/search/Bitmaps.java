package tessera.index.search;

import java.util.Arrays;
import java.util.List;
import tessera.index.segment.Postings;

/**
 * The positions in all of several dense lists, found 64 at a time.
 *
 * @param lists rarest first
 * @param inHeadline those of the lists whose word must be in a headline field
 */
record Bitmaps(List<Postings> lists, List<Postings> inHeadline, int segmentSize) implements Clause {
  @Override
  public int size() {
    return lists.getFirst().size();
  }

  @Override
  public int read(int from, int to, int want, Batch batch) {
    long[] bits = batch.bits;
    int firstWord = from >>> 6;
    int wanted = Math.clamp((long) want * segmentSize / size() / Long.SIZE, 1, bits.length);
    int end = (int) Math.min(to, (long) (firstWord + wanted) << 6);
    int wordCount = ((end - 1) >>> 6) - firstWord + 1;
    Arrays.fill(bits, 0, wordCount, -1L);
    bits[0] &= -1L << from;
    bits[wordCount - 1] &= -1L >>> -end;
    for (Postings list : lists) {
      list.andWords(firstWord, bits, wordCount);
    }
    for (Postings list : inHeadline) {
      list.andHeadlineWords(firstWord, bits, wordCount);
    }
    int count = 0;
    for (int i = 0; i < wordCount; i++) {
      for (long word = bits[i]; word != 0; word &= word - 1) {
        batch.positions[count++] = ((firstWord + i) << 6) + Long.numberOfTrailingZeros(word);
      }
    }
    batch.count = count;
    return end;
  }

  @Override
  public int keep(int[] positions, int count) {
    int kept = count;
    for (Postings list : lists) {
      kept = list.keep(positions, kept);
    }
    for (Postings list : inHeadline) {
      kept = list.keepHeadline(positions, kept);
    }
    return kept;
  }
}
