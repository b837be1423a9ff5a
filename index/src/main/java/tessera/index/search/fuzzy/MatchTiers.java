package tessera.index.search.fuzzy;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.function.Function;
import java.util.function.ToLongBiFunction;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import tessera.index.SearchContext;
import tessera.index.search.plan.DocBatch;
import tessera.index.search.plan.Matches;
import tessera.index.search.plan.Plan;
import tessera.index.search.plan.Planner;
import tessera.index.search.plan.Requirement;
import tessera.index.search.plan.WordClause;
import tessera.index.search.request.CursorSynonyms;
import tessera.index.search.request.MatchOptions;
import tessera.index.search.request.Order;
import tessera.index.search.request.Query;
import tessera.index.segment.IndexView;

/**
 * All the matches of a query, in disjoint parts: the <i>exact</i> ones, which have every word
 * without a typo, and the <i>near</i> ones. Those are not looked for until they are asked for, and
 * a search that the exact ones settle never asks.
 *
 * <p>Whether typos count, and how many words a match may lack, is decided by the words alone, among
 * all the listings. Were it decided among those that pass the filters, a further filter could bring
 * in new matches. A synonym counts as the word itself does.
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

  /** The near matches that have been planned, by how many words they lack. */
  private final List<List<Near>> levels = new ArrayList<>(0);

  private @Nullable List<Near> near;
  private boolean fellBack;

  /** Shared by the matches under other filters. Null if the query names no further listing. */
  private @Nullable AlsoMatches named;

  private @Nullable List<Matches> also;

  /** There are at least so many exact matches. */
  private long exactCount;

  /** How many words a match may lack, or -1 until that is decided. */
  private int givenUp = -1;

  /** The matches of the same words with no filter, once they have been needed. */
  private @Nullable MatchTiers deciding;

  /** The matches whose decisions these follow, or else these. */
  private MatchTiers requested = this;

  /**
   * Plans the exact matches.
   *
   * @param ofCursor a later page's cursor may have kept the synonyms of earlier rules
   */
  public static MatchTiers of(
      IndexView view,
      Query query,
      @Nullable CursorSynonyms ofCursor,
      Census census,
      DocBatch batch,
      SearchContext context) {
    QueryExpansion expansion = new QueryExpansion(view, query, ofCursor, census, batch, context);
    MatchTiers tiers = new MatchTiers(view, query, expansion, batch, context);
    if (query.also().isPresent()) {
      tiers.named = new AlsoMatches(view, query.also().get(), batch, context);
    }
    return tiers;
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
    under.requested = view.countsWithinFilters() ? under : requested;
    under.named = named;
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
    return named == null && queryExpansion.isLiteral() && near().isEmpty();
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

  /** Those that match only because the query names them. */
  public List<Matches> also() {
    if (also == null) {
      also = named == null ? List.of() : named.beyond(byWords(), query);
    }
    return also;
  }

  public List<Matches> all() {
    return also().isEmpty()
        ? byWords()
        : Stream.concat(byWords().stream(), also().stream()).toList();
  }

  private List<Matches> byWords() {
    if (near().isEmpty()) {
      return exact();
    }
    List<Matches> all = new ArrayList<>(exact());
    all.addAll(matchesOf(near()));
    return all;
  }

  /** The number of matches, or any number past the budget if there are more than that. */
  public long count(long budget) {
    long count = countByWords(budget);
    return count > budget ? count : count + count(also(), budget - count);
  }

  private long countByWords(long budget) {
    long count = count(exact, budget);
    exactCount = Math.max(exactCount, count);
    if (count > budget || near().isEmpty()) {
      return count;
    }
    List<Matches> parts = matchesOf(near());
    sweep(parts, budget - count);
    return count + count(parts, budget - count);
  }

  /**
   * Puts to the {@link Census} every question on which the matches may depend, however few of them
   * have been read. So all partitions ask the same.
   */
  public void decide() {
    if (query.words().isEmpty()) {
      return;
    }
    if (query.matchOptions().admitsNear() && !areMatchedExactly(ENOUGH)) {
      var _ = widen();
      var _ = givenUp();
    }
    var _ = queryExpansion.givesUpLinks(this::areMatchedExactly);
  }

  /** Whether words have been given up. No listing here need lack one. */
  public boolean mayLackWords() {
    return givenUp() > 0;
  }

  /** Whether some match lacks a word. */
  public boolean fellBack() {
    return mayLackWords() && !near().isEmpty() && fellBack;
  }

  /** Those that count on this page, or may on a later one. */
  public CursorSynonyms usedSynonyms() {
    return queryExpansion.synonymsForCursor();
  }

  public QueryTerms queryTerms() {
    boolean isLoose = !query.words().isEmpty() && widen();
    return new QueryTerms(queryExpansion.segments(), queryExpansion.words(), isLoose, batch);
  }

  QueryExpansion queryExpansion() {
    return queryExpansion;
  }

  /** Whether so many of the listings that decide have every word exactly. */
  boolean areMatchedExactly(int atLeast) {
    return hasAtLeast(
        new Census.Question(Census.Kind.EXACT_MATCHES, subject(0), atLeast),
        MatchTiers::countExact,
        matches -> matches.partsLacking(-1));
  }

  private List<Near> findNear() {
    List<Near> found = new ArrayList<>(level(0));
    for (int missing = 1; missing <= givenUp(); missing++) {
      List<Near> level = level(missing);
      fellBack = fellBack || count(matchesOf(level), 0) > 0;
      level.removeIf(part -> part.matches().isKnownEmpty());
      found.addAll(level);
    }
    return found;
  }

  private boolean widen() {
    return queryExpansion.widen(this::areMatchedExactly, this::hasCountedExactMatch);
  }

  private boolean hasCountedExactMatch() {
    return exactCount > 0 || (requested.deciding != null && requested.deciding.exactCount > 0);
  }

  private int givenUp() {
    if (givenUp < 0) {
      givenUp = requested.equals(this) ? wordsToGiveUp() : requested.givenUp();
    }
    return givenUp;
  }

  private int wordsToGiveUp() {
    MatchOptions matchOptions = query.matchOptions();
    if (!matchOptions.most() || query.words().isEmpty() || areMatchedExactly(ENOUGH)) {
      return 0;
    }
    var _ = widen();
    int missing = 0;
    for (int enough = ENOUGH;
        missing + 1 < queryExpansion.wordCount() && !areMatchedLacking(missing, enough);
        enough = Math.max(ENOUGH, matchOptions.candidates(queryExpansion.wordCount()))) {
      missing++;
    }
    return missing;
  }

  /** Whether so many of the listings that decide lack no more words than this. */
  private boolean areMatchedLacking(int missing, int atLeast) {
    return hasAtLeast(
        new Census.Question(Census.Kind.NEAR_MATCHES, subject(missing), atLeast),
        (matches, enough) -> matches.countLacking(missing, enough),
        matches -> matches.partsLacking(missing));
  }

  /**
   * Counts among the matches that decide. A search that has enough under its filters has enough
   * without, so it never plans those.
   */
  private boolean hasAtLeast(
      Census.Question question,
      ToLongBiFunction<MatchTiers, Integer> counter,
      Function<MatchTiers, Stream<Matches>> parts) {
    Census.Counter own =
        enough -> {
          long count = counter.applyAsLong(this, enough);
          return count >= enough || requested.deciding().equals(this)
              ? count
              : counter.applyAsLong(requested.deciding(), enough);
        };
    Census.Listed listed =
        new Census.Listed(
            own, List.of(() -> parts.apply(this), () -> parts.apply(requested.deciding())));
    return queryExpansion.census().hasAtLeast(question, listed);
  }

  /** With -1, the exact matches. A level is planned only once the stream comes to it. */
  private Stream<Matches> partsLacking(int mostMissing) {
    return IntStream.rangeClosed(-1, mostMissing)
        .boxed()
        .flatMap(missing -> (missing < 0 ? exact() : matchesOf(level(missing))).stream());
  }

  /** Where filters count, a facet that drops one has questions of its own. */
  private String subject(int missing) {
    return view.countsWithinFilters()
        ? missing + " within " + requested.query.fingerprint(new Order.ByRank())
        : Integer.toString(missing);
  }

  private MatchTiers deciding() {
    if (deciding == null) {
      boolean keepsFilters = view.countsWithinFilters() || !query.isFiltered();
      deciding =
          keepsFilters
              ? this
              : new MatchTiers(view, query.unfiltered(), queryExpansion, batch, context);
    }
    return deciding;
  }

  private long countExact(int enough) {
    if (exactCount < enough) {
      exactCount = count(exact, enough - 1);
    }
    return exactCount;
  }

  private long countLacking(int mostMissing, int enough) {
    long count = countExact(enough);
    for (int missing = 0; missing <= mostMissing && count < enough; missing++) {
      count += count(matchesOf(level(missing)), enough - 1 - count);
    }
    return count;
  }

  private List<Near> level(int missing) {
    while (levels.size() <= missing) {
      levels.add(widen() || !levels.isEmpty() ? lacking(levels.size()) : List.of());
    }
    return levels.get(missing);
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
    List<WordClause> words = new ArrayList<>(further.words());
    words.addAll(exactly.words());
    return matches(terms, new Requirement(words, further.filters()));
  }

  private @Nullable Matches matches(SegmentTerms terms, Requirement requirement) {
    Plan plan =
        Planner.plan(
            view, terms.live, query, requirement, queryExpansion.keywordLists, batch, context);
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
