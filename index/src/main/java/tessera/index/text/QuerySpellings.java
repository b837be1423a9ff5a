package tessera.index.text;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import tessera.index.text.Piece.Kind;

/**
 * The other ways in which a listing may spell a query's words. They cost the index nothing, and
 * only a query that has any pays for them.
 */
final class QuerySpellings {
  private static final int MAX_JOINED_PIECES = 4;
  private static final Pattern MEASURE = Pattern.compile("(\\d[\\d./]*+)([a-z]*+)");

  private final QueryText query;
  private final List<Piece> pieces;
  private final List<Alternative> alternatives = new ArrayList<>(0);
  private final List<Alternative> fallbacks = new ArrayList<>(0);

  QuerySpellings(QueryText query, boolean unfinished) {
    this.query = query;
    pieces = query.pieces();
    addCompounds();
    addLinkingWords();
    query.analysis.languages().forEach(this::addStems);
    for (int i = 0; i < pieces.size(); i++) {
      Piece piece = pieces.get(i);
      if (piece.kind() == Kind.WORD) {
        addJoins(i);
        addUnits(i);
        addWithoutElision(i);
      } else if (piece.kind() == Kind.UNSPACED) {
        UnspacedRun run = new UnspacedRun(piece.text(), query.firstWordOf(i));
        run.addBreaks(alternatives, fallbacks);
        if (unfinished && i == pieces.size() - 1) {
          run.addContinuations(alternatives);
        }
      }
    }
    addPlainNumbers();
    Folding.withUmlautsSpeltOut(query.written).ifPresent(this::addSpeltOut);
  }

  List<Alternative> alternatives() {
    return alternatives;
  }

  List<Alternative> fallbacks() {
    return fallbacks;
  }

  private void addCompounds() {
    List<QueryWord> words = query.words();
    for (int i = 0; i < words.size(); i++) {
      String word = words.get(i).word();
      if (!Compounds.partsOf(word).isEmpty()) {
        alternatives.add(new Alternative(i, i + 1, Compounds.partsOf(word)));
      }
      if (i > 0 && Compounds.areParts(words.get(i - 1).word(), word)) {
        alternatives.add(new Alternative(i - 1, i + 1, List.of(words.get(i - 1).word() + word)));
      }
    }
  }

  /** A word that only links, in a language that no field has, falls back on one that does not. */
  private void addLinkingWords() {
    List<Integer> links = new ArrayList<>(0);
    int other = -1;
    for (int i = 0; i < pieces.size(); i++) {
      if (query.isLeftOut(i)) {
        continue;
      }
      if (StopWords.mayBeOne(pieces, i)) {
        links.add(query.firstWordOf(i));
      } else if (other < 0) {
        other = query.firstWordOf(i);
      }
    }
    for (int link : links) {
      fallbacks.add(new Alternative(link, link + 1, List.of(query.words().get(other).word())));
    }
  }

  private void addStems(Language language) {
    Map<List<String>, String> stems = new HashMap<>();
    language.stem(
        query.written, (word, stem) -> stems.put(query.formsOf(query.analysis.fold(word)), stem));
    for (int i = 0; i < query.words().size(); i++) {
      String stem = stems.get(List.of(query.words().get(i).word()));
      if (stem != null) {
        alternatives.add(new Alternative(i, i + 1, List.of(stem)));
      }
    }
  }

  /** Linked words may be one (wi-fi), and so may a word and the number after it (iphone 13). */
  private void addJoins(int first) {
    StringBuilder joined = new StringBuilder(pieces.get(first).typed());
    int end = Math.min(pieces.size(), first + MAX_JOINED_PIECES);
    for (int next = first + 1; next < end && joins(next - 1); next++) {
      joined.append(pieces.get(next).typed());
      add(first, next + 1, List.of(Plurals.fold(joined.toString())));
    }
  }

  /** Two numbers are never joined, since 5-8 is not 58. */
  private boolean joins(int index) {
    Piece left = pieces.get(index);
    Piece right = pieces.get(index + 1);
    if (right.kind() != Kind.WORD || query.isLeftOut(index) || query.isLeftOut(index + 1)) {
      return false;
    }
    return right.startsWithDigit()
        ? !left.endsWithDigit() && (left.isLinked() || left.gap().isBlank())
        : left.isLinked();
  }

  /** A listing always has a number joined to the word after it, so that is what is asked for. */
  private void addUnits(int index) {
    Piece piece = pieces.get(index);
    Matcher measure = MEASURE.matcher(piece.text());
    if (!measure.matches()) {
      return;
    }
    String unit = measure.group(2);
    int end = index + 1;
    if (unit.isEmpty() && end < pieces.size() && piece.gap().matches("[ -]")) {
      unit = pieces.get(end++).text();
    }
    boolean isInOne = unit.equals("in") && end < pieces.size() && pieces.get(end).startsWithDigit();
    for (String name : isInOne ? List.<String>of() : Units.namesOf(unit)) {
      add(index, end, List.of(measure.group(1) + name));
    }
  }

  private void addWithoutElision(int index) {
    pieces
        .get(index)
        .withoutElision()
        .ifPresent(word -> add(index, index + 1, query.formsOf(word)));
  }

  /** A change to part of a piece replaces the whole of it. */
  private void addPlainNumbers() {
    int from = 0;
    int lastStart = 0;
    for (Numbers.Respelling number : Numbers.find(query.folded)) {
      // Each rule's changes come in order, so the pieces are walked once for each rule.
      if (number.start() < lastStart) {
        from = 0;
      }
      lastStart = number.start();
      while (from < pieces.size() && pieces.get(from).end() <= number.start()) {
        from++;
      }
      int to = from;
      while (to < pieces.size() && pieces.get(to).start() < number.end()) {
        to++;
      }
      if (from < to) {
        int start = Math.min(number.start(), pieces.get(from).start());
        int end = Math.clamp(pieces.get(to - 1).end(), number.end(), query.folded.length());
        String before = query.folded.substring(start, number.start());
        add(
            from,
            to,
            query.formsOf(before + number.plain() + query.folded.substring(number.end(), end)));
      }
    }
  }

  private void addSpeltOut(String speltOut) {
    List<Piece> others = query.analysis.queryPieces(query.analysis.fold(speltOut));
    for (int i = 0; others.size() == pieces.size() && i < pieces.size(); i++) {
      if (!others.get(i).text().equals(pieces.get(i).text())) {
        add(i, i + 1, query.formsOf(others.get(i).text()));
      }
    }
  }

  /** Takes a range of pieces. */
  private void add(int from, int to, List<String> words) {
    List<QueryWord> own = query.words().subList(query.firstWordOf(from), query.firstWordOf(to));
    if (!own.isEmpty()
        && !words.isEmpty()
        && !own.stream().map(QueryWord::word).toList().equals(words)) {
      alternatives.add(new Alternative(query.firstWordOf(from), query.firstWordOf(to), words));
    }
  }
}
