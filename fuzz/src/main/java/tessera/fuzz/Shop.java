package tessera.fuzz;

import static java.lang.foreign.ValueLayout.JAVA_BYTE;
import static java.nio.charset.StandardCharsets.UTF_8;

import java.lang.foreign.Arena;
import java.util.ArrayList;
import java.util.Collection;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CancellationException;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.stream.Stream;
import org.apache.lucene.util.BytesRefBuilder;
import org.jspecify.annotations.Nullable;
import tessera.index.Json;
import tessera.index.SearchContext;
import tessera.index.listing.Listing;
import tessera.index.listing.Operation;
import tessera.index.listing.OperationReader;
import tessera.index.schema.Schema;
import tessera.index.search.Searcher;
import tessera.index.search.request.SearchAfter;
import tessera.index.search.request.SearchRequest;
import tessera.index.segment.IndexView;
import tessera.index.segment.LiveSegment;
import tessera.index.segment.Segment;
import tessera.index.updates.Deletes;
import tessera.index.write.Document;
import tessera.index.write.SegmentBuilder;
import tools.jackson.core.JsonParser;
import tools.jackson.core.JsonToken;

/** Sound listings, segments and searches, for the targets to start from. */
final class Shop {
  static final Schema SCHEMA = Schema.listings();

  static final List<String> SEARCHES =
      List.of(
          "{}",
          """
          {"q": "red kettles", "limit": 2, "fields": ["title", "price"], "count_up_to": "all"}""",
          """
          {"filter": {"category": ["kitchen", "c1"], "price": {"gte": 1, "lt": 50.5}}, \
          "exclude": {"condition": "used", "id": "k3"}, "sort": "price:asc", "limit": 3}""",
          """
          {"q": "Größe 4-slot", "facets": ["brand", "tags"], "facet_limit": 2, "count_up_to": 5}""",
          """
          {"q": "\\"red kettle\\" -oak stel", "preset": "shopper", "prefix": true, "suggest": 3, \
          "scope": {"title": {"words": "kettle"}}, "also": [{"id": "k3", "points": 5}]}""",
          """
          {"sort": "relevance", "window": 1, "candidates": [{"sort": "price:asc", "limit": 2}], \
          "boosts": [{"field": "price", "from": 50, "to": 1.5, "points": 9}], \
          "exclude": {"description": {"phrase": "cup of tea"}}}""",
          """
          {"distinct": "seller", "facets": [{"field": "price", "buckets": 5}, \
          {"field": "tags", "prefix": "g", "limit": 2, "distinct": true}]}""",
          """
          {"filter": {"created": {"gt": "2020-01-01T00:00:00Z"}, "popularity": {"lte": 1e2}}, \
          "sort": "stock:desc", "limit": 1}""",
          """
          {"sort": ["stock:asc", "price:desc", "best_match"], "distinct": "tags", "offset": 1, "limit": 2}""",
          """
          {"q": "red ketle", "preset": "shopper", "window": 2, "distinct": "tags", "members": 2}""",
          """
          {"q": "red größe", "sort": "relevance", "window": 3, "weights": {"rank": 9}, "scores": true, \
          "boosts": [{"filter": {"stock": 1}, "points": -5}], "pinned": ["k2"], "limit": 2, \
          "highlight": ["title", "description"], "explain": ["k1"]}""");

  private Shop() {}

  static String put(int n) {
    return """
        {"put": {"id": "k%1$d", "title": "%3$s kettle %1$d", "description": ["Größe 4-slot"], \
        "brand": "b%2$d", "category": "c%2$d", "tags": ["x", "t%1$d"], "price": %1$d.99, \
        "stock": %2$d, "created": "2024-05-0%4$dT10:00:00+02:00", "popularity": %1$d.5, \
        "other": {"a": [null, true, 1e3, "\\u00e9"]}}}
        """
        .formatted(n, n % 3, n % 2 == 0 ? "Red" : "Blue", n % 9 + 1);
  }

  static List<byte[]> utf8(Collection<String> texts) {
    return texts.stream().map(text -> text.getBytes(UTF_8)).toList();
  }

  static byte[] segment(int first, int count) {
    List<Listing> listings = new ArrayList<>();
    for (int n = first; n < first + count; n++) {
      Operation put = OperationReader.parse(put(n).getBytes(UTF_8), SCHEMA).getFirst();
      listings.add(((Operation.Put) put).listing());
    }
    return segment(listings);
  }

  static byte[] segment(Collection<Listing> listings) {
    return SegmentBuilder.build(
        listings.stream().map(listing -> Document.of(listing, SCHEMA)).toList(),
        SCHEMA,
        Segment.FORMAT);
  }

  static Segment open(byte[] segment, Arena arena) {
    return Segment.open("fuzzed", arena.allocateFrom(JAVA_BYTE, segment), SCHEMA).load(arena);
  }

  static IndexView view(Arena arena, Segment... segments) {
    return new IndexView(
        SCHEMA,
        Stream.of(segments)
            .map(segment -> new LiveSegment(segment, Deletes.allocate(segment.size(), arena), 0))
            .toList());
  }

  /** Two segments, large enough for every kind of postings. */
  static IndexView view() {
    Arena arena = Arena.global();
    return view(arena, open(segment(0, 300), arena), open(segment(300, 9), arena));
  }

  /** Fails unless the answer is JSON, and the same after a try that was cut short halfway. */
  static Optional<SearchAfter> search(
      IndexView view, SearchRequest request, @Nullable SearchAfter after) {
    var searcher = new Searcher();
    var checkpoints = new AtomicInteger();
    var json = new BytesRefBuilder();
    json.append((byte) '{');
    Optional<SearchAfter> next =
        searcher.search(view, request, after, checkpoints::incrementAndGet, json);
    json.append((byte) '}');
    requireJson(json);

    SearchContext cancels =
        () -> {
          if (checkpoints.addAndGet(-2) <= 0) {
            throw new CancellationException();
          }
        };
    var again = new BytesRefBuilder();
    try {
      var _ = searcher.search(view, request, after, cancels, again);
    } catch (CancellationException asked) {
      // What it leaves behind is what is tested.
    }
    again.clear();
    again.append((byte) '{');
    var _ = searcher.search(view, request, after, () -> {}, again);
    again.append((byte) '}');
    if (!again.get().equals(json.get())) {
      throw new AssertionError("another answer: " + again.get().utf8ToString());
    }
    return next;
  }

  /** Builds no tree, since a listing may hold a number that no Java type can. */
  static void requireJson(BytesRefBuilder json) {
    try (JsonParser parser = Json.MAPPER.createParser(json.bytes(), 0, json.length())) {
      if (parser.nextToken() != JsonToken.START_OBJECT
          || parser.skipChildren().nextToken() != null) {
        throw new AssertionError("not one object: " + json.get().utf8ToString());
      }
    }
  }
}
