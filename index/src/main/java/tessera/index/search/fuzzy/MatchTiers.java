package tessera.index.search.fuzzy;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import org.jspecify.annotations.Nullable;
import tessera.index.SearchContext;
import tessera.index.search.plan.DocBatch;
import tessera.index.search.plan.Matches;
import tessera.index.search.plan.Plan;
import tessera.index.search.plan.Planner;
import tessera.index.search.plan.Requirement;
import tessera.index.search.plan.UnionPostings;
import tessera.index.search.request.CursorSynonyms;
import tessera.index.search.request.MatchOptions;
import tessera.index.search.request.Query;
import tessera.index.segment.IndexView;

/**
 * All the matches of a query, in disjoint parts: the <i>exact</i> ones, which have every word
 * without a typo, and the <i>near</i> ones. Those are not looked for until they are asked for, and
 * a search that the exact ones settle never asks.
 *
 * <p>Whether typos count, and how many words a match may lack, is decided by the words alone, among
 * all the listings. Were it decided among those that pass the filters, a further filter could bring
 * in new matches. Synonyms have no say in either, or a new rule could take hits away.
 */
public final class MatchTiers {
  /**
   * With {@code match: most}, words are given up until this many listings have the rest. From
   * analysis 2 on, so many exact matches also rule out typos.
   */
  static final int ENOUGH = 10;

  /** Matches that all lack so many words, and of which none has a lesser grade than this. */
  public record Near(Matches matches, SegmentTerms wording, int missing, int leastGrade) {}

  private final IndexView view;
  private final Query query;
  private final DocBatch batch;
  private final SearchContext context;
  private final QueryExpansion queryExpansion;
  private final List<Matches> exact;
  private @Nullable List<Near> near;
  private boolean fellBack;

  /** Whether any typos or guesses count. It is known once {@link #near} is. */
  private boolean isLoose;

  /** There are at least so many exact matches. */
  private long exactCount;

  /** How many words a match may lack. It is known once {@link #near} is, if these decide. */
  private int givenUp;

  /** The matches of the same words with no filter, once they have been needed. */
  private @Nullable MatchTiers unfiltered;

  /** The matches that decide on typos and on words given up, if the words have synonyms. */
  private @Nullable MatchTiers asTyped;

  /** The matches of which these are a {@linkplain #part part}, or else these. */
  private MatchTiers requested = this;

  public static MatchTiers of(IndexView view, Query query, DocBatch batch, SearchContext context) {
    return of(view, query, null, batch, context);
  }

  /** For a later page, whose cursor may have kept the synonyms of earlier rules. */
  public static MatchTiers of(
      IndexView view,
      Query query,
      @Nullable CursorSynonyms ofCursor,
      DocBatch batch,
      SearchContext context) {
    QueryExpansion queryExpansion = new QueryExpansion(view, query, ofCursor, batch, context);
    return new MatchTiers(view, query, queryExpansion, batch, context);
  }

  private MatchTiers(
      IndexView view,
      Query query,
      QueryExpansion queryExpansion,
      DocBatch batch,
      SearchContext context) {
    this.view = view;
    this.query = query;
    this.queryExpansion = queryExpansion;
    this.batch = batch;
    this.context = context;
    exact = new ArrayList<>(view.segments().size());
    if (queryExpansion.isLiteral()) {
      for (Plan plan : Planner.plans(view, query, batch, context)) {
        exact.add(new Matches(plan, context));
      }
      return;
    }
    for (SegmentTerms terms : queryExpansion.segments()) {
      context.check();
      Requirement requirement = terms.allExactly();
      Matches matches = requirement == null ? null : matches(terms, requirement);
      if (matches != null) {
        exact.add(matches);
      }
    }
  }

  /** The matches of the same words under other filters. */
  public MatchTiers under(Query other) {
    MatchTiers under = new MatchTiers(view, other, queryExpansion, batch, context);
    under.unfiltered = unfiltered;
    under.asTyped = view.countsWithinFilters() ? null : asTyped;
    return under;
  }

