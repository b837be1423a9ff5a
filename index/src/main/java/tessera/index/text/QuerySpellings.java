package tessera.index.text;

import java.util.ArrayList;
import java.util.BitSet;
import java.util.HashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.function.Consumer;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import tessera.index.text.TextPiece.Kind;

/**
 * The other ways in which a listing may spell a query's words. They cost the index nothing, and
 * only a query that has any pays for them.
 */
final class QuerySpellings {
  /** "M&amp;M's" is as often written without its apostrophe. */
  private static final Pattern PLURAL_INITIALS = Pattern.compile("([a-z]{1,2}&[a-z])'?s");

  /** The "in" of "2 in 1" is no unit. That of "55 in 1 250 g" is. */
  private static final Pattern IN_ONE = Pattern.compile("in[ -]1(?!\\w|[./]\\d| \\d{3})");

  private static final Pattern PREFIXED_OHMS = Pattern.compile("(\\d[\\d.]*+[km])(ohms?)?");

  private final QueryText query;
  private final List<TextPiece> pieces;
  private final List<Alternative> compounds = new ArrayList<>(0);
  private final List<Alternative> alternatives = new ArrayList<>(0);
  private final List<Alternative> fallbacks = new ArrayList<>(0);
  private final List<Alternative> completions = new ArrayList<>(0);
  private final List<UnspacedRun> runs = new ArrayList<>(0);

  QuerySpellings(QueryText query, boolean unfinished) {
    this.query = query;
    pieces = query.pieces();
    addCompounds();
    query.analysis.languages().forEach(this::addStems);
    query.linksByLanguage().forEach((language, links) -> addLinks(language, links, unfinished));
    addOfWords(pieces);
    Folding.withUmlautsSpeltOut(query.written)
        .map(speltOut -> new QueryText(query.analysis, speltOut))
        .filter(other -> other.pieces().size() == pieces.size())
        .ifPresent(this::addSpeltOut);
    Quantities.read(query.folded, pieces, () -> true, this::addQuantity);
    if (query.analysis.hasSixthRules()) {
      addGroupedCodes(unfinished);
      addJoinedWords(unfinished);
      addOhms();
    }
    for (int i = 0; i < pieces.size(); i++) {
      if (pieces.get(i).isUnspaced()) {
        UnspacedRun run =
            new UnspacedRun(
                pieces.get(i).characters(),
                query.firstWordOf(i),
                unfinished && i == pieces.size() - 1);
        runs.add(run);
        run.addBreaks(alternatives, fallbacks);
        if (run.unfinished()) {
          run.addContinuations(alternatives);
        }
      }
    }
  }

  /** A join may repeat a compound, as in "t-shirt". The second release's cursors hash both. */
  List<Alternative> alternatives() {
    List<Alternative> all = new ArrayList<>(compounds);
    all.addAll(alternatives.size() < 2 ? alternatives : new LinkedHashSet<>(alternatives));
    return all;
  }

  List<Alternative> fallbacks() {
    return fallbacks;
  }

  List<Alternative> completions() {
    return completions;
  }

  List<UnspacedRun> runs() {
    return runs;
  }

  /** Takes the query with its umlauts spelt out. */
  private void addSpeltOut(QueryText other) {
    addOfWords(other.pieces());
    if (other.words().size() == query.words().size()) {
      fallbacks.addAll(WordGuesses.joinsAndSplits(other.typed()));
    }
  }

  private void addGroupedCodes(boolean unfinished) {
    for (GroupedCodes.Code code : GroupedCodes.ofQuery(pieces, false)) {
      add(code.from(), code.to(), List.of(Plurals.fold(code.word())));
    }
    for (GroupedCodes.Code code :
        unfinished ? GroupedCodes.ofQuery(pieces, true) : List.<GroupedCodes.Code>of()) {
      add(code.from(), code.to(), List.of(code.word()), completions);
    }
  }

  private void addJoinedWords(boolean unfinished) {
    if (Folding.isAscii(query.folded)) {
      return;
    }
    Map<String, List<String>> halves = new HashMap<>();
    for (String word : JoinedWords.withHalfSpaces(query.written)) {
      String apart = JoinedWords.apart(TextPassage.of(word)).text;
      halves.put(query.analysis.fold(word), query.formsOf(query.analysis.fold(apart)));
    }
    for (int i = 0; i < pieces.size(); i++) {
      String word = pieces.get(i).text();
      add(i, i + 1, halves.getOrDefault(word, List.of()));
      for (String bare : JoinedWords.withoutArticle(word)) {
        add(
            i,
            i + 1,
            List.of(bare),
            unfinished && i == pieces.size() - 1 ? completions : alternatives);
      }
      for (String other : JoinedWords.withOtherParticles(word)) {
        add(i, i + 1, List.of(other), fallbacks);
      }
    }
  }

  /** A resistor is of "10kohm" or of "10k ohm". */
  private void addOhms() {
    for (int i = 0; query.folded.contains("ohm") && i < pieces.size(); i++) {
      Matcher ohms = PREFIXED_OHMS.matcher(pieces.get(i).text());
      if (ohms.matches() && ohms.group(2) != null) {
        add(i, i + 1, List.of(ohms.group(1), "ohm"));
      } else if (ohms.matches()
          && i + 1 < pieces.size()
          && pieces.get(i + 1).text().matches("ohms?")) {
        add(i, i + 2, List.of(ohms.group(1) + "ohm"));
      }
    }
  }

