package tessera.index.search.fuzzy;

import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import org.jspecify.annotations.Nullable;
import tessera.index.SearchContext;
import tessera.index.search.plan.DocBatch;
import tessera.index.search.request.CursorSynonyms;
import tessera.index.search.request.MatchOptions;
import tessera.index.search.request.Query;
import tessera.index.segment.IndexView;
import tessera.index.text.HalfTypedGuess;
import tessera.index.text.ParsedQuery;
import tessera.index.text.Synonym;
import tessera.index.text.WordGuesses;

/**
 * Tells whether 0.3.0 has the same matches for a query in a snapshot, in the same order, so that a
 * cursor may pass between its nodes and this release's. When in doubt it says no.
 *
 * <p>That release guesses only when nothing matches, takes rules only as they are written, and lets
 * synonyms rule out typos and the giving up of words.
 */
public record PreviousMatching(IndexView view, DocBatch batch, SearchContext context) {
  /**
   * Takes about as long as the search.
   *
   * @param isScored whether the order is by relevance, to which a guess counts in exact matches too
   */
  public boolean isTheSame(Query query, boolean isScored, @Nullable CursorSynonyms ofCursor) {
    MatchOptions matchOptions = query.matchOptions();
    MatchTiers matches =
        MatchTiers.of(view, query.unfiltered(), ofCursor, Census.OF_ONE_INDEX, batch, context);
    QueryExpansion queryExpansion = matches.queryExpansion();
    List<ParsedQuery> texts = new ArrayList<>(List.of(query.parsed()));
    if (queryExpansion.hasSynonyms()) {
      int needed =
          matchOptions.typos() ? MatchTiers.ENOUGH : Math.min(1, query.parsed().links().size());
      if (query.parsed().words().size() > MatchOptions.MAX_NEAR_WORDS
          || (queryExpansion.mayGuess() && needed > 0 && !matches.areMatchedAsTyped(needed))
          || (matchOptions.most() && matches.under(query).fellBack())
          || !addSynonyms(queryExpansion.synonyms(), texts)) {
        return false;
      }
    }
    if (!queryExpansion.mayGuess()) {
      return true;
    }
    boolean hasNear = matches.near().stream().anyMatch(part -> part.matches().count(0, batch) > 0);
    return (!hasNear && !isScored && matches.areMatchedAsTyped(1))
        || !(queryExpansion.hasLooseSynonyms() || hasHolderOfAGuess(query, texts));
  }

  /** Returns false if any applies by another spelling, or has one. */
  private boolean addSynonyms(QuerySynonyms synonyms, List<ParsedQuery> texts) {
    Set<Synonym> all = new HashSet<>();
    synonyms.forEach(all::add, all::add);
    List<ParsedQuery> phrases =
        all.stream()
            .map(Synonym::text)
            .distinct()
            .map(text -> view.schema().analysis().parse(text, false))
            .toList();
    texts.addAll(phrases);
    return synonyms.areAsWritten(all)
        && phrases.stream().allMatch(phrase -> phrase.alternatives().isEmpty());
  }

  /** In any field, since that release confines no guess to the headline. */
  private boolean hasHolderOfAGuess(Query query, List<ParsedQuery> texts) {
    WordForms guesses = new WordForms(view);
    for (ParsedQuery text : texts) {
      context.check();
      GuessFilter.guessesAt(text, view).forEach(guess -> guesses.add(guess.words()));
    }
    for (HalfTypedGuess guess : WordGuesses.halfTyped(texts.getFirst(), new GuessFilter(view))) {
      new GuessForms(view, batch).addHalfTyped(guess, guesses);
    }
    return new HolderCounter(view, query, batch, context).count(guesses, 1) > 0;
  }
}
