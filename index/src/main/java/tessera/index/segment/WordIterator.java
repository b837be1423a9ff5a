package tessera.index.segment;

import java.util.function.Consumer;
import org.apache.lucene.util.BytesRef;
import org.apache.lucene.util.BytesRefBuilder;
import org.apache.lucene.util.IntsRefBuilder;
import org.apache.lucene.util.StringHelper;
import tessera.index.postings.Postings;
import tessera.index.terms.Term;
import tessera.index.terms.TermDictionary;

/** A walk through one segment's words, in order of their UTF-8. One thread uses it. */
public final class WordIterator {
  public static final int NO_BLOCK = -1;

  /** Sorts after all text that could follow a start. */
  private static final byte PAST_ALL_TEXT = (byte) 0xF8;

  private final TermDictionary dictionary;
  private final TermDictionary.Cursor cursor;
  private final BytesRefBuilder key = new BytesRefBuilder();
  private final BytesRefBuilder sought = new BytesRefBuilder();
  private boolean ended;

  public WordIterator(Segment segment) {
    dictionary = segment.dictionary();
    cursor = dictionary.cursor();
    sought.append((byte) Term.WORD);
  }

  /** Moves to the first word that has this start, and returns whether there is one. */
  public boolean seekStart(BytesRef start) {
    return seekStart(start, NO_BLOCK);
  }

  private boolean seekStart(BytesRef start, int blockBefore) {
    sought.setLength(Term.KIND_BYTES);
    sought.append(start);
    int stride = blockBefore == NO_BLOCK ? dictionary.blockCount() : 1;
    cursor.moveBefore(Math.max(0, lastBlockUpToSought(blockBefore, stride)));
    stepToSought();
    return hasSoughtStart();
  }

  /**
   * The letters that follow the start just found, each as the bit {@code 1L << letter}. In UTF-8
   * those six bits end a letter's last byte.
   */
  public long nextLetters() {
    int length = sought.length();
    long letters = 0;
    if (key.length() == length) {
      next();
    }
    while (hasSoughtStart()) {
      int lead = key.byteAt(length);
      int letterBytes = lead >= 0 ? 1 : Integer.numberOfLeadingZeros(~lead << 24);
      letters |= 1L << key.byteAt(length + letterBytes - 1);
      sought.append(key.bytes(), length, letterBytes);
      sought.append(PAST_ALL_TEXT);
      int block = lastBlockUpToSought(cursor.block(), 1);
      if (block > cursor.block()) {
        cursor.moveBefore(block);
      }
      stepToSought();
      sought.setLength(length);
    }
    return letters;
  }

  /**
   * Takes the lists of all the words with a start, and returns how many they are. Most are so short
   * that just their {@linkplain tessera.index.postings.PostingList postings} are added to a pool.
   *
   * @param blockBefore one that starts before those words do, or {@link #NO_BLOCK}
   */
  public int gather(
      BytesRef start, int blockBefore, IntsRefBuilder pool, Consumer<Postings> longer) {
    int count = 0;
    for (boolean more = seekStart(start, blockBefore); more; more = cursor.nextWithStart(sought)) {
      count++;
      if (!cursor.appendIfInline(pool) && !cursor.isStart()) {
        longer.accept(cursor.postings());
      }
    }
    return count;
  }

  /** Takes the lists of the words that have a start and no digit. */
  public void gatherWithoutDigits(BytesRef start, Consumer<Postings> lists) {
    for (boolean more = seekStart(start); more; more = hasSoughtStart()) {
      if (!hasDigit()) {
        lists.accept(cursor.postings());
      }
      next();
    }
  }

  private boolean hasDigit() {
    for (int i = Term.KIND_BYTES; i < key.length(); i++) {
      if (key.byteAt(i) >= '0' && key.byteAt(i) <= '9') {
        return true;
      }
    }
    return false;
  }

  private void stepToSought() {
    do {
      next();
    } while (!ended && key.get().compareTo(sought.get()) < 0);
  }

  private void next() {
    do {
      ended = !cursor.next();
      if (!ended) {
        cursor.updateKey(key);
      }
    } while (!ended && cursor.isStart());
  }

  private boolean hasSoughtStart() {
    return !ended && StringHelper.startsWith(key.get(), sought.get());
  }

  /** Gallops ahead from a block that starts before the sought key, and then bisects. */
  private int lastBlockUpToSought(int from, int firstStride) {
    int low = from;
    int high = dictionary.blockCount();
    long stride = firstStride;
    while (high - low > 1) {
      int probe = low + (int) Math.min(stride, (high - low) / 2);
      if (dictionary.startsAtOrBefore(probe, sought.bytes(), sought.length())) {
        low = probe;
        stride = Math.min(2 * stride, high);
      } else {
        high = probe;
      }
    }
    return low;
  }
}
