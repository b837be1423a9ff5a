package tessera.index.search;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static tessera.index.Refusal.Code.TOO_LARGE;
import static tessera.index.search.RequestsTest.assertRefused;

import java.lang.foreign.Arena;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.concurrent.CancellationException;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.Function;
import java.util.function.Predicate;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.apache.lucene.util.BytesRef;
import org.apache.lucene.util.BytesRefBuilder;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import tessera.index.Json;
import tessera.index.SearchContext;
import tessera.index.listing.Overlay;
import tessera.index.memory.HeapBudget;
import tessera.index.schema.Field;
import tessera.index.schema.Schema;
import tessera.index.search.plan.DocBatch;
import tessera.index.segment.IndexView;
import tessera.index.segment.LiveSegment;
import tessera.index.updates.PatchSet;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.node.JsonNodeFactory;
import tools.jackson.databind.node.ObjectNode;

/** What facets derive and keep: it must never show in an answer, and it must spare the scans. */
class FacetsTest {
  private static final Schema SCHEMA = Schema.listings();
  private static final Field STOCK = SCHEMA.field("stock").orElseThrow();
  private static final int[] SEGMENT_SIZES = {60_000, 9_000, 300, 7};

  /** Its table holds 1,500 values. */
  private static final HeapBudget SMALL_HEAP = new HeapBudget(1_500 * 1_024);

  private static final List<String> ODD_VALUES =
      List.of("", "a\"b", "a\\b", "a\nb", "é", "\uD83D\uDE00", "\uFFFD", "a", "a\0", "a\0\0");

  private record Item(int id, String brand, String seller, List<String> tags, int stock) {
    List<String> values(String field) {
      return field.equals("tags") ? tags : List.of(field.equals("brand") ? brand : seller);
    }
  }

  private record Selection(String members, Predicate<Item> test) {}

  private record Snapshot(IndexView view, Map<Integer, Item> items) {}

  private static final List<Selection> SELECTIONS =
      List.of(
          new Selection("", _ -> true),
          new Selection("\"q\":\"even\",", item -> item.id % 2 == 0),
          new Selection("\"filter\":{\"tags\":\"t0\"},", item -> item.tags.contains("t0")),
          new Selection("\"exclude\":{\"tags\":\"t0\"},", item -> !item.tags.contains("t0")),
          new Selection("\"filter\":{\"stock\":{\"gt\":0}},", item -> item.stock > 0),
          new Selection("\"filter\":{\"stock\":{\"gt\":2}},", item -> item.stock > 2),
          new Selection("\"exclude\":{\"stock\":{\"gt\":2}},", item -> item.stock <= 2),
          new Selection(
              "\"filter\":{\"tags\":[\"t1\",\"t2\",\"none\"]},",
              item -> item.tags.contains("t1") || item.tags.contains("t2")));

  private final SplittableRandom random = new SplittableRandom(1);

  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void countsEachSnapshotWhicheverWasCountedBefore(boolean loaded) {
    Searcher searcher = new Searcher();
    List<Snapshot> snapshots = new ArrayList<>(List.of(first(loaded)));
    for (int round = 0; round < (loaded ? 8 : 1); round++) {
      snapshots.add(changed(snapshots.getLast(), round == 5 ? 30_000 : 300));
      for (Selection selection : SELECTIONS) {
        for (Snapshot at : List.of(snapshots.getLast(), snapshots.get(random.nextInt(round + 1)))) {
          assertCounts(searcher, at, selection, "tags", /* withRanges= */ false);
          assertCounts(searcher, at, selection, "brand", /* withRanges= */ true);
        }
      }
    }
  }

  @Test
  void countsAgainFromTheJournalsWithoutAScan() {
    Searcher searcher = new Searcher();
    Snapshot before = first(true);
    Selection inStock = SELECTIONS.get(5);
    int scan = assertCounts(searcher, before, inStock, "tags", /* withRanges= */ true);
    int recount =
        assertCounts(searcher, changed(before, 300), inStock, "tags", /* withRanges= */ true);
    assertThat(scan - recount).isGreaterThan(SEGMENT_SIZES[0] / DocBatch.CAPACITY / 2);
  }

