package tessera.store;

import static java.util.stream.Collectors.joining;
import static org.assertj.core.api.Assertions.assertThat;
import static tessera.store.Rig.put;

import java.nio.file.Path;
import java.time.Duration;
import java.util.HexFormat;
import java.util.List;
import java.util.Random;
import java.util.function.IntFunction;
import java.util.function.Supplier;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import tessera.index.Refusal;
import tessera.store.write.WriteOutcome;
import tessera.store.write.WriteOutcome.Refused;
import tessera.store.write.WriteOutcome.Saved;

/** Served time stands still on a short disk, and yet what only expires does not keep it so. */
class ExpiringDataTest {
  private static final int DISK_BYTES = 400 << 10;
  private static final String PUT = "{'put':{'id':'k%d','stock':1},'version':%d}\n";

  private final Random random = new Random(1);
  private Rig rig;

  @BeforeEach
  void lead(@TempDir Path directory) {
    rig = new Rig(directory.resolve("primary")).lead();
    rig.quota.leaveFree(DISK_BYTES);
    rig.rest();
  }

  @AfterEach
  void close() {
    rig.close();
  }

  @Test
  void patchesThatWaitForTheirPutsLeaveRoomForThose() {
    int batches = fill(n -> write(lines(4, i -> patch("k" + (4 * n + i))), null));

    assertThat(batches * 4 * 2000).isBetween(DISK_BYTES / 5, DISK_BYTES / 3);
    rig.save(json(lines(40, i -> "{'put':{'id':'k%d','stock':1},'version':1}".formatted(i))));
    rig.rest();
    assertThat(write(patch("another"), null)).isInstanceOf(Saved.class);
  }

  @Test
  void putsOfOtherListingsMakeNoRoomForPatchesThatWait() {
    String put = "{'put':{'id':'new%d'},'version':1}\n";

    int batches = fill(n -> write(put.formatted(n) + patch("k" + n), null));

    assertThat(batches * 2000).isBetween(DISK_BYTES / 5, DISK_BYTES / 3);
    assertThat(write(put.formatted(batches), null)).isInstanceOf(Saved.class);
  }

  @Test
  void deletesWithoutAVersionDoNotFillADiskThatIsNeverShortOfListings() {
    int deleted = fillWithPlainDeletes();

    assertThat(deleted * 2000).isBetween(DISK_BYTES / 3, DISK_BYTES * 6 / 10);
    assertThat(rig.store.stats().shortOfDisk()).isFalse();
    assertThat(write("{'delete':{'id':'k%d'},'version':4}".formatted(deleted), null))
        .isInstanceOf(Saved.class);
  }

  @Test
  void whatIsHeldForOneIdFitsAListingWithItsNames() {
    rig.quota.leaveFree(100 << 20);
    rig.rest();
    Supplier<String> longNames =
        () ->
            IntStream.range(0, 10)
                .mapToObj(_ -> "'%s':'%s'".formatted(noise(20_000), noise(20_000)))
                .collect(joining(",", "{'patch':{'id':'a',", "},'version':3}"));

    assertThat(write(longNames.get(), null)).isInstanceOf(Saved.class);
    assertThat(write(longNames.get(), null))
        .isInstanceOfSatisfying(
            Refused.class, it -> assertThat(it.toString()).contains("TOO_LARGE"));
  }

  @Test
  void aLatePutIsNotRefusedForAPatchInItsBatchWhileItsDeleteAges() {
    rig.save(json("{'delete':{'id':'a'},'version':5}"));
    fill(n -> write(patch("k" + n), null));

    WriteOutcome late = write(patch("early") + "\n{'put':{'id':'a'},'version':2}", null);

    assertThat(late).isInstanceOf(Saved.class);
    assertThat(((Saved) late).stale()).containsExactly("a");
  }

  @Test
  void norForADeleteInItsBatch() {
    rig.save(json("{'delete':{'id':'a'},'version':5}"));
    String refused = Rig.delete("k" + fillWithPlainDeletes());

    WriteOutcome late = write(refused + "{'put':{'id':'a'},'version':2}", null);

    assertThat(late).isInstanceOf(Saved.class);
    assertThat(((Saved) late).stale()).containsExactly("a");
  }

  @Test
  void aPatchWhosePutFollowsInItsBatchNeedsNoRoomToWait() {
    fill(n -> write(patch("k" + n), null));

    rig.save(json("{'patch':{'id':'a','stock':7},'version':2}\n{'put':{'id':'a'},'version':1}"));

    assertThat(rig.stock()).containsEntry("a", 7L);
  }

  /** A feed that repeated the batch would keep its late puts back until their deletes expired. */
  @Test
  void noBatchIsToldToWaitForRoomWhileDeletesAge() {
    String delete = Rig.delete("k" + fillWithPlainDeletes());
    assertThat(rig.store.stats().shortOfDisk()).isFalse();

    for (String line : List.of(patch("early"), delete)) {
      assertThat(write(put("new", 1) + line, noise(8)))
          .isInstanceOfSatisfying(
              Refused.class,
              it -> {
                assertThat(it.code()).isEqualTo(Refusal.Code.TOO_LARGE);
                assertThat(it.detail()).startsWith("line 2: ");
                assertThat(it.remembered()).isTrue();
              });
    }
    rig.save(put("new", 1));
  }

