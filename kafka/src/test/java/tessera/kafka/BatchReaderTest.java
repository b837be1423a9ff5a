package tessera.kafka;

import static org.assertj.core.api.Assertions.assertThat;

import java.nio.ByteBuffer;
import java.util.List;
import java.util.stream.LongStream;
import org.apache.kafka.common.compress.Compression;
import org.apache.kafka.common.record.TimestampType;
import org.apache.kafka.common.record.internal.ControlRecordType;
import org.apache.kafka.common.record.internal.EndTransactionMarker;
import org.apache.kafka.common.record.internal.MemoryRecords;
import org.apache.kafka.common.record.internal.MemoryRecordsBuilder;
import org.apache.kafka.common.record.internal.RecordBatch;
import org.junit.jupiter.api.Test;

class BatchReaderTest {
  @Test
  void aMarkerStandsForItsOwnOffsetAlone() {
    var commit = new EndTransactionMarker(ControlRecordType.COMMIT, 0);
    RecordBatch marker =
        MemoryRecords.withEndTransactionMarker(10, 0, 0, 1, (short) 0, commit).firstBatch();

    assertThat(firstAbsentFromEach(marker, 9, 10)).containsExactly(9L, 11L);
  }

  @Test
  void aWholeBatchLacksOnlyWhatLiesBeforeIt() {
    assertThat(firstAbsentFromEach(batchOf10To13(10, 11, 12, 13), 9, 13))
        .containsExactly(9L, 14L, 14L, 14L, 14L);
  }

  @Test
  void aRecordIsMissedWhereverInItsBatchItWasCompacted() {
    assertThat(firstAbsentFromEach(batchOf10To13(11, 12, 13), 10, 11)).containsExactly(10L, 14L);
    assertThat(firstAbsentFromEach(batchOf10To13(10, 12, 13), 10, 12))
        .containsExactly(11L, 11L, 14L);
    assertThat(firstAbsentFromEach(batchOf10To13(10, 11, 12), 10, 13)).containsOnly(13L);
  }

  private static List<Long> firstAbsentFromEach(RecordBatch batch, long first, long last) {
    return LongStream.rangeClosed(first, last)
        .mapToObj(from -> BatchReader.firstAbsent(batch, from))
        .toList();
  }

  private static RecordBatch batchOf10To13(long... kept) {
    MemoryRecordsBuilder batch =
        MemoryRecords.builder(
            ByteBuffer.allocate(1024), Compression.gzip().build(), TimestampType.CREATE_TIME, 10);
    for (long offset : kept) {
      batch.appendWithOffset(offset, 0, new byte[1], new byte[1]);
    }
    batch.overrideLastOffset(13);
    return batch.build().firstBatch();
  }
}