  /**
   * The first searches earn the segments their rows, and the sellers then fill table after table.
   */
  @Test
  void answersAlikeWhileThreadsWriteRowsAndReplaceTheTable() {
    Snapshot snapshot = first(true);
    IntStream.range(0, 4)
        .parallel()
        .forEach(
            thread -> {
              Searcher searcher = new Searcher(SMALL_HEAP);
              for (int i = 0; i < 500; i++) {
                Selection ofBrand = ofBrand(brand((100 * thread + i) % 200));
                assertCounts(searcher, snapshot, ofBrand, "tags", /* withRanges= */ false);
                if (i > 150 && i % 60 < 2) {
                  assertCounts(searcher, snapshot, ofBrand, "seller", /* withRanges= */ false);
                }
              }
            });
  }

  private static Selection ofBrand(String brand) {
    return new Selection(
        "\"filter\":{\"brand\":\"%s\"},".formatted(brand), item -> item.brand.equals(brand));
  }

  @Test
  void goesOnPastTheTagsThatAMapCanTellApart() {
    List<Item> items = IntStream.range(0, 6).mapToObj(id -> item(id, "s" + id)).toList();
    var view = new IndexView(SCHEMA, List.of(segment(items, true)));
    Searcher searcher = new Searcher(new HeapBudget(2 * 1_024));
    for (int i = 0; i < 20_000; i++) {
      String id = Integer.toString(random.nextInt(items.size()));
      String body = "{\"filter\":{\"id\":%s},\"facets\":[\"seller\"]}".formatted(id);
      assertThat(answer(searcher, view, body, () -> {}).at("/facets/seller/0/value").asString())
          .isEqualTo("s" + id);
    }
  }

  @Test
  void refusesOnlyAFacetThatHasTooManyValuesByItself() {
    List<Item> items =
        IntStream.range(0, 1_501)
            .mapToObj(id -> new Item(id, "b" + id, "s" + id, List.of(), 1))
            .toList();
    var view = new IndexView(SCHEMA, List.of(segment(items, true)));
    Searcher searcher = new Searcher(SMALL_HEAP);
    String body = "{\"facets\":[\"brand\",\"seller\"],\"count_up_to\":%d}";
    assertThat(answer(searcher, view, body.formatted(1_500), () -> {}).at("/facets/seller"))
        .hasSize(10);
    assertRefused(
        () -> answer(searcher, view, body.formatted(1_501), () -> {}),
        TOO_LARGE,
        "facets: field \"brand\": has more than 1500 distinct values");
  }

  @Test
  void leavesNoCountsBehindWhenCancelled() {
    Searcher searcher = new Searcher();
    Snapshot snapshot = first(false);
    Selection selection = SELECTIONS.get(2);
    int checks = assertCounts(searcher, snapshot, selection, "tags", /* withRanges= */ false);
    for (int at = 0; at < checks; at++) {
      AtomicInteger left = new AtomicInteger(at);
      SearchContext cancelling =
          () -> {
            if (left.getAndDecrement() == 0) {
              throw new CancellationException();
            }
          };
      assertThatThrownBy(
              () -> answer(searcher, snapshot.view, body(selection, "tags", false), cancelling))
          .isInstanceOf(CancellationException.class);
      assertCounts(searcher, snapshot, selection, "tags", /* withRanges= */ false);
    }
  }

  /** Returns how many batches of work the search took. */
  private static int assertCounts(
      Searcher searcher, Snapshot snapshot, Selection selection, String field, boolean withRanges) {
    var batches = new AtomicInteger();
    String body = body(selection, field, withRanges);
    JsonNode answer = answer(searcher, snapshot.view, body, batches::incrementAndGet);
    List<Item> matches = snapshot.items.values().stream().filter(selection.test).toList();
    assertThat(answer.at("/total/value").intValue()).as(body).isEqualTo(matches.size());
    assertThat(answer.path("facets").path(field).valueStream())
        .map(bucket -> Map.entry(bucket.path("value").asString(), bucket.path("count").intValue()))
        .as(body)
        .isEqualTo(commonest(matches, item -> item.values(field)));
    if (withRanges) {
      assertThat(answer.at("/facets/stock").findValues("count"))
          .map(JsonNode::longValue)
          .as(body)
          .containsExactly(
              matches.stream().filter(item -> item.stock <= 3).count(),
              matches.stream().filter(item -> item.stock >= 3).count());
    }
    return batches.get();
  }

