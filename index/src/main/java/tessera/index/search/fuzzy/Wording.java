package tessera.index.search.fuzzy;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import tessera.index.postings.Postings;
import tessera.index.search.plan.DocBatch;
import tessera.index.search.request.KeptSynonyms;
import tessera.index.search.request.Leniency;
import tessera.index.search.request.Query;
import tessera.index.segment.IndexView;
import tessera.index.segment.LiveSegment;
import tessera.index.segment.TermFinder;
import tessera.index.terms.Term;
import tessera.index.text.Alternative;
import tessera.index.text.Guesses;
import tessera.index.text.ParsedQuery;
import tessera.index.text.QueryWord;
import tessera.index.text.Synonyms;

/**
 * What a query's words stand for in one snapshot, whatever its filters are. Nothing is worked out
 * for a query that is {@linkplain #isLiteral literal} unless it finds nothing.
 */
final class Wording {
  private static final int HOLDERS_TRIED = 4;
  private static final int ALTERNATIVES_PER_CHECKPOINT = 256;

  private final IndexView view;
  private final List<Term> literalWords;
  private final ParsedQuery query;
  private final Leniency leniency;
  private final QuerySynonyms synonyms;
  private final DocBatch batch;
  private final Runnable checkpoint;
  private final boolean hasSynonyms;
  private final List<Forms.Listing> named = new ArrayList<>(0);

  // These are filled together, on first use.
  private final List<QueryTerm> byPlace = new ArrayList<>();
  private final List<QueryTerm> distinct = new ArrayList<>();
  private final List<SegmentTerms> segments = new ArrayList<>();

  private @Nullable Boolean guessed;
  private int alternativeCount;

  Wording(
      IndexView view,
      Query query,
      @Nullable KeptSynonyms ofCursor,
      DocBatch batch,
      Runnable checkpoint) {
    this.view = view;
    this.query = query.parsed();
    literalWords = query.words();
    this.batch = batch;
    this.checkpoint = checkpoint;
    leniency = query.leniency();
    Synonyms rules = leniency.synonyms() ? view.synonyms() : Synonyms.NONE;
    synonyms = new QuerySynonyms(this.query, rules, ofCursor);
    // They are not listed, since a long query that repeats a phrase may have millions.
    synonyms.forEach(_ -> countAlternative(), _ -> countAlternative());
    hasSynonyms = alternativeCount > 0;
    this.query.ids().forEach(this::findListing);
  }

  /** Whether the exact matches are just the listings that have each word as it is. */
  boolean isLiteral() {
    return query.words().isEmpty()
        || (!leniency.prefix()
            && !leniency.admitsNear()
            && query.alternatives().isEmpty()
            && !hasSynonyms
            && named.isEmpty());
  }

  KeptSynonyms usedSynonyms() {
    return synonyms.kept;
  }

  /** One for each segment. */
  List<SegmentTerms> segments() {
    if (byPlace.isEmpty() && segments.isEmpty()) {
      makeTerms();
      for (LiveSegment live : view.segments()) {
        segments.add(new SegmentTerms(live, segments.size(), distinct, batch, checkpoint));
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
  List<Forms> wholeWords() {
    List<Forms> all = new ArrayList<>(query.wholeWords().size());
    for (Alternative whole : query.wholeWords()) {
      Forms forms = new Forms(view);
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
          synonyms.forEach(offer, _ -> countAlternative());
        }
      }
      all.add(forms);
    }
    return all;
  }

  /**
   * Lets the words stand for more, if no listing at all matches exactly, and says whether that may
   * find any. Call it before anything asks for near matches.
   *
   * @param matchesNothing may be slow, and is asked only if something depends on it
   */
  boolean guess(BooleanSupplier matchesNothing) {
    if (guessed == null) {
      guessed = query.words().size() <= Leniency.MAX_NEAR_WORDS && tryGuesses(matchesNothing);
    }
    return guessed;
  }

  private boolean tryGuesses(BooleanSupplier matchesNothing) {
    List<QueryTerm> unknown = new ArrayList<>(0);
    boolean allKnown = isLiteral() && largestSegmentShowsEveryWord();
    for (int word = 0; !allKnown && !segments().isEmpty() && word < distinct.size(); word++) {
      if (!isInAnyListing(word)) {
        unknown.add(distinct.get(word));
      }
    }
    List<Alternative> fallbacks = Forms.thatMayBeIn(view, query.allFallbacks());
    boolean hasNone = fallbacks.isEmpty() && query.links().isEmpty();
    if (unknown.isEmpty() && (hasNone || !matchesNothing.getAsBoolean())) {
      return false;
    }
    var _ = segments();
    fallbacks.forEach(this::addGuess);
    query
        .links()
        .forEach(link -> byPlace.get(link).giveUpFor(byPlace.get(query.firstTellingPlace())));
    for (QueryTerm term : unknown) {
      checkpoint.run();
      Guesses.of(term.word).forEach(term.guessed::add);
      if (leniency.typos()) {
        term.allowTyposOfUnknown(batch);
        synonyms.despiteTypo(byPlace.indexOf(term)).forEach(this::addGuess);
      }
    }
    return true;
  }

  /** Most searches that find nothing have only common words, which this shows at little cost. */
  private boolean largestSegmentShowsEveryWord() {
    if (view.segments().isEmpty()) {
      return false;
    }
    LiveSegment largest = view.segments().getFirst();
    TermFinder finder = TermFinder.of(view, literalWords);
    finder.findEachIn(0);
    for (int word = 0; word < literalWords.size(); word++) {
      Postings list = finder.postings(0, word);
      int count =
          list == null ? 0 : list.decode(0, largest.segment().size(), batch.docs, HOLDERS_TRIED);
      while (count > 0 && !largest.isLive(batch.docs[count - 1])) {
        count--;
      }
      if (count == 0) {
        return false;
      }
    }
    return true;
  }

  private boolean isInAnyListing(int word) {
    for (SegmentTerms segment : segments) {
      if (segment.hasLiveHolder(word)) {
        return true;
      }
    }
    return false;
  }

  private void addGuess(Alternative guess) {
    byPlace.subList(guess.from(), guess.to()).forEach(term -> term.guessed.add(guess.words()));
  }

  /**
   * An alternative to a phrase stands in for each word of that phrase. So phrases may overlap, and
   * a listing with part of one still has those words.
   */
  private void makeTerms() {
    TypoFinder typoFinder = new TypoFinder(view, checkpoint);
    Map<String, QueryTerm> byWord = new LinkedHashMap<>();
    for (QueryWord word : query.words()) {
      List<String> starts = byPlace.size() == query.words().size() - 1 ? query.starts() : List.of();
      byPlace.add(
          byWord.computeIfAbsent(
              starts.isEmpty() ? word.word() : "",
              _ -> new QueryTerm(view, typoFinder, word, starts, leniency.typos())));
    }
    distinct.addAll(byWord.values());
    distinct.forEach(term -> term.exact.name(named));
    query.alternatives().forEach(this::addExact);
    if (hasSynonyms) {
      synonyms.forEach(this::addExact, this::addExact);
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

  private void countAlternative() {
    if (++alternativeCount % ALTERNATIVES_PER_CHECKPOINT == 0) {
      checkpoint.run();
    }
  }

  private void findListing(String id) {
    byte[] utf8 = id.getBytes(UTF_8);
    for (int segment = 0; segment < view.segments().size(); segment++) {
      int doc = view.segments().get(segment).find(utf8);
      if (doc >= 0) {
        named.add(new Forms.Listing(segment, doc));
        return;
      }
    }
  }
}
