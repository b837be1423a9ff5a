package tessera.index.search;

/**
 * An automaton that accepts what is within one or two edits of a word. An edit adds, drops or
 * changes a letter, or swaps two neighbours. It runs on bit sets, so there is nothing to compile.
 */
final class Edits {
  /** A state has a bit for each length that can have been matched, from 0. */
  static final int MAX_LETTERS = Long.SIZE - 1;

  /**
   * Bit i says that the text so far is that many edits, or fewer, from the word's first i letters.
   * In the last two, it says that one more letter would make it so by finishing a swap.
   */
  record State(long twoLeft, long oneLeft, long noneLeft, long swapOneLeft, long swapNoneLeft) {
    boolean isDead() {
      return noneLeft == 0;
    }

    /** Whether any letter at all may come next. */
    boolean hasEditLeft() {
      return oneLeft != 0;
    }
  }

  private final int[] letters;
  private final long[] placesOfAscii = new long[0x80];
  private final long all;
  private final State start;

  Edits(String word, int edits) {
    letters = word.codePoints().toArray();
    all = -1L >>> (MAX_LETTERS - letters.length);
    start = edits == 1 ? new State(0, 0b1, 0b11, 0, 0) : new State(0b1, 0b11, 0b111, 0, 0);
    for (int i = 0; i < letters.length; i++) {
      if (letters[i] < placesOfAscii.length) {
        placesOfAscii[letters[i]] |= 2L << i;
      }
    }
  }

  State start() {
    return start;
  }

  /** Bit i + 1 for each i at which the word has this letter. */
  long placesOf(int letter) {
    if (letter < placesOfAscii.length) {
      return placesOfAscii[letter];
    }
    long places = 0;
    for (int i = 0; i < letters.length; i++) {
      places |= letters[i] == letter ? 2L << i : 0;
    }
    return places;
  }

  /** The state after a letter that stands at these places in the word. */
  State step(State from, long places) {
    long two = (from.twoLeft << 1) & places;
    long one = matched(from.oneLeft, from.swapOneLeft, places) | edited(from.twoLeft, two);
    long none = matched(from.noneLeft, from.swapNoneLeft, places) | edited(from.oneLeft, one);
    return new State(two, one, none, (from.twoLeft << 2) & places, (from.oneLeft << 2) & places);
  }

  /** The places of the letters that keep alive a state with no edit left. */
  long expected(State state) {
    return ((state.noneLeft << 1) | (state.swapNoneLeft >>> 1)) & all;
  }

  int letterAt(int place) {
    return letters[place - 1];
  }

  boolean accepts(State state) {
    return (state.noneLeft >>> letters.length) != 0;
  }

  boolean accepts(State from, String rest) {
    State state = from;
    for (int at = 0; at < rest.length() && !state.isDead(); ) {
      int letter = rest.codePointAt(at);
      at += Character.charCount(letter);
      state = step(state, placesOf(letter));
    }
    return accepts(state);
  }

  private static long matched(long before, long swapping, long places) {
    return ((before << 1) & places) | (swapping & (places << 1));
  }

  /** The letter is one too many, or wrong, or is followed by a missing one. */
  private long edited(long before, long after) {
    return (before | (before << 1) | (after << 1)) & all;
  }
}
