package tessera.verify.search;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.util.List;
import java.util.SplittableRandom;
import java.util.function.IntFunction;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import tessera.index.Refusal;
import tessera.index.listing.OperationReader;
import tessera.index.schema.Schema;
import tessera.store.read.Snapshot;
import tessera.verify.oracle.Json;
import tessera.verify.random.RandomPlaces;
import tessera.verify.random.RandomRefinements;
import tools.jackson.databind.node.ObjectNode;

/** Filters, sorts and ramps by distance. */
class PlacesTest extends ShopFixture {
  @Override
  Schema schema() {
    return RandomRefinements.SCHEMA;
  }

  @Test
  void aDegreeOfAGreatCircleIs111195Metres() {
    put("east", "'place':[0,179.5]");
    put("west", "'place':[ 0.0 , -1795e-1 ]");
    put("here", "'place':[89.5,10]");
    put("over", "'place':[89.5,-170]");
    put("nowhere", "");
    assertThat(near("[0,179.5],'km':111.195")).containsExactly("east", "west");
    assertThat(near("[0,-179.5],'km':111.194")).containsExactly("west");
    assertThat(near("[89.5,-170],'km':111.195")).containsExactly("over", "here");
    assertThat(near("[89.5,10],'km':0")).containsExactly("here");
    assertThat(near("[-90,3]")).containsExactly("east", "west", "here", "over");
  }

  @Test
  void distancesHaveOneCentre() {
    put("a", "'place':[0,0]");
    put("b", "'place':[0,1]");
    String nearA = "'place':{'near':[0,0]}";
    String nearB = "'place':{'near':[0,1],'km':500}";
    String both = "{" + nearA + ",'$and':[{" + nearB + "}]}";
    String cause =
        "field \"place\": has two centres; keep in filter the one that distances count from, and move the other to scope";
    assertRefused("'sort':'place:asc','filter':" + both, "sort: " + cause);
    assertRefused("'sort':'place:asc','scope':" + both, "sort: " + cause);
    assertRefused(
        "'sort':'relevance','boosts':[{'field':'place','from':9,'to':0,'points':1}],'filter':"
            + both,
        "boosts: boost 1: " + cause);
    assertThat(
            ids("'sort':'place:asc','filter':{" + nearA + "},'exclude':{'$not':{" + nearB + "}}"))
        .containsExactly("a", "b");
    assertThat(ids("'filter':" + both)).hasSize(2);
    assertThat(ids("'sort':'place:asc','scope':{" + nearA + "},'filter':{" + nearB + "}"))
        .containsExactly("b", "a");
    assertThat(
            ids("'sort':'place:asc','filter':{'$and':[{" + nearB + "},{'place':{'near':[0,1]}}]}"))
        .containsExactly("b", "a");
  }

  /** Only a large segment has an index of its points, and only many matches are read in rings. */
  @Test
  void manyListingsThatMove() {
    SplittableRandom random = new SplittableRandom(Long.getLong("seed", 1));
    RandomPlaces places = new RandomPlaces(random);
    IntFunction<ObjectNode> placed = id -> Json.object().put("id", id).set("place", places.point());
    catalogue.apply(
        IntStream.range(0, 10_000)
            .mapToObj(id -> placed.apply(id).put("title", "lamp w" + id % 3).put("stock", id % 4))
            .map(listing -> RandomChanges.operation("put", listing)));
    for (int partitions : List.of(1, 3)) {
      Comparison comparison = new Comparison(catalogue.oracle).alsoInPartitions(partitions);
      Snapshot snapshot = catalogue.snapshot();
      for (int i = 0; i < 60; i++) {
        ObjectNode search =
            json(
                List.of(
                        "'sort':'place:asc'",
                        "'count_up_to':'all'",
                        "'q':'lamp','sort':['place:asc','stock:desc']",
                        "'q':'w1','sort':'place:desc'")
                    .get(i % 4));
        search.putObject("filter").set("place", places.circle());
        comparison.search(search, 3, () -> snapshot);
      }
      comparison.check();
      catalogue.apply(
          random
              .ints(2_000, 0, 10_000)
              .mapToObj(id -> RandomChanges.operation("patch", placed.apply(id))));
    }
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "[91,0]",
        "[0,-180.1]",
        "[1]",
        "[]",
        "[1,2,3]",
        "[\"1\",2]",
        "[[1,2]]",
        "\"1,2\"",
        "5",
        "[1e999,0]"
      })
  void aListingNeedsARealPlace(String place) {
    byte[] line = ("{\"put\":{\"id\":1,\"place\":" + place + "}}").getBytes(UTF_8);
    assertThatThrownBy(() -> OperationReader.parse(line, schema()))
        .isInstanceOf(Refusal.class)
        .hasMessageContaining("field \"place\": must be [latitude, longitude]");
  }

  @Test
  void refusalsNameTheCure() {
    assertRefused(
        "'sort':'place:asc'",
        "sort: field \"place\": needs a centre; add {\"near\": [LATITUDE, LONGITUDE]} for it to filter");
    assertRefused(
        "'filter':{'place':[1,2]}",
        "filter: field \"place\": is a point, so it takes {\"near\": [LATITUDE, LONGITUDE], \"km\": NUMBER}");
    assertRefused(
        "'filter':{'place':{'near':[1,2],'km':-1}}",
        "filter: km: must be a number of kilometres, 0 or more");
    assertRefused(
        "'filter':{'price':{'near':[1,2]}}",
        "filter: field \"price\": is not a point, so it takes no near");
    assertRefused("'facets':['place']", "facets: field \"place\": is not a keyword field");
    assertCursorIsNotShared(
        "'filter':{'place':{'near':[1,2]}}", "'filter':{'place':{'near':[1,3]}}");
  }

  @Test
  void aMissingRadiusDoesNotOpenAWriteToTheWholeEarth() {
    assertRefused(
        "'filter':{'place':{'near':[1,2],'km':null}}",
        "filter: field \"place\": km is null; give a number, or leave it out");
    assertThat(asksNothing("'place':{'near':[1,2]}")).isTrue();
    assertThat(asksNothing("'place':{'near':[1,2],'km':5}")).isFalse();
  }

  private List<String> near(String circle) {
    return ids("'sort':'place:asc','filter':{'place':{'near':" + circle + "}}");
  }
}
