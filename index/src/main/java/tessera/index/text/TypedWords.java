package tessera.index.text;

import com.ibm.icu.lang.UCharacter;
import com.ibm.icu.text.BreakIterator;
import com.ibm.icu.text.Normalizer2;
import com.ibm.icu.text.UnicodeSet;
import com.ibm.icu.text.UnicodeSet.SpanCondition;
import com.ibm.icu.util.ULocale;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.apache.lucene.util.BytesRef;
import org.jspecify.annotations.Nullable;

/**
 * Tells whether some texts have some words as they were typed, with their signs and separators. A
 * write selects by nothing else. It knows no stem, join or other spelling, so the analysis cannot
 * widen it: what may differ is listed in docs/conditional-writes.md. Immutable.
 */
public final class TypedWords {
  private static final Analysis OF_HTML = new Analysis(Analysis.VERSION, List.of());
  private static final Normalizer2 NFC = Normalizer2.getNFCInstance();
  private static final Normalizer2 NFKC = Normalizer2.getNFKCInstance();

  private static final UnicodeSet OTHER_WIDTHS = set("[[:dt=wide:][:dt=narrow:]]");
  private static final UnicodeSet DASHES = set("[\\u2010-\\u2015\\u2212]");
  private static final UnicodeSet APOSTROPHES = set("[‘’‚]");
  private static final UnicodeSet QUOTES = set("[“”„]");

  /** These end a word though no space follows, except between two digits. */
  private static final UnicodeSet SEPARATORS =
      set("[[[:Ps:][:Pe:][:Terminal_Punctuation:]«»¿¡|•・…]-[.]]");

  /** What may stand round a word. Any other sign or symbol that touches it is part of it. */
  private static final UnicodeSet PUNCTUATION = new UnicodeSet(SEPARATORS).addAll(".\"'").freeze();

  private static final UnicodeSet LETTERS_AND_DIGITS = set("[[:L:][:Nd:]]");

  private static final UnicodeSet OF_WORDS = set("[[[:L:][:N:][:Emoji_Presentation:]]-[➕➖➗]]");

  /** Korean has spaces. */
  private static final UnicodeSet UNSPACED =
      set("[[[:scx=Han:][:scx=Hiragana:][:scx=Katakana:][:lb=SA:]]&[[:L:][:M:]]]");

  /** The dictionary is asked about so much on each side of a place. */
  private static final int CONTEXT_CHARS = 64;

  /** Putting marks in order takes time quadratic in their number. */
  private static final Pattern PILED_MARKS = Pattern.compile("(\\p{M}{30})\\p{M}++");

  private static final char SPACE_IN_NUMBER = '\u00A0';
  private static final Pattern ANY_SPACE = Pattern.compile("[ " + SPACE_IN_NUMBER + "]");
  private static final Pattern SPACES =
      Pattern.compile("(?U)(?=\\s)(?:(?<=\\d)([\\p{Zs}&&[^ ]])(?=\\d)|\\s{2,}|[^ ])");

  /** What goes on with a number after a space is no number of its own: 1 1/2, 10 ½, 2 000. */
  private static final Pattern BEFORE_REST_OF_NUMBER =
      Pattern.compile(" (?<=\\d )(?:[-&] )?(?=\\d++[/⁄]\\d|[¼-¾⅐-⅞]|0\\d\\d(?!\\d))");

  /** Its closing mark would pass for inches or feet. */
  private static final Pattern QUOTATION =
      Pattern.compile("(?<![^ (])([\"'])(\\p{L}[^\"']{0,200}\\d)\\1(?![^ ,.;:!?)])");

  /** A word of letters alone. With a hyphen or a digit, or with no vowel, it may be a code. */
  private static final Pattern NOUN =
      Pattern.compile("(?<![^ (\"])(?=[a-z]*[aeiouy])[a-z]{3,}+(?=[,.;:!?)\"]*+(?: |$))");

  private final @Nullable Language language;

  /** Each must be in one of the texts. */
  private final List<Pattern> wanted;

