package tessera.verify.search;

import static java.util.stream.Collectors.joining;
import static org.assertj.core.api.Assertions.assertThat;

import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.SplittableRandom;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import tessera.index.schema.Schema;
import tessera.store.read.Snapshot;
import tessera.verify.oracle.Json;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.node.ObjectNode;

/**
 * A few queries, asked again and again with other filters, sorts and pages while the catalogue
 * changes. Each answer must be that of a search which has no cache, and some go to the oracle too.
 */
class CachedQueriesTest {
  private static final int LISTINGS = 24_000;
  private static final int BATCH = 6_000;

  /** A text this long is never cached. */
  private static final String PADDING = " ".repeat(300);

  /** The commonest first. Some are typos, parts or starts of others. */
  private static final List<String> WORDS =
      List.of(
          ("table oak lamp bed room chair floor walnut tables side bedroom tablet sofa cabinet"
                  + " velvet couch floorlamp walnot cabinat ab-100 ab100 100 ottoman velvety"
                  + " sideboard board chairs settee marble ottomen")
              .split(" "));

  /** About ten listings have each at first, and then fewer and fewer. */
  private static final List<String> SCARCE =
      List.of("zebrawood", "zebrawoad", "divan", "diwan", "teak", "teal", "teaky");

  private static final List<String> QUERIES =
      List.of(
          ("table,tab,oak table,bedroom,bed room lamp,floor lamp,walnut cabinet,cabinet walnut,"
                  + "velvet ottoman marble,marble settee ottoman sideboard,side board,sofa,"
                  + "velvet sofa,ab-100,ab-100 oak,walnt cabi,qqq oak lamp,qqq zzz velvet cabinet,"
                  + "zebrawood,zebrawood table,divan,teak,teak oak,settee marble qqq,"
                  + "lamp de marble qqq,Tables,tables,ott,L1700,chair -oak,\"oak table\" lamp")
              .split(","));

  private static final List<String> SYNONYMS =
      List.of(
          "[{'from':'sofa','to':'couch'},{'from':'settee','to':'divan'}]",
          "[{'from':'sofa','to':'side board'},{'from':'teal','to':'marble'}]",
          "[]");

  private static final Schema SCHEMA = Schema.listings().changedBy("{\"index_by_field\":true}");
  private static final Schema OTHER_HEADLINE =
      SCHEMA.changedBy(
          json("{'fields':{'description':{'type':'text','headline':true}}}").toString());

  private final SplittableRandom random = new SplittableRandom(Long.getLong("seed", 1));
  private final Reader reader = new Reader();
  private final List<String> shown = new ArrayList<>();
  private Catalogue catalogue;
  private Comparison comparison;

  @BeforeEach
  void load(@TempDir Path directory) {
    catalogue = new Catalogue(directory, SCHEMA, OTHER_HEADLINE, Long.MAX_VALUE);
    comparison = new Comparison(catalogue.oracle);
    catalogue.loadAsOneSegment(
        () -> IntStream.range(0, LISTINGS / BATCH).forEach(i -> put(i * BATCH, BATCH)));
    put(LISTINGS - 1_000, 3_000);
  }

  @AfterEach
  void close() {
    catalogue.close();
  }

  @Test
  void whileListingsSynonymsAndTheSchemaChange() {
    List<Snapshot> history = new ArrayList<>();
    for (int round = 0; round < 16; round++) {
      history.add(catalogue.snapshot());
      for (int i = 0; i < 250; i++) {
        Snapshot snapshot = oneIn(6) ? pick(history) : history.getLast();
        if (oneIn(8)) {
          var _ = reader.abandon(snapshot, search(), 1 + random.nextInt(40), random.nextInt(4_000));
        }
        ObjectNode search = search();
        requireSameAsUncached(search, snapshot, oneIn(3) ? history.getLast() : snapshot);
        if (oneIn(40)) {
          comparison.search(search, 2, () -> snapshot);
        }
      }
      change(round);
    }
    comparison.check();
  }

