package tessera.verify.search;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static tessera.verify.search.Catalogue.SCHEMA;

import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.function.Supplier;
import org.apache.lucene.util.BytesRefBuilder;
import tessera.index.listing.Projection;
import tessera.index.search.Export;
import tessera.index.search.Searcher;
import tessera.index.search.request.ExportRequest;
import tessera.index.search.request.SearchAfter;
import tessera.index.search.request.SearchRequest;
import tessera.index.segment.IndexView;
import tessera.verify.oracle.Json;
import tessera.verify.oracle.Oracle;
import tessera.verify.oracle.Page;
import tessera.verify.search.Catalogue.Snapshot;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.node.ObjectNode;

/** Puts reads to the index and to the oracle, and requires the same answers. */
final class Comparison {
  private final Oracle oracle;
  private final Searcher searcher = new Searcher();

  Comparison(Oracle oracle) {
    this.oracle = oracle;
  }

  /** Follows cursors to the end or to the given number of pages, each in the snapshot supplied. */
  void search(ObjectNode body, int maxPages, Supplier<Snapshot> snapshots) {
    SearchRequest request = SearchRequest.parse(body, SCHEMA);
    SearchAfter after = null;
    Page expected = null;
    for (int page = 0; page < maxPages && (page == 0 || after != null); page++) {
      Snapshot snapshot = snapshots.get();
      expected = oracle.search(snapshot.seq(), body, page == 0 ? null : expected.next());
      BytesRefBuilder json = new BytesRefBuilder();
      Optional<SearchAfter> next = searcher.search(snapshot.view(), request, after, () -> {}, json);
      String answer = "{" + json.get().utf8ToString() + (next.isPresent() ? ",\"next\":1}" : "}");
      assertThat(expected.differenceFrom(Json.parse(answer)))
          .as("page %d of %s", page, body)
          .isEmpty();
      after = next.map(place -> request.place(place.encode())).orElse(null);
    }
  }

  /**
   * Exports in parts, each of which must be in order and which together must be the whole.
   *
   * @param stretch after so many listings, it resumes from its cursor in the next view supplied
   */
  void export(ObjectNode body, long seq, int parts, int stretch, Supplier<IndexView> views) {
    List<ObjectNode> expected = oracle.export(seq, body).toList();
    int exported = 0;
    Set<JsonNode> allIds = new HashSet<>();
    for (int i = 0; i < parts; i++) {
      ObjectNode part = body.deepCopy();
      part.putArray("part").add(i).add(parts);
      List<JsonNode> found = export(ExportRequest.parse(part, SCHEMA), stretch, views);
      Set<JsonNode> ids = new HashSet<>();
      found.forEach(listing -> ids.add(listing.get("id")));
      List<ObjectNode> inOrder = expected.stream().filter(l -> ids.contains(l.get("id"))).toList();
      assertThat(found.size()).as("listings in %s", part).isEqualTo(inOrder.size());
      for (int n = 0; n < found.size(); n++) {
        assertThat(Json.sameDigits(found.get(n), inOrder.get(n)))
            .as("line %d of %s", n, part)
            .isTrue();
      }
      exported += found.size();
      allIds.addAll(ids);
    }
    assertThat(exported).as("%s", body).isEqualTo(expected.size()).isEqualTo(allIds.size());
  }

  void get(String id, Snapshot snapshot) {
    BytesRefBuilder json = new BytesRefBuilder();
    boolean found = searcher.get(snapshot.view(), id.getBytes(UTF_8), Projection.all(SCHEMA), json);
    Optional<ObjectNode> expected = oracle.get(snapshot.seq(), id);
    assertThat(found).as(id).isEqualTo(expected.isPresent());
    assertThat(found ? Json.sameDigits(expected.orElseThrow(), parse(json)) : json.length() == 0)
        .as(id)
        .isTrue();
  }

  private static List<JsonNode> export(
      ExportRequest request, int stretch, Supplier<IndexView> views) {
    List<JsonNode> listings = new ArrayList<>();
    Export export = new Export(views.get(), request, null);
    for (Export.Step step; (step = export.advance()) != Export.Step.DONE; ) {
      if (step == Export.Step.LISTING) {
        BytesRefBuilder json = new BytesRefBuilder();
        export.write(json);
        listings.add(parse(json));
        if (listings.size() % stretch == 0) {
          SearchAfter cursor = request.place(export.place().orElseThrow().encode());
          export = new Export(views.get(), request, cursor);
        }
      }
    }
    return listings;
  }

  private static JsonNode parse(BytesRefBuilder json) {
    return Json.parse(json.get().utf8ToString());
  }
}
