package tessera.index.search.fuzzy;

import java.util.List;
import java.util.function.IntFunction;
import java.util.function.Supplier;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import tessera.index.SearchContext;
import tessera.index.search.plan.DocBatch;
import tessera.index.search.plan.DocFilter;
import tessera.index.search.plan.Matches;
import tessera.index.search.plan.Plan;
import tessera.index.search.plan.Planner;
import tessera.index.search.plan.Requirement;
import tessera.index.search.plan.UnionPostings;
import tessera.index.search.request.Query;
import tessera.index.segment.IndexView;
import tessera.index.segment.LiveSegment;

/** Counts the listings that have a word, among the live ones of a query's scope. */
record HolderCounter(IndexView view, Query query, DocBatch batch, SearchContext context) {
  /**
   * Their number, or any from {@code enough} up to that, given each segment's holders by its index.
   *
   * @param inHeadline whether only those count that have it in the headline, if that is searched
   */
  long count(IntFunction<UnionPostings> holders, boolean inHeadline, int enough) {
    boolean isConfined = isConfined(inHeadline);
    long count = 0;
    for (int index = 0; index < view.segments().size() && count < enough; index++) {
      UnionPostings own = holders.apply(index);
      if (!own.isEmpty() && (!isConfined || own.mayHaveHeadline())) {
        count += count(own, isConfined, view.segments().get(index), (int) (enough - count));
      }
    }
    return count;
  }

  Census.Listed listed(WordForms word) {
    return listed(index -> word.holdersIn(index, batch), false);
  }

  /** Takes what {@link #count} does. */
  Census.Listed listed(IntFunction<UnionPostings> holders, boolean inHeadline) {
    Supplier<Stream<Matches>> parts =
        () ->
            IntStream.range(0, view.segments().size())
                .boxed()
                .flatMap(
                    index ->
                        matches(
                            holders.apply(index),
                            isConfined(inHeadline),
                            view.segments().get(index)));
    return new Census.Listed(enough -> count(holders, inHeadline, enough), parts);
  }

  private boolean isConfined(boolean inHeadline) {
    return inHeadline && query.searched().hasHeadline;
  }

  private long count(UnionPostings holders, boolean isConfined, LiveSegment live, int enough) {
    return query.isScoped()
        ? matches(holders, isConfined, live).mapToLong(all -> all.count(enough - 1L, batch)).sum()
        : holders.countLive(live, filters(holders, isConfined), enough, batch, context);
  }

  /** At most one part. */
  private Stream<Matches> matches(UnionPostings holders, boolean isConfined, LiveSegment live) {
    if (holders.isEmpty() || (isConfined && !holders.mayHaveHeadline())) {
      return Stream.empty();
    }
    Requirement hasWord = new Requirement(List.of(holders), filters(holders, isConfined));
    Plan plan = Planner.plan(view, live, query.unfiltered(), hasWord, batch, context);
    return plan == null ? Stream.empty() : Stream.of(new Matches(plan, context));
  }

  private static List<DocFilter> filters(UnionPostings holders, boolean isConfined) {
    return isConfined ? List.of(holders::keepHeadline) : List.of();
  }
}
