package tessera.index.search.fuzzy;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Objects;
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
 * All the matches of a query, with a part for each segment. The <i>exact</i> ones have every word
 * without a typo. The <i>near</i> ones are not looked for until they are asked for, and a search
 * that the exact ones settle never asks. The exact matches of a literal query are parts of their
 * own.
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

  private static final int MIN_COUNTED_AT_ONCE = 100;

  /** The matches down to the worst grade of one level. Each segment's are planned on first use. */
  private final class Tier {
    final int worst;
    private final @Nullable GradedMatches[] parts;
    private int planned;

    /** There are at least so many, and just so many if that is all. */
    long count;

    boolean isAll;

    Tier(int worst) {
      this.worst = worst;
      parts = new GradedMatches[view.segments().size()];
    }

    /** Null if the segment at an index has none. */
    @Nullable GradedMatches part(int index) {
      for (; planned <= index; planned++) {
        context.check();
        parts[planned] = plan(planned, worst);
      }
      return parts[index];
    }

    List<GradedMatches> parts() {
      List<GradedMatches> all = new ArrayList<>(parts.length);
      for (int index = 0; index < parts.length; index++) {
        GradedMatches part = part(index);
        if (part != null && !part.matches.isKnownEmpty()) {
          all.add(part);
        }
      }
      return all;
    }
  }

  private final IndexView view;
  private final Query query;
  private final DocBatch batch;
  private final SearchContext context;
  private final QueryExpansion queryExpansion;

  /** Those of a literal query, once they are planned. */
  private @Nullable List<Matches> plain;

  /** By level. */
  private final List<@Nullable Tier> tiers = new ArrayList<>(2);

  /** The worst grade of a match, or {@link Grade#ANY} until that is decided. */
  private int worst = Grade.ANY;

  private @Nullable Boolean fellBack;

  /** Shared by the matches under other filters. Null if the query names no further listing. */
  private @Nullable AlsoMatches named;

  private @Nullable List<Matches> also;

  /** How many words a match may lack, or -1 until that is decided. */
  private int givenUp = -1;

  /** The matches of the same words with no filter, once they have been needed. */
  private @Nullable MatchTiers deciding;

  /** The matches whose decisions these follow, or else these. */
  private MatchTiers requested = this;

  /**
   * Nothing is planned until it is asked for.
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
    if (!expansion.isLiteral()) {
      var _ = expansion.segments();
    }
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
  }

  /** The matches of the same words under other filters. */
  public MatchTiers under(Query other) {
    MatchTiers under = new MatchTiers(view, other, queryExpansion, batch, context);
    under.requested = view.countsWithinFilters() ? under : requested;
    // Other filters may have other nearest listings.
    under.named =
        other.also().equals(query.also())
            ? named
            : other.also().map(own -> new AlsoMatches(view, own, batch, context)).orElse(null);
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
    return named == null && hasPlainWords() && graded().isEmpty();
  }

  /** Whether the exact matches are those of {@link Planner#plans}, which have no grades. */
  public boolean hasPlainWords() {
    return queryExpansion.isLiteral();
  }

  public List<Matches> exact() {
    if (!hasPlainWords()) {
      return matchesOf(gradedExact());
    }
    if (plain == null) {
      plain = new ArrayList<>(view.segments().size());
      for (Plan plan : Planner.plans(view, query, batch, context)) {
        plain.add(new Matches(plan, context));
      }
    }
    plain.removeIf(Matches::isKnownEmpty);
    return plain;
  }

  /** For a query without {@linkplain #hasPlainWords plain words}. */
  public List<GradedMatches> gradedExact() {
    return tier(Grade.EXACT).parts();
  }

  /** Whether {@link #graded} has all the matches by words, and takes no further decision. */
  public boolean areAllGraded() {
    return worst != Grade.ANY && !hasPlainWords();
  }

  public boolean mayHaveNear() {
    return worst() > Grade.EXACT;
  }

  /** All the matches by words, but for the exact ones of plain words. */
  public List<GradedMatches> graded() {
    return hasPlainWords() && !mayHaveNear() ? List.of() : tier(worst()).parts();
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
    if (hasPlainWords() && !mayHaveNear()) {
      return exact();
    }
    List<Matches> all = matchesOf(graded());
    if (hasPlainWords()) {
      all.addAll(0, exact());
    }
    return all;
  }

  /** The number of matches, or any number past the budget if there are more than that. */
  public long count(long budget) {
    long count = countByWords(budget);
    return count > budget ? count : count + count(also(), budget - count);
  }

  /** The parts that a count with this budget reads first. */
  public List<Matches> firstCounted(long budget) {
    return countsAllAtOnce(budget) ? matchesOf(graded()) : exact();
  }

  /**
   * Too few exact matches would be counted twice. One word mostly has enough, and spares guesses.
   */
  private boolean countsAllAtOnce(long budget) {
    return areAllGraded()
        || (budget >= MIN_COUNTED_AT_ONCE && query.words().size() > 1 && !hasPlainWords());
  }

  private long countByWords(long budget) {
    if (countsAllAtOnce(budget)) {
      return count(matchesOf(graded()), budget);
    }
    long count = count(exact(), budget);
    Tier exact = tier(Grade.EXACT);
    exact.count = Math.max(exact.count, count);
    if (count > budget || !mayHaveNear()) {
      return count;
    }
    long apart = hasPlainWords() ? count : 0;
    List<Matches> parts = matchesOf(graded());
    sweep(parts, budget - apart);
    return apart + count(parts, budget - apart);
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
    if (fellBack == null) {
      List<GradedMatches> parts = mayLackWords() ? graded() : List.of();
      parts.forEach(GradedMatches::start);
      fellBack =
          parts.stream().anyMatch(part -> part.anyLacksWord(true))
              || parts.stream().anyMatch(part -> part.anyLacksWord(false));
    }
    return fellBack;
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
        new Census.Question(Census.Kind.EXACT_MATCHES, subject(0), atLeast), Grade.EXACT);
  }

  private int worst() {
    if (worst == Grade.ANY) {
      boolean isWide = !query.words().isEmpty() && widen();
      worst = isWide || givenUp() > 0 ? Grade.worstLacking(givenUp()) : Grade.EXACT;
    }
    return worst;
  }

  private boolean widen() {
    return queryExpansion.widen(this::areMatchedExactly, this::hasCountedExactMatch);
  }

  private boolean hasCountedExactMatch() {
    return tier(Grade.EXACT).count > 0 || requested.deciding().tier(Grade.EXACT).count > 0;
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
        missing > 0 || widen() ? Grade.worstLacking(missing) : Grade.EXACT);
  }

  /** Counts among the matches that decide, down to the worst grade of a level. */
  private boolean hasAtLeast(Census.Question question, int worstCounted) {
    MatchTiers all = requested.deciding();
    Census.Listed listed =
        new Census.Listed(
            enough -> all.countDownTo(worstCounted, enough), () -> all.partsDownTo(worstCounted));
    return queryExpansion.census().hasAtLeast(question, listed);
  }

  /**
   * A segment is planned only once the stream comes to it. A literal query asks only for exact
   * ones.
   */
  private Stream<Matches> partsDownTo(int worstCounted) {
    return hasPlainWords()
        ? exact().stream()
        : IntStream.range(0, view.segments().size())
            .mapToObj(tier(worstCounted)::part)
            .filter(Objects::nonNull)
            .map(part -> part.matches);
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

  private long countDownTo(int worstCounted, int enough) {
    Tier tier = tier(worstCounted);
    if (tier.count < enough && !tier.isAll) {
      tier.count = hasPlainWords() ? count(exact(), enough - 1L) : countGraded(tier, enough);
      tier.isAll = tier.count < enough;
    }
    return tier.count;
  }

  /** Without filters it needs no plans. */
  private long countGraded(Tier tier, int enough) {
    boolean isFiltered = !query.filter().isEmpty() || !query.exclude().isEmpty();
    long count = 0;
    for (int index = 0; index < view.segments().size() && count < enough; index++) {
      if (isFiltered) {
        GradedMatches part = tier.part(index);
        count += part == null ? 0 : part.matches.count(enough - 1 - count, batch);
      } else {
        SegmentMatcher matcher = queryExpansion.segments().get(index).matcher(tier.worst);
        count += matcher == null ? 0 : matcher.countLive(tier.worst, (int) (enough - count));
      }
    }
    return count;
  }

  private Tier tier(int worstGrade) {
    int level = Grade.levelOf(worstGrade);
    while (tiers.size() <= level) {
      tiers.add(null);
    }
    Tier tier = tiers.get(level);
    if (tier == null) {
      tier = new Tier(worstGrade);
      tiers.set(level, tier);
    }
    return tier;
  }

  private @Nullable GradedMatches plan(int index, int worstGrade) {
    SegmentTerms terms = queryExpansion.segments().get(index);
    SegmentMatcher matcher = terms.matcher(worstGrade);
    if (matcher == null || matcher.hasNone(worstGrade)) {
      return null;
    }
    boolean areExact = matcher.areExact(worstGrade);
    int own = areExact ? Grade.EXACT : worstGrade;
    Tier exact = tier(Grade.EXACT);
    if (own != worstGrade && index < exact.planned) {
      return exact.part(index);
    }
    List<WordClause> words = areExact && matcher.suitsPlainWords() ? terms.plainWords() : List.of();
    GradedClause clause = words.isEmpty() ? new GradedClause(matcher, own, batch.aside()) : null;
    Requirement requirement = new Requirement(clause == null ? words : List.of(clause), List.of());
    Plan plan =
        Planner.plan(
            view, terms.live, query, requirement, queryExpansion.keywordLists, batch, context);
    return plan == null
        ? null
        : new GradedMatches(new Matches(plan, context), matcher, clause, own, batch);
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

  private static List<Matches> matchesOf(List<GradedMatches> parts) {
    List<Matches> all = new ArrayList<>(parts.size());
    parts.forEach(part -> all.add(part.matches));
    return all;
  }
}
