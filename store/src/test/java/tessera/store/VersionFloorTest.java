package tessera.store;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.time.Duration.ofDays;
import static java.time.Duration.ofMinutes;
import static java.time.Duration.ofSeconds;
import static java.util.stream.Collectors.joining;
import static org.assertj.core.api.Assertions.assertThat;

import java.nio.file.Path;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;
import org.junit.jupiter.params.provider.ValueSource;
import tessera.index.Refusal;
import tessera.index.segment.LiveSegment;
import tessera.store.config.ConfigChange;
import tessera.store.config.ConfigChange.SetLimits;
import tessera.store.config.VersionFloor;
import tessera.store.config.VersionFloor.Unit;
import tessera.store.env.Loop.Lane;
import tessera.store.id.LogPosition;
import tessera.store.log.Edit;
import tessera.store.read.Snapshot;
import tessera.store.write.WriteOutcome;
import tessera.store.write.WriteOutcome.Refused;
import tessera.store.write.WriteOutcome.Saved;

/** Only the floor forgets an absent listing, and what can then not be judged is refused. */
class VersionFloorTest {

  @TempDir Path directory;
  private Rig rig;

  @BeforeEach
  void lead() {
    rig = new Rig(directory.resolve("primary")).lead();
  }

  @AfterEach
  void close() {
    rig.close();
  }

  @Test
  void aLaterCommitsDeleteRanksHigherThoughNoTimeHasPassed() {
    save(op("delete", "a", 2));
    save(op("delete", "b", 2));

    assertThat(rankOf("b")).isGreaterThan(rankOf("a"));
  }

