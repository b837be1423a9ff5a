package tessera.store;

import static java.util.stream.Collectors.joining;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static tessera.index.Refusal.Code.TOO_STALE;
import static tessera.index.Refusal.Code.UNAVAILABLE;
import static tessera.store.Rig.put;
import static tessera.store.Rig.puts;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.HexFormat;
import java.util.Map;
import java.util.OptionalLong;
import java.util.Random;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import tessera.store.config.Tuning;
import tessera.store.env.DiskFullException;
import tessera.store.id.Epoch;
import tessera.store.log.LogRecord;
import tessera.store.write.WriteOutcome;

class FullDiskTest {
  private Rig primary;
  private Rig replica;

  @BeforeEach
  void open(@TempDir Path directory) {
    primary = new Rig(directory.resolve("primary")).lead();
    replica = new Rig(directory.resolve("replica"));
  }

  @AfterEach
  void close() {
    primary.close();
    replica.close();
  }

  @Test
  void aWriteThatFindsNoRoomIsRefusedAndNeverAppears() {
    primary.save(put("a", 1));
    primary.quota.leaveFree(100);
    assertUnavailable(primary.write(put("b", 1), null));

    primary.restart();
    primary.lead();
    assertThat(primary.stock()).isEqualTo(Map.of("a", 1L));
    primary.quota.leaveFree(1 << 20);
    primary.loop.pass(Duration.ofSeconds(1));
    assertThat(primary.save(put("c", 1)).seq()).isEqualTo(2);
  }

  @Test
  void aFullPrimaryStillReclaimsAndSoRecovers() {
    rewrite(40);
    primary.quota.leaveFree(0);
    primary.loop.pass(Duration.ofSeconds(1));
    assertUnavailable(primary.write(put("a", 1), null));

    primary.rest();
    primary.save(put("a", 1));
    assertThat(primary.stock()).hasSize(401);
  }

  @Test
  void aFullReplicaDropsItsOwnSnapshotsAndGoesOn() {
    rewrite(40);
    replica.follow(primary);
    replica.quota.leaveFree(0);
    primary.save(put("a", 1));
    LogRecord next = primary.store.log().read(replica.store.log().last().position().next());
    int refusals = 0;
    while (refusals < 20 && !tryToAppend(next)) {
      refusals++;
      replica.loop.pass(Duration.ofMillis(250));
    }
    replica.follow(primary);

    assertThat(refusals).isBetween(1, 8);
    assertThat(replica.stock()).isEqualTo(primary.stock());
    Rig.assertRefused(TOO_STALE, () -> replica.stockAt(1));
    assertThat(replica.stockAt(35)).isEqualTo(primary.stockAt(35));
  }

  @Test
  void aLogFileBegunWithoutRoomTellsATornRecordFromDamage(@TempDir Path directory)
      throws IOException {
    try (Rig full = new Rig(directory)) {
      full.follow(primary);
      full.restart();
      primary.save(put("a", 1));
      primary.save(put("b", 1));
      LogRecord kept = primary.store.log().read(full.store.log().last().position().next());
      LogRecord torn = primary.store.log().read(kept.id().position().next());
      full.quota.leaveFree(0);
      assertThatThrownBy(() -> full.store.log().append(kept)).isInstanceOf(DiskFullException.class);
      full.quota.leaveFree(1 << 20);
      full.store.log().append(kept);
      full.quota.leaveFree(20);
      assertThatThrownBy(() -> full.store.log().append(torn)).isInstanceOf(DiskFullException.class);
      Path newest = directory.resolve(full.files("log-").stream().sorted().toList().getLast());
      byte[] synced = Files.readAllBytes(newest);
      full.store.log().sync(() -> {});
      full.loop.settle();

      full.store.close();
      // As a power cut does, which loses the header that was written after the sync.
      Files.write(newest, synced);
      full.open();

      assertThat(full.store.recovery().isDamaged()).isFalse();
      assertThat(full.store.log().last()).isEqualTo(kept.id());
    }
  }

