package tessera.index.search;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static tessera.index.Refusal.Code.INVALID_REQUEST;
import static tessera.index.Refusal.Code.TOO_LARGE;
import static tessera.index.search.RequestsTest.assertRefused;
import static tessera.index.search.RequestsTest.export;
import static tessera.index.search.RequestsTest.search;

import java.lang.foreign.Arena;
import java.lang.foreign.MemorySegment;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.concurrent.CancellationException;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.apache.lucene.util.BytesRef;
import org.apache.lucene.util.BytesRefBuilder;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;
import tessera.index.Json;
import tessera.index.SearchContext;
import tessera.index.listing.Operation;
import tessera.index.listing.OperationReader;
import tessera.index.schema.Schema;
import tessera.index.search.plan.DocBatch;
import tessera.index.search.request.SearchRequest;
import tessera.index.search.request.Slice;
import tessera.index.segment.IndexView;
import tessera.index.segment.LiveSegment;
import tessera.index.segment.Segment;
import tessera.index.updates.Deletes;
import tessera.index.write.Document;
import tessera.index.write.SegmentBuilder;
import tools.jackson.databind.JsonNode;

/** The rules by example, and what an oracle cannot see: cursors' checks and the work done. */
class SearcherTest {
  private static final Schema SCHEMA = Schema.listings();

  private static final IndexView SHOP =
      view(
          """
          {"id":"a","title":"Red kettle","brand":"Acme","price":20,"popularity":1}
          {"id":"b","title":"Kettle","description":"red","brand":"Bolt","price":5,"popularity":9}
          {"id":"c","title":"Red mug","brand":"Acme","tags":[],"popularity":-1}
          {"id":"7","title":"Lamp","price":20}
          """
              .lines());

  private static final IndexView WAREHOUSE =
      view(
          IntStream.range(0, 40_000)
              .mapToObj(
                  n ->
                      "{\"id\":%d,\"title\":\"red mug\",\"tags\":\"x\",\"price\":%d,\"stock\":%d}"
                          .formatted(n, n * 7919 % 1000, n % 2 * 2)));