  @ParameterizedTest
  @ValueSource(ints = {1, 3, 16})
  void inPartitions(int count) {
    catalogue.setSynonyms(json(SYNONYMS.getFirst()));
    change(0);
    Snapshot snapshot = catalogue.snapshot();
    Partitions partitions = Partitions.byHash(snapshot.index(), count);
    for (int i = 0; i < 500; i++) {
      ObjectNode search = search();
      partitions.requireSame(reader.search(snapshot, uncached(search), null), search, null);
    }
  }

  @Test
  void fromManyThreadsInManySnapshots() {
    List<Runnable> searches = new ArrayList<>();
    for (int round = 0; round < 4; round++) {
      Snapshot snapshot = catalogue.snapshot();
      for (ObjectNode search : Stream.generate(this::search).limit(400).toList()) {
        String expected = reader.search(snapshot, uncached(search), null).json();
        searches.add(
            () ->
                assertThat(new Reader().search(snapshot, search, null).json())
                    .as("%s", search)
                    .isEqualTo(expected));
      }
      change(round);
    }
    searches.parallelStream().forEach(Runnable::run);
  }

  @Test
  void anIdFindsItsListingJustWhereThatIsLive() {
    Snapshot before = catalogue.snapshot();
    catalogue.apply(
        Stream.of(RandomChanges.operation("delete", Json.object().put("id", id(12_345)))));
    Snapshot after = catalogue.snapshot();
    ObjectNode search = Json.object().put("q", id(12_345)).put("preset", "shopper");

    for (Snapshot snapshot : List.of(after, after, after, before, before, after)) {
      comparison.search(search, 1, () -> snapshot);
    }
    comparison.check();
  }

  @Test
  void aTypoIsMarkedJustWhereTyposCount() {
    catalogue.apply(
        IntStream.range(0, 2_000)
            .mapToObj(n -> n == 0 ? listing(n).put("title", "quartzite quartzito") : listing(n))
            .map(listing -> RandomChanges.operation("put", listing)));
    Snapshot snapshot = catalogue.snapshot();
    ObjectNode search = (ObjectNode) json("{'q':'quartzite','match':'most','highlight':['title']}");

    for (boolean typos : List.of(true, true, true, false, false, true)) {
      comparison.search(search.put("typos", typos), 1, () -> snapshot);
    }
    comparison.check();
  }

  /** The second page is read in a later snapshot, if the schema allows that. */
  private void requireSameAsUncached(ObjectNode search, Snapshot first, Snapshot later) {
    byte[] after = null;
    boolean goesOn = later.index().schema().equals(first.index().schema());
    for (Snapshot snapshot : List.of(first, goesOn ? later : first)) {
      Reader.Page expected = reader.search(snapshot, uncached(search), after);
      Reader.Page found = reader.search(snapshot, search, after);
      assertThat(found.json()).as("%s at %s", search, snapshot.token()).isEqualTo(expected.json());
      assertThat(found.next()).as("the cursor of %s", search).isEqualTo(expected.next());
      Json.parse(found.json()).path("hits").forEach(hit -> shown.add(hit.path("id").asString()));
      after = found.next();
      if (after == null || !oneIn(3)) {
        return;
      }
    }
  }

  /** Hits are what changes most, so that later pages need more than earlier ones have left. */
  private void change(int round) {
    Stream<String> hits = shown.stream().distinct().filter(_ -> oneIn(12));
    Stream<String> any = random.ints(300, 0, LISTINGS).mapToObj(CachedQueriesTest::id);
    catalogue.apply(Stream.concat(hits, any).map(this::changeOf));
    shown.clear();
    catalogue.apply(
        IntStream.range(round * SCARCE.size(), (round + 1) * SCARCE.size())
            .mapToObj(n -> RandomChanges.operation("delete", Json.object().put("id", id(n)))));
    put(LISTINGS + random.nextInt(5_000), 1_100);
    if (round % 3 == 2) {
      catalogue.merge();
    }
    if (round % 4 == 0) {
      catalogue.setSynonyms(json(SYNONYMS.get(round / 8 + round / 12)));
    }
    if (round == 13) {
      catalogue.reindex(OTHER_HEADLINE);
      catalogue.merge();
      assertThat(catalogue.snapshot().index().schema()).isEqualTo(OTHER_HEADLINE);
    }
  }

