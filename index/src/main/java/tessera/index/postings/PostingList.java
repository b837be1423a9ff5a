package tessera.index.postings;

import java.lang.foreign.Arena;
import java.lang.foreign.MemorySegment;
import java.lang.foreign.ValueLayout;
import org.jspecify.annotations.Nullable;
import tessera.index.io.OffHeapInts;

/**
 * One term's postings on their way into a segment, off the heap. A <i>posting</i> is a doc times
 * two, plus one if the term is a word in a headline field there.
 */
public final class PostingList {
  private static final int STRIDE = 4;

  private final OffHeapInts postings;
  private int size;

  public PostingList(int capacity, Arena scratch) {
    postings = OffHeapInts.allocate(capacity, scratch);
  }

  public static int posting(int doc, int headlineBit) {
    return (doc << 1) | headlineBit;
  }

  public static int docOf(int posting) {
    return posting >>> 1;
  }

  public static int headlineBitOf(int posting) {
    return posting & 1;
  }

  /** As {@link Postings#orWords}, for one posting, which may lie outside the words. */
  public static void setBits(
      int posting,
      int firstWord,
      int count,
      long @Nullable [] words,
      long @Nullable [] inHeadline) {
    int doc = docOf(posting);
    int word = (doc >>> 6) - firstWord;
    if (word >= 0 && word < count) {
      if (words != null) {
        words[word] |= 1L << doc;
      }
      if (inHeadline != null) {
        inHeadline[word] |= (long) headlineBitOf(posting) << doc;
      }
    }
  }

  public int size() {
    return size;
  }

  public int get(int index) {
    return postings.get(index);
  }

  public int doc(int index) {
    return docOf(get(index));
  }

  /** How many of its ascending docs are below one, given that so many are. */
  int countBelow(long doc, int known) {
    int count = known;
    while (count + STRIDE <= size && doc(count + STRIDE - 1) < doc) {
      count += STRIDE;
    }
    while (count < size && doc(count) < doc) {
      count++;
    }
    return count;
  }

  void addAll(int[] more, int count) {
    MemorySegment.copy(
        more, 0, postings.memory(), ValueLayout.JAVA_INT, (long) size * Integer.BYTES, count);
    size += count;
  }

  public void clear() {
    size = 0;
  }

  /** Adds so many places, which must then be {@linkplain #set set}, and returns the first. */
  public int extend(int count) {
    size += count;
    return size - count;
  }

  public void set(int index, int posting) {
    postings.set(index, posting);
  }

  public void add(int posting) {
    postings.set(size++, posting);
  }
}
