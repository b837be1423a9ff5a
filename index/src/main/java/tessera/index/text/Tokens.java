package tessera.index.text;

import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;
import tessera.index.text.Token.Kind;
import tessera.index.text.Token.Seam;

/**
 * A text's words in their order, which the index does not keep. They are the pieces from which
 * {@link Analysis} makes the index's words, divided wherever sellers disagree on a space.
 *
 * <p>Listings of every analysis get the newest rules. Segments hold their headlines' tokens, so a
 * change to what {@link #of} gives needs a new {@link HeadlineTokens#VERSION}.
 */
public final class Tokens {
  /** A longer word is cut. */
  public static final int MAX_CHARS = WordSplitter.MAX_WORD_CHARS;

  private static final Pattern UNIT_MARK = Pattern.compile("(\"|''?)| (\"|''?)(?=\\s)");

  /** G and R begin the size of a pipe's thread. */
  private static final Pattern WHOLE = Pattern.compile("(?:[^/]*x|g|r[cp]?)?\\d+");

  /** Folding puts a space before the fraction of 1-½, and French writes 1"1/2. */
  private static final Set<String> GAPS_IN_NUMBER = Set.of("- ", "\"", "''");

  private static final Set<String> GAPS_BEFORE_FRACTION = Set.of(" - ", " & ");

  private static final Pattern FRACTION = Pattern.compile("\\d++/");

  /** It is no whole number before a fraction: a screw may be "#8 1/2". */
  private static final Pattern GAUGE = Pattern.compile("#\\d++(?= )");

  /** Thousands as number formats part them. A plain space may part two numbers: "13 128 GB". */
  private static final Pattern GROUP_SEPARATOR =
      Pattern.compile(
          "[\\u00a0\\u2007\\u2009\\u202f'’](?<=(?<![\\w.,])\\d{1,3}.)(?=\\d{3}(?!\\d))");

  /** White space that folding leaves as it is. */
  private static final String GROUP_MARK = "\f";

  private final List<Token> tokens = new ArrayList<>();
  private Seam seam = Seam.SPACE;
  private Signs signs = Signs.NONE;

  private Tokens() {}

  /**
   * The words of a text that has no HTML, with their plurals. A fraction is one, and so is 1-1/2.
   */
  public static List<String> of(String shown) {
    List<String> words = new ArrayList<>();
    List<Token> all = allOf(shown);
    for (int at = 0; at < all.size(); at++) {
      Token token = all.get(at);
      if (!extendsNumber(all, at, words)
          && token.kind() != Kind.UNIT_MARK
          && token.kind() != Kind.SIGN) {
        words.add(token.text());
      }
    }
    return words;
  }

  /**
   * The same in the singular, and with all the symbols that change what they mean. Those of C++,
   * H&amp;M and -2.50 are part of their word. Those of 65", 50% and &gt;5kg stand beside it.
   */
  public static List<String> withSymbols(String shown) {
    List<String> words = new ArrayList<>();
    List<Token> all = allOf(NumberSign.lowered(shown));
    for (int at = 0; at < all.size(); at++) {
      Token token = all.get(at);
      Signs signs = token.signs();
      if (token.kind() == Kind.SIGN) {
        words.add(words.removeLast() + token.text());
      } else if (token.seam() == Seam.BOND && token.isLetters() && all.get(at - 1).isLetters()) {
        words.add(words.removeLast() + "&" + token.singular());
      } else if (!extendsNumber(all, at, words)) {
        words.addAll(signs.comparison());
        words.add(signs.sign().sureMark() + token.singular());
      }
      words.addAll(signs.unit());
    }
    return words;
  }

  private static List<Token> allOf(String shown) {
    String folded = Analysis.foldByNewestRules(shown);
    return ofFolded(folded.indexOf('#') < 0 ? folded : GAUGE.matcher(folded).replaceAll("$0,"));
  }

