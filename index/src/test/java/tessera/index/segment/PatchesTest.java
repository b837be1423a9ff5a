package tessera.index.segment;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import java.lang.foreign.Arena;
import java.lang.foreign.MemorySegment;
import java.lang.foreign.ValueLayout;
import java.util.ArrayList;
import java.util.List;
import java.util.SplittableRandom;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicReference;
import java.util.stream.IntStream;
import org.apache.lucene.util.BytesRefBuilder;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;
import tessera.index.columns.NumericColumn;
import tessera.index.io.HugePages;
import tessera.index.listing.Numeral;
import tessera.index.listing.Operation;
import tessera.index.listing.Operations;
import tessera.index.schema.Field;
import tessera.index.schema.Schema;
import tessera.index.updates.Deletes;
import tessera.index.updates.Drift;
import tessera.index.updates.PatchSet;
import tessera.index.write.Document;
import tessera.index.write.SegmentBuilder;

class PatchesTest {
  private static final Schema SCHEMA = Schema.listings();
  private static final Field PRICE = SCHEMA.field("price").orElseThrow();
  private static final Field STOCK = SCHEMA.field("stock").orElseThrow();

  private final SplittableRandom random = new SplittableRandom(1);

  /** A snapshot, and the stock that it must show at each doc. */
  private record State(LiveSegment live, long[] stock) {
    long[] read() {
      long[] values = new long[stock.length];
      int[] all = IntStream.range(0, stock.length).toArray();
      live.numbers(STOCK).gather(all, all.length, values, -1);
      return values;
    }
  }

  @Test
  void everySnapshotKeepsItsValuesThroughLaterPatchesAndTruncations() {
    List<State> states = new ArrayList<>(List.of(fresh(40)));
    for (int step = 0; step < 2_000; step++) {
      if (random.nextInt(10) == 0) {
        states.subList(Math.max(1, states.size() - random.nextInt(6)), states.size()).clear();
        states.getLast().live.truncate();
      }
      states.add(next(states.getLast()));
    }
    for (State state : states) {
      LiveSegment restored = fresh(40).live;
      restored.patches().apply(state.live.allPatches());

      assertThat(state.read()).isEqualTo(state.stock);
      assertThat(new State(restored.newest(), state.stock).read()).isEqualTo(state.stock);
      assertThat(restored.newest().allPatches().bytes()).isEqualTo(state.live.allPatches().bytes());
    }
  }

  @Test
  void theIndexListsEverySnapshotsPatchesByValue() {
    List<State> states = new ArrayList<>(List.of(fresh(400)));
    State first = states.getFirst();
    states.add(next(first));
    assertThat(indexed(states.getLast(), 0)).as("from bytes that may be damaged").isNull();
    first.live.segment().bytes().load((size, _) -> HugePages.allocate(size, Arena.ofAuto()));
    int unready = 0;
    for (int step = 0; step < 30_000; step++) {
      if (random.nextInt(10) == 0) {
        next(next(states.getLast()));
        states.getLast().live.truncate();
      }
      states.add(next(states.getLast()));
      // The first look-ups have several pieces to catch up with, while patches go on arriving.
      if (step > 20_000 && random.nextInt(20) == 0) {
        for (State state : List.of(states.getLast(), states.get(random.nextInt(states.size())))) {
          for (int at = 0; at < state.stock.length; at += 7) {
            List<Integer> listed = state.stock[at] == 0 ? List.of(at) : indexed(state, at);
            if (listed == null) {
              unready++;
              break;
            }
            assertThat(listed).contains(at);
          }
        }
      }
    }
    assertThat(unready).isBetween(1, 20);
  }

  @Test
  void readersSeeTheirSnapshotWhileTheWriterStagesAndUnstages() {
    AtomicReference<State> published = new AtomicReference<>(fresh(4));
    CompletableFuture<Void> writer =
        CompletableFuture.runAsync(
            () -> {
              for (int step = 0; step < 50_000; step++) {
                next(next(published.get()));
                published.get().live.truncate();
                published.set(next(published.get()));
              }
            });
    do {
      State state = published.get();
      for (int again = 0; again < 20; again++) {
        assertThat(state.read()).isEqualTo(state.stock);
      }
    } while (!writer.isDone());
    writer.join();
  }

  @Test
  void aSnapshotFromBeforeAFieldWasAddedIsReadDespiteThatFieldsPatches() {
    LiveSegment before = fresh(3).live;
    Schema wider = SCHEMA.with("{\"weight\": {\"type\": \"integer\"}}");
    PatchSet.Builder set = new PatchSet.Builder();
    set.add(1, 5, new Numeral(wider.field("weight").orElseThrow(), 6, 0));
    before.patches().apply(set.build());
    BytesRefBuilder written = new BytesRefBuilder();
    before.segment().stored(1, written);
    BytesRefBuilder read = new BytesRefBuilder();

    Prefetcher.stored(List.of(before), new int[] {1});
    before.stored(1, read);

    assertThat(read.get()).isEqualTo(written.get());
  }

  @Test
  void aRangeBeyondAllWrittenValuesFindsPatchedOnes() {
    LiveSegment live = fresh(3).live;
    PatchSet.Builder set = new PatchSet.Builder();
    live.addPatch(0, new Numeral(STOCK, -4, 0), set);
    live.addPatch(2, new Numeral(STOCK, 9, 0), set);
    live.patches().apply(set.build());
    NumericColumn stock = live.newest().numbers(STOCK);

    assertThat(stock.keepInRange(new int[] {0, 1, 2}, 3, 1, 20)).isOne();
    assertThat(stock.keepInRange(new int[] {0, 1, 2}, 3, -20, -1)).isOne();
    assertThat(stock.removeInRange(new int[] {0, 1, 2}, 3, 0, 0)).isEqualTo(2);
    assertThat(live.numbers(STOCK).keepInRange(new int[] {0, 1, 2}, 3, 0, 0)).isEqualTo(3);
  }

