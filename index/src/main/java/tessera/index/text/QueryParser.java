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
  private static final int MAX_WHOLE_WORDS = 8;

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
    QueryText query = new QueryText(analysis, text);
    List<QueryWord> words = query.words();
    List<String> starts = new ArrayList<>(1);
    if (unfinished && !words.isEmpty() && words.getLast().spelt()) {
      starts.add(words.getLast().typed());
    }
    if (!analysis.isExtended() || words.isEmpty()) {
      return new ParsedQuery(words, starts, List.of(), List.of(), List.of(), List.of());
    }
    QuerySpellings spellings = new QuerySpellings(query, unfinished);
    if (!starts.isEmpty() && !query.isPlain()) {
      addOtherStarts(query.pieces().getLast(), starts);
    }
    return new ParsedQuery(
        words,
        starts,
        spellings.alternatives(),
        spellings.fallbacks(),
        wholeWords(query, !starts.isEmpty()),
        query.isPlain() ? List.of() : ids());
  }

  private static List<String> wholeWords(QueryText query, boolean endsUnfinished) {
    List<String> whole = new ArrayList<>(0);
    List<Piece> pieces = query.pieces();
    for (int first = 0, last; first < pieces.size(); first = last + 1) {
      for (last = first;
          last + 1 < pieces.size() && areLinked(pieces.get(last), pieces.get(last + 1)); ) {
        last++;
      }
      if (last > first) {
        whole.add(
            Plurals.fold(
                pieces.subList(first, last + 1).stream().map(Piece::typed).collect(joining())));
      } else if (endsUnfinished
          && last == pieces.size() - 1
          && pieces.get(last).text().length() >= MIN_WHOLE_LETTERS) {
        whole.add(query.words().getLast().word());
      }
    }
    return whole.size() > MAX_WHOLE_WORDS ? List.of() : whole;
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
