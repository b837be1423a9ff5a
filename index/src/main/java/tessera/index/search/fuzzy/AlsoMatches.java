package tessera.index.search.fuzzy;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import tessera.index.SearchContext;
import tessera.index.search.plan.Clause;
import tessera.index.search.plan.DocBatch;
import tessera.index.search.plan.DocFilter;
import tessera.index.search.plan.FoundIds;
import tessera.index.search.plan.Matches;
import tessera.index.search.plan.Plan;
import tessera.index.search.plan.Planner;
import tessera.index.search.plan.Requirement;
import tessera.index.search.request.Also;
import tessera.index.search.request.Query;
import tessera.index.segment.IndexView;
import tessera.index.segment.LiveSegment;

/** The live listings that a search's {@link Also} names. They have no say in its {@link Census}. */
public final class AlsoMatches {
  /**
   * The key, in {@code best_match}, of one that does not match by its words. It follows every
   * grade.
   */
  public static final long KEY = Integer.MAX_VALUE;

  private final IndexView view;
  private final DocBatch batch;
  private final SearchContext context;
  private final FoundIds found;

  AlsoMatches(IndexView view, Also also, DocBatch batch, SearchContext context) {
    this.view = view;
    this.batch = batch;
    this.context = context;
    found = FoundIds.keptIn(batch, view.segments(), also.ids());
  }

  /** Those that pass a query's filters, and are not among its matches by words. */
  List<Matches> beyond(List<Matches> byWords, Query query) {
    List<Matches> parts = new ArrayList<>();
    for (LiveSegment live : view.segments()) {
      context.check();
      int[] left = found.docsIn(live).clone();
      int count = left.length;
      for (Matches part : byWords) {
        if (count > 0 && part.segment().equals(live.segment())) {
          count = keepOutside(part.plan, left, count);
        }
      }
      Requirement named =
          new Requirement(
              List.of(), List.of(), List.of(new Clause.Chosen(Arrays.copyOf(left, count))));
      Plan plan = count == 0 ? null : Planner.plan(view, live, query, named, batch, context);
      if (plan != null) {
        parts.add(new Matches(plan, context));
      }
    }
    return parts;
  }

  private static int keepOutside(Plan plan, int[] docs, int count) {
    int[] inside = Arrays.copyOf(docs, count);
    int insideCount = plan.keepMatches(inside, count, DocFilter.ALL);
    return DocFilter.where(doc -> Arrays.binarySearch(inside, 0, insideCount, doc) < 0)
        .keep(docs, count);
  }
}
