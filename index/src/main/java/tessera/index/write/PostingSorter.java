package tessera.index.write;

import java.lang.foreign.Arena;
import java.util.Arrays;
import tessera.index.io.OffHeapLongs;
import tessera.index.postings.PostingList;

/**
 * Sorts the postings of one term after another, which are distinct. Unlike a merge of runs, its
 * cost does not grow with the number of inputs.
 *
 * <p>Many postings set their bits in a bitmap, which is then read back. A second bitmap says which
 * of its words are in use. Few postings would not repay the scan even of that, and are sorted in an
 * array.
 */
final class PostingSorter {
  private static final int WORD_SHIFT = 6;

  /** So many are placed by counting those below each, which has no branch to mispredict. */
  private static final int MAX_COUNTED = 16;

  private static final int MAX_FEW = 4096;

  // Both are clear between sorts.
  private final OffHeapLongs bits;
  private final OffHeapLongs wordsInUse;

  private final int summaryWords;
  private final int[] few;
  private int fewCount;
  private boolean many;

  PostingSorter(int segmentSize, Arena scratch) {
    int lastWord = PostingList.posting(segmentSize - 1, 1) >>> WORD_SHIFT;
    summaryWords = (lastWord >>> WORD_SHIFT) + 1;
    bits = OffHeapLongs.allocate(lastWord + 1L, scratch);
    wordsInUse = OffHeapLongs.allocate(summaryWords, scratch);
    few = new int[Math.clamp(summaryWords / 4, MAX_COUNTED, MAX_FEW)];
  }

  /** Adds a range of an array, less those that are negative. It may overwrite the range. */
  void add(int[] postings, int from, int to) {
    if (fewCount + to - from <= few.length) {
      fewCount = copyLive(postings, from, to, few, fewCount);
    } else {
      many = true;
      mark(postings, from, copyLive(postings, from, to, postings, from));
    }
  }

  /** Moves all that has been added to the end of a list, in order. */
  void drainTo(PostingList list) {
    if (many) {
      mark(few, 0, fewCount);
      for (int word = 0; word < summaryWords; word++) {
        drainWords(word, list);
      }
    } else if (fewCount <= MAX_COUNTED) {
      placeByCounting(list);
    } else {
      Arrays.sort(few, 0, fewCount);
      for (int i = 0; i < fewCount; i++) {
        list.add(few[i]);
      }
    }
    many = false;
    fewCount = 0;
  }

  /** Returns the end of the copy. */
  private static int copyLive(int[] postings, int from, int to, int[] target, int at) {
    int end = at;
    for (int i = from; i < to; i++) {
      int posting = postings[i];
      target[end] = posting;
      end += ~posting >>> (Integer.SIZE - 1);
    }
    return end;
  }

  private void mark(int[] postings, int from, int to) {
    for (int i = from; i < to; i++) {
      bits.setBit(postings[i]);
      wordsInUse.setBit(postings[i] >>> WORD_SHIFT);
    }
  }

  private void drainWords(int summaryWord, PostingList list) {
    for (long inUse = wordsInUse.get(summaryWord); inUse != 0; inUse &= inUse - 1) {
      int word = (summaryWord << WORD_SHIFT) | Long.numberOfTrailingZeros(inUse);
      long left = bits.get(word);
      bits.set(word, 0);
      do {
        list.add((word << WORD_SHIFT) | Long.numberOfTrailingZeros(left));
        left &= left - 1;
      } while (left != 0);
    }
    wordsInUse.set(summaryWord, 0);
  }

  private void placeByCounting(PostingList list) {
    int first = list.extend(fewCount);
    for (int i = 0; i < fewCount; i++) {
      int below = 0;
      for (int other = 0; other < fewCount; other++) {
        below += (few[other] - few[i]) >>> (Integer.SIZE - 1);
      }
      list.set(first + below, few[i]);
    }
  }
}
