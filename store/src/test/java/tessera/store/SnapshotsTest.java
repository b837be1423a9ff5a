package tessera.store;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static tessera.index.Refusal.Code.INVALID_REQUEST;
import static tessera.index.Refusal.Code.LAGGING;
import static tessera.index.Refusal.Code.SNAPSHOT_EXPIRED;
import static tessera.index.Refusal.Code.TOO_STALE;
import static tessera.index.Refusal.Code.WRITE_LOST;
import static tessera.store.Rig.assertRefused;
import static tessera.store.Rig.put;
import static tessera.store.Rig.puts;

import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import org.apache.lucene.util.BytesRefBuilder;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import tessera.index.Json;
import tessera.index.search.Searcher;
import tessera.index.search.request.SearchRequest;
import tessera.store.config.ConfigChange;
import tessera.store.config.Formats;
import tessera.store.config.Limits;
import tessera.store.id.Epoch;
import tessera.store.id.LogId;
import tessera.store.id.LogPosition;
import tessera.store.id.Token;
import tessera.store.read.Snapshot;
import tessera.store.read.Snapshots;

class SnapshotsTest {
  private Rig rig;
  private Snapshots snapshots;

  @BeforeEach
  void open(@TempDir Path directory) {
    rig = new Rig(directory.resolve("node"));
    snapshots = rig.store.snapshots();
  }

  @AfterEach
  void close() {
    assertThat(rig.damage).isEmpty();
    rig.close();
  }

  @ParameterizedTest
  @CsvSource({"1, 1", "2, 0"})
  void mostAnswersAsTheClustersLastReleaseDidUntilAReindex(int release, int matches) {
    rig.formats = new Formats(release, release, 3 + release, release);
    rig.schema = Rig.SCHEMA.changedBy("{\"analysis\":1}");
    rig.lead();
    var lines = new StringBuilder("{\"put\":{\"id\":\"y\",\"title\":\"blue kettle\"}}\n");
    for (int n = 0; n < 12; n++) {
      lines.append("{\"put\":{\"id\":%d,\"title\":\"red kettle\"}}\n".formatted(n));
    }
    rig.save(lines.toString());
    assertThat(mostWithinAFilter()).isEqualTo(matches);

    Formats newest = Formats.Range.THIS_RELEASE.newest();
    rig.writer.reconfigure(new ConfigChange.RaiseFormats(newest), _ -> {});
    rig.rest();
    assertThat(rig.store.config().orElseThrow().formats()).isEqualTo(newest);
    assertThat(mostWithinAFilter()).isEqualTo(matches);
    rig.restart();
    rig.lead().save(Rig.put("z", 1));
    assertThat(mostWithinAFilter()).isEqualTo(matches);

    rig.writer.reconfigure(new ConfigChange.Reindex("{}"), _ -> {});
    rig.rest();
    assertThat(mostWithinAFilter()).isZero();
  }

  private int mostWithinAFilter() {
    String body = "{\"q\":\"red kettle\",\"match\":\"most\",\"filter\":{\"id\":\"y\"}}";
    var json = new BytesRefBuilder();
    try (Snapshot newest = rig.store.snapshots().newest()) {
      var request = SearchRequest.parse(Json.read(body.getBytes(UTF_8)), newest.index().schema());
      var _ = new Searcher().search(newest.index(), request, null, () -> {}, json);
    }
    return Integer.parseInt(
        json.get().utf8ToString().replaceFirst(".*\"total\":\\{\"value\":(\\d+).*", "$1"));
  }

  @Test
  void snapshotZeroComesWithTheConfiguration() {
    assertRefused(LAGGING, snapshots::newest);
    rig.lead();

    assertThat(rig.stockAt(0)).isEmpty();
    assertRefused(TOO_STALE, () -> snapshots.at(1));
    assertRefused(INVALID_REQUEST, () -> snapshots.at(-1));
  }

  @Test
  void keptSnapshotsSurviveARestartAndReclaimedOnesDoNot() {
    rig.lead().save(put("a", 1));
    rig.save(put("a", 2));
    rig.writer.reclaim(rig.store.log().committed().position());
    rig.save(put("a", 3));
    rig.save(put("a", 4));
    rig.loop.pass(Duration.ofSeconds(5));
    assertThat(rig.files("checkpoint")).hasSize(1);
    rig.restart();
    rig.lead();

    assertRefused(SNAPSHOT_EXPIRED, () -> rig.stockAt(1));
    assertThat(rig.stockAt(2)).isEqualTo(Map.of("a", 2L));
    assertThat(rig.stockAt(3)).isEqualTo(Map.of("a", 3L));
  }

  @Test
  void aRevokedReaderKeepsItsFilesUntilItLeaves() {
    rig.lead();
    rewriteAll(1);
    rig.rest();
    List<String> files = rig.files("segment");
    Snapshot reader = snapshots.newest();
    rewriteAll(2);
    rig.rest();

    assertThat(reader.isRevoked()).isTrue();
    assertThat(Rig.stock(reader).values()).hasSize(800).containsOnly(1L);
    reader.close();
    rig.rest();
    assertThat(rig.files("segment")).doesNotContainAnyElementsOf(files);
    assertThat(rig.files("log")).hasSizeLessThanOrEqualTo(2);
    assertThat(rig.store.stats().pinnedBytes()).isZero();
  }

