package tessera.sim.probe;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.function.Function;
import java.util.function.Predicate;
import org.apache.lucene.util.BytesRefBuilder;
import org.jspecify.annotations.Nullable;
import tessera.index.listing.Projection;
import tessera.index.search.ExportScan;
import tessera.index.search.Searcher;
import tessera.index.search.request.ExportRequest;
import tessera.index.search.request.SearchAfter;
import tessera.index.search.request.SearchRequest;
import tessera.index.segment.IndexView;
import tessera.verify.oracle.Json;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.node.ObjectNode;

/** Answers requests from a view of the index, as JSON. */
public final class Reader {
  private final Searcher searcher = new Searcher();

  /**
   * The answer's {@code hits}, {@code total} and {@code facets}, and a {@code next} if it has one.
   */
  public ObjectNode search(IndexView view, JsonNode request) {
    SearchRequest parsed = SearchRequest.parse(request, view.schema());
    return pageOf(json -> searcher.search(view, parsed, null, () -> {}, json));
  }

  static ObjectNode pageOf(Function<BytesRefBuilder, Optional<SearchAfter>> search) {
    BytesRefBuilder json = new BytesRefBuilder();
    json.append((byte) '{');
    Optional<SearchAfter> next = search.apply(json);
    json.append((byte) '}');
    ObjectNode answer = (ObjectNode) parse(json);
    next.ifPresent(place -> answer.put("next", place.encode()));
    return answer;
  }

  public Optional<JsonNode> get(IndexView view, String id) {
    return listingOf(
        json -> searcher.get(view, id.getBytes(UTF_8), Projection.all(view.schema()), json));
  }

  static Optional<JsonNode> listingOf(Predicate<BytesRefBuilder> get) {
    BytesRefBuilder json = new BytesRefBuilder();
    return get.test(json) ? Optional.of(parse(json)) : Optional.empty();
  }

  public static ExportScan export(IndexView view, JsonNode request, @Nullable SearchAfter after) {
    return new ExportScan(view, ExportRequest.parse(request, view.schema()), after, () -> {});
  }

  /** The export's next listings: fewer than {@code most} only at its end. */
  public static List<JsonNode> take(ExportScan export, int most) {
    try {
      return takeUnconfirmed(export, most);
    } finally {
      export.confirm();
    }
  }

  private static List<JsonNode> takeUnconfirmed(ExportScan export, int most) {
    List<JsonNode> listings = new ArrayList<>();
    for (ExportScan.Step step;
        listings.size() < most && (step = export.advance()) != ExportScan.Step.DONE; ) {
      if (step == ExportScan.Step.LISTING) {
        BytesRefBuilder json = new BytesRefBuilder();
        export.write(json);
        listings.add(parse(json));
      }
    }
    return listings;
  }

  private static JsonNode parse(BytesRefBuilder json) {
    return Json.parse(json.get().utf8ToString());
  }
}
