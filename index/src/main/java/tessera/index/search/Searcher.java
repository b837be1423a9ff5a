package tessera.index.search;

import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import org.apache.lucene.util.BytesRefBuilder;
import org.jspecify.annotations.Nullable;
import tessera.index.Refusal;
import tessera.index.listing.Projection;
import tessera.index.segment.IndexView;
import tessera.index.segment.LiveSegment;
import tessera.index.segment.Prefetcher;

/** Answers searches and gets for one thread, reusing its buffers. */
public final class Searcher {
  private final Batch batch = new Batch();
  private final long[] values = new long[Batch.CAPACITY];
  private final BytesRefBuilder stored = new BytesRefBuilder();
  private final Sidebar sidebar = new Sidebar(batch, values);

  /**
   * Appends {@code "hits":[...],"total":{...}} and whatever other members the request asks for. If
   * it throws, what it has appended is to be discarded; the searcher can be used again.
   *
   * @param after where the page before stopped
   * @param checkpoint run between batches of work, so it must be cheap; it cancels by throwing
   * @return where the next page starts, if this one is full
   * @throws Refusal if the answer would be too large
   */
  public Optional<Place> search(
      IndexView view,
      SearchRequest request,
      @Nullable Place after,
      Runnable checkpoint,
      BytesRefBuilder json) {
    return view.read(readers -> answer(readers, request, after, checkpoint, json));
  }

  /** Appends the listing with this id as a JSON object, or nothing if there is none. */
  public boolean get(IndexView view, byte[] id, Projection fields, BytesRefBuilder json) {
    return view.read(readers -> find(readers, id, fields, json));
  }

  private Optional<Place> answer(
      IndexView view,
      SearchRequest request,
      @Nullable Place after,
      Runnable checkpoint,
      BytesRefBuilder json) {
    Strata strata = Strata.of(view, request.query, batch, checkpoint);
    if (request.facets.isPresent() || !(request.order instanceof Order.ByValue)) {
      strata.survey(request.countUpTo);
    }
    long count = strata.count(request.countUpTo);
    List<Hit> hits = request.limit == 0 ? List.of() : page(strata, request, after, checkpoint);

    JsonOutput out = new JsonOutput(json);
    writeHits(hits, request.fields, out, json);
    out.raw(",\"total\":").total(count, request.countUpTo);
    if (request.query.leniency().most()) {
      out.raw(",\"fallback\":" + strata.fellBack());
    }
    if (request.facets.isPresent()) {
      sidebar.write(request.facets.get(), request, strata, count, out);
    }
    return hits.isEmpty() || hits.size() < request.limit
        ? Optional.empty()
        : Optional.of(Place.after(hits.getLast(), request.fingerprint()));
  }

  private boolean find(IndexView view, byte[] id, Projection fields, BytesRefBuilder json) {
    for (LiveSegment live : view.segments()) {
      int position = live.find(id);
      if (position >= 0) {
        live.segment().expectStored(position);
        write(live, position, fields, json);
        return true;
      }
    }
    return false;
  }

  private List<Hit> page(
      Strata strata, SearchRequest request, @Nullable Place after, Runnable checkpoint) {
    return switch (request.order) {
      case Order.ByValue order ->
          new SortedPage(order, request.limit, batch, values, checkpoint)
              .collect(strata.all(), request.query, after);
      case Order.BestMatch _ when !request.query.words().isEmpty() ->
          bestMatches(strata, request.limit, after);
      case Order.BestMatch _, Order.ByRank _ ->
          new RankedPage(strata.all(), request.limit, batch).inOneTier(after);
    };
  }

  private List<Hit> bestMatches(Strata strata, int limit, @Nullable Place after) {
    if (GradedPage.holds(after)) {
      return new GradedPage(limit, batch).collect(strata.near(), after);
    }
    List<Hit> hits = new RankedPage(strata.exact(), limit, batch).headlineFirst(after);
    if (hits.size() < limit && !strata.near().isEmpty()) {
      hits.addAll(new GradedPage(limit - hits.size(), batch).collect(strata.near(), null));
    }
    return hits;
  }

  private void writeHits(List<Hit> hits, Projection fields, JsonOutput out, BytesRefBuilder json) {
    List<LiveSegment> segments = new ArrayList<>(hits.size());
    for (Hit hit : hits) {
      batch.positions[segments.size()] = hit.position();
      segments.add(hit.live());
      hit.live().segment().expectStored(hit.position());
    }
    Prefetcher.stored(segments, batch.positions);
    out.raw("\"hits\":[");
    for (int i = 0; i < hits.size(); i++) {
      out.commaUnlessFirst(i);
      write(segments.get(i), batch.positions[i], fields, json);
      out.requireRoom();
    }
    out.raw("]");
  }

  private void write(LiveSegment live, int position, Projection fields, BytesRefBuilder json) {
    live.stored(position, stored);
    fields.write(stored.get(), json);
  }
}