  private void addCompounds() {
    List<QueryWord> words = query.words();
    for (int i = 0; i < words.size(); i++) {
      String word = words.get(i).word();
      if (!Compounds.partsOf(word).isEmpty()) {
        compounds.add(new Alternative(i, i + 1, Compounds.partsOf(word)));
      }
      if (i > 0 && Compounds.areParts(words.get(i - 1).word(), word)) {
        compounds.add(new Alternative(i - 1, i + 1, List.of(words.get(i - 1).word() + word)));
      }
    }
  }

  private void addStems(Language language) {
    for (int i = 0; i < pieces.size(); i++) {
      int index = i;
      Consumer<String> stems = stem -> add(index, index + 1, List.of(stem));
      Stems.of(pieces.get(i), language, query.analysis, stems);
      Stems.ofOtherNumber(pieces.get(i), language).forEach(stems);
    }
    if (!query.analysis.isRevised()) {
      addStemsAsWritten(language);
    }
  }

  /**
   * A listing may lack a language's stop words if it has a word beside them in that language. Only
   * a stem says in which kind of field a word is, so that word's stem stands for them too, or else
   * its {@linkplain Language#codeIn marked code}.
   */
  private void addLinks(Language language, BitSet links, boolean unfinished) {
    List<Alternative> stems =
        alternatives.stream()
            .filter(other -> other.words().getFirst().startsWith(language.stemMark()))
            .toList();
    for (Alternative stem : Stream.concat(stems.stream(), codesOf(language)).toList()) {
      if (stem.from() > 0 && links.get(stem.from() - 1)) {
        int from = links.previousClearBit(stem.from() - 1) + 1;
        alternatives.add(new Alternative(from, stem.to(), stem.words()));
      }
      if (links.get(stem.to())) {
        alternatives.add(new Alternative(stem.from(), links.nextClearBit(stem.to()), stem.words()));
      }
    }
    int last = query.words().size() - 1;
    if (unfinished && links.length() == last) {
      int from = links.previousClearBit(last - 1) + 1;
      String start = language.stemMark() + query.words().getLast().typed();
      if (start.length() <= WordSplitter.MAX_WORD_CHARS
          && stems.stream().noneMatch(stem -> stem.to() == from)) {
        completions.add(new Alternative(from, last, List.of(start)));
      }
    }
  }

  private Stream<Alternative> codesOf(Language language) {
    List<QueryWord> words = query.words();
    return IntStream.range(0, words.size())
        .filter(at -> Ascii.hasDigit(words.get(at).word()))
        .mapToObj(
            at -> new Alternative(at, at + 1, List.of(language.stemMark() + words.get(at).word())));
  }

  /** Version 2 stores those of the text before it is folded. */
  private void addStemsAsWritten(Language language) {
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

  /** Takes the query's pieces, as they are or with their umlauts spelt out. */
  private void addOfWords(List<TextPiece> spelt) {
    for (int i = 0; i < spelt.size(); i++) {
      TextPiece piece = spelt.get(i);
      if (piece.kind() != Kind.WORD) {
        continue;
      }
      if (!piece.text().equals(pieces.get(i).text())) {
        add(i, i + 1, query.formsOf(piece.text()));
      }
      addJoins(spelt, i);
      Optional<String> bare = piece.withoutElision();
      if (bare.isPresent()) {
        add(i, i + 1, query.formsOf(bare.get()));
      }
      Matcher initials = piece.text().contains("&") ? PLURAL_INITIALS.matcher(piece.text()) : null;
      if (initials != null && initials.matches()) {
        add(i, i + 1, List.of(initials.group(1)));
        add(i, i + 1, List.of(initials.group(1) + "s"));
      }
    }
  }

  private void addJoins(List<TextPiece> spelt, int first) {
    StringBuilder joined = new StringBuilder(spelt.get(first).typed());
    int end = Math.min(spelt.size(), first + QueryText.MAX_JOINED_PIECES);
    for (int next = first + 1; next < end && query.joinsNext(next - 1); next++) {
      joined.append(spelt.get(next).typed());
      add(first, next + 1, List.of(Plurals.fold(joined.toString())));
    }
  }

  /** A listing always has a number joined to the word after it, so that is what is asked for. */
  private void addQuantity(Quantities.Spelling quantity) {
    if (!quantity.isWritten()) {
      add(quantity.from(), quantity.to(), query.formsOf(quantity.text()));
    }
    String unit = quantity.after();
    int end = quantity.to();
    if (quantity.plain().endsWith("ft") || !(quantity.before().isEmpty() || quantity.isSize())) {
      return;
    }
    if (unit.isEmpty() && end < pieces.size() && pieces.get(end - 1).gap().matches("[ -]")) {
      unit = pieces.get(end++).text();
      int start = pieces.get(end - 1).start();
      if (IN_ONE.matcher(query.folded).region(start, query.folded.length()).lookingAt()) {
        return;
      }
    }
    for (String name : MeasureUnits.namesOf(unit, query.analysis)) {
      add(quantity.from(), end, List.of(quantity.before() + quantity.plain() + name));
    }
  }

  /** Takes a range of pieces. */
  private void add(int from, int to, List<String> words) {
    add(from, to, words, alternatives);
  }

  private void add(int from, int to, List<String> words, List<Alternative> into) {
    List<QueryWord> own = query.words().subList(query.firstWordOf(from), query.firstWordOf(to));
    if (!own.isEmpty() && !words.isEmpty() && !QueryWord.haveForms(own, words)) {
      into.add(new Alternative(query.firstWordOf(from), query.firstWordOf(to), words));
    }
  }
}
