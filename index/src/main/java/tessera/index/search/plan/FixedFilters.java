package tessera.index.search.plan;

import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import org.jspecify.annotations.Nullable;
import tessera.index.SearchContext;
import tessera.index.postings.Postings;
import tessera.index.search.request.Condition;
import tessera.index.search.request.Query;
import tessera.index.segment.IndexView;
import tessera.index.segment.LiveSegment;
import tessera.index.terms.Term;

/**
 * Conditions that a query requires and that no patch can change, so a {@link CachedList} may hold
 * what passes them.
 *
 * @param keywords the terms of those that ask for just one keyword value
 */
public record FixedFilters(List<Term> keywords, List<Condition.Text> texts) {
  public static final FixedFilters NONE = new FixedFilters(List.of(), List.of());

  public static FixedFilters of(Query query) {
    if (query.filter().isEmpty()) {
      return NONE;
    }
    FixedFilters all = new FixedFilters(new ArrayList<>(), new ArrayList<>());
    for (Condition condition : query.filter()) {
      if (condition instanceof Condition.Keywords keywords && keywords.valueCount() == 1) {
        all.keywords.add(keywords.terms().getFirst());
      } else if (condition instanceof Condition.Text text) {
        all.texts.add(text);
      }
    }
    return all;
  }

  /**
   * The shortest lists of a segment that hold all the docs that pass. Null if there is no filter.
   */
  public @Nullable UnionPostings narrowestIn(
      IndexView view, LiveSegment live, DocBatch batch, SearchContext context) {
    List<UnionPostings> all = new ArrayList<>(count());
    for (Term keyword : keywords) {
      all.add(new UnionPostings(live.segment().size(), batch));
      Postings list = live.segment().postings(keyword);
      if (list != null) {
        all.getLast().add(list);
      }
    }
    for (Condition.Text text : texts) {
      var segment = new ConditionFilters(view, live, new KeywordLists(live), batch, context);
      all.add(new TextLists(text, segment).narrowest());
    }
    return all.isEmpty()
        ? null
        : Collections.min(all, Comparator.comparingInt(UnionPostings::size));
  }

  public int count() {
    return keywords.size() + texts.size();
  }

  /**
   * Those of a query's that had best come before its other conditions. No listing should be read
   * for a phrase if one of those is likely to rule it out.
   */
  public FixedFilters worthCaching(Query query, IndexView view) {
    if (texts.isEmpty()
        || texts.stream().noneMatch(text -> text.readsListings() && !text.seldomReadsListings())) {
      return this;
    }
    long mild =
        query.filter().stream()
            .filter(
                each ->
                    each instanceof Condition.Ranges ranges
                        && FrequentRanges.of(view).find(ranges) != null)
            .count();
    return count() + mild == query.filter().size() ? this : new FixedFilters(keywords, List.of());
  }

  /** Takes none of them, or what {@link #worthCaching} gave. */
  public FixedFilters without(FixedFilters some) {
    return some.count() == 0
        ? this
        : new FixedFilters(List.of(), some.texts.isEmpty() ? texts : List.of());
  }
}
