package tessera.index.text;

import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.function.Consumer;

/**
 * A stretch of folded text that holds no word break.
 *
 * @param start its index in that text
 * @param end its end there, also if its text is a respelling
 * @param gap the spaces and punctuation that follow it
 */
record TextPiece(Kind kind, int start, int end, String text, String gap) {
  enum Kind {
    /** Letters and digits, with any apostrophes and decimal points that lie between them. */
    WORD,
    /** A run in a script that does not mark where its words end, such as Japanese. */
    UNSPACED,
    /** From version 3 on, such a run in which some letter has a vowel or a tone as a mark. */
    MARKED,
    EMOJI
  }

  /** No letter has more, and a word's length has a limit. */
  private static final int MAX_MARKS = 8;

  private static final String LINKS = "-./&+'";

  /** The French and Italian articles and prepositions that lose their vowel. */
  static final Set<String> ELIDED =
      Set.of("l", "d", "qu", "un", "all", "dall", "dell", "nell", "sull");

  TextPiece(Kind kind, int start, String text, String gap) {
    this(kind, start, start + text.length(), text, gap);
  }

  /** The words of a query's run of an unspaced script, given its {@link #characters}. */
  static List<String> pairsOf(List<String> characters) {
    if (characters.size() < 2) {
      return new ArrayList<>(characters);
    }
    List<String> pairs = new ArrayList<>(characters.size());
    for (int i = 1; i < characters.size(); i++) {
      pairs.add(characters.get(i - 1) + characters.get(i));
    }
    return pairs;
  }

  /** What a listing must have for this piece of a query. */
  void queryWords(Consumer<String> words) {
    switch (kind) {
      case WORD -> {
        String owner = isPossessive() ? text.substring(0, text.length() - 2) : text;
        words.accept(Plurals.fold(owner.replace("'", "")));
      }
      case UNSPACED, MARKED -> pairsOf(characters()).forEach(words);
      case EMOJI -> words.accept(text);
    }
  }

  boolean isUnspaced() {
    return kind == Kind.UNSPACED || kind == Kind.MARKED;
  }

  /** In a {@link Kind#MARKED} run, a letter and its marks are one. */
  List<String> characters() {
    List<String> characters = new ArrayList<>(text.length());
    for (int from = 0, to; from < text.length(); from = to) {
      to = text.offsetByCodePoints(from, 1);
      while (kind == Kind.MARKED
          && to < text.length()
          && to - from <= MAX_MARKS
          && WordSplitter.isUnspacedMark(text.charAt(to))) {
        to++;
      }
      characters.add(text.substring(from, to));
    }
    return characters;
  }

  /** Its text without apostrophes. */
  String typed() {
    return text.replace("'", "");
  }

  /** The "olive" of "d'olive". */
  Optional<String> withoutElision() {
    int apostrophe = text.indexOf('\'');
    return apostrophe > 0
            && apostrophe < text.length() - 2
            && ELIDED.contains(text.substring(0, apostrophe))
        ? Optional.of(text.substring(apostrophe + 1).replace("'", ""))
        : Optional.empty();
  }

  /** This and the next as one word. */
  TextPiece joined(String link, TextPiece next) {
    return new TextPiece(Kind.WORD, start, text + link + next.text, next.gap);
  }

  boolean isPossessive() {
    return text.length() > 2 && text.endsWith("'s");
  }

  /** Whether just one mark, such as a hyphen, lies between it and the next. */
  boolean isLinked() {
    return gap.length() == 1 && LINKS.contains(gap);
  }

  boolean hasInchMark() {
    return endsWithDigit() && (gap.startsWith("\"") || gap.startsWith("''"));
  }

  /** Its end, or that of its mark for inches. */
  int endWithInchMark() {
    return end + (!hasInchMark() ? 0 : gap.startsWith("\"") ? 1 : 2);
  }

  boolean startsWithDigit() {
    return Ascii.isDigitAt(text, 0);
  }

  boolean endsWithDigit() {
    return Ascii.isDigitAt(text, text.length() - 1);
  }
}
