package tessera.store;

import static java.time.Duration.ofMinutes;
import static java.time.Duration.ofSeconds;
import static java.util.stream.Collectors.joining;
import static org.assertj.core.api.Assertions.assertThat;
import static tessera.store.Rig.put;
import static tessera.store.Rig.puts;

import java.nio.file.Path;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import tessera.index.Refusal;
import tessera.store.config.ConfigChange;
import tessera.store.env.Loop.Lane;
import tessera.store.write.WriteOutcome;
import tessera.store.write.WriteOutcome.Refused;
import tessera.store.write.WriteOutcome.Saved;

/** Nothing is forgotten while a batch waits for room. */
class WaitingForSpaceTest {
  private static final Duration KEEP_DELETES = ofSeconds(20);
  private static final String LATE_PUTS =
      """
      {'put':{'id':'sold','stock':1},'version':4}
      {'put':{'id':'waiting','stock':1},'version':4}
      """;
  private static final String TOO_MANY = puts(1000, 8000, 0);

  private Rig rig;

  @BeforeEach
  void deleteAndPatchEarly(@TempDir Path directory) {
    rig = new Rig(directory.resolve("primary")).lead();
    rig.writer.reconfigure(
        new ConfigChange.SetLimits(null, null, null, null, KEEP_DELETES), _ -> {});
    rig.loop.settle();
    rig.save(puts(0, 1000, 0));
    rig.rest();
    leaveFree(200 << 10);
    write(
        "{'delete':{'id':'sold'},'version':5}\n{'patch':{'id':'waiting','stock':7},'version':5}",
        null);
  }

  @AfterEach
  void close() {
    rig.close();
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void aBatchThatLacksRoomOnADiskThatIsNotShortFindsItsDeletes(boolean isIndexedAhead) {
    String words = IntStream.range(0, 100).mapToObj(n -> "word" + n).collect(joining(" "));
    String rename = "{'patch_where':{'stock':0},'set':{'title':'%s'}}".formatted(words);
    String batch = LATE_PUTS + (isIndexedAhead ? rename : TOO_MANY);

    for (int tries = 0; tries < 3; tries++) {
      assertUnavailable(write(batch, "key"));
      assertThat(rig.store.stats().shortOfDisk()).isFalse();
      rig.loop.pass(ofMinutes(9));
      rig.save(put("other", tries + 1));
    }
    leaveFree(100 << 20);

    assertNothingWasForgotten(write(batch, "key"));
  }

  @Test
  void aBatchThatIsIndexedAheadGivesItsRoomToOtherWrites() {
    String words = IntStream.range(0, 100).mapToObj(n -> "word" + n).collect(joining(" "));
    String rename = "{\"patch_where\":{\"stock\":0},\"set\":{\"title\":\"%s\"}}".formatted(words);
    leaveFree(100 << 20);
    rig.loop.holdUp(Lane.MERGE);
    CompletableFuture<WriteOutcome> large = rig.submit(rename, null);
    rig.loop.pass(ofSeconds(1));
    rig.loop.runHeld(Lane.MERGE); // It selects, and sets its room aside.

    leaveFree(200 << 10);
    assertThat(write(put("other", 1), null)).isInstanceOf(Saved.class);

    rig.loop.letGo(Lane.MERGE);
    assertUnavailable(large.resultNow());
    assertThat(write(put("other", 2), null)).isInstanceOf(Saved.class);
  }

  @Test
  void aBatchThatFindsTheDiskShortAtEveryTryFindsItsDeletes() {
    for (int tries = 0; tries < 3; tries++) {
      leaveFree(0);
      assertUnavailable(write(LATE_PUTS, null));
      leaveFree(200 << 10);
      rig.loop.pass(KEEP_DELETES);
      rig.save(put("other", tries + 1));
    }

    assertNothingWasForgotten(write(LATE_PUTS, null));
  }

  @Test
  void keysLastTheirTimeMeanwhileAndThenGo() {
    WriteOutcome first = write(put("a", 1), "first");
    for (int tries = 0; tries < 3; tries++) {
      assertThat(write(put("a", 1), "first")).isEqualTo(first);
      assertUnavailable(write(TOO_MANY, null));
      rig.loop.pass(ofMinutes(5));
    }
    rig.save(put("other", 1));

    assertThat(write(put("a", 2), "first")).isInstanceOf(Saved.class);
  }

  private void assertNothingWasForgotten(WriteOutcome late) {
    assertThat(late)
        .isInstanceOfSatisfying(Saved.class, it -> assertThat(it.stale()).containsExactly("sold"));
    assertThat(rig.stock()).doesNotContainKey("sold").containsEntry("waiting", 7L);
  }

  private static void assertUnavailable(WriteOutcome outcome) {
    assertThat(outcome)
        .isInstanceOfSatisfying(
            Refused.class, it -> assertThat(it.code()).isEqualTo(Refusal.Code.UNAVAILABLE));
  }

  private void leaveFree(long bytes) {
    rig.quota.leaveFree(bytes);
    rig.loop.pass(ofSeconds(2));
  }

  private WriteOutcome write(String lines, String key) {
    CompletableFuture<WriteOutcome> outcome = rig.submit(lines.replace('\'', '"'), key);
    for (int step = 0; !outcome.isDone() && step < 100; step++) {
      rig.loop.pass(Duration.ofMillis(50));
      rig.logMerges();
    }
    return outcome.resultNow();
  }
}
