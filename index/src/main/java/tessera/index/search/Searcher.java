package tessera.index.search;

import java.util.List;
import java.util.Optional;
import org.apache.lucene.util.BytesRefBuilder;
import org.jspecify.annotations.Nullable;
import tessera.index.Refusal;
import tessera.index.listing.Projection;
import tessera.index.memory.HeapBudget;
import tessera.index.search.answer.HitWriter;
import tessera.index.search.answer.JsonOutput;
import tessera.index.search.collect.GradedPage;
import tessera.index.search.collect.Hit;
import tessera.index.search.collect.RankOrder;
import tessera.index.search.collect.RankedPage;
import tessera.index.search.facet.FacetCounter;
import tessera.index.search.facet.Sidebar;
import tessera.index.search.fuzzy.MatchTiers;
import tessera.index.search.plan.DocBatch;
import tessera.index.search.plan.FrequentRanges;
import tessera.index.search.request.Order;
import tessera.index.search.request.SearchAfter;
import tessera.index.search.request.SearchRequest;
import tessera.index.search.sort.SortedPage;
import tessera.index.segment.IndexView;
import tessera.index.segment.LiveSegment;

/** Answers searches and gets for one thread, reusing its buffers. */
public final class Searcher {
  private final DocBatch batch = new DocBatch();
  private final long[] values = new long[DocBatch.CAPACITY];
  private final HitWriter hitWriter = new HitWriter();
  private final FacetCounter facets;

  public Searcher() {
    this(HeapBudget.OF_THIS_JVM);
  }

  Searcher(HeapBudget budget) {
    facets = new FacetCounter(batch, values, budget);
  }

  /**
   * Appends {@code "hits":[...],"total":{...}} and whatever other members the request asks for. If
   * it throws, what it has appended is to be discarded; the searcher can be used again.
   *
   * @param after where the page before stopped
   * @param checkpoint run between batches of work, so it must be cheap; it cancels by throwing
   * @return where the next page starts, if this one is full
   * @throws Refusal if the answer would be too large
   */
  public Optional<SearchAfter> search(
      IndexView view,
      SearchRequest request,
      @Nullable SearchAfter after,
      Runnable checkpoint,
      BytesRefBuilder json) {
    return view.read(readers -> answer(readers, request, after, checkpoint, json));
  }

  /** Appends the listing with this id as a JSON object, or nothing if there is none. */
  public boolean get(IndexView view, byte[] id, Projection fields, BytesRefBuilder json) {
    return view.read(readers -> find(readers, id, fields, json));
  }

  private Optional<SearchAfter> answer(
      IndexView view,
      SearchRequest request,
      @Nullable SearchAfter after,
      Runnable checkpoint,
      BytesRefBuilder json) {
    FrequentRanges.of(view).note(request.query);
    MatchTiers strata = MatchTiers.of(view, request.query, batch, checkpoint);
    RankOrder ranked = new RankOrder(view, batch);
    Sidebar sidebar = new Sidebar(view, request, ranked, facets, checkpoint);
    long count = sidebar.count(request.facets.orElse(List.of()), strata);
    List<Hit> hits =
        request.limit == 0 ? List.of() : page(strata, ranked, request, after, checkpoint);

    JsonOutput out = new JsonOutput(json);
    for (Hit hit : hits) {
      hitWriter.add(hit.live(), hit.doc());
    }
    hitWriter.writePage(request.fields, out, json);
    out.raw(",\"total\":").total(count, request.countUpTo);
    if (request.query.leniency().most()) {
      out.raw(",\"fallback\":" + strata.fellBack());
    }
    if (request.facets.isPresent()) {
      sidebar.write(out);
    }
    return hits.isEmpty() || hits.size() < request.limit
        ? Optional.empty()
        : Optional.of(hits.getLast().searchAfter(request.fingerprint()));
  }

  private boolean find(IndexView view, byte[] id, Projection fields, BytesRefBuilder json) {
    for (LiveSegment live : view.segments()) {
      int doc = live.find(id);
      if (doc >= 0) {
        hitWriter.write(live, doc, fields, json);
        return true;
      }
    }
    return false;
  }

  private List<Hit> page(
      MatchTiers strata,
      RankOrder ranked,
      SearchRequest request,
      @Nullable SearchAfter after,
      Runnable checkpoint) {
    return switch (request.order) {
      case Order.ByValue order ->
          new SortedPage(order, request.limit, batch, values, checkpoint)
              .collect(strata.all(), request.query, after);
      case Order.BestMatch _ when !request.query.words().isEmpty() ->
          bestMatches(strata, ranked, request.limit, after);
      case Order.BestMatch _, Order.ByRank _ ->
          new RankedPage(ranked, strata.all(), request.limit, batch).inOneTier(after);
    };
  }

  private List<Hit> bestMatches(
      MatchTiers strata, RankOrder ranked, int limit, @Nullable SearchAfter after) {
    if (GradedPage.holds(after)) {
      return new GradedPage(limit, batch).collect(strata.near(), after);
    }
    List<Hit> hits =
        new RankedPage(ranked, strata.exact(), limit, batch).headlineFirst(after, false);
    if (hits.size() < limit && !strata.near().isEmpty()) {
      hits.addAll(new GradedPage(limit - hits.size(), batch).collect(strata.near(), null));
    }
    return hits;
  }
}
