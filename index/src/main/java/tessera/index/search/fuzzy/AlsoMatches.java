package tessera.index.search.fuzzy;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.stream.IntStream;
import tessera.index.SearchContext;
import tessera.index.search.plan.Clause;
import tessera.index.search.plan.DocBatch;
import tessera.index.search.plan.DocFilter;
import tessera.index.search.plan.Matches;
import tessera.index.search.plan.Plan;
import tessera.index.search.plan.Planner;
import tessera.index.search.plan.Requirement;
import tessera.index.search.request.Also;
import tessera.index.search.request.Query;
import tessera.index.segment.IdFinder;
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

  /** For each segment, ascending. */
  private final int[][] docs;

  AlsoMatches(IndexView view, Also also, DocBatch batch, SearchContext context) {
    this.view = view;
    this.batch = batch;
    this.context = context;
    IdFinder finder = new IdFinder(view.segments(), also.ids().arrays());
    List<IntStream.Builder> found = view.segments().stream().map(_ -> IntStream.builder()).toList();
    for (int i = 0; i < also.points().size(); i++) {
      if (finder.segment(i) != IdFinder.NOWHERE) {
        found.get(finder.segment(i)).add(finder.doc(i));
      }
    }
    docs = found.stream().map(own -> own.build().sorted().toArray()).toArray(int[][]::new);
  }

  /** Those that pass a query's filters, and are not among its matches by words. */
  List<Matches> beyond(List<Matches> byWords, Query query) {
    List<Matches> parts = new ArrayList<>();
    for (int index = 0; index < docs.length; index++) {
      context.check();
      LiveSegment live = view.segments().get(index);
      int[] left = docs[index].clone();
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
