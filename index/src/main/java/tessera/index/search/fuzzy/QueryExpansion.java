package tessera.index.search.fuzzy;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.util.ArrayList;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import java.util.function.IntPredicate;
import org.jspecify.annotations.Nullable;
import tessera.index.SearchContext;
import tessera.index.search.plan.DocBatch;
import tessera.index.search.plan.KeywordLists;
import tessera.index.search.request.CursorSynonyms;
import tessera.index.search.request.MatchOptions;
import tessera.index.search.request.Query;
import tessera.index.segment.IndexView;
import tessera.index.segment.LiveSegment;
import tessera.index.text.Alternative;
import tessera.index.text.HalfTypedGuess;
import tessera.index.text.ParsedQuery;
import tessera.index.text.PartSynonym;
import tessera.index.text.QueryWord;
import tessera.index.text.Synonym;
import tessera.index.text.Synonyms;

/**
 * What a query's words stand for in one snapshot, whatever its filters are. Nothing is worked out
 * for a query that is {@linkplain #isLiteral literal}, unless some listing may have a guess at its
 * words.
 */
final class QueryExpansion {

  private static final int ALTERNATIVES_PER_YIELD_POINT = 256;

  /** For the plans of this search, whatever their filters. */
  final KeywordLists keywordLists;

  private final IndexView view;
  private final SoughtTerms terms;
  private final ParsedQuery query;
  private final MatchOptions matchOptions;
  private final QuerySynonyms synonyms;
  private final Census census;
  private final DocBatch batch;
  private final SearchContext context;
  private final TypoFinder typoFinder;
  private final HolderCounter holders;
  private final SynonymForms synonymForms;
  private final boolean hasSynonyms;
  private final boolean hasSynonymsOfParts;
  private final List<WordForms.Listing> named = new ArrayList<>(0);

  // These are filled together, on first use.
  private final List<QueryTerm> byPlace = new ArrayList<>();
  private final List<QueryTerm> distinct = new ArrayList<>();
  private final List<SegmentTerms> segments = new ArrayList<>();
  private List<PairSynonyms> pairs = List.of();

  /** The words that may be slips. Neither the others nor their synonyms get typos. */
  private final Set<QueryTerm> doubted = new HashSet<>();

  private @Nullable Boolean widened;
  private int alternativeCount;

  QueryExpansion(
      IndexView view,
      Query query,
      @Nullable CursorSynonyms ofCursor,
      Census census,
      DocBatch batch,
      SearchContext context) {
    this.view = view;
    terms = new SoughtTerms(view, query.searched());
    keywordLists = new KeywordLists(view);
    this.query = query.parsed();
    this.census = census;
    this.batch = batch;
    this.context = context;
    matchOptions = query.matchOptions();
    typoFinder = new TypoFinder(view, context);
    holders = new HolderCounter(view, query, batch, context);
    synonymForms =
        new SynonymForms(terms, this.query.forms(), typoFinder, census, holders, context);
    Synonyms rules =
        matchOptions.synonyms() ? view.synonyms().under(terms.searched.analysis) : Synonyms.NONE;
    synonyms = new QuerySynonyms(this.query, rules, ofCursor, context);
    // They are not listed, since a long query that repeats a phrase may have millions.
    synonyms.forEach(_ -> countAlternative(), _ -> countAlternative());
    int ofWords = alternativeCount;
    if (mayGuess()) {
      synonyms.forEachOfParts(_ -> countAlternative());
    }
    hasSynonyms = ofWords > 0;
    hasSynonymsOfParts = alternativeCount > ofWords;
    this.query.ids().forEach(this::findListing);
  }

  /** Whether the exact matches are just the listings that have each word as it is. */
  boolean isLiteral() {
    return query.words().isEmpty()
        || (terms.searched.areAll()
            && !matchOptions.prefix()
            && !matchOptions.admitsNear()
            && query.alternatives().isEmpty()
            && query.wholeWords().isEmpty()
            && !hasSynonyms
            && named.isEmpty());
  }

  CursorSynonyms synonymsForCursor() {
    return synonyms.forCursor(matchOptions.typos() && mayGuess());
  }

  /** One for each segment. */
  List<SegmentTerms> segments() {
    if (byPlace.isEmpty() && segments.isEmpty()) {
      makeTerms();

      LevelSurvey survey =
          new LevelSurvey(terms, distinct, wholeWords(), matchOptions, isLiteral());
      for (LiveSegment live : view.segments()) {
        segments.add(new SegmentTerms(live, segments.size(), distinct, survey, batch, context));
      }
    }
    return segments;
  }

  /** The distinct ones, once there are {@link #segments}. */
  List<QueryTerm> words() {
    return distinct;
  }

  int wordCount() {
    return distinct.size();
  }