  @Test
  void aDeleteWithoutAVersionLeavesVersionsAndValuesWhenAbsentListingsHaveTheirShare() {
    rig.save(json("{'put':{'id':'a'},'version':1}\n" + patch("a").replace("3}", "100}")));
    rig.save(json("{'patch':{'id':'a','stock':7},'version':50}"));
    fill(n -> write(patch("k" + n), null));

    rig.save(Rig.delete("a"));

    assertThat(((Saved) write("{'put':{'id':'a','stock':2},'version':2}", null)).stale()).isEmpty();
    assertThat(rig.stock()).containsEntry("a", 7L);
    assertThat(((Saved) write("{'patch':{'id':'a','price':20},'version':3}", null)).stale())
        .isEmpty();
  }

  @Test
  void deletingListingsThatPatchesMadeLargeFreesTheirRoom() {
    int listings = fillWithPatchedListings();

    assertThat(write("{'delete_where':{'stock':1},'version':4}", null)).isInstanceOf(Saved.class);
    rig.rest();

    assertThat(rig.store.stats().diskBytes()).isLessThan(DISK_BYTES / 4);
    Saved late = (Saved) write(PUT.formatted(0, 2) + PUT.formatted(listings - 1, 5), null);
    assertThat(late.stale()).containsExactly("k0");
    assertThat(rig.stock()).containsOnlyKeys("k" + (listings - 1));
  }

  @Test
  void deletesWithoutAVersionKeepTheirValuesUntilTheyAreAskedForOne() {
    int listings = fillWithPatchedListings();

    int deleted = fill(n -> write(Rig.delete("k" + n), null));
    assertThat(deleted).isBetween(1, listings / 2);
    assertThat(write("{'delete_where':{'stock':1}}", null))
        .isInstanceOfSatisfying(
            Refused.class, it -> assertThat(it.toString()).contains("version above 3"));
    assertThat(write("{'delete_where':{'stock':1},'version':4}", null)).isInstanceOf(Saved.class);
    rig.rest();

    long heldBytes = deleted * 2000L;
    assertThat(rig.store.stats().diskBytes()).isBetween(heldBytes, heldBytes + DISK_BYTES / 8);
    assertThat(rig.store.stats().diskBytes()).isLessThan(DISK_BYTES / 2);
    String last = "k" + (listings - 1);
    Saved late = (Saved) write(PUT.formatted(0, 2) + PUT.formatted(listings - 1, 2), null);
    assertThat(late.stale()).containsExactly(last);
    assertThat(rig.stock()).containsOnlyKeys("k0");
  }

  @Test
  void keysLastTheirTimeOnAShortDiskAndThenGo() {
    String first = Rig.delete("a");
    WriteOutcome answer = write(first, "first");
    fill(n -> write(lines(20, _ -> "{'delete':{'id':'%s'}}".formatted(noise(50))), "key" + n));

    rig.loop.pass(Duration.ofMinutes(5));
    assertThat(write(first, "first")).isEqualTo(answer);
    assertThat(write(put("a", 1), null)).isNotInstanceOf(Saved.class);

    rig.loop.pass(Duration.ofMinutes(7));
    rig.rest();
    assertThat(write(put("a", 1), null)).isInstanceOf(Saved.class);
    rig.restart();
    assertThat(rig.lead().stock()).containsOnlyKeys("a");
  }

  @Test
  void aLowerLimitAndOneBatchFreeADiskOfRememberedDeletes() {
    fill(
        _ -> {
          rig.loop.pass(Duration.ofMillis(250));
          return write(
              lines(10, _ -> "{'delete':{'id':'%s'},'version':1}".formatted(noise(50))), null);
        });
    assertThat(rig.store.stats().shortOfDisk()).isTrue();

    rig.writer.reconfigure(
        new ConfigChange.SetLimits(null, null, null, null, Duration.ofSeconds(1)), _ -> {});
    rig.loop.settle();
    rig.save(Rig.delete("none"));
    rig.rest();

    assertThat(rig.store.stats().diskBytes()).isLessThan(DISK_BYTES / 2);
  }

  /** Returns the number of the listing whose delete was refused. */
  private int fillWithPlainDeletes() {
    return fill(
        n -> {
          String put = "{'put':{'id':'k%d'},'version':1}\n".formatted(n);
          WriteOutcome listed = write(put + patch("k" + n), null);
          return listed instanceof Saved ? write(Rig.delete("k" + n), null) : listed;
        });
  }

  private int fillWithPatchedListings() {
    int listings = fill(n -> write(PUT.formatted(n, 1) + patch("k" + n), null));
    assertThat(rig.store.stats().shortOfDisk()).isTrue();
    return listings;
  }

  /** Writes batches until rests do not help, and returns how many were saved. */
  private int fill(IntFunction<WriteOutcome> batch) {
    int saved = 0;
    for (int refusals = 0; refusals < 2; ) {
      assertThat(saved).as("batches saved on a small disk").isLessThan(10_000);
      if (batch.apply(saved) instanceof Saved) {
        saved++;
        refusals = 0;
        rig.logMerges();
      } else {
        refusals++;
        rig.rest();
      }
    }
    return saved;
  }

  private WriteOutcome write(String lines, String key) {
    return rig.write(json(lines), key);
  }

  private String patch(String id) {
    return "{'patch':{'id':'%s','details':'%s'},'version':3}".formatted(id, noise(1000));
  }

  private String noise(int length) {
    byte[] bytes = new byte[length];
    random.nextBytes(bytes);
    return HexFormat.of().formatHex(bytes);
  }

  private static String lines(int count, IntFunction<String> line) {
    return IntStream.range(0, count).mapToObj(line).collect(joining("\n"));
  }

  private static String json(String text) {
    return text.replace('\'', '"');
  }
}
