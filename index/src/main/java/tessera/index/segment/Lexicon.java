package tessera.index.segment;

import org.apache.lucene.util.BytesRef;
import org.apache.lucene.util.BytesRefBuilder;

/** A walk through one segment's words, in order of their UTF-8. One thread uses it. */
public final class Lexicon {
  private final TermDictionary dictionary;
  private final TermDictionary.Cursor cursor;
  private final BytesRefBuilder key = new BytesRefBuilder();
  private final BytesRefBuilder sought = new BytesRefBuilder();
  private final BytesRef word = new BytesRef();

  /** Starts before the first word. */
  public Lexicon(Segment segment) {
    dictionary = segment.dictionary();
    cursor = dictionary.cursor();
    sought.append((byte) Term.WORD);
  }

  /** Moves to the next word. After false, the walk is over. */
  public boolean next() {
    do {
      if (!cursor.next()) {
        return false;
      }
      cursor.updateKey(key);
    } while (Term.isStart(key.get()));
    return Term.kindOf(key.get()) == Term.WORD;
  }

  /** As {@link #next}, but passes over the words that sort before this text. */
  public boolean skipTo(BytesRef text) {
    sought.setLength(Term.KIND_BYTES);
    sought.append(text);
    int block = lastBlockUpToSought();
    if (block > cursor.block()) {
      cursor.moveBefore(block);
    }
    while (next()) {
      if (key.get().compareTo(sought.get()) >= 0) {
        return true;
      }
    }
    return false;
  }

  /** The current word. The ref is reused. */
  public BytesRef word() {
    word.bytes = key.bytes();
    word.offset = Term.KIND_BYTES;
    word.length = key.length() - Term.KIND_BYTES;
    return word;
  }

  public Postings postings() {
    return cursor.postings();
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