  /**
   * The ways to have each of the query's {@linkplain ParsedQuery#wholeWords whole words}. Analysis
   * 2 has only the word itself, since nodes of an earlier release may share its snapshots.
   */
  private List<WordForms> wholeWords() {
    List<WordForms> all = new ArrayList<>(query.wholeWords().size());
    for (Alternative whole : query.wholeWords()) {
      WordForms forms = new WordForms(terms);
      forms.add(whole.words());
      if (view.schema().analysis().isRevised()) {
        Consumer<Alternative> offer =
            other -> {
              countAlternative();
              if (query.standsFor(whole, other)) {
                forms.add(other.words());
              }
            };
        forms.name(named);
        query.alternatives().forEach(offer);
        if (hasSynonyms) {
          synonyms.forEach(
              synonym -> synonymForms.wholeSpellings(synonym).forEach(offer),
              _ -> countAlternative());
        }
      }
      all.add(forms);
    }
    return all;
  }

  /**
   * Lets the words stand for all that ranks as a typo does, and says whether that may find any
   * listing. Call it before anything asks for near matches.
   *
   * @param areMatched whether so many listings have every word, filters aside. It may be slow, and
   *     is asked only if something depends on it.
   * @param hasOwnMatch whether such a listing is known to be in this index
   */
  boolean widen(IntPredicate areMatched, BooleanSupplier hasOwnMatch) {
    if (widened == null) {
      boolean extended = view.schema().analysis().isExtended();
      if (matchOptions.typos() && !(extended && areMatched.test(MatchTiers.ENOUGH))) {
        var _ = segments();
        for (int word = 0; word < distinct.size(); word++) {
          if (!extended || !isSpeltRight(word)) {
            doubted.add(distinct.get(word));
            distinct.get(word).allowTypos();
          }
        }
      }
      boolean hasTypos = !doubted.isEmpty();
      widened = hasTypos;
      if (mayGuess()) {
        widened |= addGuesses();
        if (givesUpLinks(areMatched)) {
          giveUpLinks();
          widened = true;
        }
        if (hasTypos) {
          addFurtherTypos(unknownWords(hasOwnMatch.getAsBoolean()));
        }
      }
    }
    return widened;
  }

  /** Whether a match may lack the words that only link others. Takes what {@link #widen} does. */
  boolean givesUpLinks(IntPredicate areMatched) {
    return !query.links().isEmpty() && mayGuess() && !areMatched.test(1);
  }

  /** For questions about the matches. */
  Census census() {
    return (question, own) -> census.hasAtLeast(question, own, this::matchesByChance);
  }

  /** Goes by the largest segment. */
  private double matchesByChance() {
    double matches = 0;
    for (LiveSegment live : view.segments()) {
      matches += live.liveCount();
    }
    List<SegmentTerms> all = segments();
    for (int word = 0; word < distinct.size() && matches > 0; word++) {
      matches *= (double) all.getFirst().exact(word).size() / all.getFirst().live.segment().size();
    }
    return matches;
  }

  QuerySynonyms synonyms() {
    return synonyms;
  }

  boolean mayGuess() {
    return view.schema().analysis().isExtended()
        && query.words().size() <= MatchOptions.MAX_NEAR_WORDS;
  }

  /** Says whether there are any. */
  private boolean addGuesses() {
    List<Alternative> guesses = synonymForms.guesses.guessesAt(query);
    List<HalfTypedGuess> halfTyped = synonymForms.guesses.halfTypedGuessesAt(query);
    boolean hasAny = !guesses.isEmpty() || !halfTyped.isEmpty() || hasSynonymsOfParts;
    if (hasAny) {
      var _ = segments();
    }
    GuessForms forms = new GuessForms(terms, batch);
    for (HalfTypedGuess guess : halfTyped) {
      byPlace
          .subList(guess.from(), byPlace.size())
          .forEach(term -> forms.addHalfTyped(guess, term.guessed));
    }
    if (hasSynonymsOfParts) {
      addSynonymsOfParts(forms);
    }
    for (Alternative guess : guesses) {
      byPlace.subList(guess.from(), guess.to()).forEach(term -> term.guessed.add(guess));
    }
    if (hasSynonyms) {
      synonyms.forEach(
          synonym -> addGuess(synonym, synonymForms.loosely(synonym, isDoubted(synonym))),
          synonym -> addGuess(synonym, synonymForms.loosely(synonym, false)));
    }
    if (synonymForms.hasLooseForms()) {
      for (PairSynonyms pair : pairs) {
        QueryTerm term = byPlace.get(pair.run().firstWord());
        term.guessed.addConjunction(
            pair.forms(
                terms,
                (synonym, all) -> {
                  all.addAll(synonymForms.exactly(synonym));
                  all.addAll(synonymForms.loosely(synonym, doubted.contains(term)));
                }));
      }
    }
    return hasAny || synonymForms.hasLooseForms();
  }

  private void addSynonymsOfParts(GuessForms forms) {
    Map<Integer, List<PartSynonym>> all = new TreeMap<>();
    synonyms.forEachOfParts(
        one -> all.computeIfAbsent(one.place(), _ -> new ArrayList<>()).add(one));
    all.forEach(
        (place, own) ->
            forms.addWithSynonyms(
                query.words().get(place),
                query.unfinished() != null && place == byPlace.size() - 1,
                own,
                synonymForms,
                byPlace.get(place).guessed));
  }