  @Test
  void noTimeForgetsADelete() {
    change(keepDeletes(ofSeconds(1)));
    save(op("delete", "a", 2));

    rig.loop.pass(ofMinutes(20));
    save(op("put", "b", 1));

    assertThat(save(op("put", "a", 1)).stale()).containsExactly("a");
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void answersAreTheSameWhetherOrNotForgottenRowsHaveGone(boolean swept) {
    if (!swept) {
      rig.loop.holdUp(Lane.MERGE);
    }
    save(op("delete", "gone", 9), op("delete", "kept", 10), op("patch", "early", 9));
    save(op("put", "live", 1), Rig.put("plain", 0));

    raise(10);
    rig.rest();

    assertThat(rows()).isEqualTo(swept ? 2 : 4);
    assertBelowFloor("line 2: listing \"gone\"", op("put", "new", 10), op("put", "gone", 8));
    assertBelowFloor("line 1: ", op("delete", "gone", 9));
    assertBelowFloor("line 1: ", op("put", "early", 8));
    assertBelowFloor("line 1: ", op("patch", "plain", 9));
    assertBelowFloor("line 1: ", "{'delete_where':{'id':'none'},'version':9}");
    assertBelowFloor("line 2: ", "{'delete_where':{'id':'none'}}\n", op("put", "gone", 8));
    assertThat(save(op("put", "kept", 8), op("put", "live", 2), op("put", "gone", 10)).stale())
        .containsExactly("kept");
    assertThat(rig.stock()).containsOnlyKeys("live", "plain", "gone").containsEntry("live", 2L);
  }

  @Test
  void aLaterPatchDoesNotLetAnOlderPutIn() {
    save(op("delete", "a", 5));
    raise(10);
    save(op("patch", "a", 12));

    assertBelowFloor("line 1: ", op("put", "a", 4));
  }

  @Test
  void aDeleteBelowTheFloorIsForgottenAtOnce() {
    save(op("put", "a", 1), op("put", "b", 1));
    raise(10);

    assertBelowFloor("line 2: ", op("delete", "a", 3), op("put", "a", 4));
    save(op("delete", "a", 3), Rig.delete("b"));

    assertThat(rows()).isZero();
    assertBelowFloor("line 1: ", op("put", "a", 4));
  }

  @Test
  void aRestoreIsJudgedByItsOldestVersion() {
    raise(10);
    String restore = "{'restore':{'id':'a'},'versions':{'deleted':%s,'whole':3,'fields':{'x':%d}}}";

    assertBelowFloor("line 1: ", restore.formatted(false, 12));
    assertBelowFloor("line 1: ", restore.formatted(true, 12));
    assertThat(save(restore.formatted(true, 9)).stale()).containsExactly("a");
    assertThat(rows()).isZero();
  }

  @Test
  void aDraftThatTheFloorOvertakesIsRefused() {
    save(Rig.puts(0, 1_000, 1));
    rig.loop.holdUp(Lane.DRAFT);
    var outcome = rig.submit("{\"delete_where\":{\"stock\":1},\"version\":5}", null);
    rig.loop.pass(ofSeconds(1));
    var raised = new CompletableFuture<WriteOutcome>();
    rig.writer.reconfigure(SetLimits.ofFloor(10L, null), raised::complete);
    rig.loop.pass(ofSeconds(5));
    assertThat(raised.getNow(null)).isInstanceOf(Saved.class);

    rig.loop.letGo(Lane.DRAFT);
    rig.loop.pass(ofSeconds(1));

    assertThat(((Refused) outcome.resultNow()).detail()).contains("below the version floor");
    assertThat(rig.stock()).hasSize(1_000);
  }

  @Test
  void theFloorTakesASeqNeverFallsAndOutlivesARestartAndACopy() {
    long seq = save(op("delete", "a", 5)).token().seq();
    assertThat(raise(10).token().seq()).isEqualTo(seq + 1);
    assertThat(raise(10).token().seq()).isEqualTo(seq + 1);
    assertThat(((Refused) change(SetLimits.ofFloor(9L, null))).detail()).contains("never falls");
    change(SetLimits.ofFloor(null, Unit.US));
    rig.rest();
    rig.restart();
    rig.lead();

    Rig copy = new Rig(directory.resolve("copy"));
    copy.copy(rig);
    copy.follow(rig);
    rig.close();
    rig = copy.lead();

    assertThat(floor()).isEqualTo(new VersionFloor(10, seq + 1, Unit.US));
    assertBelowFloor("line 1: ", op("put", "a", 4));
  }

  @Test
  void rowsGoInBoundedRecordsWithNoBatchInWhateverOrderTheirVersionsCame() {
    for (int batch = 0; batch < 16; batch++) {
      save(
          IntStream.range(10_000 * batch, 10_000 * (batch + 1))
              .mapToObj(n -> op("delete", "k" + n, n % 100))
              .collect(joining()));
    }
    rig.rest();
    raise(25);
    rig.loop.pass(ofSeconds(2));
    assertThat(rows()).isEqualTo(120_000);

    long seq = raise(99).token().seq();
    LogPosition position = rig.store.log().last().position().next();
    rig.loop.pass(ofSeconds(2));

    var first = (Edit.Commit) rig.store.log().read(position).edit();
    assertThat(first.removals().stream().mapToInt(each -> each.positions().length).sum())
        .isBetween(1, 70_000);
    assertThat(rows()).isEqualTo(1_600);
    assertThat(rig.store.stats().snapshot()).isEqualTo(seq);
  }

  @ParameterizedTest
  @EnumSource(names = "NONE", mode = EnumSource.Mode.EXCLUDE)
  void withVersionsThatAreTimesTheFloorFollowsTheClock(Unit unit) {
    change(keepDeletes(ofMinutes(2)));
    change(SetLimits.ofFloor(null, unit));
    long first = unit.versionAt(rig.loop.wallMillis());
    save(op("delete", "a", first));
    rig.loop.pass(ofSeconds(119));
    save(op("delete", "b", unit.versionAt(rig.loop.wallMillis())));
    assertThat(save(op("put", "a", first - 1)).stale()).containsExactly("a");

    rig.loop.pass(ofSeconds(11));

    assertThat(rows()).isOne();
    assertBelowFloor("line 1: ", op("put", "a", first - 1));
    save(op("put", "c", unit.versionAt(rig.loop.wallMillis() - 120_000)));
  }

  @Test
  void aClockThatIsYearsAheadRefusesLatePutsAndNoNewListings() {
    change(SetLimits.ofFloor(null, Unit.MS));
    long now = rig.loop.wallMillis();
    save(op("delete", "a", now));

    rig.loop.wallAhead = ofDays(3650);
    rig.loop.pass(ofSeconds(2));

    assertBelowFloor("line 1: ", op("put", "a", now - 1));
    assertThat(save(op("put", "b", now + 2_000)).stale()).isEmpty();
  }

  @ParameterizedTest
  @ValueSource(ints = {1, 40, 9_000})
  void aDeleteForAllTimeDoesNotLetAWrongClockKeepNewListingsOut(int deletes) {
    long seconds = rig.loop.wallMillis() / 1_000 + deletes;
    save(
        IntStream.range(0, deletes)
            .mapToObj(n -> op("delete", "k" + n, seconds - n))
            .collect(joining("", op("delete", "banned", Long.MAX_VALUE), "")));

    change(SetLimits.ofFloor(null, Unit.S));
    rig.loop.wallAhead = ofDays(3650);
    rig.loop.pass(ofSeconds(5));

    assertThat(floor().value()).isEqualTo(seconds + 1);
    assertThat(rows()).isOne();
    assertThat(save(op("put", "new", seconds + 1)).stale()).isEmpty();
  }

  @Test
  void aWrongUnitForgetsNeitherCountersNorTimes() {
    long seconds = rig.loop.wallMillis() / 1_000;
    save(
        op("delete", "counted", 7),
        op("delete", "timed", seconds),
        op("delete", "banned", Long.MAX_VALUE));

    change(SetLimits.ofFloor(null, Unit.MS));
    rig.loop.pass(ofSeconds(5));

    assertThat(floor().value()).isZero();
    assertThat(save(op("put", "new", 1), op("put", "timed", seconds - 1)).stale())
        .containsExactly("timed");
  }

  @ParameterizedTest
  @ValueSource(ints = {1, 10, 9_000})
  void oneOddDeleteDoesNotLetAWrongUnitKeepNewListingsOut(int listings) {
    long seconds = rig.loop.wallMillis() / 1_000;
    change(SetLimits.ofFloor(null, Unit.MS));
    save(
        IntStream.range(0, listings).mapToObj(n -> op("put", "k" + n, seconds)).collect(joining()));

    save(
        IntStream.range(0, 200)
            .mapToObj(n -> op("delete", "banned" + n, Long.MAX_VALUE))
            .collect(joining()));
    save(op("delete", "odd", rig.loop.wallMillis() - ofDays(3).toMillis()));
    rig.rest();

    assertThat(floor().value()).isZero();
    save(op("put", "new", seconds));
  }

  @Test
  void listingsThatWereLoadedWithoutTimesDoNotHoldTheFloorBack() {
    change(SetLimits.ofFloor(null, Unit.MS));
    save(IntStream.range(0, 1_000).mapToObj(n -> op("put", "k" + n, 1)).collect(joining()));
    long old = rig.loop.wallMillis() - ofDays(3).toMillis();

    save(IntStream.range(0, 150).mapToObj(n -> op("delete", "d" + n, old)).collect(joining()));
    rig.rest();

    assertThat(rows()).isEqualTo(1_000);
    save(op("delete", "later", old + 1));
    rig.rest();
    assertThat(rows()).isEqualTo(1_000);
  }

  @Test
  void aFloorOfTimesCannotBeSetAheadOfTheClock() {
    long seconds = rig.loop.wallMillis() / 1_000;

    assertThat(change(SetLimits.ofFloor(10 * seconds, Unit.S))).isInstanceOf(Refused.class);
    change(SetLimits.ofFloor(seconds, Unit.S));
    assertThat(change(SetLimits.ofFloor(seconds + 3_600, null))).isInstanceOf(Refused.class);

    assertThat(floor().value()).isEqualTo(seconds);
    rig.loop.wallAhead = ofDays(-1);
    assertThat(change(keepDeletes(ofMinutes(1)))).isInstanceOf(Saved.class);
  }

  private static ConfigChange keepDeletes(Duration time) {
    return new SetLimits(null, null, null, null, time);
  }

  private static String op(String verb, String id, long version) {
    return "{'%s':{'id':'%s'%s},'version':%d}\n"
        .formatted(verb, id, verb.equals("delete") ? "" : ",'stock':" + version, version);
  }

  private VersionFloor floor() {
    return rig.store.config().orElseThrow().limits().floor();
  }

  private long rankOf(String id) {
    byte[] bytes = id.getBytes(UTF_8);
    try (Snapshot newest = rig.store.snapshots().newest()) {
      LiveSegment rows =
          newest.versions().stream().filter(each -> each.find(bytes) >= 0).findAny().orElseThrow();
      return rows.segment().rank(rows.find(bytes));
    }
  }

  private long rows() {
    try (Snapshot newest = rig.store.snapshots().newest()) {
      return newest.versions().stream().mapToLong(LiveSegment::liveCount).sum();
    }
  }

  private Saved raise(long floor) {
    return (Saved) change(SetLimits.ofFloor(floor, null));
  }

  private WriteOutcome change(ConfigChange change) {
    var outcome = new CompletableFuture<WriteOutcome>();
    rig.writer.reconfigure(change, outcome::complete);
    rig.loop.settle();
    return outcome.resultNow();
  }

  private void assertBelowFloor(String place, String... lines) {
    assertThat(write(lines))
        .isInstanceOfSatisfying(
            Refused.class,
            it -> {
              assertThat(it.code()).isEqualTo(Refusal.Code.PRECONDITION_FAILED);
              assertThat(it.detail()).startsWith(place).contains("below the version floor");
            });
  }

  private Saved save(String... lines) {
    Saved saved = (Saved) write(lines);
    rig.logMerges();
    return saved;
  }

  private WriteOutcome write(String... lines) {
    return rig.write(String.join("", lines).replace('\'', '"'), null);
  }
}