  /**
   * @param text may have HTML, as a listing's may
   * @param isPhrase whether its words must stand together, with what is between them
   * @param language that of the texts
   */
  public TypedWords(String text, boolean isPhrase, @Nullable Language language) {
    this.language = language;
    // What a listing's doubtful tag hides selects nothing. Here it would be a condition less.
    String plain = plain(shown(OtherReadings.withUnknownTagsAsText(text))).strip();
    wanted =
        (isPhrase ? Stream.of(plain) : wordsOf(plain).stream())
            .map(TypedWords::withoutPunctuation)
            .filter(words -> !words.isBlank())
            .distinct()
            .map(this::patternOf)
            .toList();
  }

  /** A sign that stands alone stays between its neighbours, or it might be another number's. */
  private static List<String> wordsOf(String plain) {
    List<String> words = new ArrayList<>();
    boolean followsSign = false;
    for (String piece : plain.split(" ", -1)) {
      boolean isSign = OF_WORDS.containsNone(piece);
      words.add(
          !words.isEmpty() && (isSign || followsSign) ? words.removeLast() + " " + piece : piece);
      followsSign = isSign;
    }
    return words;
  }

  private static UnicodeSet set(String pattern) {
    return new UnicodeSet(pattern).freeze();
  }

  public boolean areIn(List<String> texts) {
    List<String> own =
        texts.stream().map(text -> plain(OtherReadings.withoutTags(shown(text)))).toList();
    return !wanted.isEmpty()
        && wanted.stream().allMatch(words -> own.stream().anyMatch(text -> isIn(words, text)));
  }

  private static String shown(String text) {
    return text.indexOf('<') < 0 && text.indexOf('&') < 0
        ? text
        : OF_HTML.shown(new BytesRef(Analysis.wellFormed(text))).utf8ToString();
  }

  /** Without the differences that never count. */
  private String plain(String shown) {
    String folded =
        Folding.isAscii(shown) && language != Language.TURKISH
            ? shown.toLowerCase(Locale.ROOT)
            : fold(shown);
    String spaced =
        hasOnlyPlainSpaces(folded)
            ? folded
            : SPACES
                .matcher(folded)
                .replaceAll(
                    space -> space.group(1) == null ? " " : String.valueOf(SPACE_IN_NUMBER));
    boolean hasQuotes = spaced.indexOf('"') >= 0 || spaced.indexOf('\'') >= 0;
    return BEFORE_REST_OF_NUMBER
        .matcher(hasQuotes ? QUOTATION.matcher(spaced).replaceAll("$2") : spaced)
        .replaceAll(gap -> gap.group().replace(' ', SPACE_IN_NUMBER));
  }

  private static boolean hasOnlyPlainSpaces(String text) {
    return !text.contains("  ") && text.chars().allMatch(c -> c >= ' ' && c < 0x80);
  }

  private String fold(String shown) {
    StringBuilder narrow = new StringBuilder(shown.length());
    shown.codePoints().forEach(c -> appendUsualForm(c, narrow));
    String composed = NFC.normalize(PILED_MARKS.matcher(narrow).replaceAll("$1"));
    // Letter by letter, since full folding makes "Masse" (mass) of "Maße" (sizes).
    int options = language == Language.TURKISH ? UCharacter.FOLD_CASE_EXCLUDE_SPECIAL_I : 0;
    StringBuilder folded = new StringBuilder(composed.length());
    composed.codePoints().forEach(c -> folded.appendCodePoint(UCharacter.foldCase(c, options)));
    return folded.toString();
  }

  private static void appendUsualForm(int c, StringBuilder into) {
    if (c < 0x80) {
      into.append((char) c);
    } else if (c == '™' || c == '®' || c == '©') {
      into.append(' ');
    } else if (OTHER_WIDTHS.contains(c)) {
      into.append(NFKC.normalize(Character.toString(c)));
    } else {
      into.appendCodePoint(
          DASHES.contains(c) ? '-' : APOSTROPHES.contains(c) ? '\'' : QUOTES.contains(c) ? '"' : c);
    }
  }

  private static String withoutPunctuation(String words) {
    int from = PUNCTUATION.span(words, SpanCondition.SIMPLE);
    int to = PUNCTUATION.spanBack(words, SpanCondition.SIMPLE);
    if (from >= to) {
      return "";
    }
    from -= from > 0 && isLeadingPoint(words, from - 1) ? 1 : 0;
    while (to < words.length() && isUnitMark(words, to)) {
      to++;
    }
    return words.substring(from, to).strip();
  }