  private final Searcher searcher = new Searcher();
  private final BytesRefBuilder json = new BytesRefBuilder();

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      textBlock =
          """
          {} | ba7c
          {"q": " "} | ba7c
          {"q": "?!"} | ''
          {"q": "red kettles"} | ab
          {"q": "red kettles", "sort": "popularity:desc"} | ba
          {"sort": "price:asc"} | ba7c
          {"sort": "price:desc"} | a7bc
          {"sort": "popularity:asc"} | c7ab
          {"filter": {"id": [7, "c", "nobody"]}} | 7c
          {"filter": {"popularity": 0}} | 7
          {"filter": {"brand": []}} | ''
          {"exclude": {"brand": []}} | ba7c
          {"exclude": {"brand": "Acme"}} | b7
          {"exclude": {"price": {"lt": 100}}} | c
          {"filter": {"price": {}}} | ba7
          {"filter": {"price": 19.999}} | ''
          {"filter": {"price": {"gt": 5, "gte": 1}}} | a7
          {"filter": {"popularity": [{"lt": 0}, {"gt": 5}, 9]}} | bc
          """)
  void selectsAndOrders(String body, String ids) {
    searcher.search(SHOP, search(body), null, () -> {}, json);
    assertThat(String.join("", answer().path("hits").findValuesAsString("id"))).isEqualTo(ids);
  }

  @Test
  void countsAndFacetsTheFirstMatchesInRankOrder() {
    SearchRequest request = search("{\"limit\":0,\"count_up_to\":2,\"facets\":[\"brand\"]}");
    assertThat(searcher.search(SHOP, request, null, () -> {}, json)).isEmpty();
    assertThat(json.get().utf8ToString())
        .isEqualTo(
            """
            "hits":[],"total":{"value":2,"exact":false},\
            "facets":{"brand":[{"value":"Acme","count":1},{"value":"Bolt","count":1}]},\
            "facet_totals":{"brand":{"value":2,"exact":false}}\
            """);
  }

  @Test
  void facetsStopAtTheCountPastTheMatchesThatAreRemembered() {
    String body = "{\"q\":\"mug\",\"count_up_to\":30001,\"facets\":[\"tags\"]}";
    searcher.search(WAREHOUSE, search(body), null, () -> {}, json);
    assertThat(answer().at("/facets/tags/0/count").intValue()).isEqualTo(30_001);
  }

  @Test
  void aCursorSuitsOnlyTheSameSequenceOfMatches() {
    String body = "{\"q\":\"red kettle\",\"filter\":{\"brand\":[\"Acme\",\"Bolt\"],\"price\":{}}";
    byte[] cursor =
        searcher
            .search(SHOP, search(body + ",\"limit\":1}"), null, () -> {}, json)
            .orElseThrow()
            .encode();

    String respelled =
        "{\"filter\":{\"price\":{},\"brand\":[\"Bolt\",\"Acme\"]},\"q\":\"Kettle red\",\"limit\":9}";
    assertThat(search(respelled).place(cursor).encode()).isEqualTo(cursor);
    for (String other :
        List.of(
            body + ",\"sort\":\"price:asc\"}",
            body.replace("red", "blue") + "}",
            body.replace("Bolt", "Cog") + "}",
            body.replace("filter", "exclude") + "}")) {
      assertRefused(() -> search(other).place(cursor), INVALID_REQUEST, "after: is the cursor of");
    }
    assertRefused(() -> export(body + "}").place(cursor), INVALID_REQUEST, "after: is the cursor");
    assertRefused(
        () -> search(respelled).place(Arrays.copyOf(cursor, 9)), INVALID_REQUEST, "after: is not");
  }

  @Test
  void aListedCompoundWithAHyphenHasTheSecondReleasesFingerprint() {
    Schema second = Schema.listings().changedBy("{\"analysis\":2}");
    byte[] search = "{\"q\":\"t-shirt\"}".getBytes(UTF_8);
    assertThat(SearchRequest.parse(Json.read(search), second).fingerprint())
        .isEqualTo(1302141286897804304L);
  }

  @Test
  void whatEarlierReleasesAnswerOtherwiseHasNotTheirFingerprint() {
    Schema first = Schema.parse(SCHEMA.toJson().replace("\"analysis\":7", "\"analysis\":1"), 1);
    assertThat(first.analysis().isExtended()).isFalse();
    String most = "{\"q\":\"red mug\",\"match\":\"most\",\"filter\":{\"brand\":\"Acme\"}}";
    // Those of 7a438ea.
    assertThat(search(most).fingerprint()).isEqualTo(3154781971126488748L);
    assertThat(SearchRequest.parse(Json.read(most.getBytes(UTF_8)), first).fingerprint())
        .isNotEqualTo(3154781971126488748L);
    assertThat(search("{\"q\":\"mug\",\"sort\":\"relevance\"}").fingerprint())
        .isNotEqualTo(-6583583636908321532L);
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "{\"q\":\"red mug\"}",
        "{\"q\":\"mug\",\"sort\":\"price:desc\"}",
        "{\"sort\":\"price:asc\",\"filter\":{\"stock\":{\"gt\":0}}}",
        "{\"sort\":\"created:desc\"}"
      })
  void stopsOnceThePageAndTheCountAreSettled(String body) {
    AtomicInteger batches = new AtomicInteger();
    searcher.search(WAREHOUSE, search(body), null, batches::incrementAndGet, json);
    assertThat(answer().path("hits")).hasSize(20);
    assertThat(batches.get()).isLessThan(40_000 / DocBatch.CAPACITY / 2);
  }

  @Test
  void canBeUsedAgainWhereverASearchIsCancelled() {
    SearchRequest request = search("{\"q\":\"mug\",\"count_up_to\":\"all\"}");
    AtomicInteger yieldPoints = new AtomicInteger();
    searcher.search(WAREHOUSE, request, null, yieldPoints::incrementAndGet, json);
    assertThat(yieldPoints.get()).isGreaterThan(2);
    for (int last = 1; last <= yieldPoints.get(); last++) {
      AtomicInteger left = new AtomicInteger(last);
      SearchContext cancels =
          () -> {
            if (left.decrementAndGet() == 0) {
              throw new CancellationException();
            }
          };
      assertThatThrownBy(() -> searcher.search(WAREHOUSE, request, null, cancels, json))
          .isInstanceOf(CancellationException.class);
      json.clear();
      searcher.search(WAREHOUSE, request, null, () -> {}, json);
      assertThat(answer().at("/total/value").intValue()).isEqualTo(40_000);
    }
  }

  @Test
  void anExportYieldsWhileNothingMatches() {
    ExportScan export =
        new ExportScan(WAREHOUSE, export("{\"filter\":{\"stock\":1}}"), null, () -> {});
    List<ExportScan.Step> steps = new ArrayList<>();
    for (ExportScan.Step step; (step = export.advance()) != ExportScan.Step.DONE; ) {
      steps.add(step);
    }
    assertThat(steps)
        .containsOnly(ExportScan.Step.WORKING)
        .hasSizeGreaterThan(40_000 / DocBatch.CAPACITY);
    assertThat(export.place()).isEmpty();
  }

  @Test
  void partsAreEvenAndFixed() {
    Slice part = new Slice(3, 8);
    assertThat(IntStream.range(0, 80_000).filter(n -> part.contains(new BytesRef("a" + n))).count())
        .isBetween(9_500L, 10_500L);
    // MurmurHash3's 32-bit hash of "hello", with seed 0, is 0x248bfa47.
    assertThat(new Slice(0xfa47, 65_536).contains(new BytesRef("hello"))).isTrue();
  }

  @Test
  void refusesAnAnswerTooLargeToHold() {
    String note = "x".repeat(1_000_000);
    IndexView view =
        view(IntStream.range(0, 70).mapToObj(n -> "{\"id\":" + n + ",\"note\":\"" + note + "\"}"));
    assertRefused(
        () -> searcher.search(view, search("{\"limit\":70}"), null, () -> {}, json),
        TOO_LARGE,
        "the answer would pass 64 MiB");
  }

  private JsonNode answer() {
    return Json.read(("{" + json.get().utf8ToString() + "}").getBytes(UTF_8));
  }

  static IndexView view(Stream<String> listings) {
    return view(SCHEMA, listings);
  }

  static IndexView view(Schema schema, Stream<String> listings) {
    List<Document> documents =
        listings
            .map(
                listing ->
                    OperationReader.parse(("{\"put\":" + listing + "}").getBytes(UTF_8), schema))
            .map(batch -> Document.of(((Operation.Put) batch.getFirst()).listing(), schema))
            .toList();
    byte[] bytes = SegmentBuilder.build(documents, schema, Segment.FORMAT);
    Arena arena = Arena.ofAuto();
    MemorySegment memory = arena.allocate(bytes.length).copyFrom(MemorySegment.ofArray(bytes));
    Segment segment = Segment.open("test", memory, schema);
    Deletes none = Deletes.allocate(segment.size(), arena);
    return new IndexView(schema, List.of(new LiveSegment(segment, none, 0)));
  }
}