  @Test
  void aStoreOpensThoughTheSecondCopyOfAFenceHasNoRoom() {
    replica.quota.leaveFree(0);
    assertThatThrownBy(() -> replica.store.identity().fencePrimariesBefore(new Epoch(3)))
        .isInstanceOf(DiskFullException.class);

    replica.restart();

    assertThat(replica.store.identity().oldestPrimary()).isEqualTo(new Epoch(3));
  }

  @Test
  void aSmallDiskHasSmallLogFiles(@TempDir Path directory) throws IOException {
    rewrite(40);
    long diskBytes = 4 * primary.store.stats().diskBytes();
    try (Rig small = new Rig(directory)) {
      small.tuning = new Tuning(Duration.ofMillis(25), (int) diskBytes, 16 << 10, 4, 32 << 10);
      small.restart();
      small.quota.leaveFree(diskBytes);
      small.loop.pass(Duration.ofSeconds(1));
      small.follow(primary);
      assertThat(small.stock()).isEqualTo(primary.stock());
    }
    try (var files = Files.list(directory)) {
      assertThat(files.filter(file -> file.getFileName().toString().startsWith("log-")))
          .isNotEmpty()
          .allSatisfy(file -> assertThat(writtenBytes(file)).isLessThan(diskBytes / 16));
    }
  }

  private static long writtenBytes(Path file) throws IOException {
    byte[] bytes = Files.readAllBytes(file);
    int end = bytes.length;
    while (end > 0 && bytes[end - 1] == 0) {
      end--;
    }
    return end;
  }

  @Test
  void aQuotaIsLearntWhenItIsMetAndForgottenWhenItIsRaised() {
    primary.quota.hideLimit();
    primary.quota.leaveFree(400 << 10);
    int underEstimate = fillFrom(0);
    StoreStats first = primary.store.stats();
    assertThat(first.shortOfDisk()).isTrue();
    // A quota is learnt only to within the write that met it. The first probe finds just the rest.
    long writeBytes = 32 << 10;
    for (int tick = 0; tick < 240; tick++) {
      primary.loop.pass(Duration.ofMillis(250));
      assertThat(primary.store.stats().freeBytes()).isLessThan(first.freeBytes() + writeBytes);
    }
    assertThat(primary.store.stats().freeBytes()).isGreaterThanOrEqualTo(first.freeBytes());
    int listings = fillFrom(underEstimate);
    assertThat(primary.store.stats().diskBytes()).isLessThan(first.diskBytes() + writeBytes);
    // The probes of these minutes must find that the quota is still there.
    for (int minute = 0; minute < 3; minute++) {
      assertThat(primary.store.stats().freeBytes()).isLessThan(200 << 10);
      assertThat(primary.store.stats().shortOfDisk()).isTrue();
      primary.loop.pass(Duration.ofMinutes(1));
    }
    primary.save(Rig.delete("k1"));

    primary.quota.leaveFree(10 << 20);
    primary.loop.pass(Duration.ofMinutes(1));
    primary.save(puts(listings, 100, 1));
    assertThat(primary.stock()).hasSize(listings + 99);
  }

  @Test
  void deletingAFewLargeListingsFreesTheirRoom() {
    Random random = new Random(1);
    StringBuilder large = new StringBuilder();
    StringBuilder deletes = new StringBuilder();
    for (int i = 0; i < 10; i++) {
      byte[] picture = new byte[50_000];
      random.nextBytes(picture);
      large.append(
          "{\"put\":{\"id\":\"p%d\",\"picture\":\"%s\"}}\n"
              .formatted(i, HexFormat.of().formatHex(picture)));
      deletes.append(Rig.delete("p" + i));
      primary.save(puts(100 * i, 100, 1) + large);
      large.setLength(0);
    }
    primary.rest();
    long fullBytes = primary.store.stats().diskBytes();

    primary.save(deletes.toString());
    primary.rest();

    assertThat(primary.store.stats().diskBytes()).isLessThan(fullBytes / 2);
  }

