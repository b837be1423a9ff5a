package tessera.index.text;

/**
 * One of the {@link WordGuesses} that an unfinished query is on the way to: "bird bat" to
 * "birdbath", and "rainjack" to "rain jacket". It stands for the query's words from a place on.
 */
public sealed interface HalfTypedGuess {
  int from();

  /** The last two words as the start of one. It completes to no digit, unless it has one. */
  record Joined(int from, String start, boolean needsHeadline) implements HalfTypedGuess {
    public boolean hasDigit() {
      return Ascii.hasDigit(start);
    }
  }

  /** The last word as one word and the start of another. */
  record Split(int from, WordSplit parts) implements HalfTypedGuess {}
}