  /** As in .NET, .5 and ,5. */
  private static boolean isLeadingPoint(String text, int at) {
    return text.charAt(at) == '.'
        || (text.charAt(at) == ',' && UCharacter.isDigit(text.codePointAt(at + 1)));
  }

  /** As in 6", 6'', 6 " and ½". */
  private static boolean isUnitMark(String text, int at) {
    int before = text.codePointBefore(at);
    return "\"'".indexOf(text.charAt(at)) >= 0
        && (isNumeral(before)
            || ((before == '\'' || before == ' ')
                && at > 1
                && isNumeral(text.codePointBefore(at - 1))));
  }

  private static boolean isNumeral(int c) {
    return UCharacter.getUnicodeNumericValue(c) != UCharacter.NO_NUMERIC_VALUE;
  }

  private Pattern patternOf(String words) {
    StringBuilder regex = new StringBuilder();
    int done = 0;
    if (language == null || language == Language.ENGLISH) {
      for (Matcher noun = NOUN.matcher(words); noun.find(); done = noun.end()) {
        regex.append(quoted(words.substring(done, noun.start())));
        regex.append(numbersOf(noun.group()).collect(Collectors.joining("|", "(?:", ")")));
        regex.append("(?![a-z])");
      }
    }
    return Pattern.compile(regex.append(quoted(words.substring(done))).toString());
  }

  private static String quoted(String words) {
    return Stream.of(ANY_SPACE.split(words, -1))
        .map(Pattern::quote)
        .collect(Collectors.joining(ANY_SPACE.pattern()));
  }

  /** The word, and its regular plural or its singular. */
  private static Stream<String> numbersOf(String word) {
    return Stream.concat(
        Stream.of(word),
        Plurals.spellings(Plurals.fold(word)).stream()
            .filter(other -> isPluralOf(word, other) || isPluralOf(other, word)));
  }

  private static boolean isPluralOf(String singular, String word) {
    return singular.length() > 2
        && Stream.of(
                singular + "s",
                singular + "es",
                singular.replaceFirst("y$", "ies"),
                singular.replaceFirst("fe?$", "ves"))
            .anyMatch(word::equals);
  }

  private static boolean isIn(Pattern words, String text) {
    Matcher found = words.matcher(text);
    for (int from = 0; found.find(from); from = found.start() + 1) {
      if (startsWord(text, found.start()) && endsWord(text, found.end())) {
        return true;
      }
    }
    return false;
  }

  private static boolean startsWord(String text, int at) {
    int from = PUNCTUATION.spanBack(text, at, SpanCondition.SIMPLE);
    if (from < at && isLeadingPoint(text, at - 1)) {
      return false;
    }
    return from == 0 || partsWords(text, from, at, text.codePointBefore(from));
  }

  private static boolean endsWord(String text, int at) {
    int to = PUNCTUATION.span(text, at, SpanCondition.SIMPLE);
    if (at < to && isUnitMark(text, at)) {
      return false;
    }
    return to == text.length() || partsWords(text, at, to, text.codePointAt(to));
  }

  /** Whether a gap, which has only punctuation or is empty, parts a word from its neighbour. */
  private static boolean partsWords(String text, int from, int to, int neighbour) {
    if (neighbour == ' ') {
      return true;
    }
    int before = text.codePointBefore(from);
    int after = text.codePointAt(to);
    if (from == to && UNSPACED.contains(before) && UNSPACED.contains(after)) {
      return isBoundaryByDictionary(text, from);
    }
    // 20万 is one number, and ー is also written for a minus.
    boolean isOneNumber = (isNumeral(before) || before == 'ー') && isNumeral(after);
    return !isOneNumber
        && (LETTERS_AND_DIGITS.contains(neighbour) || UNSPACED.contains(neighbour))
        && (UNSPACED.contains(before)
            || UNSPACED.contains(after)
            || SEPARATORS.containsSome(text.substring(from, to)));
  }

  private static boolean isBoundaryByDictionary(String text, int at) {
    int from = Math.max(0, at - CONTEXT_CHARS);
    BreakIterator words = BreakIterator.getWordInstance(ULocale.ROOT);
    words.setText(text.substring(from, Math.min(text.length(), at + CONTEXT_CHARS)));
    return words.isBoundary(at - from);
  }
}