  private static String body(Selection selection, String field, boolean withRanges) {
    String ranges = ",{\"field\":\"stock\",\"ranges\":[{\"lte\":3},{\"gte\":3}]}";
    return "{%s\"limit\":0,\"count_up_to\":\"all\",\"facet_limit\":100,\"facets\":[\"%s\"%s]}"
        .formatted(selection.members, field, withRanges ? ranges : "");
  }

  private static List<Map.Entry<String, Integer>> commonest(
      List<Item> matches, Function<Item, List<String>> values) {
    Map<String, Integer> counts = new HashMap<>();
    matches.forEach(item -> values.apply(item).forEach(one -> counts.merge(one, 1, Integer::sum)));
    return counts.entrySet().stream()
        .sorted(
            Map.Entry.<String, Integer>comparingByValue()
                .reversed()
                .thenComparing(Map.Entry::getKey, Comparator.comparing(BytesRef::new)))
        .limit(100)
        .toList();
  }

  private static JsonNode answer(
      Searcher searcher, IndexView view, String body, SearchContext context) {
    var json = new BytesRefBuilder();
    searcher.search(view, RequestsTest.search(body), null, context, json);
    return Json.read(("{" + json.get().utf8ToString() + "}").getBytes(UTF_8));
  }

  private Snapshot first(boolean loaded) {
    Map<Integer, Item> items = new HashMap<>();
    List<LiveSegment> segments = new ArrayList<>();
    for (int size : SEGMENT_SIZES) {
      List<Item> own =
          IntStream.range(items.size(), items.size() + size)
              .mapToObj(id -> item(id, "a seller's long name " + random.nextInt(20_000)))
              .toList();
      own.forEach(item -> items.put(item.id, item));
      segments.add(segment(own, loaded));
    }
    return new Snapshot(new IndexView(SCHEMA, segments), items);
  }

  private Item item(int id, String seller) {
    List<String> tags =
        Stream.generate(() -> skewed(60))
            .limit(random.nextInt(random.nextInt(50) == 0 ? 9 : 4))
            .map(n -> n < 50 ? "t" + n : ODD_VALUES.get(n - 50))
            .distinct()
            .toList();
    return new Item(id, brand(skewed(400)), seller, tags, random.nextInt(6));
  }

  private static String brand(int number) {
    return (number % 2 == 0 ? "b" : "a long brand ") + number;
  }

  private int skewed(int bound) {
    return random.nextInt(1 + random.nextInt(bound));
  }

  private static LiveSegment segment(List<Item> items, boolean loaded) {
    LiveSegment live = SearcherTest.view(items.stream().map(FacetsTest::json)).segments().get(0);
    if (loaded) {
      live.segment().load(Arena.ofAuto());
    }
    return live;
  }

  private static String json(Item item) {
    ObjectNode listing =
        JsonNodeFactory.instance.objectNode().put("id", item.id).put("stock", item.stock);
    listing.put("title", item.id % 2 == 0 ? "even" : "odd");
    listing.put("brand", item.brand).put("seller", item.seller);
    item.tags.forEach(listing.putArray("tags")::add);
    return listing.toString();
  }

  /** Patches some listings, a few of them twice, and deletes some of those and some others. */
  private Snapshot changed(Snapshot before, int changes) {
    Map<Integer, Item> items = new HashMap<>(before.items);
    int[] ids = random.ints(changes, 0, Arrays.stream(SEGMENT_SIZES).sum()).toArray();
    for (LiveSegment live : before.view.segments()) {
      for (int id : ids) {
        int doc = live.newest().find(Integer.toString(id).getBytes(UTF_8));
        Item item = items.get(id);
        for (int patches = random.nextInt(3); doc >= 0 && item != null && patches > 0; patches--) {
          int stock = random.nextInt(6);
          Overlay overlay = Overlay.setting(STOCK, Integer.toString(stock), SCHEMA);
          live.patches().apply(new PatchSet.Builder().add(doc, overlay).build());
          items.put(id, new Item(id, item.brand, item.seller, item.tags, stock));
        }
        if (doc >= 0 && random.nextInt(4) == 0) {
          live.deletes().add(doc);
          items.remove(id);
        }
      }
    }
    return new Snapshot(
        before.view.with(before.view.segments().stream().map(LiveSegment::newest).toList()), items);
  }
}