  /** Adds a token to the last word if they are parts of a fraction or of a mixed number. */
  private static boolean extendsNumber(List<Token> all, int at, List<String> words) {
    boolean isFraction = all.get(at).seam().isFraction();
    if (!isFraction && !followsWholeNumber(all, at)) {
      return false;
    }
    words.add(words.removeLast() + (isFraction ? "/" : "-") + all.get(at).text());
    return true;
  }

  /** Whether a token is the numerator of a mixed number. */
  private static boolean followsWholeNumber(List<Token> all, int at) {
    Seam seam = all.get(at).seam();
    if ((seam != Seam.IN_NUMBER && seam != Seam.BOND)
        || at + 1 == all.size()
        || !all.get(at + 1).seam().isFraction()) {
      return false;
    }
    Token whole = all.get(all.get(at - 1).kind() == Kind.UNIT_MARK ? at - 2 : at - 1);
    return whole.kind() == Kind.NUMBER
        && (seam == Seam.IN_NUMBER || whole.seam().startOfWord == Presence.CERTAIN);
  }

  /** Those of letters that are surely whole words, as the M of "H&amp;M" is not. */
  static List<String> wholeWordsOf(String shown) {
    List<Token> all = ofFolded(Analysis.foldByNewestRules(shown));
    return IntStream.range(0, all.size())
        .filter(at -> at + 1 == all.size() || all.get(at + 1).seam().endOfWord == Presence.CERTAIN)
        .mapToObj(all::get)
        .filter(token -> token.isLetters() && token.seam().startOfWord == Presence.CERTAIN)
        .map(Token::text)
        .toList();
  }

  /** Call it before folding, which makes all spaces alike. */
  static String withGroupsMarked(String shown) {
    for (int at = 1; at < shown.length(); at++) {
      char c = shown.charAt(at);
      if ((c == '\'' || c >= 0x80) && Ascii.isDigit(shown.charAt(at - 1))) {
        return GROUP_SEPARATOR.matcher(shown).replaceAll(GROUP_MARK);
      }
    }
    return shown;
  }

  static List<Token> ofFolded(String folded) {
    List<TextPiece> pieces = Analysis.piecesByNewestRules(folded);
    Tokens all = new Tokens();
    for (int i = 0; i < pieces.size(); i++) {
      TextPiece piece = pieces.get(i);
      TextPiece next = i + 1 < pieces.size() ? pieces.get(i + 1) : null;
      Signs signs = Signs.of(folded, pieces, i);
      all.signs = signs.ofStart();
      switch (piece.kind()) {
        case UNSPACED, MARKED -> piece.characters().forEach(each -> all.add(each, Kind.UNSPACED));
        case EMOJI -> all.add(piece.text(), Kind.EMOJI);
        case WORD -> {
          if (folded.startsWith("+", piece.start())) {
            all.add("+", Kind.SIGN);
          } else {
            all.divide(piece, next);
          }
        }
      }
      all.endWith(signs.after());
      all.seam = seamOf(all.addUnitMark(piece, next), piece, next);
    }
    return all.tokens;
  }

  private void add(String text, Kind kind) {
    tokens.add(new Token(text, kind, seam, signs));
    signs = Signs.NONE;
    seam = Seam.SPACE;
  }

  private void endWith(String after) {
    if (!after.isEmpty()) {
      Token last = tokens.removeLast();
      Signs all = new Signs(last.signs().sign(), last.signs().before(), after);
      tokens.add(new Token(last.text(), last.kind(), last.seam(), all));
    }
  }

  private void divide(TextPiece piece, @Nullable TextPiece next) {
    String word = piece.text();
    for (int from = 0, to; from < word.length(); from = to) {
      Kind kind = kindAt(word, from);
      to = endOfRun(word, from);
      if (kind == null) {
        seam =
            switch (word.charAt(from)) {
              case '/' ->
                  Symbols.THIRD.isMeasure(piece, next) ? Seam.MEASURED_FRACTION : Seam.FRACTION;
              case '\'' ->
                  piece.withoutElision().isPresent() || endOfRun(word, to) - to > 2
                      ? Seam.ELISION
                      : Seam.BOND;
              default -> Seam.BOND;
            };
      } else {
        String run = word.substring(from, to);
        add(run.replace("'", ""), run.length() > 2 && run.endsWith("'s") ? Kind.POSSESSIVE : kind);
        seam = to < word.length() && lacksSpace(word, from, to) ? Seam.CLOSED : Seam.IN_CODE;
      }
    }
  }

