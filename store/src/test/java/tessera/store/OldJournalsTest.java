package tessera.store;

import static java.util.stream.Collectors.joining;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.io.RandomAccessFile;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import tessera.index.Refusal;
import tessera.index.io.CorruptDataException;
import tessera.store.config.Tuning;
import tessera.store.memory.MemoryUse;
import tessera.store.read.Snapshot;

/** Patches go on, and merges fold them in, while no snapshot is reclaimed. */
class OldJournalsTest {
  private static final int LISTINGS = 2_000;
  private static final int ROUNDS = 120;
  private static final long LIMIT_BYTES = 4 << 20;

  @TempDir Path path;
  private Rig rig;

  /** The snapshot in which every listing has its index here as its stock. */
  private final List<Long> seqs = new ArrayList<>();

  @BeforeEach
  void fill() {
    rig = new Rig(path);
    rig.loop.indexMemoryBytes = LIMIT_BYTES;
    rig.restart();
    seqs.add(rig.lead().save(Rig.puts(0, LISTINGS, 0)).seq());
  }

  @AfterEach
  void close() {
    rig.close();
  }

  @Test
  void theyLeaveMemoryAndEverySnapshotStillAnswers() {
    try (Snapshot export = rig.store.snapshots().newest()) {
      for (int round = 1; round <= ROUNDS; round++) {
        patchAll();
        assertThat(use().privateBytes()).isLessThan(LIMIT_BYTES);
      }
      assertThat(Rig.stock(export).values()).hasSize(LISTINGS).containsOnly(0L);
    }
    assertEverySnapshotAnswers();

    rig.rest();
    assertThat(rig.files("scratch")).isEmpty();
    assertThat(use().oldSnapshots()).isZero();
  }

  @Test
  void aRestartDoesNotBringThemAllBack() {
    IntStream.range(0, ROUNDS).forEach(_ -> patchAll());
    rig.restart();

    assertThat(use().privateBytes()).isLessThan(LIMIT_BYTES);
    rig.lead();
    assertEverySnapshotAnswers();
  }

  @Test
  void damageToThemCostsOldSnapshotsAndNoAnswer() throws IOException {
    IntStream.range(0, ROUNDS).forEach(_ -> patchAll());
    for (String name : rig.files("scratch")) {
      try (var file = new RandomAccessFile(path.resolve(name).toFile(), "rw")) {
        file.write(new byte[(int) file.length()]);
      }
    }

    assertThatThrownBy(() -> rig.stockAt(seqs.get(10))).isInstanceOf(CorruptDataException.class);
    rig.loop.pass(Duration.ofSeconds(5));
    Rig.assertRefused(Refusal.Code.TOO_STALE, () -> rig.stockAt(seqs.get(10)));
    assertThat(rig.stock().values()).containsOnly((long) ROUNDS);
    assertThat(rig.files("scratch")).isEmpty();
  }

  @Test
  void whenTooManyAreReadAtOnceTheOldestSnapshotsAreGivenUp() {
    rig.tuning = Rig.SMALL.withSnapshotHeapBytes(LIMIT_BYTES / 2);
    rig.restart();
    rig.lead();
    List<Snapshot> exports = new ArrayList<>();
    for (int round = 1; round <= ROUNDS; round++) {
      exports.add(rig.store.snapshots().newest());
      patchAll();
      exports.stream().filter(Snapshot::isRevoked).forEach(Snapshot::close);
      exports.removeIf(Snapshot::isRevoked);
      assertThat(use().privateBytes()).isLessThan(LIMIT_BYTES * 3 / 2);
    }

    assertThat(exports).hasSizeBetween(5, ROUNDS - 1);
    exports.forEach(Snapshot::close);
  }

  @Test
  void thoseOfSmallSegmentsDoNotLastAsLongAsALargeLogFile(@TempDir Path other) {
    long limitBytes = 64 << 20;
    try (Rig wide = new Rig(other)) {
      wide.loop.indexMemoryBytes = limitBytes;
      wide.tuning = new Tuning(Rig.SMALL.flushInterval(), 32 << 20, 1 << 20, 4, 8 << 20);
      wide.schema = Rig.SCHEMA.with(numbered("\"n%d\":{\"type\":\"integer\"}", "{", "}"));
      wide.restart();
      wide.lead();
      String patch = numbered("\"n%d\":7", "{\"patch\":{\"id\":\"k0\",", "}}");
      for (int round = 0; round < 600; round++) {
        wide.save(Rig.put("k0", round));
        wide.save(patch);
        assertThat(wide.store.storage().memory().privateBytes()).isLessThan(limitBytes);
      }
    }
  }

  private static String numbered(String member, String before, String after) {
    return IntStream.range(0, 200).mapToObj(member::formatted).collect(joining(",", before, after));
  }

  private void patchAll() {
    int stock = seqs.size();
    String batch =
        IntStream.range(0, LISTINGS).mapToObj(n -> Rig.patch("k" + n, stock)).collect(joining());
    seqs.add(rig.save(batch).seq());
    rig.loop.pass(Duration.ofSeconds(1));
  }

  private void assertEverySnapshotAnswers() {
    for (int stock = 0; stock < seqs.size(); stock++) {
      assertThat(rig.stockAt(seqs.get(stock)).values())
          .hasSize(LISTINGS)
          .containsOnly((long) stock);
    }
  }

  private MemoryUse use() {
    return rig.store.storage().memory();
  }
}
