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
import org.apache.lucene.util.BytesRefBuilder;
import org.junit.jupiter.api.Disabled;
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
  @Disabled("a patched column has no value index yet")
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
    var json = new BytesRefBuilder();
    var batches = new AtomicInteger();
    var view = new IndexView(SCHEMA, List.of(snapshot.live));
    new Searcher().search(view, RequestsTest.search(body), null, batches::incrementAndGet, json);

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
    JsonNode answer = Json.read(("{" + json.get().utf8ToString() + "}").getBytes(UTF_8));
    assertThat(answer.path("hits").findValuesAsString("id")).isEqualTo(expected);
    return batches.get();
  }

  private void assertNarrowRangesMatch(Snapshot snapshot) {
    int low = random.nextInt(-1_100, 1_100);
    int other = low + 3 + random.nextInt(3);
    String body =
        "{\"filter\":{\"stock\":[{\"gte\":%d,\"lte\":%d},%d]},\"limit\":1000,\"fields\":[]}"
            .formatted(low, low + 1, other);
    var json = new BytesRefBuilder();
    var batches = new AtomicInteger();
    var view = new IndexView(SCHEMA, List.of(snapshot.live));
    new Searcher().search(view, RequestsTest.search(body), null, batches::incrementAndGet, json);

    int[] stock = snapshot.stock;
    List<String> expected =
        IntStream.range(0, LISTINGS)
            .filter(id -> stock[id] == low || stock[id] == low + 1 || stock[id] == other)
            .mapToObj(Integer::toString)
            .sorted()
            .toList();
    JsonNode answer = Json.read(("{" + json.get().utf8ToString() + "}").getBytes(UTF_8));
    assertThat(answer.path("hits").findValuesAsString("id")).isEqualTo(expected);
    assertThat(answer.at("/total/value").intValue()).isEqualTo(expected.size());
    assertThat(batches.get()).isLessThan(LISTINGS / DocBatch.CAPACITY / 2);
  }

  private Snapshot unpatched() {
    int[] stock = random.ints(LISTINGS, -1_000, 1_000).toArray();
    IndexView view =
        SearcherTest.view(
            IntStream.range(0, LISTINGS)
                .mapToObj(id -> "{\"id\":%d,\"stock\":%d}".formatted(id, stock[id])));
    LiveSegment live = view.segments().getFirst();
    live.segment().load(Arena.ofAuto());
    return new Snapshot(live, stock);
  }

  /** A few listings are patched often, so that some come back to a value that they had. */
  private Snapshot patched(Snapshot before) {
    int[] stock = before.stock.clone();
    var set = new PatchSet.Builder();
    for (int id = 0; id < LISTINGS; id += id < 1_000 ? 1 : random.nextInt(1, 100)) {
      stock[id] = id < 1_000 ? stock[id] + random.nextInt(-1, 2) : random.nextInt(-1_100, 1_100);
      int doc = before.live.find(Integer.toString(id).getBytes(UTF_8));
      set.add(doc, Overlay.setting(STOCK, Integer.toString(stock[id]), SCHEMA));
    }
    before.live.patches().apply(set.build());
    return new Snapshot(before.live.newest(), stock);
  }
}
