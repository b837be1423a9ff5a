package tessera.bench.recall;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.lang.foreign.Arena;
import java.lang.foreign.MemorySegment;
import java.util.List;
import org.apache.lucene.util.BytesRefBuilder;
import tessera.index.Json;
import tessera.index.listing.Operation;
import tessera.index.listing.OperationReader;
import tessera.index.schema.Schema;
import tessera.index.search.Searcher;
import tessera.index.search.request.SearchRequest;
import tessera.index.segment.IndexView;
import tessera.index.segment.LiveSegment;
import tessera.index.segment.Segment;
import tessera.index.updates.Deletes;
import tessera.index.write.Document;
import tessera.index.write.SegmentBuilder;
import tools.jackson.databind.node.ObjectNode;

/** Products in one segment of Tessera's, under the default schema. None has a popularity. */
final class Shelf {
  private static final Schema SCHEMA = Schema.listings();

  private final Searcher searcher = new Searcher();
  private final IndexView view;

  Shelf(List<Product> products) {
    byte[] bytes =
        SegmentBuilder.build(
            products.stream().map(Shelf::document).toList(), SCHEMA, Segment.FORMAT);
    Arena arena = Arena.ofAuto();
    MemorySegment memory = arena.allocate(bytes.length).copyFrom(MemorySegment.ofArray(bytes));
    Segment segment = Segment.open("products", memory, SCHEMA).load(arena);
    var live = new LiveSegment(segment, Deletes.allocate(segment.size(), arena), 0);
    view = new IndexView(SCHEMA, List.of(live));
  }

  /**
   * The ids of the first hits.
   *
   * @param members the rest of the request, in which ' stands for "
   */
  List<String> search(String text, int limit, String members) {
    ObjectNode body =
        Json.read(("{" + members.replace('\'', '"') + "}").getBytes(UTF_8)).asObject();
    body.put("q", text).put("limit", limit);
    BytesRefBuilder json = new BytesRefBuilder();
    searcher.search(view, SearchRequest.parse(body, SCHEMA), null, () -> {}, json);
    return Json.read(("{" + json.get().utf8ToString() + "}").getBytes(UTF_8))
        .path("hits")
        .valueStream()
        .map(hit -> hit.path("id").stringValue())
        .toList();
  }

  private static Document document(Product product) {
    ObjectNode line = Json.MAPPER.createObjectNode();
    line.putObject("put")
        .put("id", product.id())
        .put("title", product.title())
        .put("brand", product.manufacturer())
        .put("description", product.description());
    var put =
        (Operation.Put) OperationReader.parse(line.toString().getBytes(UTF_8), SCHEMA).getFirst();
    return Document.of(put.listing(), SCHEMA);
  }
}
