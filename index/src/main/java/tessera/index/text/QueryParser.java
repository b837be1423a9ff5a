package tessera.index.text;

import static java.util.stream.Collectors.joining;

import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import tessera.index.text.Piece.Kind;

/** Reads one query: its words, and which of them may be unfinished or be an id. */
final class QueryParser {
  /** Shorter ones, and those of letters alone, are more likely meant as words. */
  private static final Pattern ID = Pattern.compile("(?=.*[\\d_.-])\\S{5,256}");

  /** "10,0" is on the way to 10,000 as well as to 10,05. */
  private static final Pattern HALF_GROUPED =
      Pattern.compile("(?<![\\w.,])[1-9]\\d{0,2}(?:,|(?:\\.\\d{3})*+\\.)\\d{1,2}$");

  /** "1,250,0" is on the way to a million, and is no list. */
  private static final Pattern LONG_GROUPED =
      Pattern.compile("(?<![\\w.,])[1-9]\\d{0,2}(?:,\\d{3})++,\\d{1,2}$");

  /** A shorter start is seldom meant as the word that it happens to be. */
  private static final int MIN_WHOLE_LETTERS = 3;

  /** A query with more codes than this is no search for one part. */
  private static final int MAX_CODES = 8;

  private final Analysis analysis;
  private final String text;
  private final boolean unfinished;

  QueryParser(Analysis analysis, String text, boolean prefix) {
    this.analysis = analysis;
    unfinished =
        prefix && !text.isEmpty() && !Character.isWhitespace(text.charAt(text.length() - 1));
    this.text =
        unfinished && analysis.isExtended() && Ascii.isDigitAt(text, text.length() - 1)
            ? LONG_GROUPED.matcher(text).replaceFirst(number -> number.group().replace(",", ""))
            : text;
  }

  ParsedQuery parse() {
    List<QueryWord> plain = analysis.languages().isEmpty() ? PlainQuery.wordsOf(text) : null;
    return plain == null ? parseByTheRules() : of(plain, startsOf(plain));
  }

  ParsedQuery parseByTheRules() {
    QueryText query = new QueryText(analysis, text);
    List<QueryWord> words = query.words();
    List<String> starts = startsOf(words);
    if (!analysis.isExtended() || words.isEmpty()) {
      return of(words, starts);
    }
    if (!starts.isEmpty()) {
      addOtherStarts(query.pieces().getLast(), starts);
    }
    QuerySpellings spellings = new QuerySpellings(query, unfinished);
    List<String> whole = codesOf(query.pieces());
    return new ParsedQuery(
        words,
        starts,
        spellings.alternatives(),
        spellings.fallbacks(),
        whole.isEmpty() ? wholeStart(words, starts) : whole,
        ids());
  }

  private ParsedQuery of(List<QueryWord> words, List<String> starts) {
    return new ParsedQuery(
        words, starts, List.of(), List.of(), wholeStart(words, starts), List.of());
  }

  private List<String> startsOf(List<QueryWord> words) {
    List<String> starts = new ArrayList<>(0);
    if (unfinished && !words.isEmpty() && words.getLast().spelt()) {
      starts.add(words.getLast().typed());
    }
    return starts;
  }

  private List<String> wholeStart(List<QueryWord> words, List<String> starts) {
    return analysis.isExtended()
            && !starts.isEmpty()
            && starts.getFirst().length() >= MIN_WHOLE_LETTERS
        ? List.of(words.getLast().word())
        : List.of();
  }

  /** Each chain of linked pieces, as one word. */
  private static List<String> codesOf(List<Piece> pieces) {
    List<String> codes = new ArrayList<>(0);
    int first = 0;
    for (int end = 1; end <= pieces.size(); end++) {
      if (end == pieces.size() || !areLinked(pieces.get(end - 1), pieces.get(end))) {
        if (end - first > 1) {
          codes.add(
              Plurals.fold(
                  pieces.subList(first, end).stream().map(Piece::typed).collect(joining())));
        }
        first = end;
      }
    }
    return codes.size() > MAX_CODES ? List.of() : codes;
  }

  private static boolean areLinked(Piece left, Piece right) {
    return left.isLinked() && left.kind() == Kind.WORD && right.kind() == Kind.WORD;
  }

  private void addOtherStarts(Piece last, List<String> starts) {
    Matcher number = HALF_GROUPED.matcher(text);
    if (number.find()) {
      starts.add(number.group().replaceAll("[.,]", ""));
    }
    if (last.kind() == Kind.WORD) {
      last.withoutElision().ifPresent(starts::add);
    }
  }

  /** An id is compared exactly, but a shopper seldom holds the shift key. */
  private List<String> ids() {
    String id = text.strip();
    return ID.matcher(id).matches()
        ? Stream.of(id, id.toUpperCase(Locale.ROOT), id.toLowerCase(Locale.ROOT))
            .distinct()
            .toList()
        : List.of();
  }
}
