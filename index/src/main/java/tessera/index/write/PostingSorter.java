package tessera.index.write;

import java.lang.foreign.Arena;
import tessera.index.io.Longs;
import tessera.index.io.Packed;
import tessera.index.postings.PostingList;

/**
 * Sorts distinct postings by setting their bits and reading those back. Above that bitmap is one
 * with a bit for each of its words, and so on up to a single word, so the cost follows the number
 * of postings. Unlike a merge of runs, it does not grow with the number of inputs.
 */
final class PostingSorter {
  private static final int WORD_SHIFT = 6;

  /** From the postings' own bits up. All are clear between sorts. */
  private final Longs[] levels;

  PostingSorter(int segmentSize, Arena scratch) {
    int last = PostingList.posting(segmentSize - 1, 1);
    levels = new Longs[Math.ceilDiv(Packed.widthFor(last), WORD_SHIFT)];
    for (int level = 0; level < levels.length; level++) {
      last >>>= WORD_SHIFT;
      levels[level] = Longs.allocate(last + 1L, scratch);
    }
  }

  void sort(PostingList list) {
    int size = list.size();
    for (int level = 0; level < levels.length; level++) {
      Longs bits = levels[level];
      for (int i = 0; i < size; i++) {
        bits.setBit(list.get(i) >>> (WORD_SHIFT * level));
      }
    }
    list.clear();
    drain(levels.length - 1, 0, list);
  }

  private void drain(int level, int word, PostingList to) {
    long bits = levels[level].get(word);
    levels[level].set(word, 0);
    for (; bits != 0; bits &= bits - 1) {
      int index = (word << WORD_SHIFT) | Long.numberOfTrailingZeros(bits);
      if (level == 0) {
        to.add(index);
      } else {
        drain(level - 1, index, to);
      }
    }
  }
}
