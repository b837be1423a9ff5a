package tessera.index.segment;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.lang.foreign.Arena;
import java.lang.foreign.MemorySegment;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.List;
import java.util.Random;
import java.util.function.Consumer;
import org.apache.lucene.util.BytesRef;
import org.apache.lucene.util.BytesRefBuilder;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import tessera.index.io.CorruptDataException;
import tessera.index.io.SegmentOutput;
import tessera.index.listing.Listing;
import tessera.index.schema.Schema;
import tessera.index.updates.Deletes;
import tessera.index.write.SegmentMerger;

/** A damaged segment gives the right answer or {@link CorruptDataException}, and nothing else. */
class DamageTest {
  private static final Schema SCHEMA = RandomListings.SCHEMA;

  @Test
  void everyFlippedByteOfASmallSegmentIsFound() {
    byte[] bytes = RandomListings.build(new RandomListings(new Random(1)).next(12));
    for (int at = 0; at < bytes.length; at++) {
      for (int bits : new int[] {0x01, 0x80, 0xFF}) {
        byte[] damaged = bytes.clone();
        damaged[at] ^= (byte) bits;
        assertDamaged(() -> Segment.open("s", MemorySegment.ofArray(damaged), SCHEMA).verify());
      }
    }
  }

  @Test
  void everyWrongLengthIsFound() {
    byte[] bytes = RandomListings.build(new RandomListings(new Random(1)).next(12));
    for (int length = 0; length < bytes.length + 100; length++) {
      MemorySegment wrong = MemorySegment.ofArray(Arrays.copyOf(bytes, length));
      if (length != bytes.length) {
        assertDamaged(() -> Segment.open("s", wrong, SCHEMA));
      }
    }
  }

  /**
   * Ruins each block whole, which no read that skipped its checksum could survive as it might one
   * flipped byte. Each kind of read gets a reader of its own, so none shelters behind another.
   */
  @ParameterizedTest
  @ValueSource(ints = {1, 2})
  void noReadTrustsADamagedBlock(int seed) {
    Random random = new Random(seed);
    List<Listing> listings = RandomListings.complete(random).next(3_000);
    byte[] bytes = RandomListings.build(listings);
    var checks = new SegmentModel(listings).checks(random);
    int answeredCount = 0;
    for (int from = 0; from < bytes.length; from += SegmentOutput.BLOCK_BYTES) {
      byte[] damaged = withBlockRuined(bytes, from, random);
      List<Boolean> answered = checks.stream().map(check -> isAnswered(damaged, check)).toList();
      assertThat(answered).as("the block at %d", from).contains(false);
      answeredCount += Collections.frequency(answered, true);
    }
    assertThat(answeredCount).as("reads that had no need of the damaged block").isPositive();
  }

  /** At a bit for each listing, the absences fill a block of their own only in a large segment. */
  @Test
  void noRangeTrustsDamagedAbsences() throws IOException {
    int size = 2 * SegmentOutput.BLOCK_BYTES * Byte.SIZE;
    ByteArrayOutputStream out = new ByteArrayOutputStream();
    new SyntheticSource(size, List.of(), _ -> new BytesRef()).writeTo(out);
    byte[] bytes = out.toByteArray();
    Random random = new Random(1);
    Consumer<Segment> check =
        segment ->
            PostingsModel.checkFilter(
                random.ints(1_000, 0, size).toArray(),
                (batch, n) -> segment.numbers(SyntheticSource.STOCK).keepInRange(batch, n, 1, 1),
                doc -> doc % 2 == 0);
    List<Boolean> answered = new ArrayList<>();
    for (int from = 0; from < bytes.length; from += SegmentOutput.BLOCK_BYTES) {
      answered.add(isAnswered(withBlockRuined(bytes, from, random), check));
    }
    assertThat(answered).contains(true, false);
  }

  @Test
  void aMergeDoesNotTrustAnEarlierVerification() throws IOException {
    Random random = new Random(3);
    byte[] bytes = RandomListings.build(RandomListings.complete(random).next(1_500));
    byte[] sound = bytes.clone();
    Segment segment = Segment.open("s", MemorySegment.ofArray(bytes), SCHEMA);
    segment.verify();
    int refused = 0;
    for (int i = 0; i < 200; i++) {
      int at = random.nextInt(bytes.length);
      bytes[at] ^= (byte) (1 << random.nextInt(8));
      try (Arena arena = Arena.ofConfined()) {
        LiveSegment input = new LiveSegment(segment, Deletes.allocate(segment.size(), arena), 0);
        ByteArrayOutputStream out = new ByteArrayOutputStream();
        SegmentMerger.merge(List.of(input), SCHEMA, Segment.FORMAT, out, arena);
        assertThat(out.toByteArray()).isEqualTo(sound);
      } catch (CorruptDataException expected) {
        refused++;
      }
      bytes[at] = sound[at];
    }
    assertThat(refused).isPositive();
  }

  @Test
  void noStoredListingTrustsAnEarlierVerification() {
    byte[] bytes = RandomListings.build(new RandomListings(new Random(5)).next(12));
    Segment sound = Segment.open("s", MemorySegment.ofArray(bytes.clone()), SCHEMA);
    Segment segment = Segment.open("s", MemorySegment.ofArray(bytes), SCHEMA);
    segment.verify();
    BytesRefBuilder expected = new BytesRefBuilder();
    BytesRefBuilder actual = new BytesRefBuilder();
    int refused = 0;
    for (int at = 0; at < bytes.length; at++) {
      bytes[at] ^= (byte) 0xFF;
      for (int doc = 0; doc < segment.size(); doc++) {
        sound.stored(doc, expected);
        try {
          segment.stored(doc, actual);
          assertThat(actual.get()).as("with byte %d flipped", at).isEqualTo(expected.get());
        } catch (CorruptDataException found) {
          refused++;
        }
      }
      bytes[at] ^= (byte) 0xFF;
    }
    assertThat(refused).isPositive();
  }

  @Test
  void damageThatAScrubFindsIsNoLongerServed() {
    byte[] bytes = RandomListings.build(RandomListings.complete(new Random(4)).next(500));
    Segment segment = Segment.open("s", MemorySegment.ofArray(bytes), SCHEMA);
    segment.verify();
    bytes[SegmentOutput.HEADER_BYTES] ^= 1;

    assertDamaged(segment::verify);
    assertDamaged(() -> segment.stored(0, new BytesRefBuilder()));
  }

  /** Spares the header, whose damage would hide that of the rest of the first block. */
  private static byte[] withBlockRuined(byte[] bytes, int from, Random random) {
    byte[] damaged = bytes.clone();
    int to = Math.min(bytes.length, from + SegmentOutput.BLOCK_BYTES);
    for (int at = Math.max(from, SegmentOutput.HEADER_BYTES); at < to; at++) {
      damaged[at] ^= (byte) random.nextInt(1, 256);
    }
    return damaged;
  }

  /** True if the check passes, and false if it meets damage. A wrong answer fails the test. */
  private static boolean isAnswered(byte[] bytes, Consumer<Segment> check) {
    try {
      check.accept(Segment.open("s", MemorySegment.ofArray(bytes), SCHEMA).reader());
      return true;
    } catch (CorruptDataException expected) {
      return false;
    }
  }

  private static void assertDamaged(Runnable read) {
    assertThatThrownBy(read::run).isInstanceOf(CorruptDataException.class);
  }
}
