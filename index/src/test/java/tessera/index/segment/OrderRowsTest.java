package tessera.index.segment;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.lang.foreign.Arena;
import java.lang.foreign.MemorySegment;
import java.lang.foreign.ValueLayout;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Random;
import java.util.function.IntFunction;
import java.util.function.IntUnaryOperator;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import tessera.index.io.CorruptDataException;
import tessera.index.listing.Listing;
import tessera.index.write.SegmentMerger;

class OrderRowsTest {
  private static final int LARGE = OrderRows.MIN_SEGMENT_SIZE;

  /** Ids that end within their heads, agree in all of them, or have high or zero bytes there. */
  private static final List<String> STARTS =
      List.of("", "", "a", "a\\u0000", "é", "😀", "sevenby", "eightbyt", "far-longer-than-eight");

  private final Arena arena = Arena.ofAuto();
  private final Random random = new Random(1);

  @Test
  void segmentsWithAndWithoutThemCompareAsTheirListingsDo() {
    List<List<Listing>> all = List.of(tied(0, LARGE), tied(LARGE - 50, LARGE), tied(100, 500));
    List<Segment> segments = all.stream().map(each -> live(each).segment()).toList();
    assertThat(segments)
        .extracting(each -> each.orderRows() != null)
        .containsExactly(true, true, false);

    for (int round = 0; round < 100_000; round++) {
      int a = random.nextInt(all.size());
      int b = random.nextInt(all.size());
      int docA = random.nextInt(all.get(a).size());
      int about = docA * all.get(b).size() / all.get(a).size();
      int docB = Math.clamp(about + random.nextInt(-60, 60), 0, all.get(b).size() - 1);

      assertThat(
              Integer.signum(
                  Segment.compareRankOrder(segments.get(a), docA, segments.get(b), docB)))
          .isEqualTo(
              Integer.signum(
                  SegmentModel.compareRankOrder(all.get(a).get(docA), all.get(b).get(docB))));
    }
    new SegmentModel(all.getFirst()).check(segments.getFirst(), random);
  }

  @Test
  void aSegmentHasNoneIfTheyWouldBreakFewTies() {
    assertThat(live(listings(0, LARGE, n -> "k" + n, n -> n)).segment().orderRows()).isNull();
    assertThat(live(listings(0, LARGE, n -> "listing-" + n, n -> n % 9)).segment().orderRows())
        .isNull();
  }

  @Test
  void aMergeWritesThemAsAFlushDoesAndSharesThoseOfItsInputs() throws IOException {
    List<LiveSegment> inputs = List.of(live(tied(0, LARGE)), live(tied(LARGE, 500)));
    ByteArrayOutputStream out = new ByteArrayOutputStream();
    SegmentMerger.Moves moves =
        SegmentMerger.merge(inputs, RandomListings.SCHEMA, Segment.FORMAT, out, arena);
    byte[] merged = out.toByteArray();
    List<Listing> all = tied(0, LARGE + 500);
    assertThat(merged).isEqualTo(RandomListings.build(all));
    LiveSegment output = live(all);
    List<Integer> rowLengths = new ArrayList<>();

    SharedRanges.forEach(
        inputs,
        output,
        moves,
        (to, input, from, length) -> {
          MemorySegment source = inputs.get(input).segment().bytes().file().asSlice(from, length);
          assertThat(source.toArray(ValueLayout.JAVA_BYTE))
              .isEqualTo(Arrays.copyOfRange(merged, (int) to, (int) to + length));
          if (to >= output.segment().orderRows().offset()) {
            rowLengths.add(length);
          }
        });

    assertThat(rowLengths).hasSize(LARGE).containsOnly(OrderRows.ROW_BYTES);
  }

  @Test
  void aDamagedRowIsNotBelieved() {
    byte[] bytes = RandomListings.build(tied(0, LARGE));
    Segment segment = Segment.open("s", MemorySegment.ofArray(bytes), RandomListings.SCHEMA);

    bytes[(int) segment.orderRows().offsetOf(LARGE / 2)] ^= 1;

    assertThatThrownBy(() -> segment.reader().rank(LARGE / 2))
        .isInstanceOf(CorruptDataException.class);
    assertThatThrownBy(() -> segment.reader().idHead(LARGE / 2))
        .isInstanceOf(CorruptDataException.class);
  }

  private static List<Listing> tied(int first, int count) {
    return listings(first, count, n -> STARTS.get(n % STARTS.size()) + n, n -> n % 20 - 5);
  }

  /** In rank order. */
  private static List<Listing> listings(
      int first, int count, IntFunction<String> ids, IntUnaryOperator ranks) {
    return IntStream.range(first, first + count)
        .mapToObj(
            n -> "{\"id\":\"%s\",\"popularity\":%d}".formatted(ids.apply(n), ranks.applyAsInt(n)))
        .map(RandomListings::parse)
        .sorted(SegmentModel::compareRankOrder)
        .toList();
  }

  private LiveSegment live(List<Listing> listings) {
    return SegmentTest.whole(listings, arena);
  }
}
