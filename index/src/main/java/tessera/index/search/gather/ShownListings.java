package tessera.index.search.gather;

import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Deque;
import java.util.HashMap;
import java.util.Iterator;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.function.Predicate;
import java.util.stream.Stream;
import org.apache.lucene.util.BytesRef;
import org.apache.lucene.util.BytesRefBuilder;
import org.jspecify.annotations.Nullable;
import tessera.index.search.answer.JsonOutput;
import tessera.index.search.collect.Hit;
import tessera.index.search.explain.Highlight;
import tessera.index.search.explain.HighlightBudget;
import tessera.index.search.explain.Hint;
import tessera.index.search.page.Page;
import tessera.index.search.page.SortedHit;
import tessera.index.search.request.SearchRequest;
import tessera.index.search.result.Fetcher;
import tessera.index.search.result.IndexSearch;

/** The listings that the partitions have sent for a search's page, with their highlights. */
final class ShownListings implements Fetcher<RemoteHit> {
  private record Shown(BytesRef json, @Nullable Highlight highlight, @Nullable Hint hint) {}

  private final boolean areHighlighted;

  /** How many spellings a hint has; -1 if none is asked for. */
  private final int hintedWords;

  /** For each partition, by id. */
  private final List<Map<BytesRef, Shown>> sent = new ArrayList<>();

  ShownListings(SearchRequest request, int partitions) {
    while (sent.size() < partitions) {
      sent.add(new HashMap<>());
    }
    areHighlighted = request.highlight.isPresent();
    hintedWords = request.suggest.isPresent() ? Hint.wordsOf(request.query).size() : -1;
  }

  /** Ends a partition's reply with as many of some hits as fit, which is at least one. */
  static void write(List<Hit> hits, IndexSearch search, SearchRequest request, MessageWriter out) {
    boolean areHighlighted = request.highlight.isPresent();
    Iterator<Hint> hints =
        request.suggest.isPresent() ? search.hints(hits).iterator() : Collections.emptyIterator();
    long fullAt = (long) out.out().length() + Responder.FULL_REPLY_BYTES;
    Deque<Highlight> highlights = new ArrayDeque<>();
    if (areHighlighted) {
      HighlightBudget budget = new HighlightBudget();
      search.highlight(
          hits,
          highlight ->
              highlights.add(highlight)
                  && budget.spend(highlight)
                  && budget.sizeBytes() < Responder.FULL_REPLY_BYTES);
    }
    Iterator<Hit> each = hits.iterator();
    search.writeEach(
        areHighlighted ? hits.subList(0, highlights.size()) : hits,
        json -> {
          out.bytes(each.next().id()).bytes(json);
          if (areHighlighted) {
            out.bytes(highlights.element().json()).count(highlights.remove().work());
          }
          if (hints.hasNext()) {
            Hint hint = hints.next();
            hint.spellings().forEach(out::text);
            out.text(hint.ending());
          }
          return out.out().length() < fullAt;
        });
  }

  /** Reads the rest of a reply, and returns how many listings were new. */
  int read(int partition, MessageReader reply) {
    Map<BytesRef, Shown> byId = sent.get(partition);
    int before = byId.size();
    while (reply.hasMore()) {
      BytesRef id = reply.bytes();
      BytesRef json = reply.bytes();
      Highlight highlight =
          areHighlighted ? new Highlight(reply.bytes(), reply.count(FacetCodec.MAX_COUNT)) : null;
      Hint hint =
          hintedWords < 0
              ? null
              : new Hint(Stream.generate(reply::text).limit(hintedWords).toList(), reply.text());
      byId.put(id, new Shown(json, highlight, hint));
    }
    return byId.size() - before;
  }

  /** Its highlights may rest on a wrong census. */
  void forget(int partition) {
    sent.get(partition).clear();
  }

  /**
   * The hits of a page that are yet to be fetched.
   *
   * @throws tessera.index.Refusal if those that have been are too much already
   */
  List<RemoteHit> missingOf(Page<RemoteHit> page) {
    List<RemoteHit> missing = new ArrayList<>();
    HighlightBudget budget = new HighlightBudget();
    long sizeBytes = 0;
    for (SortedHit<RemoteHit> entry : page.hits()) {
      Shown shown = find(entry.hit());
      if (shown == null) {
        missing.add(entry.hit());
        continue;
      }
      sizeBytes +=
          shown.json.length + (shown.highlight == null ? 0L : shown.highlight.json().length);
      JsonOutput.requireRoomFor(sizeBytes);
      if (shown.highlight != null && missing.isEmpty()) {
        budget.spendOrRefuse(shown.highlight, page.hits().size());
      }
    }
    for (List<RemoteHit> members : page.members()) {
      for (RemoteHit member : members) {
        Shown shown = find(member);
        if (shown == null) {
          missing.add(member);
        } else {
          sizeBytes += shown.json.length;
          JsonOutput.requireRoomFor(sizeBytes);
        }
      }
    }
    return missing;
  }

  @Override
  public void writeListings(List<RemoteHit> hits, JsonOutput out, BytesRefBuilder json) {
    out.raw("[");
    for (int i = 0; i < hits.size(); i++) {
      out.commaUnlessFirst(i).raw(shown(hits.get(i)).json).requireRoom();
    }
    out.raw("]");
  }

  @Override
  public void highlight(List<RemoteHit> hits, Predicate<Highlight> taker) {
    var _ = hits.stream().map(hit -> Objects.requireNonNull(shown(hit).highlight)).allMatch(taker);
  }

  @Override
  public List<Hint> hints(List<RemoteHit> hits) {
    return hits.stream().map(hit -> Objects.requireNonNull(shown(hit).hint)).toList();
  }

  private Shown shown(RemoteHit hit) {
    return Objects.requireNonNull(find(hit));
  }

  private @Nullable Shown find(RemoteHit hit) {
    return sent.get(hit.partition()).get(hit.id());
  }
}
