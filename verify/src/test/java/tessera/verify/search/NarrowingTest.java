package tessera.verify.search;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.stream.LongStream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;
import tessera.store.read.Snapshot;
import tessera.verify.oracle.Json;
import tessera.verify.random.RandomBatches;
import tessera.verify.random.RandomLeniency;
import tessera.verify.random.RandomRequests;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.node.ObjectNode;

/**
 * What a shopper expects of filters, however the words are matched. These tests compare the index's
 * answers with each other, so they hold even if the oracle shares a wrong rule with it.
 */
class NarrowingTest extends CatalogueFixture {
  private static final int IDS = 300;
  private static final int SEARCHES = 300;

  private final Reader reader = new Reader();
  private Snapshot snapshot;

  static LongStream seeds() {
    return LongStream.range(0, Long.getLong("seeds", 8));
  }

  @ParameterizedTest(name = "seed {0}")
  @MethodSource("seeds")
  void aFilterOrAnExclusionOnlyTakesMatchesAway(long seed) {
    RandomRequests requests = load(seed);
    for (int i = 0; i < SEARCHES; i++) {
      ObjectNode narrow = wholeSearch(requests, i);
      List<String> narrowIds = ids(narrow);
      for (String member : List.of("filter", "exclude")) {
        for (String field : narrow.path(member).propertyNames()) {
          ObjectNode wide = narrow.deepCopy();
          wide.withObjectProperty(member).remove(field);
          assertThat(ids(wide).stream().filter(narrowIds::contains))
              .as("%s without %s.%s", narrow, member, field)
              .containsExactlyElementsOf(narrowIds);
        }
      }
    }
  }

  @ParameterizedTest(name = "seed {0}")
  @MethodSource("seeds")
  void anExactCountIsTheTotalOnceItsValueIsTicked(long seed) {
    RandomRequests requests = load(seed);
    int ticked = 0;
    for (int i = 0; i < SEARCHES; i++) {
      ObjectNode search = wholeSearch(requests, i).put("limit", 0);
      JsonNode answer = answer(search);
      for (Map.Entry<String, JsonNode> facet : answer.path("facets").properties()) {
        String field = facet.getKey();
        if (search.path("filter").has(field) && !ignoresOwnFilter(search, field)) {
          continue; // A tick would replace the entry under which this was counted.
        }
        for (JsonNode bucket : facet.getValue()) {
          ObjectNode narrow = search.deepCopy().without("facets");
          narrow.withObjectProperty("filter").set(field, bucket.get("value"));
          assertThat(answer(narrow).at("/total/value"))
              .as("%s after %s", narrow, search)
              .isEqualTo(bucket.get("count"));
          ticked++;
        }
      }
    }
    assertThat(ticked).isGreaterThan(SEARCHES / 4);
  }

  @ParameterizedTest(name = "seed {0}")
  @MethodSource("seeds")
  void eachFacetSaysWhetherItCountedEveryMatch(long seed) {
    RandomRequests requests = load(seed);
    for (int i = 0; i < SEARCHES; i++) {
      ObjectNode search = wholeSearch(requests, i).put("limit", 0);
      JsonNode whole = answer(search);
      int bound = i % 40;
      JsonNode bounded = answer(search.put("count_up_to", bound));
      for (String field : whole.path("facets").propertyNames()) {
        assertThat(whole.path("facet_totals").has(field)).as("%s of %s", field, search).isTrue();
        boolean exact = bounded.path("facet_totals").path(field).path("exact").booleanValue();
        assertThat(exact)
            .isEqualTo(whole.path("facet_totals").path(field).path("value").intValue() <= bound);
        if (exact) {
          assertThat(bounded.path("facets").get(field)).isEqualTo(whole.path("facets").get(field));
        }
      }
    }
  }

  private RandomRequests load(long seed) {
    RandomBatches batches = new RandomBatches(seed, IDS);
    for (int i = 0; i < 12; i++) {
      catalogue.apply(batches.batch(IDS / 2));
    }
    catalogue.setSynonyms(new RandomLeniency(new SplittableRandom(seed)).synonyms());
    snapshot = catalogue.snapshot();
    return new RandomRequests(seed, IDS);
  }

  /** A search whose one page holds every match. Every other one may give up words. */
  private static ObjectNode wholeSearch(RandomRequests requests, int number) {
    ObjectNode search = requests.search().put("limit", 1000).put("count_up_to", "all");
    search.putArray("fields");
    return number % 2 == 0 ? search.put("match", "most") : search;
  }

  private static boolean ignoresOwnFilter(JsonNode search, String field) {
    return search
        .path("facets")
        .valueStream()
        .anyMatch(
            facet ->
                facet.path("field").asString("").equals(field)
                    && facet.path("ignore_own_filter").asBoolean(false));
  }

  private List<String> ids(ObjectNode search) {
    return answer(search).path("hits").findValuesAsString("id");
  }

  private JsonNode answer(ObjectNode search) {
    return Json.parse(reader.search(snapshot, search, null).json());
  }
}