  @Test
  void deletingLargeListingsTakesNoEffort() {
    String large =
        "{\"put\":{\"id\":\"k%d\",\"stock\":1,\"picture\":\"" + "x".repeat(130 << 10) + "\"}}\n";
    primary.save(IntStream.rangeClosed(0, 30).mapToObj(large::formatted).collect(joining()));
    // These leave the batch the effort of 24 changes of a large listing.
    String patches = Rig.patch("k0", 1).repeat(1000);
    String deletes =
        IntStream.rangeClosed(1, 30).mapToObj(i -> Rig.delete("k" + i)).collect(joining());

    assertThat(primary.write(patches + deletes, null)).isInstanceOf(WriteOutcome.Saved.class);
    assertThat(primary.stock()).containsOnlyKeys("k0");
  }

  /**
   * Patches that are made in place need their room in the log, and again in each checkpoint. At
   * three times their size, 200 of these fit, and must be taken.
   */
  @ParameterizedTest
  @CsvSource({"1, 600, 0", "1, 300, 0", "1, 120, 120", "12, 50, 200", "60, 10, 200"})
  void patchesLeaveRoomForTheirCheckpointAndSoForDeletes(int batches, int lines, int fitting) {
    Random random = new Random(1);
    for (int first = 0; first < 600; first += 100) {
      primary.save(puts(first, 100, 1));
    }
    primary.rest();
    primary.quota.leaveFree(800 << 10);
    primary.rest();

    int patched = 0;
    for (int batch = 0; batch < batches; batch++) {
      String patches =
          IntStream.range(batch * lines, (batch + 1) * lines)
              .mapToObj(n -> withNoise("patch", "k" + n, random))
              .collect(joining());
      patched += savesIfThereIsRoom(patches) ? lines : 0;
    }
    int added = 0;
    for (int n = 0; n < 10; n++) {
      String puts =
          IntStream.range(100 * n, 100 * (n + 1))
              .mapToObj(id -> withNoise("put", "p" + id, random))
              .collect(joining());
      added += savesIfThereIsRoom(puts) ? 100 : 0;
    }
    primary.rest();
    assertThat(patched).isGreaterThanOrEqualTo(fitting);
    assertThat(patched + added).as("lines saved, of which some found no room").isBetween(200, 999);
    assertThat(primary.store.stats().listings()).isEqualTo(600 + added);

    assertThat(primary.write("{\"delete_where\":{\"id\":{\"exists\":true}}}", null))
        .isInstanceOf(WriteOutcome.Saved.class);
    primary.rest();
    primary.save(put("a", 1));
    primary.save(withNoise("patch", "a", random));
    assertThat(primary.stock()).containsOnlyKeys("a");
  }

  /** A write that met the end of the disk would leave its first part there. */
  @ParameterizedTest
  @CsvSource({"true, false", "true, true", "false, false", "false, true"})
  void aRecordThatIsLargerThanTheRoomIsNotBegun(boolean isPut, boolean onStandbys) {
    Random random = new Random(1);
    primary.save(put("a", 1));
    primary.rest();
    if (onStandbys) {
      primary.writer.fitRoomTo(OptionalLong.of(primary.store.stats().diskBytes() + (200 << 10)));
    } else {
      primary.quota.leaveFree(200 << 10);
    }
    primary.loop.pass(Duration.ofSeconds(1));
    String large =
        IntStream.range(0, isPut ? 500 : 8_000)
            .mapToObj(
                n ->
                    isPut
                        ? withNoise("put", "p" + n, random)
                        : "{\"delete\":{\"id\":\"%x%x%x\"},\"version\":1}\n"
                            .formatted(random.nextLong(), random.nextLong(), random.nextLong()))
            .collect(joining());

    assertUnavailable(primary.write(large, null));

    primary.save(put("b", 1));
    assertThat(primary.stock()).containsOnlyKeys("a", "b");
  }

