package tessera.index.search.fuzzy;

import java.lang.invoke.VarHandle;
import java.util.List;

/** The spellings that some {@link KnownWords} have learnt last, numbered from 0. Any thread. */
final class NewSpellings {
  /** Going through more would take longer than finding a word's typos anew. */
  static final int KEPT = 1 << 13;

  private final String[] spellings = new String[KEPT];

  /** Each one's length, and below it a bit for each of its letters. Letters may share a bit. */
  private final long[] outlines = new long[KEPT];

  // They differ only while a word is being added.
  private volatile long begun;
  private volatile long done;

  /**
   * @param publish lets searches find the word
   */
  synchronized void add(List<String> ofWord, Runnable publish) {
    long next = done;
    begun = next + ofWord.size();
    VarHandle.storeStoreFence(); // A reader must see that the oldest are going.
    for (String spelling : ofWord) {
      spellings[placeOf(next)] = spelling;
      outlines[placeOf(next++)] = outlineOf(spelling);
    }
    publish.run();
    done = next;
  }

  /** It counts every word that the caller could have found before, and only such as it now can. */
  long count() {
    long count = done;
    if (count == begun) {
      return count;
    }
    synchronized (this) {
      return done;
    }
  }

  /** False only if none of those between two counts is within so many edits of a word. */
  boolean mayBeNear(String word, int edits, long from, long to) {
    if (to - from > KEPT) {
      return true;
    }
    int letters = (int) outlineOf(word);
    int first = placeOf(from);
    for (int i = 0, count = (int) Math.max(0, to - from); i < count; i++) {
      long other = outlines[placeOf(first + i)];
      int gap = Math.abs((int) (other >>> Integer.SIZE) - word.length());
      gap = Math.max(gap, Integer.bitCount((int) other & ~letters));
      gap = Math.max(gap, Integer.bitCount(letters & ~(int) other));
      if (gap <= edits && isNear(word, 0, spellings[placeOf(first + i)], 0, edits)) {
        return true;
      }
    }
    VarHandle.acquireFence();
    return begun - from > KEPT;
  }

  /** Compares two words from an index of each on, by the edits of {@link Typos}. */
  private static boolean isNear(String a, int fromA, String b, int fromB, int edits) {
    int i = fromA;
    int j = fromB;
    while (i < a.length() && j < b.length() && a.charAt(i) == b.charAt(j)) {
      i++;
      j++;
    }
    int shorter = Math.min(a.length() - i, b.length() - j);
    if (shorter == 0 || edits == 0) {
      return Math.max(a.length() - i, b.length() - j) <= edits;
    }
    boolean isSwap =
        shorter > 1 && a.charAt(i) == b.charAt(j + 1) && a.charAt(i + 1) == b.charAt(j);
    return isNear(a, i + 1, b, j + 1, edits - 1)
        || isNear(a, i + 1, b, j, edits - 1)
        || isNear(a, i, b, j + 1, edits - 1)
        || (isSwap && isNear(a, i + 2, b, j + 2, edits - 1));
  }

  private static long outlineOf(String word) {
    int letters = 0;
    for (int i = 0; i < word.length(); i++) {
      letters |= 1 << word.charAt(i);
    }
    return ((long) word.length() << Integer.SIZE) | Integer.toUnsignedLong(letters);
  }

  private static int placeOf(long number) {
    return (int) number & (KEPT - 1);
  }
}
