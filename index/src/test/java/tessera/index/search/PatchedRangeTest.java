package tessera.index.search;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import java.lang.foreign.Arena;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.SplittableRandom;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.apache.lucene.util.BytesRefBuilder;
import org.junit.jupiter.api.Test;
import tessera.index.Json;
import tessera.index.listing.Overlay;
import tessera.index.schema.Field;
import tessera.index.schema.Schema;
import tessera.index.search.plan.DocBatch;
import tessera.index.segment.IndexView;
import tessera.index.segment.LiveSegment;
import tessera.index.updates.PatchSet;
import tools.jackson.databind.JsonNode;

/** Sorts and narrow ranges of a field whose values patches have moved far. */
class PatchedRangeTest {
  private static final Schema SCHEMA = Schema.listings();
  private static final Field STOCK = SCHEMA.field("stock").orElseThrow();
  private static final int LISTINGS = 40_000;

  private final SplittableRandom random = new SplittableRandom(1);

  private record Snapshot(LiveSegment live, int[] stock) {}

  @Test
  void findEachSnapshotsMatchesWithoutAScan() {
    List<Snapshot> snapshots = new ArrayList<>(List.of(unpatched()));
    for (int round = 0; round < 30; round++) {
      snapshots.add(patched(snapshots.getLast()));
      for (int again = 0; again < 5; again++) {
        assertNarrowRangesMatch(snapshots.getLast());
        assertNarrowRangesMatch(snapshots.get(random.nextInt(snapshots.size())));
      }
    }
  }

  @Test
  void sortEachSnapshotFromAnyValueWithoutAScan() {
    List<Snapshot> snapshots = new ArrayList<>(List.of(unpatched()));
    for (int round = 0; round < 30; round++) {
      snapshots.add(patched(snapshots.getLast()));
      // The first search after a round also files its patches.
      assertThat(checkSort(snapshots.getLast())).isLessThan(LISTINGS / DocBatch.CAPACITY);
      for (int again = 0; again < 5; again++) {
        assertThat(checkSort(snapshots.get(random.nextInt(snapshots.size()))))
            .isLessThan(LISTINGS / DocBatch.CAPACITY / 2);
      }
    }
  }

  /** Returns how many batches the search took. */
  private int checkSort(Snapshot snapshot) {
    int sign = random.nextBoolean() ? 1 : -1;
    int from = sign * random.nextInt(-1_200, 800);
    String body =
        "{\"filter\":{\"stock\":{\"%s\":%d}},\"sort\":\"stock:%s\",\"limit\":50,\"count_up_to\":0}"
            .formatted(sign > 0 ? "gte" : "lte", from, sign > 0 ? "asc" : "desc");
    var batches = new AtomicInteger();

    List<String> expected =
        IntStream.range(0, LISTINGS)
            .filter(id -> sign * snapshot.stock[id] >= sign * from)
            .boxed()
            .sorted(
                Comparator.<Integer>comparingInt(id -> sign * snapshot.stock[id])
                    .thenComparing(Object::toString))
            .limit(50)
            .map(Object::toString)
            .toList();
    JsonNode answer = answer(snapshot, body, batches);
    assertThat(answer.path("hits").findValuesAsString("id")).isEqualTo(expected);
    return batches.get();
  }

  @Test
  void aListsFirstDocsFollowItsPatchesAndDeletesForEverySnapshot() {
    List<Snapshot> snapshots = new ArrayList<>(List.of(unpatched()));
    for (int round = 0; round < 60; round++) {
      // The list's prefix is first built among deletes alone, and later snapshots have patches too.
      Snapshot newest = snapshots.getLast();
      snapshots.add(round < 5 || round % 3 == 0 ? lessItsDearest(newest) : patched(newest));
      for (int again = 0; round > 2 && again < 4; again++) {
        int batches = checkDearest(snapshots.getLast());
        assertThat(again < 3 || batches < 6).as("%d batches", batches).isTrue();
        checkDearest(snapshots.get(random.nextInt(snapshots.size())));
      }
    }
  }

  @Test
  void aListIsScannedOnlyUntilItsFirstDocsAreKept() {
    Snapshot snapshot = unpatched();
    checkDearest(snapshot);
    checkDearest(snapshot);

    assertThat(checkDearest(snapshot)).isLessThan(4);
  }

