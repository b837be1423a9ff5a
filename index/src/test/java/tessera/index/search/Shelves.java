package tessera.index.search;

import java.lang.foreign.Arena;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import org.apache.lucene.util.BytesRefBuilder;
import tessera.index.Json;
import tessera.index.schema.Schema;
import tessera.index.search.request.SearchRequest;
import tessera.index.segment.IndexView;
import tessera.index.text.Synonyms;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.node.ObjectNode;

/** A small catalogue. Each text is a title, and after a bar perhaps a description. */
record Shelves(IndexView view, List<String> texts, Searcher searcher) {
  /**
   * @param language that of both fields, or nothing
   */
  static Shelves of(String language, List<String> texts) {
    ObjectNode file = (ObjectNode) Json.MAPPER.readTree(Schema.listings().toJson());
    if (!language.isEmpty()) {
      file.withObject("/fields/title").put("language", language);
      file.withObject("/fields/description").put("language", language);
    }
    IndexView view =
        SearcherTest.view(
            Schema.parse(file.toString()),
            IntStream.range(0, texts.size()).mapToObj(id -> listing(id, texts.get(id))));
    return new Shelves(view, texts, new Searcher());
  }

  /** The same in memory, where a node learns its words. */
  Shelves loaded() {
    view.segments().forEach(live -> live.segment().load(Arena.ofAuto()));
    return this;
  }

  /** The same, with each list of phrases as a mutual rule. */
  Shelves under(List<List<String>> rules) {
    JsonNode json =
        Json.MAPPER.valueToTree(rules.stream().map(rule -> Map.of("words", rule)).toList());
    Synonyms.check(json);
    Synonyms synonyms = Synonyms.of(json.toString(), view.schema().analysis());
    return new Shelves(
        new IndexView(view.schema(), view.segments(), synonyms, view.cache()), texts, searcher);
  }

  /** The texts that match, in order. */
  List<String> find(String q, String... flags) {
    ObjectNode body = Json.MAPPER.createObjectNode().put("q", q).put("limit", 1_000);
    body.putArray("fields").add("id");
    for (String flag : flags) {
      switch (flag) {
        case "most" -> body.put("match", flag);
        case "relevance" -> body.put("sort", flag);
        default -> body.put(flag, true);
      }
    }
    BytesRefBuilder json = new BytesRefBuilder();
    var _ = searcher.search(view, SearchRequest.parse(body, view.schema()), null, () -> {}, json);
    JsonNode hits = Json.MAPPER.readTree("{" + json.get().utf8ToString() + "}").path("hits");
    return hits.valueStream().map(hit -> texts.get(hit.path("id").asInt())).toList();
  }

  private static String listing(int id, String text) {
    String[] parts = text.split("\\|", 2);
    ObjectNode listing = Json.MAPPER.createObjectNode().put("id", id).put("title", parts[0]);
    return (parts.length > 1 ? listing.put("description", parts[1]) : listing).toString();
  }
}