  /** Null for a mark between two tokens. An apostrophe before the last letter is none. */
  private static @Nullable Kind kindAt(String word, int at) {
    return switch (word.charAt(at)) {
      case '+', '#' -> Kind.SIGN;
      case '&', '/' -> null;
      case '\'' -> at == word.length() - 2 ? Kind.LETTERS : null;
      case '.' -> Kind.NUMBER;
      default -> Ascii.isDigitAt(word, at) ? Kind.NUMBER : Kind.LETTERS;
    };
  }

  private static int endOfRun(String word, int from) {
    int to = from;
    while (to < word.length() && kindAt(word, to) == kindAt(word, from)) {
      to++;
    }
    return to;
  }

  /**
   * Whether a run and the next are a name and its number, a number and its unit, or of one size. A
   * unit of one letter is as often a model's, as in Pixel 6a.
   */
  private static boolean lacksSpace(String word, int from, int to) {
    int end = endOfRun(word, to);
    if (!Ascii.isDigitAt(word, from)) {
      return Ascii.isDigitAt(word, to)
          && (from == 0 ? to >= ModelNames.MIN_NAME_LETTERS : word.substring(from, to).equals("x"));
    }
    String next = word.substring(to, end);
    return end < word.length() ? next.equals("x") : next.length() > 1 && MeasureUnits.isUnit(next);
  }

  /** Returns the rest of the piece's gap. The apostrophe of "80's" is no mark. */
  private String addUnitMark(TextPiece piece, @Nullable TextPiece next) {
    String gap = piece.gap();
    if (!piece.endsWithDigit() || (next != null && gap.equals("'") && next.text().equals("s"))) {
      return gap;
    }
    Matcher mark = UNIT_MARK.matcher(next == null ? gap + " " : gap);
    if (!mark.lookingAt()) {
      return gap;
    }
    seam = beginsMixedNumber(piece, next) ? Seam.IN_NUMBER : Seam.SPACE;
    add(mark.group().strip().equals("'") ? "'" : "\"", Kind.UNIT_MARK);
    return gap.substring(mark.end());
  }

  private static boolean beginsMixedNumber(TextPiece piece, @Nullable TextPiece next) {
    return next != null
        && areWholeAndFraction(piece, next)
        && (piece.gap().isBlank() || GAPS_IN_NUMBER.contains(piece.gap()));
  }

  private static boolean areWholeAndFraction(TextPiece piece, TextPiece next) {
    return piece.endsWithDigit()
        && FRACTION.matcher(next.text()).lookingAt()
        && WHOLE.matcher(piece.text()).matches();
  }

  private static Seam seamOf(String gap, TextPiece piece, @Nullable TextPiece next) {
    if (next == null) {
      return Seam.SPACE;
    }
    if (gap.equals(GROUP_MARK) && piece.endsWithDigit() && next.startsWithDigit()) {
      return Seam.IN_NUMBER;
    }
    if (beginsMixedNumber(piece, next)) {
      return Seam.IN_NUMBER;
    }
    if (areWholeAndFraction(piece, next) && GAPS_BEFORE_FRACTION.contains(piece.gap())) {
      return Seam.BEFORE_FRACTION;
    }
    if (gap.isBlank()) {
      return Seam.SPACE;
    }
    if (!piece.isLinked()) {
      return Seam.PUNCTUATION;
    }
    boolean isOneNumber =
        piece.endsWithDigit()
            && next.startsWithDigit()
            && (gap.equals("/") ? piece.text().equals("1") : next.text().contains("/"));
    return isOneNumber ? Seam.BOND : Seam.LINK;
  }
}