  @Test
  void aListsFirstDocsAreFoundAgainWhenPatchesHaveOutdatedThem() {
    Snapshot snapshot = unpatched();
    for (int round = 0; round < 5; round++) {
      checkDearest(snapshot);
      snapshot = withStock(snapshot, dearest(snapshot).limit(1_000), -1_100 - round);
    }
    checkDearest(snapshot);
    checkDearest(snapshot);

    assertThat(checkDearest(snapshot)).isLessThan(4);
  }

  @Test
  void aTieThatIsLongerThanAListsFirstDocsSparesTheScanToo() {
    Snapshot snapshot = unpatched();
    snapshot = withStock(snapshot, dearest(snapshot).filter(id -> id.startsWith("3")), 5);
    for (int round = 0; round < 5; round++) {
      snapshot = lessItsDearest(snapshot);
      int batches = checkDearest(snapshot);
      assertThat(round < 2 || batches < 4).as("%d batches", batches).isTrue();
    }
  }

  @Test
  void severalListsAreSortedByTheirFirstDocs() {
    String body =
        "{\"filter\":{\"seller\":[\"s0\",\"s2\",\"few\"]},\"sort\":\"stock:desc\",\"count_up_to\":0}";
    Snapshot snapshot = unpatched();
    for (int round = 0; round < 20; round++) {
      snapshot = round % 2 == 0 ? lessItsDearest(snapshot) : patched(snapshot);
      var batches = new AtomicInteger();

      assertThat(answer(snapshot, body, batches).path("hits").findValuesAsString("id"))
          .isEqualTo(dearest(snapshot).limit(20).toList());
      assertThat(round < 2 || batches.get() < 20).as("%s batches", batches).isTrue();
    }
  }

  @Test
  void countEachSnapshotsWideRangesWithoutAScan() {
    List<Snapshot> snapshots = new ArrayList<>(List.of(unpatched()));
    checkCount(snapshots.getLast());
    for (int round = 0; round < 200; round++) {
      Snapshot newest = snapshots.getLast();
      Stream<String> some = random.ints(20, 0, LISTINGS).distinct().mapToObj(Integer::toString);
      snapshots.add(
          round % 4 == 0
              ? lessItsDearest(newest)
              : withStock(newest, some, random.nextInt(-1_300, 1_300)));
      assertThat(checkCount(snapshots.getLast())).isLessThan(4);
      checkCount(snapshots.get(Math.max(0, snapshots.size() - 1 - random.nextInt(8))));
      if (round % 50 == 49) {
        checkCount(snapshots.getFirst());
      }
    }
  }

  /** Returns how many batches the search took. */
  private int checkCount(Snapshot snapshot) {
    int low = random.nextInt(8) == 0 ? -1_100 : random.nextInt(-1_400, 900);
    int high = Math.max(low, -1_000) + random.nextInt(100, 1_500);
    String body =
        "{\"filter\":{\"stock\":{\"gte\":%d,\"lte\":%d}},\"limit\":0,\"count_up_to\":\"all\"}"
            .formatted(low, high);
    var batches = new AtomicInteger();

    assertThat(answer(snapshot, body, batches).at("/total/value").longValue())
        .as(body)
        .isEqualTo(
            IntStream.range(0, LISTINGS)
                .filter(id -> low <= snapshot.stock[id] && snapshot.stock[id] <= high)
                .filter(id -> snapshot.live.find(Integer.toString(id).getBytes(UTF_8)) >= 0)
                .count());
    return batches.get();
  }

  private static JsonNode answer(Snapshot snapshot, String body, AtomicInteger batches) {
    var json = new BytesRefBuilder();
    var view = new IndexView(SCHEMA, List.of(snapshot.live));
    new Searcher().search(view, RequestsTest.search(body), null, batches::incrementAndGet, json);
    return Json.read(("{" + json.get().utf8ToString() + "}").getBytes(UTF_8));
  }

  private static Snapshot withStock(Snapshot before, Stream<String> ids, int value) {
    int[] stock = before.stock.clone();
    var set = new PatchSet.Builder();
    ids.peek(id -> stock[Integer.parseInt(id)] = value)
        .mapToInt(id -> before.live.find(id.getBytes(UTF_8)))
        .filter(doc -> doc >= 0)
        .sorted()
        .forEach(doc -> set.add(doc, Overlay.setting(STOCK, Integer.toString(value), SCHEMA)));
    before.live.patches().apply(set.build());
    return new Snapshot(before.live.newest(), stock);
  }