  private static String withNoise(String verb, String id, Random random) {
    byte[] noise = new byte[500];
    random.nextBytes(noise);
    return "{\"%s\":{\"id\":\"%s\",\"details\":\"%s\"}}\n"
        .formatted(verb, id, HexFormat.of().formatHex(noise));
  }

  private boolean savesIfThereIsRoom(String lines) {
    WriteOutcome outcome = primary.write(lines, null);
    if (outcome instanceof WriteOutcome.Saved) {
      return true;
    }
    assertUnavailable(outcome);
    return false;
  }

  @Test
  void aDiskWithNoInodeIsShortUntilItHasOne() {
    primary.quota.hasInodes = false;
    for (int stock = 0; primary.write(puts(0, 100, stock), null) instanceof WriteOutcome.Saved; ) {
      assertThat(++stock).isLessThan(100);
    }
    primary.loop.pass(Duration.ofSeconds(30));
    assertThat(primary.store.stats().shortOfDisk()).isTrue();

    primary.quota.hasInodes = true;
    primary.loop.pass(Duration.ofSeconds(1));
    primary.save(put("a", 1));
  }

  /** The margin is 256 KiB, so these disks have between one margin and two. */
  @ParameterizedTest
  @CsvSource({"400, false", "400, true", "500, false", "500, true"})
  void aDiskThatIsNotShortHasRoomToMerge(int freeKibibytes, boolean hasKeys) {
    primary.tuning = new Tuning(Duration.ofMillis(25), 2 << 20, 16 << 10, 4, 32 << 10);
    primary.restart();
    primary.lead().rest();
    primary.quota.leaveFree(freeKibibytes << 10);
    primary.rest();

    for (int n = 0; n < 50; n++) {
      assertThat(primary.write(put("k" + n, 1), hasKeys ? "key" + n : null))
          .isInstanceOf(WriteOutcome.Saved.class);
      primary.logMerges();
    }

    assertThat(primary.store.stats().segments()).isLessThan(20);
    primary.save(Rig.delete("k0"));
  }

  @Test
  void mergesThatCannotStartKeepNoDeleteOut() {
    primary.tuning = new Tuning(Duration.ofMillis(25), 2 << 20, 16 << 10, 4, 32 << 10);
    primary.restart();
    primary.lead();
    Random random = new Random(1);
    primary.save(
        IntStream.range(0, 50).mapToObj(n -> withNoise("put", "k" + n, random)).collect(joining()));
    primary.rest();
    primary.quota.leaveFree(60 << 10);
    primary.rest();

    for (int n = 0; n < 50; n++) {
      assertThat(primary.write("{\"delete\":{\"id\":\"k%d\"},\"version\":1}".formatted(n), null))
          .isInstanceOf(WriteOutcome.Saved.class);
    }

    assertThat(primary.stock()).isEmpty();
  }

  @Test
  void aPromiseNeedsNoRoom() {
    replica.quota.leaveFree(0);
    replica.store.identity().promise(new Epoch(5));
    replica.restart();

    assertThat(replica.store.identity().promised()).isEqualTo(new Epoch(5));
  }

  /** Puts listings until five batches have been refused, and returns how many there are. */
  private int fillFrom(int first) {
    int listings = first;
    for (int refusals = 0; refusals < 5; ) {
      if (primary.write(puts(listings, 100, 1), null) instanceof WriteOutcome.Saved) {
        listings += 100;
        primary.logMerges();
      } else {
        refusals++;
        primary.rest();
      }
    }
    return listings;
  }

  private boolean tryToAppend(LogRecord record) {
    try {
      replica.store.log().append(record);
      return true;
    } catch (DiskFullException full) {
      return false;
    }
  }

  private void rewrite(int batches) {
    for (int i = 0; i < batches; i++) {
      primary.save(puts(i % 4 * 100, 100, i));
    }
  }

  private static void assertUnavailable(WriteOutcome outcome) {
    assertThat(outcome)
        .isInstanceOfSatisfying(
            WriteOutcome.Refused.class, it -> assertThat(it.code()).isEqualTo(UNAVAILABLE));
  }
}
