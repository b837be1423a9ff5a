package tessera.cluster.net;

import static org.assertj.core.api.Assertions.assertThat;
import static tessera.cluster.net.FrameCodecTest.envelope;
import static tessera.store.config.SizeLimits.APPEND_BYTES;
import static tessera.store.config.SizeLimits.FIRST_RELEASE_FRAME_BYTES;
import static tessera.store.config.SizeLimits.FRAME_BYTES;
import static tessera.store.config.SizeLimits.RECORD_BYTES;

import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import tessera.cluster.env.LogMessage;
import tessera.cluster.env.Message;
import tessera.cluster.env.Network.Envelope;
import tessera.cluster.env.WriteMessage;
import tessera.index.listing.OperationReader;
import tessera.index.memory.HeapBudget;
import tessera.store.config.SizeLimits;
import tessera.store.id.LogPosition;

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
    byte[] body = new byte[OperationReader.MAX_BATCH_BYTES];
    assertThat(
            frameBytes(
                new WriteMessage.Forward(1, body, "k".repeat(256), WriteMessage.ClockReading.NONE)))
        .isLessThan((int) SizeLimits.UNANSWERED_BATCH_BYTES)
        .isLessThan(FIRST_RELEASE_FRAME_BYTES);
    assertThat(SizeLimits.UNANSWERED_BATCH_BYTES)
        .isLessThanOrEqualTo(OutboundConnection.MAX_BACKLOG_BYTES);
  }

  @ParameterizedTest
  @ValueSource(longs = {256, 512, 1024, 2048, 4096, 32_768, 524_288})
  void anyHeapTakesTheLargestBodyAndChangesTheLargestListing(long heapMib) {
    HeapBudget heap = new HeapBudget(heapMib * MIB);
    assertThat(heap.bodyBytes()).isGreaterThanOrEqualTo(OperationReader.MAX_BATCH_BYTES);
    assertThat(heap.changedListingBytes())
        .isBetween(
            (long) OperationReader.MAX_LISTING_BYTES + OperationReader.MAX_VERSIONS_BYTES,
            (long) RECORD_BYTES);
  }

  @ParameterizedTest
  @ValueSource(longs = {256, 512, 768, 1024, 1536, 2048, 4096, 32_768, 524_288})
  void theLargestOfEachKindFitsTheLedgerByItself(long heapMib) {
    HeapBudget heap = new HeapBudget(heapMib * MIB);
    assertThat(heap.indexingBytes()).isLessThan(heap.batchBytes());
    assertThat(
            List.of(
                OperationReader.MAX_BATCH_BYTES + heap.batchBytes(),
                2L * HeapBudget.LARGEST_ANSWER_BYTES + 32 * MIB))
        .allMatch(bytes -> bytes <= heap.poolBytesForLarge());
  }

  private static Message fullestAppend(int lastRecordBytes) {
    List<byte[]> records =
        new ArrayList<>(
            Collections.nCopies(
                APPEND_BYTES / SMALLEST_RECORD_BYTES, new byte[SMALLEST_RECORD_BYTES]));
    records.add(new byte[lastRecordBytes]);
    LogPosition far = new LogPosition(Long.MAX_VALUE);
    return new LogMessage.Append(Long.MAX_VALUE, far, records, null, far, true);
  }

  private static int frameBytes(Message message) {
    return new FrameCodec<>(Envelope.class).encode(envelope(message)).length;
  }
}