  /** The cheap listings have two large sellers and a small one. */
  private static String sellerOf(int id) {
    return isCheap(id) && id % 50 == 0 ? "few" : id < 1_000 ? "s1" : "s" + id % 4;
  }

  /**
   * The cheap category has none of the segment's highest values, so only its prefix spares a scan.
   */
  private int checkDearest(Snapshot snapshot) {
    String body = "{\"filter\":{\"category\":\"cheap\"},\"sort\":\"stock:desc\",\"count_up_to\":0}";
    var batches = new AtomicInteger();

    JsonNode answer = answer(snapshot, body, batches);
    assertThat(answer.path("hits").findValuesAsString("id"))
        .isEqualTo(dearest(snapshot).limit(20).toList());
    return batches.get();
  }

  private static Stream<String> dearest(Snapshot snapshot) {
    return IntStream.range(0, LISTINGS)
        .filter(id -> isCheap(id) && snapshot.live.find(Integer.toString(id).getBytes(UTF_8)) >= 0)
        .boxed()
        .sorted(
            Comparator.<Integer>comparingInt(id -> -snapshot.stock[id])
                .thenComparing(Object::toString))
        .map(Object::toString);
  }

  private static Snapshot lessItsDearest(Snapshot before) {
    dearest(before)
        .limit(3)
        .forEach(id -> before.live.deletes().add(before.live.find(id.getBytes(UTF_8))));
    return new Snapshot(before.live.newest(), before.stock);
  }

  private static boolean isCheap(int id) {
    return id >= 1_000 && id % 2 == 0;
  }

  private int anyStock(int id) {
    return isCheap(id) ? random.nextInt(-1_100, 0) : random.nextInt(-1_100, 1_100);
  }

  private void assertNarrowRangesMatch(Snapshot snapshot) {
    int low = random.nextInt(-1_100, 1_100);
    int other = low + 3 + random.nextInt(3);
    String body =
        "{\"filter\":{\"stock\":[{\"gte\":%d,\"lte\":%d},%d]},\"limit\":1000,\"fields\":[]}"
            .formatted(low, low + 1, other);
    var batches = new AtomicInteger();

    int[] stock = snapshot.stock;
    List<String> expected =
        IntStream.range(0, LISTINGS)
            .filter(id -> stock[id] == low || stock[id] == low + 1 || stock[id] == other)
            .mapToObj(Integer::toString)
            .sorted()
            .toList();
    JsonNode answer = answer(snapshot, body, batches);
    assertThat(answer.path("hits").findValuesAsString("id")).isEqualTo(expected);
    assertThat(answer.at("/total/value").intValue()).isEqualTo(expected.size());
    assertThat(batches.get()).isLessThan(LISTINGS / DocBatch.CAPACITY / 2);
  }

  private Snapshot unpatched() {
    int[] stock = IntStream.range(0, LISTINGS).map(this::anyStock).toArray();
    IndexView view =
        SearcherTest.view(
            IntStream.range(0, LISTINGS)
                .mapToObj(
                    id ->
                        "{\"id\":%d,\"stock\":%d,\"category\":\"%s\",\"seller\":\"%s\"}"
                            .formatted(
                                id, stock[id], isCheap(id) ? "cheap" : "any", sellerOf(id))));
    LiveSegment live = view.segments().getFirst();
    live.segment().load(Arena.ofAuto());
    return new Snapshot(live, stock);
  }

  /** A few listings are patched often, so that some come back to a value that they had. */
  private Snapshot patched(Snapshot before) {
    int[] stock = before.stock.clone();
    var set = new PatchSet.Builder();
    for (int id = 0; id < LISTINGS; id += id < 1_000 ? 1 : random.nextInt(1, 100)) {
      stock[id] = id < 1_000 ? stock[id] + random.nextInt(-1, 2) : anyStock(id);
      int doc = before.live.find(Integer.toString(id).getBytes(UTF_8));
      if (doc >= 0) {
        set.add(doc, Overlay.setting(STOCK, Integer.toString(stock[id]), SCHEMA));
      }
    }
    before.live.patches().apply(set.build());
    return new Snapshot(before.live.newest(), stock);
  }
}
