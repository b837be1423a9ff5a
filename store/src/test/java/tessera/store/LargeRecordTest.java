package tessera.store;

import static org.assertj.core.api.Assertions.assertThat;
import static tessera.index.Refusal.Code.TOO_LARGE;
import static tessera.store.Rig.put;

import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import tessera.store.config.SizeLimits;
import tessera.store.id.LogId;
import tessera.store.log.Edit;
import tessera.store.log.LogRecord;
import tessera.store.write.WriteOutcome;

/** No log may hold a record that cannot be shipped, since nothing after it could commit. */
class LargeRecordTest {
  private static final int HEAVY_LISTINGS = 87;

  @Test
  void aBatchWhoseRecordWouldNotFitAFrameIsRefusedAndItsNeighbourIsSaved(@TempDir Path home) {
    try (Rig primary = new Rig(home).lead()) {
      SplittableRandom random = new SplittableRandom(1);
      for (int id = 0; id < HEAVY_LISTINGS; id += 2) {
        primary.save(keywordHeavy(id, random) + keywordHeavy(id + 1, random));
      }
      String patches =
          IntStream.range(0, HEAVY_LISTINGS)
              .mapToObj("{\"patch\":{\"id\":\"h%d\",\"title\":\"new\"}}\n"::formatted)
              .collect(Collectors.joining());

      assertThat(((WriteOutcome.Refused) primary.dryRun(patches)).detail())
          .contains("a log record holds 255 MiB");

      // The first is flushed at once, and the other two share the next flush.
      List<CompletableFuture<WriteOutcome>> outcomes =
          List.of(
              primary.submit(put("a", 1), null),
              primary.submit(put("b", 1), null),
              primary.submit(patches, "key"));
      primary.loop.pass(Duration.ofMillis(200));

      assertThat(outcomes.get(1).resultNow()).isInstanceOf(WriteOutcome.Saved.class);
      assertThat(outcomes.get(2).resultNow())
          .isInstanceOfSatisfying(
              WriteOutcome.Refused.class,
              refused -> {
                assertThat(refused.code()).isEqualTo(TOO_LARGE);
                assertThat(refused.detail()).contains("a log record holds 255 MiB");
              });
      assertThat(primary.write(patches, "key")).isEqualTo(outcomes.get(2).resultNow());
      assertThat(primary.write(put("c", 1), "another")).isInstanceOf(WriteOutcome.Saved.class);
    }
  }

  @Test
  void aRecordThatTheFirstReleaseCouldNotShipIsDroppedWithAllAfterIt(@TempDir Path home) {
    try (Rig node = new Rig(home).lead()) {
      node.save(put("a", 1));
      node.restart();
      LogId before = node.store.log().last();
      append(node, SizeLimits.FIRST_RELEASE_FRAME_BYTES);
      append(node, 1);

      node.restart();
      assertThat(node.store.log().last()).isEqualTo(before);
      node.lead().save(put("b", 1));
      node.restart();
      assertThat(node.lead().stock()).isEqualTo(Map.of("a", 1L, "b", 1L));
      assertThat(node.damage).isEmpty();
    }
  }

  @Test
  void aRecordThatTheFirstReleaseMayHaveShippedIsKept(@TempDir Path home) {
    try (Rig node = new Rig(home).lead()) {
      node.restart();
      LogId last = append(node, SizeLimits.FIRST_RELEASE_FRAME_BYTES - 100);

      node.restart();
      assertThat(node.store.log().last()).isEqualTo(last);
    }
  }

  private static LogId append(Rig node, int payloadBytes) {
    LogId last = node.store.log().last();
    Edit edit = new Edit.Group(new byte[payloadBytes]);
    node.store
        .log()
        .append(
            LogRecord.of(
                last, last.epoch(), node.store.log().committed().position(), edit, List.of()));
    node.store.log().sync(() -> {});
    node.loop.settle();
    return node.store.log().last();
  }

  /** A megabyte of brands, which are stored, indexed whole, and indexed word by word. */
  private static String keywordHeavy(int id, SplittableRandom random) {
    String tags =
        IntStream.range(0, 250)
            .mapToObj(
                _ ->
                    IntStream.range(1, 4032)
                        .map(i -> i % 63 == 0 ? ' ' : random.nextInt('a', 'z' + 1))
                        .collect(
                            StringBuilder::new,
                            StringBuilder::appendCodePoint,
                            StringBuilder::append))
            .collect(Collectors.joining("\",\"", "\"", "\""));
    return "{\"put\":{\"id\":\"h%d\",\"title\":\"old\",\"brand\":[%s]}}\n".formatted(id, tags);
  }
}
