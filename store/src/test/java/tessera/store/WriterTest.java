package tessera.store;

import static org.assertj.core.api.Assertions.assertThat;
import static tessera.index.Refusal.Code.KEY_REUSED;
import static tessera.index.Refusal.Code.OUTCOME_UNKNOWN;
import static tessera.index.Refusal.Code.OVERLOADED;
import static tessera.index.Refusal.Code.TOO_LARGE;
import static tessera.index.Refusal.Code.UNAVAILABLE;
import static tessera.store.Rig.delete;
import static tessera.store.Rig.patch;
import static tessera.store.Rig.put;
import static tessera.store.Rig.puts;

import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import tessera.index.Refusal;
import tessera.store.config.ConfigChange;
import tessera.store.env.Loop.Lane;
import tessera.store.id.LogPosition;
import tessera.store.part.Blob;
import tessera.store.write.WriteOutcome;
import tessera.store.write.WriteOutcome.Refused;
import tessera.store.write.WriteOutcome.Saved;

class WriterTest {
  private Rig rig;

  @BeforeEach
  void open(@TempDir Path directory) {
    rig = new Rig(directory.resolve("node")).lead();
  }

  @AfterEach
  void close() {
    assertThat(rig.damage).isEmpty();
    rig.close();
  }

  @Test
  void linesApplyInOrderAndAPatchBringsNothingBack() {
    String lines =
        patch("a", 1) + put("a", 2) + patch("a", 3) + put("b", 4) + delete("b") + patch("b", 5);

    assertThat(saved(rig.write(lines, null)).missing()).containsExactly("a", "b");
    assertThat(rig.stock()).isEqualTo(Map.of("a", 3L));
  }

  @Test
  void aLoneWriterNeverWaitsAndOthersShareARecord() {
    for (int i = 0; i < 3; i++) {
      var outcome = rig.submit(put("a", i), null);
      rig.loop.settle();
      assertThat(outcome).isDone();
    }
    var first = rig.submit(put("b", 1), null);
    var second = rig.submit(put("c", 1), null);
    var third = rig.submit(patch("c", 2), null);
    rig.loop.pass(Duration.ofMillis(50));

    assertThat(List.of(first, second, third))
        .map(each -> saved(each.resultNow()).token().seq())
        .containsExactly(4L, 5L, 6L);
    Rig.assertRefused(Refusal.Code.INVALID_REQUEST, () -> rig.stockAt(5));
    assertThat(rig.stockAt(6)).containsEntry("c", 2L);
  }

  @Test
  void aBatchThatFailsIsRefusedAloneAndTakesNoSeq() {
    String half = "x".repeat(600_000);
    rig.save("{\"put\":{\"id\":\"big\",\"stock\":1,\"one\":\"" + half + "\"}}");
    var _ = rig.submit(put("a", 1), null);
    var bad =
        rig.submit(delete("a") + "{\"patch\":{\"id\":\"big\",\"two\":\"" + half + "\"}}", "key");
    var good = rig.submit(patch("a", 2), null);
    rig.loop.pass(Duration.ofMillis(50));

    assertThat(saved(good.resultNow()).token().seq()).isEqualTo(3);
    assertThat(code(bad.resultNow())).isEqualTo(TOO_LARGE);
    assertThat(rig.stock()).isEqualTo(Map.of("a", 2L, "big", 1L));
    assertThat(code(rig.write(delete("a"), "key"))).isEqualTo(Refusal.Code.KEY_REUSED);
    assertThat(saved(rig.write(delete("a"), "another")).token().seq()).isEqualTo(4);
  }

  /** The look-ups take every line to apply, and their later outcomes must then be thrown away. */
  @Test
  void aRepeatAmongOtherChangesLeavesNoTraceInThem() {
    String retitle = "{\"patch\":{\"id\":\"a\",\"title\":\"urn\"}}\n";
    saved(rig.write(put("a", 1) + put("b", 1), "key"));
    var _ = rig.submit(put("c", 1), null);
    var _ = rig.submit(patch("a", 2) + delete("b"), null);
    var _ = rig.submit(put("a", 1) + put("b", 1), "key");
    var last = rig.submit(retitle + patch("b", 3) + puts(0, 2000, 7), null);
    rig.loop.pass(Duration.ofMillis(50));

    assertThat(saved(last.resultNow()).missing()).containsExactly("b");
    assertThat(rig.stock()).containsEntry("a", 2L).doesNotContainKey("b").hasSize(2002);
  }

