package tessera.index.search.similar;

import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import org.apache.lucene.util.BytesRef;
import org.jspecify.annotations.Nullable;
import tessera.index.SearchContext;
import tessera.index.SearchProfile;
import tessera.index.io.PrefetchBatch;
import tessera.index.search.collect.Ranked;
import tessera.index.search.facet.FacetGroup;
import tessera.index.search.plan.DocBatch;
import tessera.index.search.plan.FoundIds;
import tessera.index.search.plan.ListingMatcher;
import tessera.index.search.plan.Plan;
import tessera.index.search.plan.Planner;
import tessera.index.search.request.Query;
import tessera.index.search.request.SearchRequest;
import tessera.index.search.request.Similar;
import tessera.index.segment.IdFinder;
import tessera.index.segment.IndexView;
import tessera.index.segment.LiveSegment;
import tessera.index.vector.CellLists;
import tessera.index.vector.CellOrder;
import tessera.index.vector.Codebook;
import tessera.index.vector.QueryVector;
import tessera.index.vector.VectorColumn;

/** Finds the entries of one index that are nearest to the vector of a query's {@link Similar}. */
public final class NearestScan {
  /**
   * How far a scan goes through the levels.
   *
   * @param lastLevel it takes no entry of a later one
   * @param taken nor of any after the level that brings it this weight
   * @param counted but it counts on until it has this weight
   */
  public record Reach(int lastLevel, int taken, int counted) {
    public static Reach until(int taken, int counted) {
      return new Reach(CellOrder.LEVELS - 1, taken, counted);
    }

    public static Reach through(int level) {
      return new Reach(level, Integer.MAX_VALUE, 0);
    }
  }

  /**
   * What a scan has found.
   *
   * @param counts for each level that it counted, the weight of the entries that pass up to and
   *     with it. Empty if every listing was compared.
   * @param taken the best are of the entries with this weight
   */
  public record Outcome(List<Integer> counts, int taken, List<Neighbour> best) {}

  private final IndexView view;
  private final SearchRequest asked;
  private final Similar similar;
  private final DocBatch batch;
  private final SearchContext context;

  public NearestScan(IndexView view, SearchRequest asked, DocBatch batch, SearchContext context) {
    this.view = view;
    this.asked = asked;
    this.similar = asked.query.similar().orElseThrow();
    this.batch = batch;
    this.context = context;
  }

  /** Its search with what was found, for an index that is the whole catalogue. */
  public SearchRequest settle() {
    QueryVector vector = similar.source == null ? similar.vector : vectorOf(similar.source);
    if (vector == null || similar.limit == 0) {
      return asked.with(new Similar.Found(vector, List.of()));
    }
    List<List<Ranked>> all = new ArrayList<>(1);
    for (FacetGroup group : FacetGroup.allOf(asked)) {
      Outcome outcome =
          scan(group.query(), vector, Reach.until(similar.enough(), similar.enough()));
      all.add(Neighbour.nearest(outcome.best, asked));
    }
    List<BestEntries.Listing> nearest =
        all.getFirst().stream().map(BestEntries.Listing.class::cast).toList();
    List<List<BytesRef>> ids =
        all.stream().map(own -> own.stream().map(Ranked::id).toList()).toList();
    SearchRequest request = asked.with(new Similar.Found(vector, ids));
    if (asked.query.givenAlso().isEmpty() && !nearest.isEmpty()) {
      batch.foundIds =
          new FoundIds(
              view.segments(),
              request.query.also().orElseThrow().ids(),
              (i, segment) ->
                  nearest.get(i).segment().equals(view.segments().get(segment).segment())
                      ? nearest.get(i).doc()
                      : IdFinder.NOWHERE);
    }
    return request;
  }

