package tessera.index.segment;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.lang.foreign.Arena;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Objects;
import java.util.OptionalLong;
import java.util.SplittableRandom;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicReference;
import java.util.function.IntUnaryOperator;
import java.util.stream.IntStream;
import org.apache.lucene.store.ByteBuffersDataOutput;
import org.apache.lucene.store.DataOutput;
import org.apache.lucene.util.BytesRefBuilder;
import org.junit.jupiter.api.Test;
import tessera.index.columns.NumericColumn;
import tessera.index.listing.Listing;
import tessera.index.listing.Operation;
import tessera.index.listing.OperationReader;
import tessera.index.listing.Overlay;
import tessera.index.listing.Projection;
import tessera.index.schema.Field;
import tessera.index.schema.Schema;
import tessera.index.search.answer.HitWriter;
import tessera.index.updates.Deletes;
import tessera.index.updates.PatchIndex;
import tessera.index.updates.PatchSet;
import tessera.index.updates.Patches;
import tessera.index.write.SegmentMerger;

class PatchesTest {
  private static final Schema SCHEMA = Schema.listings();
  private static final Field PRICE = SCHEMA.field("price").orElseThrow();
  private static final Field STOCK = SCHEMA.field("stock").orElseThrow();
  private static final long ABSENT = -77;
  private static final long[] EDGES = {
    0, 1, -1, (1 << 30) - 1, 1 << 30, -(1 << 30), -(1 << 30) - 1, Long.MAX_VALUE, Long.MIN_VALUE
  };

  private final SplittableRandom random = new SplittableRandom(1);

  /** A snapshot, and the listing that it must show at each doc. */
  private record State(LiveSegment live, Listing[] listings) {
    void check() {
      int size = listings.length;
      long[] expected =
          Arrays.stream(listings).mapToLong(l -> l.number(STOCK).orElse(ABSENT)).toArray();
      NumericColumn stock = live.numbers(STOCK);
      long[] values = new long[size];
      stock.gather(IntStream.range(0, size).toArray(), size, values, ABSENT);
      assertThat(values).isEqualTo(expected);
      checkRange(stock, expected, 1, Long.MAX_VALUE);
      checkRange(stock, expected, Long.MIN_VALUE, 0);
      checkRange(stock, expected, -3, 1 << 30);
      BytesRefBuilder stored = new BytesRefBuilder();
      for (int doc = 0; doc < size; doc++) {
        assertThat(stock.value(doc)).isEqualTo(listings[doc].number(STOCK));
        assertThat(json(doc)).isEqualTo(listings[doc].toString());
        live.stored(doc, stored);
        assertThat(stored.toBytesRef().bytes).isEqualTo(listings[doc].packed());
      }
      checkCopyInOneBatch();
    }

    private void checkCopyInOneBatch() {
      int[] docs = new int[listings.length];
      int[] entries = new int[listings.length];
      int count = live.patches().listPatched(0, listings.length, docs);
      live.patches().findEntries(docs, count, live.patched(), entries);
      PatchSet.Builder copied = new PatchSet.Builder();
      for (int i = 0; i < count; i++) {
        live.patches().copyEntry(docs[i], entries[i], copied);
      }
      PatchSet.Builder each = new PatchSet.Builder();
      for (int doc = 0; doc < listings.length; doc++) {
        each.add(doc, live.overlay(doc));
      }
      assertThat(copied.build().bytes()).isEqualTo(each.build().bytes());
    }

    private String json(int doc) {
      BytesRefBuilder json = new BytesRefBuilder();
      new HitWriter().write(live, doc, Projection.all(SCHEMA), json);
      return json.get().utf8ToString();
    }

    private static void checkRange(NumericColumn column, long[] values, long low, long high) {
      int[] inside =
          IntStream.range(0, values.length)
              .filter(doc -> values[doc] != ABSENT && low <= values[doc] && values[doc] <= high)
              .toArray();
      int[] batch = IntStream.range(0, values.length).toArray();
      assertThat(Arrays.copyOf(batch, column.keepInRange(batch, batch.length, low, high)).length)
          .isEqualTo(inside.length);
      assertThat(Arrays.copyOf(batch, inside.length)).isEqualTo(inside);
      batch = IntStream.range(0, values.length).toArray();
      assertThat(column.removeInRange(batch, batch.length, low, high))
          .isEqualTo(values.length - inside.length);
    }
  }

