package tessera.store;

import static java.util.stream.Collectors.joining;
import static org.assertj.core.api.Assertions.assertThat;
import static tessera.store.Rig.put;

import com.sun.management.ThreadMXBean;
import java.lang.management.ManagementFactory;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;
import tessera.index.schema.Schema;
import tessera.store.config.Tuning;
import tessera.store.id.SourceOffset;
import tessera.store.id.SourceOffsets;
import tessera.store.log.Log;
import tessera.store.part.Blob;
import tessera.store.read.Snapshot;
import tessera.store.write.WriteOutcome;

/** What many small commits cost while nothing is reclaimed, as under a slow export. */
class KeptHeapTest {
  private static final long LIMIT_BYTES = 8 << 20;

  private Rig rig;

  @BeforeEach
  void open(@TempDir Path directory) {
    rig = new Rig(directory.resolve("node"));
    rig.tuning = Tuning.DEFAULT.withSnapshotHeapBytes(LIMIT_BYTES);
    rig.restart();
  }

  @AfterEach
  void close() {
    rig.close();
  }

  @ParameterizedTest
  @CsvSource({"10, 6000", "240, 1000"})
  void oldSnapshotsStayWithinTheirShareOfTheHeap(int fields, int commits) {
    rig.schema = schemaWith(fields);
    rig.lead();
    // This fills the cache of recent records, which has a limit of its own.
    saveSingles(1100);
    rig.rest();
    long beforeBytes = liveHeapBytes();
    try (Snapshot export = rig.store.snapshots().newest()) {
      saveSingles(commits);

      assertThat(export.isRevoked()).isFalse();
      assertThat(liveHeapBytes() - beforeBytes).isBetween(LIMIT_BYTES / 2, LIMIT_BYTES * 5 / 4);
    }
    rig.restart();
    assertThat(liveHeapBytes() - beforeBytes).as("after a restart").isLessThan(LIMIT_BYTES * 5 / 4);
  }

  @ParameterizedTest
  @ValueSource(ints = {1, SourceOffsets.MAX_LOGS})
  void offsetsTakeNoMoreThanThatAndTheCacheOfRecords(int logsPerRequest) {
    rig.lead();
    raiseOffsets(SourceOffsets.MAX_LOGS, 1);
    long beforeBytes = liveHeapBytes();
    try (Snapshot _ = rig.store.snapshots().newest()) {
      for (int offset = 2; offset < 900; offset++) {
        raiseOffsets(logsPerRequest, offset);
      }

      assertThat(liveHeapBytes() - beforeBytes)
          .isLessThan(LIMIT_BYTES * 5 / 4 + Log.MAX_CACHED_BYTES);
    }
  }

  @Test
  void offsetsThatSnapshotsShareCostThemNothing() {
    rig.lead();
    raiseOffsets(SourceOffsets.MAX_LOGS, 1);
    try (Snapshot export = rig.store.snapshots().newest()) {
      List<Long> seqs = IntStream.range(0, 200).mapToObj(n -> rig.save(put("k", n)).seq()).toList();

      assertThat(export.isRevoked()).isFalse();
      assertThat(seqs).allSatisfy(seq -> assertThat(rig.stockAt(seq)).containsKey("k"));
    }
  }

  @Test
  void evenASnapshotThatIsBeingReadGoesOnceTheRecordsAfterItAreTooMany() {
    rig.tuning = Tuning.DEFAULT.withSnapshotHeapBytes(200 << 10);
    rig.restart();
    rig.lead();
    try (Snapshot export = rig.store.snapshots().newest()) {
      saveSingles(300);
      assertThat(export.isRevoked()).isFalse();
      saveSingles(300);
      assertThat(export.isRevoked()).isTrue();
    }
    rig.loop.pass(Duration.ofSeconds(5));
    assertThat(rig.store.log().last().position().value() - rig.store.log().retainedAfter().value())
        .isLessThanOrEqualTo(512);
  }

  @Test
  void aRequestForARetiredFileCostsTheSameHoweverMuchIsKept() {
    rig.lead();
    saveSingles(1000);
    var threads = (ThreadMXBean) ManagementFactory.getThreadMXBean();
    Blob retired = new Blob("segment-1-999999", 1000, 1);
    List<Optional<byte[]>> answers = new ArrayList<>();
    rig.store.recovery().repairs().read(retired, 0, 1000, answers::add);

    long beforeBytes = threads.getCurrentThreadAllocatedBytes();
    rig.store.recovery().repairs().read(retired, 0, 1000, answers::add);
    assertThat(threads.getCurrentThreadAllocatedBytes() - beforeBytes).isLessThan(32 << 10);
    rig.loop.settle();
    assertThat(answers).containsExactly(Optional.empty(), Optional.empty());
  }

  private void raiseOffsets(int logs, long offset) {
    List<SourceOffset> reached =
        IntStream.range(0, logs).mapToObj(log -> new SourceOffset(log, offset, 0)).toList();
    var outcome = new CompletableFuture<WriteOutcome>();
    rig.writer.raiseOffsets(new SourceOffsets(reached), outcome::complete);
    rig.loop.settle();
    assertThat(outcome.getNow(null)).isInstanceOf(WriteOutcome.Raised.class);
  }

  private void saveSingles(int count) {
    IntStream.range(0, count).forEach(n -> rig.save(put("k" + n % 100, n)));
  }

  private static Schema schemaWith(int fields) {
    String more =
        IntStream.range(0, fields)
            .mapToObj(
                n -> ",\"f%d\":{\"type\":\"%s\"}".formatted(n, n % 2 == 0 ? "integer" : "keyword"))
            .collect(joining());
    return Schema.parse(
        "{\"fields\":{\"title\":{\"type\":\"text\"},\"stock\":{\"type\":\"integer\"}%s},\"rank\":\"f0\"}"
            .formatted(more));
  }

  private static long liveHeapBytes() {
    System.gc();
    return ManagementFactory.getMemoryMXBean().getHeapMemoryUsage().getUsed();
  }
}