  /** Null unless this index has the listing in the scope, and with a vector. */
  public @Nullable QueryVector vectorOf(Similar.Source source) {
    byte[] id = BytesRef.deepCopyOf(source.id()).bytes;
    for (LiveSegment live : view.segments()) {
      int doc = live.find(id);
      VectorColumn vectors = live.segment().vectors(similar.field);
      if (doc >= 0
          && vectors.has(doc)
          && new ListingMatcher(view, source.scope(), batch, context).includes(live, doc)) {
        return new QueryVector(vectors.code(doc));
      }
    }
    return null;
  }

  /** Takes the query of one of its search's {@link FacetGroup}s. */
  public Outcome scan(Query query, QueryVector vector, Reach reach) {
    context.profile().enter(SearchProfile.Stage.MATCH);
    List<Plan> plans = Planner.plans(view, query.withoutWords(), batch, context);
    Codebook codebook = similar.codebook;
    var best =
        new BestEntries(
            plans.stream().map(Plan::segment).toList(),
            codebook == null ? similar.limit : similar.rescored(),
            asked
                .distinct
                .map(
                    field ->
                        new BestGroups(
                            plans.stream().map(Plan::live).toList(),
                            field,
                            codebook == null ? similar.limit : similar.rescoredGroups()))
                .orElse(null));
    if (codebook != null) {
      return scanCells(plans, new CellOrder(codebook, vector), reach, best, vector);
    }
    for (int i = 0; i < plans.size(); i++) {
      compareAll(plans.get(i), i, vector, best);
    }
    return new Outcome(List.of(), 0, best.measured(similar.field, vector));
  }

  private void compareAll(Plan plan, int index, QueryVector vector, BestEntries best) {
    VectorColumn vectors = plan.segment().vectors(similar.field);
    for (int next = plan.start(); next < plan.end() && !vectors.isEmpty(plan.segment().size()); ) {
      context.check();
      next = plan.read(next, plan.end(), DocBatch.CAPACITY, batch);
      for (int i = 0; i < batch.count; i++) {
        if (vectors.has(batch.docs[i])) {
          best.offer(vectors.cosine(vector, batch.docs[i]), index, batch.docs[i]);
        }
      }
    }
  }

  private Outcome scanCells(
      List<Plan> plans, CellOrder order, Reach reach, BestEntries best, QueryVector vector) {
    List<SegmentEntries> segments = new ArrayList<>(plans.size());
    int[] spare = new int[DocBatch.CAPACITY];
    List<CellLists> lists = new ArrayList<>(plans.size());
    for (Plan plan : plans) {
      lists.add(Objects.requireNonNull(plan.segment().vectors(similar.field).lists()));
      segments.add(
          new SegmentEntries(plan, segments.size(), lists.getLast(), order, batch, spare, context));
    }
    Estimator estimator = new Estimator(lists, order, best);
    PrefetchBatch prefetch = new PrefetchBatch();
    long entries = 0;
    List<Integer> counts = new ArrayList<>();
    int count = 0;
    int taken = 0;
    for (int level = 0; level < CellOrder.LEVELS; level++) {
      boolean takes = level <= reach.lastLevel && count < reach.taken;
      if (!takes && count >= reach.counted) {
        break;
      }
      order.open(level);
      if (order.start(level + 1) > order.start(level)) {
        double progress =
            (double) count / Math.max(reach.counted, Math.min(reach.taken, similar.enough()));
        fetch(segments, level, prefetch);
        for (SegmentEntries segment : segments) {
          entries += segment.visit(level, progress, takes ? estimator : null);
        }
      }
      count = Similar.weigh(entries, order.start(level + 1));
      counts.add(count);
      taken = takes ? count : taken;
    }
    estimator.flush();
    return new Outcome(counts, taken, best.measured(similar.field, vector));
  }

  /** Each cell of each segment would otherwise begin with three cache misses in turn. */
  private static void fetch(List<SegmentEntries> segments, int level, PrefetchBatch prefetch) {
    segments.forEach(segment -> segment.addStarts(level, prefetch));
    prefetch.fetch();
    segments.forEach(segment -> segment.addRows(level, prefetch));
    prefetch.fetch();
  }
}