  @Test
  void aValuePatchedAwayFromTheEndOfTheLongsLeavesTheRangeOfThatEnd() {
    for (long end : List.of(Long.MAX_VALUE, Long.MIN_VALUE)) {
      LiveSegment live = segment(2, "\"stock\":" + end);
      PatchSet.Builder set = new PatchSet.Builder();
      live.addPatch(0, new Numeral(STOCK, end - Long.signum(end), 0), set);
      live.patches().apply(set.build());

      assertThat(live.newest().numbers(STOCK).keepInRange(new int[] {0, 1}, 2, end, end)).isOne();
    }
  }

  @Test
  void aSetLongerThanOneRunLosesNothing() {
    State state = fresh(70_000);
    PatchSet.Builder set = new PatchSet.Builder();
    for (int doc = state.stock.length - 1; doc >= 0; doc--) {
      state.stock[doc] = random.nextInt(1_000);
      state.live.addPatch(doc, new Numeral(STOCK, state.stock[doc], 0), set);
    }
    state.live.patches().apply(set.build());

    assertThat(new State(state.live.newest(), state.stock).read()).isEqualTo(state.stock);
  }

  @Test
  void driftBoundsEveryValueBeyondAnyPoint() {
    for (int round = 0; round < 200_000; round++) {
      long written = random.nextLong() >> random.nextInt(1, Long.SIZE);
      int move = random.nextInt() >> random.nextInt(3, Integer.SIZE);
      long gap = random.nextLong(1L << random.nextInt(62));
      Drift drift = Drift.of(written, move);

      assertThat(drift.lowestFrom(written - gap)).isLessThanOrEqualTo(written + move);
      assertThat(drift.highestUpTo(written + gap)).isGreaterThanOrEqualTo(written + move);
    }
    assertThat(Drift.of(0, 9).lowestFrom(Long.MIN_VALUE + 1)).isEqualTo(Long.MIN_VALUE);
    assertThat(Drift.of(0, 9).highestUpTo(Long.MAX_VALUE - 1)).isEqualTo(Long.MAX_VALUE);
  }

  @Test
  void aPriceStaysInPlaceWithinAnEighthAndStockWithinAThousand() {
    LiveSegment live = segment(1, "\"price\":80,\"stock\":0");

    assertThat(List.of(7_000L, 9_000L)).allMatch(cents -> allows(live, PRICE, cents));
    assertThat(List.of(6_999L, 9_001L, Long.MIN_VALUE)).noneMatch(c -> allows(live, PRICE, c));
    assertThat(allows(live, STOCK, 1_024)).isTrue();
    assertThat(List.of(1_025L, Long.MIN_VALUE)).noneMatch(stock -> allows(live, STOCK, stock));
    assertThat(allows(segment(1, "\"price\":80"), STOCK, 0)).isFalse();
  }

  @Test
  void aValueThatAMergeCarriedOutOfItsBandIsNotPatchedAgain() {
    LiveSegment live = segment(1, "\"price\":80");
    PatchSet.Builder carried = new PatchSet.Builder();
    live.addPatch(0, new Numeral(PRICE, 9_900, 2), carried);
    live.patches().apply(carried.build());

    assertThat(allows(live.newest(), PRICE, 8_000)).isFalse();
  }

  /** What the index has under the stock that a doc shows. */
  private static @Nullable List<Integer> indexed(State state, int doc) {
    long[] value = {state.stock[doc]};
    List<MemorySegment> blocks = PatchIndex.find(state.live, STOCK, value, value);
    return blocks == null
        ? null
        : blocks.stream()
            .flatMapToInt(block -> IntStream.of(block.toArray(ValueLayout.JAVA_INT)))
            .boxed()
            .toList();
  }

  private static boolean allows(LiveSegment live, Field field, long value) {
    return PatchPolicy.allows(live, 0, List.of(new Numeral(field, value, 0)));
  }

  private State next(State before) {
    long[] stock = before.stock.clone();
    PatchSet.Builder set = new PatchSet.Builder();
    for (int at = random.nextInt(3); at < stock.length; at += 1 + random.nextInt(stock.length)) {
      stock[at] = random.nextInt(-5, 500);
      before.live.addPatch(at, new Numeral(STOCK, stock[at], 0), set);
      before.live.addPatch(at, new Numeral(PRICE, 100 + stock[at], 2), set);
    }
    before.live.patches().apply(set.build());
    return new State(before.live.newest(), stock);
  }

  private static State fresh(int size) {
    return new State(segment(size, "\"price\":1,\"stock\":0"), new long[size]);
  }

  private static LiveSegment segment(int size, String members) {
    List<Document> documents = new ArrayList<>();
    for (int id = 0; id < size; id++) {
      byte[] line = "{\"put\":{\"id\":%d,%s}}".formatted(id, members).getBytes(UTF_8);
      Operation.Put put = (Operation.Put) Operations.parse(line, SCHEMA).getFirst();
      documents.add(Document.of(put.listing(), SCHEMA));
    }
    byte[] bytes = SegmentBuilder.build(documents, SCHEMA);
    Arena arena = Arena.ofAuto();
    MemorySegment memory = arena.allocate(bytes.length).copyFrom(MemorySegment.ofArray(bytes));
    return new LiveSegment(Segment.open("test", memory, SCHEMA), Deletes.allocate(size, arena), 0);
  }
}
