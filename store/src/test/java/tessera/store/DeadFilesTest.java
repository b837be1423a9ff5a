package tessera.store;

import static org.assertj.core.api.Assertions.assertThat;
import static tessera.store.Rig.puts;

import java.nio.file.Path;
import java.time.Duration;
import java.util.HexFormat;
import java.util.Random;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import tessera.store.config.Limits;
import tessera.store.config.Tuning;
import tessera.store.env.Loop.Lane;
import tessera.store.id.LogPosition;
import tessera.store.read.Snapshot;

/** What the newest state does not need stays within its limits. */
class DeadFilesTest {
  @Test
  void aPinThatKeepsTooManyFilesOpenIsCut(@TempDir Path home) {
    try (Rig rig = new Rig(home)) {
      rig.quota.mostOpenFiles = 40;
      rig.restart();
      rig.lead().save(puts(0, 100, 0));
      try (Snapshot pinned = rig.store.snapshots().newest()) {
        for (int stock = 1; stock < 200; stock++) {
          rig.save(puts(0, 100, stock));
          rig.loop.pass(Duration.ofMillis(100));
          assertThat(rig.files("")).hasSizeLessThan(60);
        }
        assertThat(pinned.isRevoked()).isTrue();
      }
    }
  }

  @Test
  void whatWaitsForACheckpointCountsAsPinnedAndTowardsTheLimit(@TempDir Path home) {
    long limitBytes = 1 << 20;
    Duration hour = Duration.ofHours(1);
    try (Rig rig = new Rig(home)) {
      rig.tuning = new Tuning(Duration.ofMillis(25), 32 << 10, 16 << 10, 4, 64 << 20);
      rig.restart();
      rig.lead(new Limits(hour, hour, hour, limitBytes, 1), false);
      for (int i = 0; i < 300; i++) {
        rig.save(puts(i % 8 * 100, 100, i));
        rig.writer.reclaim(LogPosition.START);
        rig.loop.settle();
        assertThat(rig.store.stats().pinnedBytes()).isLessThanOrEqualTo(limitBytes);
      }

      rig.loop.holdUp(Lane.MAINTENANCE);
      rig.writer.reclaim(rig.store.log().committed().position());
      rig.loop.settle();
      assertThat(rig.store.stats().pinnedBytes()).isGreaterThan(limitBytes / 2);
      rig.loop.letGo(Lane.MAINTENANCE);
      rig.rest();
      assertThat(rig.store.stats().pinnedBytes()).isZero();
    }
  }

  @Test
  void theImagesOfBackupsThatHaveEndedDoNotStayWithTheirSnapshots(@TempDir Path home) {
    try (Rig rig = new Rig(home)) {
      rig.lead();
      for (int stock = 0; stock < 10; stock++) {
        rig.save(puts(0, 10, stock));
        rig.store.images().backUp(made -> made.orElseThrow().release());
        rig.loop.settle();
      }
      rig.loop.pass(Duration.ofSeconds(2));
      assertThat(rig.files("image")).hasSizeLessThan(2);
    }
  }

  @Test
  void aLargeCheckpointDoesNotKeepFilesFarPastTheLimitOnPinnedBytes(@TempDir Path home) {
    long limitBytes = 256 << 10;
    Limits usual = Limits.DEFAULT;
    try (Rig rig = new Rig(home)) {
      rig.lead(
          new Limits(usual.maxLag(), usual.pinLease(), usual.maxPinAge(), limitBytes, 1), false);
      rig.save(puts(1_000, 4_000, 0));
      Random random = new Random(1);
      StringBuilder patches = new StringBuilder();
      for (int n = 1_000; n < 5_000; n++) {
        patches.append(
            "{\"patch\":{\"id\":\"k%d\",\"note\":\"%s\"}}\n"
                .formatted(n, HexFormat.of().toHexDigits(random.nextLong()).repeat(2)));
      }
      rig.save(patches.toString());
      rig.rest();
      long restingBytes = rig.store.stats().diskBytes();
      assertThat(rig.path.resolve(rig.files("checkpoint").getLast()).toFile().length())
          .isGreaterThan(limitBytes / 2);

      for (int stock = 1; stock < 100; stock++) {
        rig.save(puts(0, 200, stock));
        rig.writer.reclaim(rig.store.log().committed().position());
        assertThat(rig.store.stats().diskBytes() - restingBytes).isLessThan(2 * limitBytes);
      }
    }
  }
}
