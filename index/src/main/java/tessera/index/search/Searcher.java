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

/** Answers searches and gets for one thread, reusing its buffers. */
public final class Searcher {
  private final Batch batch = new Batch();
  private final long[] values = new long[Batch.CAPACITY];
  private final BytesRefBuilder stored = new BytesRefBuilder();
  private final Facets facets = new Facets(batch);

  /**
   * Appends {@code "hits":[...],"total":{...}} and, if they were asked for, {@code
   * ,"facets":{...}}. If it throws, what it has appended is to be discarded; the searcher can be
   * used again.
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
    List<Matches> segments = new ArrayList<>(view.segments().size());
    for (Plan plan : Planner.plans(view, request.query, batch, checkpoint)) {
      segments.add(new Matches(plan, checkpoint));
    }
    long count = count(segments, request.countUpTo);
    boolean exact = count <= request.countUpTo;
    segments.removeIf(Matches::isKnownEmpty);
    List<Hit> hits = request.limit == 0 ? List.of() : page(segments, request, after, checkpoint);

    JsonOutput out = new JsonOutput(json);
    writeHits(hits, request.fields, out, json);
    out.raw(",\"total\":{\"value\":").number(Math.min(count, request.countUpTo));
    out.raw(exact ? ",\"exact\":true}" : ",\"exact\":false}");
    if (request.facets.isPresent()) {
      out.raw(",\"facets\":");
      List<Facets.Span> spans =
          exact ? Facets.all(segments) : facets.first(request.countUpTo, segments);
      facets.write(request.facets.get(), request.facetLimit, spans, out);
    }
    return hits.isEmpty() || hits.size() < request.limit
        ? Optional.empty()
        : Optional.of(Place.after(hits.getLast(), request.fingerprint()));
  }

  private boolean find(IndexView view, byte[] id, Projection fields, BytesRefBuilder json) {
    for (LiveSegment live : view.segments()) {
      int position = live.find(id);
      if (position >= 0) {
        write(live, position, fields, json);
        return true;
      }
    }
    return false;
  }

  /** The segments share one budget, so those after the one that exhausts it are not read. */
  private long count(List<Matches> segments, long budget) {
    long count = 0;
    for (int i = 0; i < segments.size() && count <= budget; i++) {
      count += segments.get(i).count(budget - count, batch);
    }
    return count;
  }

  private List<Hit> page(
      List<Matches> segments, SearchRequest request, @Nullable Place after, Runnable checkpoint) {
    return switch (request.order) {
      case Order.ByValue order ->
          new SortedPage(order, request.limit, batch, values, checkpoint).collect(segments, after);
      case Order.BestMatch _ when !request.query.words().isEmpty() ->
          new RankedPage(segments, request.limit, batch).headlineFirst(after);
      case Order.BestMatch _, Order.ByRank _ ->
          new RankedPage(segments, request.limit, batch).inOneTier(after);
    };
  }

  private void writeHits(List<Hit> hits, Projection fields, JsonOutput out, BytesRefBuilder json) {
    List<LiveSegment> segments = new ArrayList<>(hits.size());
    for (Hit hit : hits) {
      batch.positions[segments.size()] = hit.position();
      segments.add(hit.live());
    }
    batch.prefetcher.stored(segments, batch.positions);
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