  /** Those of the matches that pass narrower filters, which give up no further word. */
  public MatchTiers part(Query narrower) {
    MatchTiers part = under(narrower);
    part.requested = requested;
    return part;
  }

  /** Whether the matches are just those of {@link Planner#plans}. */
  public boolean isLiteral() {
    return queryExpansion.isLiteral() && near().isEmpty();
  }

  public List<Matches> exact() {
    exact.removeIf(Matches::isKnownEmpty);
    return exact;
  }

  /** Null if the query has no whole words, or no exact match. */
  public @Nullable WholeMatches whole() {
    return query.parsed().wholeWords().isEmpty() || exact().isEmpty()
        ? null
        : new WholeMatches(view, queryExpansion.wholeWords(), exact(), this::narrowed, batch);
  }

  /** Those that lack fewer words come first. */
  public List<Near> near() {
    if (near == null) {
      near = query.words().isEmpty() ? List.of() : findNear();
    }
    return near;
  }

  public List<Matches> all() {
    if (near().isEmpty()) {
      return exact();
    }
    List<Matches> all = new ArrayList<>(exact());
    all.addAll(matchesOf(near()));
    return all;
  }

  /** The number of matches, or any number past the budget if there are more than that. */
  public long count(long budget) {
    long count = count(exact, budget);
    exactCount = Math.max(exactCount, count);
    if (count > budget || near().isEmpty()) {
      return count;
    }
    List<Matches> parts = matchesOf(near());
    sweep(parts, budget - count);
    return count + count(parts, budget - count);
  }

  /** Whether some match lacks a word. */
  public boolean fellBack() {
    boolean mayHave = queryExpansion.hasSynonyms() ? givenUpAsTyped() > 0 : !hasExact(ENOUGH);
    return mayHave && !near().isEmpty() && fellBack;
  }

  /** Those that count on this page, or may on a later one. */
  public CursorSynonyms usedSynonyms() {
    return queryExpansion.synonymsForCursor();
  }

  public QueryTerms queryTerms() {
    var _ = near();
    return new QueryTerms(queryExpansion.segments(), queryExpansion.words(), isLoose, batch);
  }

  QueryExpansion queryExpansion() {
    return queryExpansion;
  }

  private List<Near> findNear() {
    MatchOptions matchOptions = query.matchOptions();
    boolean extended = view.schema().analysis().isExtended();
    isLoose = queryExpansion.widen(this::areMatchedAsTyped);
    List<Near> found = isLoose ? lacking(0) : new ArrayList<>(0);
    if (queryExpansion.hasSynonyms()) {
      for (int missing = 1, last = givenUpAsTyped(); missing <= last; missing++) {
        var _ = addLacking(missing, 0, found);
      }
    } else if (matchOptions.most() && !(extended && hasExactWithoutFilters(ENOUGH))) {
      long count = count(exact, ENOUGH - 1) + count(matchesOf(found), ENOUGH - 1);
      int enough = ENOUGH;
      for (int missing = 1;
          missing < queryExpansion.wordCount() && count < enough && mayLack(missing);
          missing++) {
        enough = Math.max(ENOUGH, matchOptions.candidates());
        givenUp = missing;
        count += addLacking(missing, enough - 1, found);
      }
    }
    return found;
  }

  /** Adds the matches that lack just so many words, and counts them as {@link #count} does. */
  private long addLacking(int missing, long budget, List<Near> found) {
    List<Near> level = lacking(missing);
    long count = count(matchesOf(level), budget);
    level.removeIf(part -> part.matches().isKnownEmpty());
    found.addAll(level);
    fellBack |= count > 0;
    return count;
  }

