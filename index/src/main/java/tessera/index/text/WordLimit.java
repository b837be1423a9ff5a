package tessera.index.text;

import java.util.HashSet;
import java.util.Set;
import java.util.function.Consumer;

/**
 * Bounds the words of one text under version 3. Most rules give a few words for each piece, and
 * those are always stored. But the spellings of a table of numbers multiply, as do the cuts of a
 * long German word. Such <i>extra</i> words are given only while the text's allowance lasts. After
 * that a number has just its own plain spellings, joined to no neighbour.
 *
 * <p>It counts about the bytes of heap that a word takes while its segment is built. These numbers
 * decide the stored words, so they are part of the version.
 */
final class WordLimit {
  private static final int PER_BYTE = 15;

  /** A title may be all one size or one compound, so the start of a text has more. */
  private static final int PER_EARLY_BYTE = 215;

  private static final int EARLY_BYTES = 10_000;

  private static final int WORD_COST = 73;
  private static final int CHAR_COST = 3;

  /** A repeat takes no heap, but time. */
  private static final int REPEAT_COST = 8;

  private static final int MAX_RECENT = 4_096;

  private final Set<String> recent = new HashSet<>();
  private final boolean passesRepeats;
  private long left;

  /**
   * @param passesRepeats for highlights, which need every place of a word
   */
  WordLimit(int textBytes, boolean passesRepeats) {
    this.passesRepeats = passesRepeats;
    left = (long) PER_BYTE * textBytes + (long) PER_EARLY_BYTE * Math.min(textBytes, EARLY_BYTES);
  }

  boolean lasts() {
    return left > 0;
  }

  /** Passes on every word, but few repeats. */
  Consumer<String> always(Consumer<String> words) {
    return word -> {
      if (isNew(word) || passesRepeats) {
        words.accept(word);
      }
    };
  }

  /** The same, while it {@link #lasts}. */
  Consumer<String> extra(Consumer<String> words) {
    return word -> {
      if (lasts() && isNew(word)) {
        left -= WORD_COST + (long) CHAR_COST * word.length();
        words.accept(word);
      } else {
        if (passesRepeats && (lasts() || recent.contains(word))) {
          words.accept(word);
        }
        left -= REPEAT_COST;
      }
    };
  }

  private boolean isNew(String word) {
    if (recent.size() == MAX_RECENT) {
      recent.clear();
    }
    return recent.add(word);
  }
}
