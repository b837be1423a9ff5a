package tessera.index.search.fuzzy;

import java.util.ArrayList;
import java.util.List;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import tessera.index.search.plan.CachedList;
import tessera.index.search.plan.DocBatch;
import tessera.index.search.plan.DocFilter;
import tessera.index.search.plan.Matches;
import tessera.index.search.plan.Plan;
import tessera.index.search.plan.Requirement;
import tessera.index.search.plan.UnionPostings;

/**
 * The exact matches that come first in {@code best_match}: their headline has every word, and the
 * query's {@linkplain tessera.index.text.ParsedQuery#wholeWords whole words} too.
 */
public final class WholeMatches {
  /** Their key in a hit or a cursor. Other exact matches have 0. */
  public static final long KEY = -1;

  /** The exact matches of one segment: all, those that are whole, and a way to get the others. */
  private record Split(Matches exact, @Nullable Matches whole, Supplier<Matches> others) {}

  private final List<Split> splits = new ArrayList<>();
  private final QueryExpansion expansion;
  private final TierPlanner plans;
  private final DocBatch batch;
  private @Nullable List<WordForms> words;

  WholeMatches(QueryExpansion expansion, TierPlanner plans, List<Matches> exact, DocBatch batch) {
    this.expansion = expansion;
    this.plans = plans;
    this.batch = batch;
    for (Matches part : exact) {
      SegmentTerms terms = expansion.termsIn(part.segment());
      TierPlanner.Cached cached = plans.recordOf(terms, part.plan);
      splits.add(cached == null ? split(part, terms) : split(part, terms, cached));
    }
  }

  public List<Matches> parts() {
    List<Matches> parts = new ArrayList<>(splits.size());
    for (Split split : splits) {
      if (split.whole != null) {
        parts.add(split.whole);
      }
    }
    return parts;
  }

  /** All the other exact matches. */
  public List<Matches> others() {
    List<Matches> others = new ArrayList<>(splits.size());
    for (Split split : splits) {
      boolean hasNone = split.whole == null || split.whole.isKnownEmpty();
      others.add(hasNone ? split.exact : split.others.get());
    }
    return others;
  }

  private Split split(Matches part, SegmentTerms terms) {
    List<UnionPostings> holders = holdersIn(terms);
    List<DocFilter> tests = testsOf(holders);
    // Matches that are all known are just sifted. Of many, a rare whole word should lead.
    Matches candidates =
        holders.isEmpty()
            ? null
            : part.isComplete() ? part : plans.matches(terms, narrowed(terms, holders));
    return new Split(
        part,
        candidates == null ? null : candidates.inHeadline(0, tests),
        () -> part.exceptInHeadline(tests, batch));
  }

  private Split split(Matches part, SegmentTerms terms, TierPlanner.Cached cached) {
    CachedList whole = cached.matches().whole.open(_ -> plan(terms, cached));
    return new Split(part, part.within(0, whole), () -> part.outside(whole, batch));
  }

  private @Nullable Plan plan(SegmentTerms terms, TierPlanner.Cached cached) {
    List<UnionPostings> holders = holdersIn(terms);
    if (holders.isEmpty()) {
      return null;
    }
    CachedList exact = cached.matches().exact;
    CachedList candidates =
        exact.isComplete()
            ? exact
            : new CachedList(terms.live.segment().size())
                .open(_ -> plans.byTerms(terms, narrowed(terms, holders), cached));
    return candidates.planInHeadline(testsOf(holders));
  }

  /** Who has each whole word, or none if some is in no headline. */
  private List<UnionPostings> holdersIn(SegmentTerms terms) {
    words = words == null ? expansion.wholeWords() : words;
    List<UnionPostings> holders = new ArrayList<>(words.size());
    for (WordForms word : words) {
      UnionPostings union = word.holdersIn(terms.index, batch);
      if (union.isEmpty() || !union.mayHaveHeadline()) {
        return List.of();
      }
      holders.add(union);
    }
    return holders;
  }

  private static List<DocFilter> testsOf(List<UnionPostings> holders) {
    List<DocFilter> tests = new ArrayList<>(holders.size());
    holders.forEach(union -> tests.add(union::keepHeadline));
    return tests;
  }

  private static @Nullable Requirement narrowed(SegmentTerms terms, List<UnionPostings> holders) {
    Requirement exactly = terms.allExactly();
    if (exactly == null) {
      return null;
    }
    List<UnionPostings> all = new ArrayList<>(holders);
    all.addAll(exactly.words());
    return new Requirement(all, List.of());
  }
}
