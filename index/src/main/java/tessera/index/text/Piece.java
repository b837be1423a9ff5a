package tessera.index.text;

import java.util.function.Consumer;

/**
 * A stretch of folded text that holds no word break.
 *
 * @param gap the spaces and punctuation that follow it
 */
record Piece(Kind kind, String text, String gap) {
  enum Kind {
    /** Letters and digits, with any apostrophes and decimal points that lie between them. */
    WORD,
    /** A run in a script that does not mark where its words end, such as Japanese. */
    UNSPACED,
    EMOJI
  }

  /** What a listing must have for this piece of a query. */
  void queryWords(Consumer<String> words) {
    switch (kind) {
      case WORD -> {
        String owner = isPossessive() ? text.substring(0, text.length() - 2) : text;
        words.accept(Plurals.fold(owner.replace("'", "")));
      }
      case UNSPACED -> grams(Math.min(2, text.codePointCount(0, text.length())), words);
      case EMOJI -> words.accept(text);
    }
  }

  boolean isPossessive() {
    return text.length() > 2 && text.endsWith("'s");
  }

  /** Every run of so many characters. */
  void grams(int size, Consumer<String> words) {
    int[] characters = text.codePoints().toArray();
    for (int i = 0; i + size <= characters.length; i++) {
      words.accept(new String(characters, i, size));
    }
  }
}