  /** How many words the same search would give up if there were no rules. */
  private int givenUpAsTyped() {
    if (!query.matchOptions().most() || queryExpansion.wordCount() < 2) {
      return 0;
    }
    MatchTiers plain = asTyped();
    if (!plain.hasExact(ENOUGH)) {
      var _ = plain.near();
    }
    return plain.givenUp;
  }

  /**
   * Whether the matches that decide would give up words this far, given that too few of this
   * query's matches lack fewer. A search that has enough under its filters has enough without, so
   * it never asks.
   */
  private boolean mayLack(int missing) {
    if (!query.isFiltered()) {
      return true;
    }
    MatchTiers all = view.countsWithinFilters() ? requested : unfiltered();
    return all.equals(this)
        || (!all.hasExact(ENOUGH) && !all.near().isEmpty() && missing <= all.givenUp);
  }

  /** Whether so many of the listings that decide have every word exactly, with no synonym. */
  boolean areMatchedAsTyped(int atLeast) {
    return queryExpansion.hasSynonyms()
        ? asTyped().hasExact(atLeast)
        : hasExactWithoutFilters(atLeast);
  }

  private MatchTiers asTyped() {
    if (!requested.equals(this)) {
      return requested.asTyped();
    }
    if (asTyped == null) {
      Query deciding = view.countsWithinFilters() ? query : query.unfiltered();
      asTyped = new MatchTiers(view, deciding, queryExpansion.withoutSynonyms(), batch, context);
    }
    return asTyped;
  }

  private boolean hasExactWithoutFilters(int atLeast) {
    return hasExact(atLeast) || (query.isFiltered() && unfiltered().hasExact(atLeast));
  }

  private boolean hasExact(int atLeast) {
    if (exactCount < atLeast) {
      exactCount = count(exact, atLeast - 1);
    }
    return exactCount >= atLeast;
  }

  private MatchTiers unfiltered() {
    if (unfiltered == null) {
      unfiltered = query.isFiltered() ? under(query.unfiltered()) : this;
    }
    return unfiltered;
  }

  private List<Near> lacking(int missing) {
    List<Near> level = new ArrayList<>();
    for (SegmentTerms terms : queryExpansion.segments()) {
      context.check();
      terms.near(
          missing,
          (requirement, leastGrade) -> {
            Matches matches = matches(terms, requirement);
            if (matches != null) {
              level.add(new Near(matches, terms, missing, leastGrade));
            }
          });
    }
    return level;
  }

  private @Nullable Matches narrowed(int segment, Requirement further) {
    SegmentTerms terms = queryExpansion.segments().get(segment);
    Requirement exactly = terms.allExactly();
    if (exactly == null) {
      return null;
    }
    List<UnionPostings> words = new ArrayList<>(further.words());
    words.addAll(exactly.words());
    return matches(terms, new Requirement(words, further.filters()));
  }

  private @Nullable Matches matches(SegmentTerms terms, Requirement requirement) {
    Plan plan = Planner.plan(view, terms.live, query, requirement, batch, context);
    return plan == null ? null : new Matches(plan, context);
  }

  /** The parts share one budget, so those after the one that exhausts it are not read. */
  private long count(List<Matches> parts, long budget) {
    long count = 0;
    for (Matches part : parts) {
      count += part.knownCount();
    }
    for (int i = 0; i < parts.size() && count <= budget; i++) {
      count -= parts.get(i).knownCount();
      count += parts.get(i).count(budget - count, batch);
    }
    return count;
  }

  /** Reads all the parts together, so that the small ones' cache misses overlap. */
  private void sweep(List<Matches> parts, long budget) {
    int[] ends = new int[parts.size()];
    Arrays.setAll(ends, i -> parts.get(i).plan.end());
    int enough = (int) Math.min(budget, Matches.MAX_SWEPT - 1) + 1;
    batch.sweep().advance(parts, ends, enough, enough);
  }

  private static List<Matches> matchesOf(List<Near> parts) {
    return parts.stream().map(Near::matches).toList();
  }
}
