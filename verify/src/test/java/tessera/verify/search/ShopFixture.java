package tessera.verify.search;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.nio.file.Path;
import java.util.List;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.io.TempDir;
import tessera.index.Refusal;
import tessera.index.schema.Schema;
import tessera.index.search.request.ListingFilter;
import tessera.index.search.request.SearchRequest;
import tessera.index.segment.IndexView;
import tessera.store.read.Snapshot;
import tessera.verify.oracle.Json;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.node.ObjectNode;

/**
 * A few listings, and searches whose answers must also be the oracle's and those of partitions.
 * JSON has single quotes here.
 */
abstract class ShopFixture {
  Catalogue catalogue;

  @BeforeEach
  void openCatalogue(@TempDir Path directory) {
    catalogue = new Catalogue(directory, schema(), schema(), Long.MAX_VALUE);
  }

  @AfterEach
  void closeCatalogue() {
    catalogue.close();
  }

  Schema schema() {
    return Schema.listings();
  }

  static ObjectNode json(String members) {
    return Json.parse(("{" + members + "}").replace('\'', '"')).asObject();
  }

  void put(String id, String members) {
    catalogue.apply(Stream.of(RandomChanges.operation("put", json(members).put("id", id))));
  }

  /** Their ids are the prefix and a number. */
  void putMany(int count, String prefix, String members) {
    catalogue.apply(
        IntStream.range(0, count)
            .mapToObj(n -> RandomChanges.operation("put", json(members).put("id", prefix + n))));
  }

  JsonNode answer(String members) {
    return answer(json(members));
  }

  JsonNode answer(ObjectNode search) {
    Snapshot snapshot = catalogue.snapshot();
    Comparison comparison = new Comparison(catalogue.oracle).alsoInPartitions(3);
    comparison.search(search, 50, () -> snapshot);
    comparison.check();
    return Json.parse(new Reader().search(snapshot, search, null).json());
  }

  List<String> ids(String members) {
    return answer(members).path("hits").findValuesAsString("id");
  }

  /** Whether a write by this filter is refused for having no condition. */
  boolean asksNothing(String filter) {
    return ListingFilter.parse(json(filter).toString().getBytes(UTF_8), schema()).asksNothing();
  }

  void assertRefused(String members, String message) {
    assertThatThrownBy(() -> SearchRequest.parse(json(members), schema()))
        .isInstanceOf(Refusal.class)
        .hasMessage(message);
  }

  void assertCursorIsNotShared(String members, String others) {
    IndexView view = catalogue.snapshot().index();
    assertThat(SearchRequest.parse(json(others), schema()).meaningIn(view))
        .isNotEqualTo(SearchRequest.parse(json(members), schema()).meaningIn(view));
  }
}