  private void giveUpLinks() {
    var _ = segments();
    for (int link : query.links()) {
      byPlace.get(link).giveUpFor(byPlace.get(query.firstTellingPlace()));
    }
  }

  private void addFurtherTypos(Set<QueryTerm> unknown) {
    unknown.forEach(term -> term.allowTyposOfUnknown(matchOptions.shopper(), batch));
    synonyms.forEachDespiteTypos(
        (synonym, place) -> {
          if (place == Synonyms.ANY_CATALOGUE
              ? wordsOf(synonym).stream().anyMatch(QueryTerm::mayHaveTypos)
              : unknown.contains(byPlace.get(place))) {
            addGuess(synonym, synonymForms.exactly(synonym));
            addGuess(synonym, synonymForms.loosely(synonym, false));
          }
        });
  }

  /** Those that no listing has. */
  private Set<QueryTerm> unknownWords(boolean hasOwnMatch) {
    Set<QueryTerm> unknown = new LinkedHashSet<>();
    for (int word = 0; word < distinct.size(); word++) {
      int place = word;
      if (doubted.contains(distinct.get(word))
          && !census.hasAtLeast(
              new Census.Question(Census.Kind.HOLDERS_OF_WORD, Integer.toString(word), 1),
              enough -> hasOwnMatch ? 1 : countHolders(place, false, enough))) {
        unknown.add(distinct.get(word));
      }
    }
    return unknown;
  }

  /**
   * Whether enough listings show that. Without {@code most}, a neighbour of a common word may be
   * all that there is to find, so only a rule's own words are spared. See journal/cheaper-pages.md.
   */
  private boolean isSpeltRight(int word) {
    boolean isOfRule = distinct.get(word).hasSynonym;
    return (isOfRule || matchOptions.most())
        && census.hasAtLeast(
            new Census.Question(
                Census.Kind.WITNESSES_OF_WORD, Integer.toString(word), MatchTiers.ENOUGH),
            holders.listed(index -> segments.get(index).exact(word), !isOfRule));
  }

  private long countHolders(int word, boolean inHeadline, int enough) {
    return holders.count(index -> segments.get(index).exact(word), inHeadline, enough);
  }

  private boolean isDoubted(Synonym synonym) {
    return wordsOf(synonym).stream().anyMatch(doubted::contains);
  }

  /** Those that it stands for. */
  private List<QueryTerm> wordsOf(Synonym synonym) {
    return byPlace.subList(synonym.from(), synonym.to());
  }

  private void addGuess(Synonym synonym, WordForms forms) {
    countAlternative();
    wordsOf(synonym).forEach(term -> term.guessed.addAll(forms));
  }

  /**
   * An alternative to a phrase stands in for each word of that phrase. So phrases may overlap, and
   * a listing with part of one still has those words.
   */
  private void makeTerms() {
    Map<String, QueryTerm> byWord = new LinkedHashMap<>();
    for (QueryWord word : query.words()) {
      List<String> starts = byPlace.size() == query.words().size() - 1 ? query.starts() : List.of();
      byPlace.add(
          byWord.computeIfAbsent(
              starts.isEmpty() ? word.word() : "",
              _ -> new QueryTerm(terms, typoFinder, word, starts)));
      byPlace.getLast().isTelling |= !query.links().contains(byPlace.size() - 1);
    }
    distinct.addAll(byWord.values());
    distinct.forEach(term -> term.exact.name(named));
    query.alternatives().forEach(this::addExact);
    if (hasSynonyms) {
      synonyms.forEach(this::addSynonym, this::addSynonym);

      pairs = PairSynonyms.of(query, synonyms, this::countAlternative);
      for (PairSynonyms pair : pairs) {
        byPlace
            .get(pair.run().firstWord())
            .exact
            .addConjunction(
                pair.forms(terms, (synonym, all) -> all.addAll(synonymForms.exactly(synonym))));
      }
    }
    for (Alternative start : query.completions()) {
      byPlace
          .subList(start.from(), start.to())
          .forEach(term -> term.exact.addStart(start.words().getFirst()));
    }
  }

  private void addExact(Alternative other) {
    countAlternative();
    byPlace.subList(other.from(), other.to()).forEach(term -> term.exact.add(other.words()));
  }

  private void addSynonym(Synonym synonym) {
    countAlternative();
    WordForms forms = synonymForms.exactly(synonym);
    for (QueryTerm term : wordsOf(synonym)) {
      term.exact.addAll(forms);
      term.hasSynonym = true;
    }
  }

  private void countAlternative() {
    if (++alternativeCount % ALTERNATIVES_PER_YIELD_POINT == 0) {
      context.check();
    }
  }

  private void findListing(String id) {
    byte[] utf8 = id.getBytes(UTF_8);
    for (int segment = 0; segment < view.segments().size(); segment++) {
      int doc = view.segments().get(segment).find(utf8);
      if (doc >= 0) {
        named.add(new WordForms.Listing(segment, doc));
        return;
      }
    }
  }
}