  @Test
  void aLargeFlushIsSplitAndStillOneSnapshot() {
    rig.loop.holdUp(Lane.MERGE);
    rig.save(puts(0, 3000, 1).replace("kettle", "kettle ".repeat(220)));

    assertThat(rig.store.stats().segments()).isEqualTo(4);
    assertThat(rig.stockAt(1)).hasSize(3000);
  }

  @Test
  void aRepeatWaitsForTheFirstTryAndAppliesNothing() {
    rig.commits = false;
    var first = rig.submit(put("a", 1) + delete("b"), "key");
    rig.loop.settle();
    var repeat = rig.submit(put("a", 1) + delete("b"), "key");
    var other = rig.submit(put("a", 2), "key");
    rig.loop.pass(Duration.ofSeconds(1));
    assertThat(List.of(first, repeat, other)).noneMatch(outcome -> outcome.isDone());

    rig.commits = true;
    rig.commit();
    rig.loop.settle();

    assertThat(saved(repeat.resultNow())).isEqualTo(first.resultNow());
    assertThat(code(other.resultNow())).isEqualTo(KEY_REUSED);
    assertThat(rig.store.stats().snapshot()).isEqualTo(1);
  }

  @Test
  void repeatsAreFoundInEveryShareOfALargeFlush() {
    var firsts =
        IntStream.range(0, 1500).mapToObj(i -> rig.submit(put("a" + i, 1), "key" + 2 * i)).toList();
    rig.loop.pass(Duration.ofMillis(100));
    var mixed =
        IntStream.range(0, 3000).mapToObj(i -> rig.submit(put("a" + i / 2, 1), "key" + i)).toList();
    rig.loop.pass(Duration.ofMillis(100));

    for (int i = 0; i < 1500; i++) {
      assertThat(mixed.get(2 * i).resultNow()).isEqualTo(firsts.get(i).resultNow());
      assertThat(saved(mixed.get(2 * i + 1).resultNow()).token().seq()).isEqualTo(1501 + i);
    }
  }

  @Test
  void keysLastTenMinutesOfServiceAndThenGo() {
    WriteOutcome first = rig.write(delete("a"), "key");
    rig.restart();
    rig.loop.pass(Duration.ofHours(1));
    rig.lead();
    for (int minute = 0; minute < 10; minute++) {
      rig.write(put("b", minute), "minute " + minute);
      rig.rest();
      rig.loop.pass(Duration.ofSeconds(50));
    }
    rig.save(put("c", 1));
    assertThat(rig.write(delete("a"), "key")).isEqualTo(first);

    rig.loop.pass(Duration.ofMinutes(6));
    rig.save(put("c", 2));
    assertThat(saved(rig.write(delete("a"), "key")).token().seq()).isEqualTo(14);
  }

  @Test
  void aMergeOfKeysThatExpireWhileItIsCopiedIsGivenUp() {
    for (int batch = 0; rig.files("keys-").isEmpty(); batch++) {
      rig.write(Rig.puts(0, 40, batch), "key " + batch);
      logMergesOfSegments();
    }
    List<Blob> offers = rig.writer.offers();
    assertThat(offers).anyMatch(offer -> offer.name().startsWith("keys-"));
    rig.loop.pass(Duration.ofMinutes(20));
    for (int batch = 0; batch < 40; batch++) {
      rig.write(Rig.puts(0, 40, batch), null);
      logMergesOfSegments();
      rig.writer.reclaim(rig.store.log().committed().position());
      rig.loop.pass(Duration.ofSeconds(1));
    }

    offers.forEach(rig.writer::logMerge);
    rig.rest();

    assertThat(rig.writer.offers()).isEmpty();
    assertThat(rig.files("keys-")).isEmpty();
    assertThat(rig.stock()).hasSize(40);
  }