  @Test
  void aSegmentOfAnySizeIsWorthARewriteLongBeforeItsStampsRunOut() {
    assertThat(PatchPolicy.journalBytesWorthRewrite(1_000_000)).isEqualTo(128_000_000);
    assertThat(3 * PatchPolicy.journalBytesWorthRewrite(1 << 30))
        .isLessThan(Patches.journalBytes(Integer.MAX_VALUE));
  }

  @Test
  void everySnapshotKeepsItsListingsThroughLaterPatchesAndTruncations() {
    List<State> states = new ArrayList<>(List.of(fresh(40)));
    for (int step = 0; step < 2_000; step++) {
      if (random.nextInt(10) == 0) {
        states.subList(Math.max(1, states.size() - random.nextInt(6)), states.size()).clear();
        states.getLast().live.truncate();
      }
      states.add(next(states.getLast()));
      states.getLast().check();
    }
    states.forEach(State::check);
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
      published.get().check();
    } while (!writer.isDone());
    writer.join();
  }

  @Test
  void eachDocThatChangedBetweenTwoSnapshotsIsVisitedOnce() {
    List<State> states = new ArrayList<>(List.of(fresh(300)));
    for (int step = 0; step < 200; step++) {
      states.add(next(states.getLast()));
      State older = states.get(random.nextInt(states.size()));
      State newer = states.getLast();
      List<Integer> visited = new ArrayList<>();
      newer.live.patches().forEachDoc(older.live.patched(), newer.live.patched(), visited::add);
      assertThat(visited)
          .doesNotHaveDuplicates()
          .containsAll(
              IntStream.range(0, 300)
                  .filter(doc -> !older.listings[doc].equals(newer.listings[doc]))
                  .boxed()
                  .toList());
    }
  }

  @Test
  void aSetOfTensOfThousandsLosesNothing() {
    State state = fresh(70_000);
    PatchSet.Builder set = new PatchSet.Builder();
    for (int doc = state.listings.length - 1; doc >= 0; doc--) {
      Operation.Patch patch = patch("\"stock\":" + random.nextInt(1_000));
      state.listings[doc] = state.listings[doc].patched(patch);
      set.add(doc, Overlay.of(patch, SCHEMA));
    }
    state.live.patches().apply(set.build());

    new State(state.live.newest(), state.listings).check();
  }

  @Test
  void theIndexListsEverySnapshotsPatchesByValue() {
    List<State> states = new ArrayList<>(List.of(fresh(400)));
    int unready = 0;
    for (int step = 0; step < 30_000; step++) {
      if (random.nextInt(10) == 0) {
        next(next(states.getLast()));
        states.getLast().live.truncate();
      }
      states.add(next(states.getLast()));
      // The first look-ups have several turns to catch up with, and patches go on arriving.
      if (step > 20_000 && random.nextInt(20) == 0) {
        for (State state : List.of(states.getLast(), states.get(random.nextInt(states.size())))) {
          if (!indexOf(state).catchUp(state.live.patched(), 8_192, () -> {})) {
            unready++;
            continue;
          }
          for (int doc = 0; doc < state.listings.length; doc += 7) {
            OptionalLong stock = state.listings[doc].number(STOCK);
            if (stock.isPresent() && !stock.equals(states.getFirst().listings[doc].number(STOCK))) {
              assertThat(indexed(state, stock.getAsLong(), random.nextBoolean())).contains(doc);
            }
          }
        }
      }
    }
    assertThat(unready).isBetween(1, 20);
  }

  @Test
  void aMergeFoldsOverlaysIntoTheBytesThatAFlushWouldWrite() throws IOException {
    State state = fresh(50);
    for (int step = 0; step < 300; step++) {
      state = next(state);
    }
    assertThat(merged(state.live)).isEqualTo(RandomListings.build(List.of(state.listings)));
  }

  @Test
  void aListingThatOverlaysHaveGrownIsMarkedLargeByItsMerge() throws IOException {
    String nearlyLarge = "n".repeat(OperationReader.MAX_LISTING_BYTES / 8 - 100);
    LiveSegment live =
        open(List.of(RandomListings.parse("{\"id\":1,\"a\":\"" + nearlyLarge + "\"}")));
    Overlay overlay = Overlay.of(patch("\"b\":\"" + "n".repeat(200) + "\""), SCHEMA);
    assertThat(PatchPolicy.allows(live, 0, overlay)).isTrue();
    live.patches().apply(new PatchSet.Builder().add(0, overlay).build());

    assertThat(RandomListings.open(merged(live.newest()), Arena.ofAuto()).isLarge(0)).isTrue();
  }

  @Test
  void aSnapshotFromBeforeAFieldWasAddedIsReadDespiteThatFieldsPatches() {
    State before = fresh(3);
    Schema wider = SCHEMA.with("{\"weight\": {\"type\": \"integer\"}}");
    Overlay weight = Overlay.setting(wider.field("weight").orElseThrow(), "6", wider);
    before.live.patches().apply(new PatchSet.Builder().add(1, weight).build());

    before.check();
  }

  @Test
  void onlyWhatChangesATermOrTheRankHasNoOverlay() {
    assertThat(
            List.of(
                "\"title\":\"a\"",
                "\"tags\":null",
                "\"popularity\":1",
                "\"price\":1,\"brand\":\"b\""))
        .allMatch(members -> Overlay.of(patch(members), SCHEMA) == null);
    assertThat(
            List.of(
                "\"price\":1e2",
                "\"stock\":null",
                "\"created\":\"2027-01-01T00:00:00Z\"",
                "\"x\":{}"))
        .allMatch(members -> Overlay.of(patch(members), SCHEMA) != null);
  }

  @Test
  void patchesOfLogFormatOneAreRead() {
    // Price 1 becomes 0.5 and 1.25 at docs 0 and 2, and stock 0 becomes 7 at doc 1.
    byte[] price = {8, 2, 100, (byte) 250, 1, 0, 50, 0, (byte) 0xBD, 12, 2, (byte) 0xA4, 6};
    byte[] stock = {9, 1, 14, 14, 0, 7, 1, (byte) 0xF0, 1};
    byte[] both = Arrays.copyOf(price, price.length + stock.length);
    System.arraycopy(stock, 0, both, price.length, stock.length);
    LiveSegment live =
        open(
            IntStream.range(0, 3)
                .mapToObj(id -> RandomListings.parse("{\"id\":" + id + ",\"price\":1,\"stock\":0}"))
                .toList());

    live.patches().apply(LegacyPatches.upgrade(new PatchSet(both), live));

    assertThat(live.newest().overlay(0).json(PRICE)).isEqualTo("0.5");
    assertThat(live.newest().overlay(2).json(PRICE)).isEqualTo("1.25");
    assertThat(live.newest().numbers(STOCK).get(1)).isEqualTo(7);
  }

  @Test
  void manyPatchesOfLogFormatOneAreTranslatedInPieces() throws IOException {
    List<Listing> listings =
        IntStream.range(0, 30_000)
            .mapToObj(id -> RandomListings.parse("{\"id\":" + id + ",\"price\":1,\"stock\":0}"))
            .toList();
    var out = new ByteBuffersDataOutput();
    writeLegacyRun(out, PRICE, listings.size(), doc -> (100 * doc - 50) * 16 + 1);
    writeLegacyRun(out, STOCK, listings.size(), doc -> doc * 16);
    PatchSet legacy = new PatchSet(out.toArrayCopy());

    LiveSegment live = open(listings);
    List<PatchSet> pieces = new ArrayList<>();
    LegacyPatches.upgradeInPieces(legacy, live, pieces::add);
    pieces.forEach(live.patches()::apply);

    assertThat(pieces.stream().mapToInt(piece -> piece.bytes().length))
        .hasSizeGreaterThan(2)
        .allMatch(length -> length < PatchSet.PIECE_BYTES + 100);
    for (int doc = 0; doc < listings.size(); doc++) {
      assertThat(live.newest().overlay(doc).json(PRICE)).isEqualTo(doc + ".5");
      assertThat(live.newest().numbers(STOCK).get(doc)).isEqualTo(doc);
    }
  }

  /** A run that patches every doc. Its bounds are not read, so they are left at zero. */
  private static void writeLegacyRun(DataOutput out, Field field, int docs, IntUnaryOperator cell)
      throws IOException {
    out.writeVInt(field.ordinal());
    out.writeVInt(docs);
    out.writeInt(0);
    for (int doc = 0; doc < docs; doc++) {
      out.writeVInt(Math.min(doc, 1));
      out.writeZInt(cell.applyAsInt(doc));
    }
  }

  private static PatchIndex indexOf(State state) {
    return Objects.requireNonNull(state.live.patches().column(STOCK.ordinal())).index();
  }

  /** The docs that the index of patches lists under this stock. It must have caught up. */
  private static List<Integer> indexed(State state, long stock, boolean descending) {
    PatchIndex index = indexOf(state);
    assertThat(index.catchUp(state.live.patched(), 0, () -> {})).isTrue();
    List<Integer> listed = new ArrayList<>();
    int[] docs = new int[PatchIndex.LEAF_SIZE];
    var cursor = index.new Cursor(stock, descending);
    while (!cursor.isDone() && cursor.nextValue() == stock) {
      Arrays.stream(docs, 0, cursor.read(stock, stock, docs, 0)).forEach(listed::add);
    }
    assertThat(index.count(stock, stock)).isGreaterThanOrEqualTo(listed.size());
    return listed;
  }

  private State next(State before) {
    Listing[] listings = before.listings.clone();
    PatchSet.Builder set = new PatchSet.Builder();
    for (int doc = random.nextInt(3);
        doc < listings.length;
        doc += 1 + random.nextInt(listings.length)) {
      Operation.Patch patch =
          patch(randomChange() + (random.nextBoolean() ? "" : ",\"price\":" + random.nextInt(99)));
      listings[doc] = listings[doc].patched(patch);
      set.add(doc, Overlay.of(patch, SCHEMA));
    }
    before.live.patches().apply(set.build());
    return new State(before.live.newest(), listings);
  }

  private String randomChange() {
    return switch (random.nextInt(8)) {
      case 0 -> "\"stock\":null";
      case 1 -> "\"stock\":" + EDGES[random.nextInt(EDGES.length)];
      case 2 -> "\"note\":null";
      // Now and then it is longer than a page of the journal.
      case 3 ->
          "\"note\":\""
              + "note ".repeat(random.nextInt(random.nextInt(50) == 0 ? 2_000 : 12))
              + "\"";
      case 4 -> "\"at\":" + random.nextInt();
      default -> "\"stock\":" + random.nextInt(-5, 20);
    };
  }

  private static Operation.Patch patch(String members) {
    byte[] line = ("{\"patch\":{\"id\":0," + members + "}}").getBytes(UTF_8);
    return (Operation.Patch) OperationReader.parse(line, SCHEMA).getFirst();
  }

  private static State fresh(int size) {
    Listing[] listings = new Listing[size];
    Arrays.setAll(
        listings,
        doc ->
            RandomListings.parse(
                "{\"id\":%d,\"note\":1%s}"
                    .formatted(100_000 + doc, doc % 5 == 4 ? "" : ",\"stock\":" + doc % 3)));
    return new State(open(List.of(listings)), listings);
  }

  private static LiveSegment open(List<Listing> listings) {
    Arena arena = Arena.ofAuto();
    Segment segment = RandomListings.open(RandomListings.build(listings), arena);
    return new LiveSegment(segment, Deletes.allocate(segment.size(), arena), 0);
  }

  private static byte[] merged(LiveSegment live) throws IOException {
    ByteArrayOutputStream out = new ByteArrayOutputStream();
    SegmentMerger.merge(List.of(live), SCHEMA, Segment.FORMAT, out, Arena.ofAuto());
    return out.toByteArray();
  }
}
