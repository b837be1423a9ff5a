package tessera.index.text;

import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import java.util.regex.Pattern;
import java.util.stream.Stream;

/** Reads one query: its words, and which of them may be unfinished or be an id. */
final class QueryParser {
  private static final int MAX_ID_CHARS = 256;

  /** Shorter ones, and those of letters alone, are more likely meant as words. */
  private static final Pattern ID =
      Pattern.compile("(?=\\S*[\\p{Nd}_.-])\\S{5," + MAX_ID_CHARS + "}");

  /** A shorter start is seldom meant as the word that it happens to be. */
  private static final int MIN_WHOLE_LETTERS = 3;

  private final Analysis analysis;
  private final String text;
  private final boolean unfinished;

  QueryParser(Analysis analysis, String text, boolean prefix) {
    this.analysis = analysis;
    unfinished =
        prefix && !text.isEmpty() && !Character.isWhitespace(text.charAt(text.length() - 1));
    this.text = text;
  }

  ParsedQuery parse() {
    List<QueryWord> plain = analysis.languages().isEmpty() ? PlainQuery.wordsOf(text) : null;
    if (plain == null) {
      return parseByTheRules();
    }
    List<TypedWord> typed = new ArrayList<>(plain.size());
    plain.forEach(word -> typed.add(new TypedWord(word, typed.size(), true, false)));
    return of(plain, typed, List.of());
  }

  ParsedQuery parseByTheRules() {
    return parse(new QueryText(analysis, text));
  }

  ParsedQuery parse(QueryText query) {
    List<QueryWord> words = query.words();
    if (!analysis.isExtended()) {
      return of(words, query.typed(), List.of());
    }
    List<String> ids = ids();
    if (words.isEmpty()) {
      return of(words, List.of(), ids);
    }
    List<String> starts = startsOf(words);
    if (!starts.isEmpty()) {
      query.pieces().getLast().withoutElision().ifPresent(starts::add);
    }
    QuerySpellings spellings = new QuerySpellings(query, unfinished);
    List<Alternative> completions = spellings.completions();
    completions.addAll(
        starts.isEmpty() ? QueryStarts.ofUnspaced(query, unfinished) : QueryStarts.of(query));
    List<Alternative> whole =
        analysis.hasWholeMeasures() ? WholeMeasures.with(Codes.of(query), query) : Codes.of(query);
    return new ParsedQuery(
        words,
        query.typed(),
        spellings.runs(),
        starts,
        spellings.alternatives(),
        completions,
        spellings.fallbacks(),
        query.links(),
        whole.isEmpty() ? wholeStart(words, starts) : whole,
        ids);
  }

  private ParsedQuery of(List<QueryWord> words, List<TypedWord> typed, List<String> ids) {
    List<String> starts = startsOf(words);
    return new ParsedQuery(
        words,
        typed,
        List.of(),
        starts,
        List.of(),
        List.of(),
        List.of(),
        List.of(),
        wholeStart(words, starts),
        ids);
  }

  private List<String> startsOf(List<QueryWord> words) {
    List<String> starts = new ArrayList<>(0);
    if (unfinished && !words.isEmpty() && words.getLast().spelt()) {
      starts.add(words.getLast().typed());
    }
    return starts;
  }

  private List<Alternative> wholeStart(List<QueryWord> words, List<String> starts) {
    return analysis.isExtended()
            && !starts.isEmpty()
            && starts.getFirst().length() >= MIN_WHOLE_LETTERS
        ? List.of(new Alternative(words.size() - 1, words.size(), List.of(words.getLast().word())))
        : List.of();
  }

  /** An id is compared exactly, but a shopper seldom holds the shift key. */
  private List<String> ids() {
    String id = text.strip();
    return id.length() <= 2 * MAX_ID_CHARS && id.indexOf(' ') < 0 && ID.matcher(id).matches()
        ? Stream.of(id, id.toUpperCase(Locale.ROOT), id.toLowerCase(Locale.ROOT))
            .distinct()
            .toList()
        : List.of();
  }
}