  @Test
  void useIsReportedOnceAfterItEnds() {
    rig.lead().save(put("a", 1));
    LogPosition first = rig.store.log().committed().position();
    rig.save(put("b", 1));
    LogPosition second = rig.store.log().committed().position();
    snapshots.takeOldestUsed();
    assertThat(snapshots.takeOldestUsed()).isEqualTo(second);

    Snapshot reader = snapshots.at(1);
    assertThat(snapshots.takeOldestUsed()).isEqualTo(first);
    reader.close();
    reader.close();
    assertThat(snapshots.takeOldestUsed()).isEqualTo(first);
    assertThat(snapshots.takeOldestUsed()).isEqualTo(second);
  }

  @Test
  void anIdleStoreStopsLoggingAndNeverRevokesForNothing() {
    rig.lead();
    rewriteAll(1);
    rig.rest();
    try (Snapshot reader = snapshots.newest()) {
      rig.writer.logGroup(new byte[] {1});
      LogId last = rig.store.log().last();
      rig.loop.pass(Duration.ofMinutes(6));
      rig.rest();

      assertThat(rig.store.log().last()).isEqualTo(last);
      assertThat(reader.isRevoked()).isFalse();
    }
  }

  @Test
  void restartsDoNotKeepAStateYoung() {
    rig.lead().save(put("a", 1));
    for (int minute = 0; minute < 6; minute++) {
      assertThat(rig.stockAt(1)).isEqualTo(Map.of("a", 1L));
      rig.loop.pass(Duration.ofSeconds(61));
      rig.save(put("a", 2));
      rig.restart();
      rig.lead().writer.reclaim(LogPosition.START);
      rig.loop.settle();
    }

    assertRefused(SNAPSHOT_EXPIRED, () -> rig.store.snapshots().at(1));
  }

  @Test
  void ageCountsFromWhenAStateStoppedBeingTheNewest() {
    rig.lead().save(put("a", 1));
    rig.loop.pass(Duration.ofMinutes(10));
    rig.save(put("a", 2));
    rig.loop.pass(Duration.ofSeconds(299));
    rig.writer.reclaim(LogPosition.START);
    rig.loop.pass(Duration.ofSeconds(1));
    assertThat(rig.stockAt(1)).isEqualTo(Map.of("a", 1L));

    rig.writer.reclaim(LogPosition.START);
    rig.loop.settle();
    assertRefused(SNAPSHOT_EXPIRED, () -> rig.stockAt(1));
  }

  @Test
  void theDiskLevelsOffAtTheLimitOnPinnedBytes() {
    long limit = 1 << 20;
    Duration hour = Duration.ofHours(1);
    rig.lead(new Limits(hour, hour, hour, limit, 1), false);
    for (int i = 0; i < 400; i++) {
      rig.save(puts(i % 8 * 100, 100, i));
      rig.writer.reclaim(LogPosition.START);
      rig.loop.settle();
      assertThat(rig.store.stats().pinnedBytes()).isLessThanOrEqualTo(limit);
      assertThat(rig.store.stats().diskBytes()).isLessThan(limit * 3 / 2);
    }
    assertThat(rig.store.stats().pinnedBytes()).isGreaterThan(limit * 3 / 4);
    assertRefused(SNAPSHOT_EXPIRED, () -> rig.stockAt(1));
  }

  @Test
  void aForcedRecoveryJumpsAndReportsWhatItGaveUp() {
    Token kept = rig.lead().save(put("a", 1));
    Token lost = new Token(Rig.CLUSTER, kept.epoch(), 2);
    assertThat(snapshots.reached(lost)).isFalse();
    rig.writer.close();
    Token after = rig.lead(Limits.DEFAULT, true).save(put("b", 1));

    assertThat(after.seq()).isEqualTo(after.epoch().value() * 1000 + 1);
    assertThat(List.of(kept, after)).allMatch(snapshots::reached);
    assertRefused(WRITE_LOST, () -> snapshots.reached(lost));
    assertRefused(WRITE_LOST, () -> snapshots.at(2));
    assertThat(snapshots.reached(new Token(Rig.CLUSTER, new Epoch(9), 1))).isFalse();
    assertRefused(INVALID_REQUEST, () -> snapshots.reached(new Token(5, kept.epoch(), 1)));
  }

  @Test
  void aReadCarriesTheEpochOfItsSeq() {
    Token written = rig.lead().save(put("a", 1));
    rig.writer.close();
    rig.lead();

    try (Snapshot newest = snapshots.newest()) {
      assertThat(newest.token()).isEqualTo(written);
    }
  }

  @Test
  void aTokenWithAnyCharacterChangedIsRefused() {
    Token token = new Token(-3, new Epoch(4), 1L << 41);
    String text = token.encode();
    assertThat(text).matches("[A-Za-z0-9_-]+");
    assertThat(Token.parse(text)).isEqualTo(token);
    for (int i = 0; i < text.length(); i++) {
      StringBuilder changed = new StringBuilder(text);
      changed.setCharAt(i, text.charAt(i) == 'A' ? 'B' : 'A');
      assertRefused(INVALID_REQUEST, () -> Token.parse(changed.toString()));
    }
    assertRefused(INVALID_REQUEST, () -> Token.parse(""));
    assertRefused(INVALID_REQUEST, () -> Token.parse("not a token"));
  }

  private void rewriteAll(int stock) {
    for (int i = 0; i < 8; i++) {
      rig.save(puts(i * 100, 100, stock));
    }
  }
}
