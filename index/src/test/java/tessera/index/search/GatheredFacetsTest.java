package tessera.index.search;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.stream.IntStream;
import org.apache.lucene.util.BytesRef;
import org.apache.lucene.util.BytesRefBuilder;
import org.junit.jupiter.api.Test;
import tessera.index.Json;
import tessera.index.SearchContext;
import tessera.index.memory.HeapBudget;
import tessera.index.schema.Schema;
import tessera.index.search.answer.JsonOutput;
import tessera.index.search.facet.Bucket;
import tessera.index.search.facet.FacetCounts;
import tessera.index.search.facet.FacetGroup;
import tessera.index.search.facet.FacetMerge;
import tessera.index.search.facet.FacetPart;
import tessera.index.search.facet.FacetResult;
import tessera.index.search.facet.FacetSample;
import tessera.index.search.gather.Gather;
import tessera.index.search.request.SearchRequest;
import tessera.index.segment.IndexView;
import tools.jackson.databind.JsonNode;

class GatheredFacetsTest {
  private static final int PARTITIONS = 4;

  /** Each seller has one listing, and ten brands have nearly all. */
  private final IndexView partition =
      SearcherTest.view(
          IntStream.range(0, 3_000)
              .mapToObj(
                  id ->
                      "{\"id\":%d,\"seller\":\"a seller's name %1$d\",\"brand\":\"b%d\"}"
                          .formatted(id, id < 2_000 ? id % 10 : id)));

  @Test
  void sumsCountsPastTheRangeOfAnInt() {
    SearchRequest request =
        RequestsTest.search(
            "{\"facets\":[\"brand\",{\"field\":\"price\",\"ranges\":[5]}],\"count_up_to\":\"all\"}");
    long each = 2_000_000_000;
    List<FacetResult> counts =
        List.of(
            new FacetResult.Values(List.of(new Bucket(new BytesRef("b"), each)), 0),
            new FacetResult.Ranges(new long[] {each}));
    FacetPart part = new FacetPart(new FacetCounts(counts, each), FacetSample.NONE, false);
    var merge =
        new FacetMerge(
            List.of(part, part, part),
            request.facets.orElseThrow(),
            request,
            HeapBudget.OF_THIS_JVM,
            SearchContext.UNLIMITED);
    BytesRefBuilder json = new BytesRefBuilder();
    FacetGroup.write(request, List.of(merge.counts()), new JsonOutput(json));
    assertThat(json.get().utf8ToString())
        .contains(
            "{\"value\":\"b\",\"count\":6000000000}",
            "{\"value\":5,\"count\":6000000000}",
            "\"brand\":{\"value\":6000000000,\"exact\":true}");
  }

  @Test
  void noPartitionSendsMoreThanItsShareAtOnce() {
    assertThat(gather("brand")).contains("{\"value\":\"b9\",\"count\":800}");
    assertThat(gather("seller"))
        .contains(
            "[{\"value\":\"a seller's name 0\",\"count\":4},{\"value\":\"a seller's name 1\",\"count\":4},");
  }

  private String gather(String field) {
    Schema schema = partition.schema();
    JsonNode body =
        Json.MAPPER.readTree(
            "{\"facets\":[\"%s\"],\"count_up_to\":\"all\",\"limit\":0}".formatted(field));
    Searcher searcher = new Searcher(new HeapBudget(4 << 20));
    Gather<?> gather =
        Gather.search(body, schema, SearchRequest.parse(body, schema), null, PARTITIONS);
    for (var asks = gather.nextAsks(SearchContext.UNLIMITED);
        !asks.isEmpty();
        asks = gather.nextAsks(SearchContext.UNLIMITED)) {
      for (Gather.Ask ask : asks) {
        BytesRefBuilder reply = new BytesRefBuilder();
        searcher.reply(partition, ask.bytes(), SearchContext.UNLIMITED, reply);
        assertThat(reply.length()).isLessThanOrEqualTo(32 << 10);
        gather.accept(ask.partition(), reply.toBytesRef().bytes);
      }
    }
    BytesRefBuilder json = new BytesRefBuilder();
    gather.write(json);
    return json.get().utf8ToString();
  }
}