  private ObjectNode changeOf(String id) {
    ObjectNode target = Json.object().put("id", id);
    return switch (random.nextInt(4)) {
      case 0 -> RandomChanges.operation("delete", target);
      case 1 -> RandomChanges.operation("patch", target.put("stock", random.nextInt(2)));
      case 2 -> RandomChanges.operation("patch", target.put("price", random.nextInt(100)));
      default -> RandomChanges.operation("patch", target.put("popularity", random.nextInt(500)));
    };
  }

  private ObjectNode search() {
    ObjectNode search = Json.object().put("q", pick(QUERIES));
    add(search, "'fields':['id','price']");
    add(
        search,
        "'match':'most','typos':true",
        "'preset':'shopper'",
        "'match':'most'",
        "'typos':true",
        "'prefix':true",
        "'preset':'shopper','prefix':true",
        "'typos':true,'prefix':true");
    add(
        search,
        "'sort':'relevance','scores':true",
        "'sort':'relevance','window':20,'scores':true",
        "'sort':'relevance','window':700",
        "'sort':'best_match'",
        "'sort':'price:asc'",
        "'sort':['stock:desc','best_match']");
    add(search, "'limit':3", "'limit':24", "'limit':150", "'limit':10,'offset':400");
    add(
        search,
        "'count_up_to':8",
        "'count_up_to':200",
        "'count_up_to':1000",
        "'count_up_to':'all'");
    add(
        search,
        "",
        "'facets':['seller']",
        "'facets':[{'field':'seller','ignore_own_filter':true}]");
    add(
        search,
        "",
        "'filter':{'stock':{'gt':0}}",
        "'filter':{'stock':{'gt':0}}",
        "'filter':{'seller':'s%d'}".formatted(pick(List.of(0, 1, 40))),
        "'filter':{'seller':'s0','condition':'new','stock':{'gt':0}}",
        "'filter':{'seller':['s30','s31']}",
        "'filter':{'price':{'lt':%d}}".formatted(pick(List.of(1, 30))),
        "'filter':{'popularity':{'%s':250}}".formatted(pick(List.of("lt", "gt"))),
        "'exclude':{'condition':'new'}");
    add(search, "", "", "'highlight':['title']", "'highlight':['description']");
    if (oneIn(3)) {
      add(
          search,
          "'scope':{'seller':'s1'}",
          "'scope':{'stock':{'gt':2}}",
          "'distinct':'seller'",
          "'synonyms':false",
          "'in':['title']",
          "'in':['description']",
          "'also':[{'id':'L200'},{'id':'L201'}]");
    }
    return search;
  }

  private void add(ObjectNode search, String... choices) {
    search.setAll((ObjectNode) json("{" + pick(List.of(choices)) + "}"));
  }

  private static ObjectNode uncached(ObjectNode search) {
    return search.deepCopy().put("q", PADDING + search.path("q").asString());
  }

  private void put(int first, int count) {
    catalogue.apply(
        IntStream.range(first, first + count)
            .mapToObj(n -> RandomChanges.operation("put", listing(n))));
  }

  private ObjectNode listing(int number) {
    String scarce = number < 12 * SCARCE.size() ? " " + SCARCE.get(number % SCARCE.size()) : "";
    return Json.object()
        .put("id", id(number))
        .put("title", text(1 + random.nextInt(3)) + scarce)
        .put("description", text(random.nextInt(3)))
        .put("seller", "s" + random.nextInt(1 + random.nextInt(60)))
        .put("condition", oneIn(2) ? "new" : "used")
        .put("price", random.nextInt(100))
        .put("stock", random.nextInt(4))
        .put("popularity", random.nextInt(500));
  }

  private String text(int words) {
    return random
        .doubles(words)
        .mapToObj(draw -> WORDS.get((int) Math.pow(WORDS.size() + 1, Math.pow(draw, 1.5)) - 1))
        .collect(joining(" "));
  }

  private static String id(int number) {
    return "L" + number;
  }

  private static JsonNode json(String text) {
    return Json.parse(text.replace('\'', '"'));
  }

  private boolean oneIn(int count) {
    return random.nextInt(count) == 0;
  }

  private <T> T pick(List<T> all) {
    return all.get(random.nextInt(all.size()));
  }
}
