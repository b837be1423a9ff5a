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
public final class Lexicon {
  private static final int MAX_POOLED = 32;

  private final int[] postings = new int[MAX_POOLED];
  private final TermDictionary dictionary;
  private final TermDictionary.Cursor cursor;
  private final BytesRefBuilder key = new BytesRefBuilder();
  private final BytesRefBuilder sought = new BytesRefBuilder();
  private boolean ended;

  /** Starts before the first word. */
  public Lexicon(Segment segment) {
    dictionary = segment.dictionary();
    cursor = dictionary.cursor();
    sought.append((byte) Term.WORD);
  }

  /**
   * Moves to the first word that has this start, if there is one and the walk has not passed it.
   * Returns whether it is then on a word with that start.
   */
  public boolean skipToStart(BytesRef start) {
    sought.setLength(Term.KIND_BYTES);
    sought.append(start);
    if (isBeforeSought()) {
      int block = lastBlockUpToSought();
      if (block > cursor.block()) {
        cursor.moveBefore(block);
      }
      do {
        next();
      } while (isBeforeSought());
    }
    return hasSoughtStart();
  }

  /**
   * Takes the lists of all the words with a start, as {@link #skipToStart} finds them. Most are so
   * short that just their members are added to a pool, each as its doc times two, plus one if the
   * word is in a headline field there. This ends the walk.
   */
  public void gather(BytesRef start, IntsRefBuilder pool, Consumer<Postings> longer) {
    for (boolean more = skipToStart(start); more; more = cursor.nextWithStart(sought)) {
      if (!cursor.appendIfInline(pool)) {
        take(cursor.postings(), pool, longer);
      }
    }
    ended = true;
  }

  private void take(Postings list, IntsRefBuilder pool, Consumer<Postings> longer) {
    if (list.size() > MAX_POOLED) {
      longer.accept(list);
    } else {
      int count = list.decodePostings(0, postings);
      for (int i = 0; i < count; i++) {
        pool.append(postings[i]);
      }
    }
  }

  private void next() {
    do {
      ended = !cursor.next();
      if (!ended) {
        cursor.updateKey(key);
      }
    } while (!ended && Term.isStart(key.get()));
  }

  private boolean isBeforeSought() {
    return !ended && key.get().compareTo(sought.get()) < 0;
  }

  private boolean hasSoughtStart() {
    return !ended && StringHelper.startsWith(key.get(), sought.get());
  }

  /** Gallops ahead, since most skips but the first are short. */
  private int lastBlockUpToSought() {
    int low = cursor.block();
    int high = dictionary.blockCount();
    long stride = low < 0 ? high : 1;
    while (high - low > 1) {
      int probe = low + (int) Math.min(stride, (high - low) / 2);
      if (dictionary.startsAtOrBefore(probe, sought.bytes(), sought.length())) {
        low = probe;
        stride = Math.min(4 * stride, high);
      } else {
        high = probe;
      }
    }
    return low;
  }
}
