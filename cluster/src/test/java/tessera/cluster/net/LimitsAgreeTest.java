package tessera.cluster.net;

import static org.assertj.core.api.Assertions.assertThat;
import static tessera.cluster.net.CodecTest.envelope;
import static tessera.store.SizeLimits.APPEND_BYTES;
import static tessera.store.SizeLimits.FIRST_RELEASE_FRAME_BYTES;
import static tessera.store.SizeLimits.FRAME_BYTES;
import static tessera.store.SizeLimits.RECORD_BYTES;

import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import tessera.cluster.env.Message;
import tessera.cluster.env.Network.Envelope;
import tessera.index.listing.Operations;
import tessera.index.memory.HeapBudget;
import tessera.store.SizeLimits;
import tessera.store.log.Position;

/** Whatever one limit lets through fits every limit that it meets later. */
class LimitsAgreeTest {
  private static final long MIB = 1 << 20;

  /** Fewer than any record has, so that a message holds as many as it ever can. */
  private static final int SMALLEST_RECORD_BYTES = 12;

  @Test
  void theLargestNewRecordReachesANodeOfTheFirstRelease() {
    assertThat(frameBytes(fullestAppend(RECORD_BYTES))).isLessThan(FIRST_RELEASE_FRAME_BYTES);
  }

  @Test
  void theLargestRecordThatALogKeepsFitsAFrame() {
    assertThat(frameBytes(fullestAppend(FIRST_RELEASE_FRAME_BYTES))).isLessThan(FRAME_BYTES);
  }

  @Test
  void theLargestBatchIsTakenAndForwarded() {
    byte[] body = new byte[Operations.MAX_BATCH_BYTES];
    assertThat(frameBytes(new Message.Forward(1, body, "k".repeat(256), Message.Stamp.NONE)))
        .isLessThan((int) SizeLimits.UNANSWERED_BATCH_BYTES)
        .isLessThan(FIRST_RELEASE_FRAME_BYTES);
    assertThat(SizeLimits.UNANSWERED_BATCH_BYTES).isLessThanOrEqualTo(Link.MAX_BACKLOG_BYTES);
  }

  @ParameterizedTest
  @ValueSource(longs = {256, 512, 1024, 2048, 4096, 32_768, 524_288})
  void anyHeapTakesTheLargestBodyAndChangesTheLargestListing(long heapMib) {
    HeapBudget heap = new HeapBudget(heapMib * MIB);
    assertThat(heap.bodyBytes()).isGreaterThanOrEqualTo(Operations.MAX_BATCH_BYTES);
    assertThat(heap.changedListingBytes())
        .isBetween(
            (long) Operations.MAX_LISTING_BYTES + Operations.MAX_VERSIONS_BYTES,
            (long) RECORD_BYTES);
  }

  @ParameterizedTest
  @ValueSource(longs = {256, 512, 768, 1024, 1536, 2048, 4096, 32_768, 524_288})
  void theLargestOfEachKindFitsTheLedgerByItself(long heapMib) {
    HeapBudget heap = new HeapBudget(heapMib * MIB);
    assertThat(heap.indexingBytes()).isLessThan(heap.batchBytes());
    assertThat(
            List.of(
                Operations.MAX_BATCH_BYTES + heap.batchBytes(),
                2L * HeapBudget.LARGEST_ANSWER_BYTES + 32 * MIB))
        .allMatch(bytes -> bytes <= heap.ledgerBytesForLarge());
  }

  private static Message fullestAppend(int lastRecordBytes) {
    List<byte[]> records =
        new ArrayList<>(
            Collections.nCopies(
                APPEND_BYTES / SMALLEST_RECORD_BYTES, new byte[SMALLEST_RECORD_BYTES]));
    records.add(new byte[lastRecordBytes]);
    Position far = new Position(Long.MAX_VALUE);
    return new Message.Append(Long.MAX_VALUE, far, records, null, far, true);
  }

  private static int frameBytes(Message message) {
    return new Codec<>(Envelope.class).encode(envelope(message)).length;
  }
}
