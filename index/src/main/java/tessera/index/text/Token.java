package tessera.index.text;

import static tessera.index.text.Presence.ABSENT;
import static tessera.index.text.Presence.CERTAIN;
import static tessera.index.text.Presence.GUESSED;
import static tessera.index.text.Presence.LIKELY;

/**
 * One of a text's {@link Tokens}.
 *
 * @param text folded, with its plural and without apostrophes
 * @param seam what parts it from the token before
 */
record Token(String text, Kind kind, Seam seam, Signs signs) {
  enum Kind {
    LETTERS,
    /** Letters that ended in 's. */
    POSSESSIVE,
    NUMBER,
    /** One character of a script without spaces, with its marks. */
    UNSPACED,
    EMOJI,
    /** The mark for inches or feet. */
    UNIT_MARK,
    /** The end of C++, C# or S24+. */
    SIGN
  }

  enum Seam {
    /** Also nothing, where a word need not end in a space. */
    SPACE(CERTAIN, CERTAIN),
    PUNCTUATION(CERTAIN, CERTAIN),
    /** The space between a whole number and a fraction, or between its thousands. */
    IN_NUMBER(LIKELY, LIKELY),
    /** A dash or an &amp; between spaces there, which as often follows the size of a pack. */
    BEFORE_FRACTION(LIKELY, LIKELY),
    /** One mark, as in Wi-Fi. */
    LINK(CERTAIN, CERTAIN),
    /** One that seldom parts two words: H&amp;M, you're, 1-1/2. */
    BOND(GUESSED, GUESSED),
    /** "d'olive" has the word "olive", but hardly the "d" of a vitamin. */
    ELISION(GUESSED, CERTAIN),
    /** A space that was left out: iPhone13, 5mm, 30x40. */
    CLOSED(CERTAIN, CERTAIN),
    /** Between the letters and digits of any other code: A4, 6s. */
    IN_CODE(GUESSED, GUESSED),
    /** The slash of 7/8, which may be two models. */
    FRACTION(GUESSED, GUESSED),
    /** That of 7/8 inch. */
    MEASURED_FRACTION(ABSENT, ABSENT);

    final Presence endOfWord;
    final Presence startOfWord;

    Seam(Presence endOfWord, Presence startOfWord) {
      this.endOfWord = endOfWord;
      this.startOfWord = startOfWord;
    }

    boolean isOneMark() {
      return this == LINK || this == BOND || this == ELISION;
    }

    boolean isNothing() {
      return this == CLOSED || this == IN_CODE;
    }

    boolean isFraction() {
      return this == FRACTION || this == MEASURED_FRACTION;
    }
  }

  /** Beside the word that it links, the hyphen of a bare whole number is that of a code: X-1234. */
  Signs signsAfterItsWord() {
    boolean isCode =
        signs.sign() == NumberSign.HYPHEN
            && seam.isOneMark()
            && signs.after().isEmpty()
            && text.indexOf('.') < 0;
    return isCode ? new Signs(NumberSign.DASH, signs.before(), "") : signs;
  }

  boolean isLetters() {
    return kind == Kind.LETTERS || kind == Kind.POSSESSIVE;
  }

  /** Without its plural or its 's. */
  String singular() {
    return Plurals.fold(kind == Kind.POSSESSIVE ? text.substring(0, text.length() - 1) : text);
  }

  /** No plural changes a first letter, which saves folding most tokens. */
  boolean isSameWordAs(Token other) {
    if (text.charAt(0) != other.text.charAt(0)) {
      return false;
    }
    return kind == Kind.NUMBER
        ? Spellings.withoutSeparators(text).equals(Spellings.withoutSeparators(other.text))
        : text.equals(other.text) || singular().equals(other.singular());
  }
}
