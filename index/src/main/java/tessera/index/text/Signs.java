package tessera.index.text;

import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/**
 * The marks beside a word that change what it means, none of which the index has: those of -2.50,
 * &gt;5kg, $50, 70% and AB-.
 *
 * @param before any comparison and currency, with ≤ as &lt;
 * @param after any unit or currency, or the minus that ends a grade. A plus there is a word.
 */
record Signs(NumberSign sign, String before, String after) {
  static final Signs NONE = new Signs(NumberSign.NONE, "", "");

  /** The end of the gap before a number. */
  private static final Pattern BEFORE =
      Pattern.compile(
          "(?:(?:(?<less>[<≤⩽≦])|(?<more>[>≥⩾≧]))=? ?)?[-+]?(?<sum>\\p{Sc})?[-+]? ?\\z");

  private static final int MAX_BEFORE_CHARS = 7;
  private static final Pattern UNIT = Pattern.compile(" ?([%‰°\\p{Sc}])");
  private static final Pattern GRADE = Pattern.compile("-[\\s,;)\\]]");

  /** After a longer word, a hyphen stands for the end of a compound: "Tee- und Kaffeetassen". */
  private static final int MAX_GRADE_LETTERS = 2;

  /** Those of one of a folded text's pieces. */
  static Signs of(String folded, List<TextPiece> pieces, int index) {
    return of(folded, pieces, index, index);
  }

  static Signs of(String folded, List<TextPiece> pieces, Quantities.Spelling number) {
    Signs all = of(folded, pieces, number.from(), number.to() - 1);
    return number.before().isEmpty() ? all : all.ofEnd();
  }

  private static Signs of(String folded, List<TextPiece> pieces, int first, int last) {
    NumberSign sign = NumberSign.of(folded, pieces, first);
    String before = before(folded, pieces, first);
    String after = after(pieces, last);
    return sign == NumberSign.NONE && before.isEmpty() && after.isEmpty()
        ? NONE
        : new Signs(sign, before, after);
  }

  private static String before(String folded, List<TextPiece> pieces, int index) {
    TextPiece piece = pieces.get(index);
    if (!piece.startsWithDigit()) {
      return "";
    }
    String gap = index == 0 ? folded.substring(0, piece.start()) : pieces.get(index - 1).gap();
    if (gap.isBlank()) {
      return "";
    }
    Matcher found = BEFORE.matcher(gap);
    return !found.find(Math.max(0, gap.length() - MAX_BEFORE_CHARS))
        ? ""
        : (found.group("less") != null ? "<" : found.group("more") != null ? ">" : "")
            + (found.group("sum") == null ? "" : found.group("sum"));
  }

  private static String after(List<TextPiece> pieces, int index) {
    TextPiece piece = pieces.get(index);
    if (piece.gap().isBlank() || piece.kind() != TextPiece.Kind.WORD) {
      return "";
    }
    boolean isLast = index + 1 == pieces.size();
    if (piece.endsWithDigit()) {
      Matcher unit = UNIT.matcher(piece.gap());
      if (unit.lookingAt()) {
        return unit.group(1);
      }
      if (!isLast && pieces.get(index + 1).startsWithDigit()) {
        return "";
      }
    } else if (piece.text().length() > MAX_GRADE_LETTERS) {
      return "";
    }
    return GRADE.matcher(isLast ? piece.gap() + " " : piece.gap()).lookingAt() ? "-" : "";
  }

  /** For each plain spelling of a number in some folded texts, the signs that it has there. */
  static Map<String, Set<Signs>> byNumber(List<String> foldings) {
    Map<String, Set<Signs>> signs = new HashMap<>();
    for (String folded : foldings) {
      List<TextPiece> pieces = Analysis.piecesByNewestRules(folded);
      Quantities.read(
          folded,
          pieces,
          () -> true,
          number ->
              signs
                  .computeIfAbsent(number.plain(), _ -> new HashSet<>())
                  .add(of(folded, pieces, number)));
    }
    return signs;
  }

  /** Without what stands after the word. */
  Signs ofStart() {
    return after.isEmpty() ? this : new Signs(sign, before, "");
  }

  /** Without what stands before it. */
  Signs ofEnd() {
    return after.isEmpty() ? NONE : new Signs(NumberSign.NONE, "", after);
  }

  /** Its &lt; or &gt;, if it has one. */
  List<String> comparison() {
    return before.startsWith("<") || before.startsWith(">")
        ? List.of(before.substring(0, 1))
        : List.of();
  }

  /** Its other symbols, on whichever side they stand. */
  List<String> unit() {
    String unit = after.isEmpty() ? before.substring(comparison().size()) : after;
    return unit.isEmpty() ? List.of() : List.of(unit);
  }

  /** A text in which a word has these. */
  String around(String word) {
    return before + sign.mark + word + after;
  }

  /**
   * Whether a word that is wanted with these is the one that a text has with its own. A currency
   * may stand on either side. A seller may leave a symbol out, but another in its place is no slip.
   */
  Presence in(Signs own) {
    Presence bySign = sign.in(own.sign);
    if (before.isEmpty() && after.isEmpty()) {
      return bySign;
    }
    String wanted = before + after;
    String held = own.before + own.after;
    if (hasAll(held, wanted)) {
      return bySign;
    }
    return bySign.and(hasAll(wanted, held) ? Presence.LIKELY : Presence.GUESSED);
  }

  private static boolean hasAll(String symbols, String others) {
    return others.codePoints().allMatch(symbol -> symbols.indexOf(symbol) >= 0);
  }
}