  /** A deposed primary would judge it by rules that its successor has replaced. */
  @Test
  void aChangeIsRefusedOnlyOnceAStandbyHasAnswered() {
    var change = new ConfigChange.SetSynonyms("[{\"words\":[\"sofa\",\"couch\"]}]", 9L);
    List<WriteOutcome> outcomes = new ArrayList<>();
    rig.commits = false;
    rig.writer.reconfigure(change, outcomes::add);
    rig.loop.pass(Duration.ofSeconds(1));
    assertThat(outcomes).isEmpty();

    rig.commits = true;
    rig.commit();
    rig.loop.settle();

    assertThat(outcomes)
        .containsExactly(
            new WriteOutcome.Refused(
                Refusal.Code.INVALID_REQUEST, "if_since: the synonyms were last set by seq 0"));
    assertThat(rig.store.stats().snapshot()).isZero();
  }

  @Test
  void closingRefusesWhatWasQueuedAndRollsBackWhatWasStaged() {
    rig.save(put("a", 1));
    LogPosition committed = rig.store.log().committed().position();
    rig.commits = false;
    var logged = rig.submit(delete("a"), "key");
    rig.loop.settle();
    var repeat = rig.submit(delete("a"), "key");
    var queued = rig.submit(put("b", 1), null);

    rig.writer.close();
    rig.loop.pass(Duration.ofSeconds(1));
    assertThat(List.of(logged, repeat, queued))
        .map(each -> code(each.resultNow()))
        .containsExactly(OUTCOME_UNKNOWN, OUTCOME_UNKNOWN, UNAVAILABLE);

    rig.store.log().truncateAfter(committed);
    rig.commits = true;
    assertThat(saved(rig.lead().write(patch("a", 2), "key")).missing()).isEmpty();
    assertThat(rig.stock()).isEqualTo(Map.of("a", 2L));
  }

  @Test
  void deletesThatRaceWithAMergeReachItsOutput() {
    rig.loop.holdUp(Lane.MERGE);
    for (int i = 0; i < 4; i++) {
      rig.save(puts(i * 100, 100, 1));
    }
    rig.write(delete("k1"), null);
    rig.loop.letGo(Lane.MERGE);
    assertThat(rig.writer.offers()).hasSize(1);
    rig.write(delete("k101"), null);
    rig.commits = false;
    rig.write(delete("k201"), null);
    rig.loop.holdUp(Lane.FLUSH);
    rig.write(delete("k301"), null);

    rig.logMerges();
    rig.commits = true;
    rig.loop.letGo(Lane.FLUSH);

    assertThat(rig.store.stats().segments()).isEqualTo(1);
    assertThat(rig.stock()).hasSize(396).doesNotContainKeys("k1", "k101", "k201", "k301");
  }

  @Test
  void segmentsWithNoLiveListingAreDropped() {
    rig.save(put("a", 1));
    rig.save(delete("a"));

    assertThat(rig.store.stats().segments()).isZero();
  }

  @Test
  void writesAreShedWhileMergesAreBehind() {
    rig.loop.holdUp(Lane.MERGE);
    int accepted = 0;
    while (accepted < 100 && rig.write(put("k" + accepted, 1), null) instanceof Saved) {
      accepted++;
    }
    assertThat(code(rig.write(put("a", 1), null))).isEqualTo(OVERLOADED);

    rig.loop.letGo(Lane.MERGE);
    rig.rest();
    rig.save(put("a", 1));
    assertThat(rig.stock()).hasSize(accepted + 1);
  }

  @Test
  void writesAreShedWhileTheTailIsLongButARepeatStillWaits() {
    rig.commits = false;
    WriteOutcome outcome = null;
    for (int i = 0; i < 1000 && outcome == null; i++) {
      outcome = rig.write(delete("a"), "key " + i);
    }

    assertThat(code(outcome)).isEqualTo(OVERLOADED);
    assertThat(rig.write(delete("a"), "key 0")).isNull();
  }

  private static Saved saved(WriteOutcome outcome) {
    assertThat(outcome).isInstanceOf(Saved.class);
    return (Saved) outcome;
  }

  private static Refusal.Code code(WriteOutcome outcome) {
    assertThat(outcome).isInstanceOf(Refused.class);
    return ((Refused) outcome).code();
  }

  private void logMergesOfSegments() {
    rig.writer.offers().stream()
        .filter(offer -> offer.name().startsWith("segment-"))
        .forEach(rig.writer::logMerge);
  }
}
