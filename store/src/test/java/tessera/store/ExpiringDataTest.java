package tessera.store;

import static java.util.stream.Collectors.joining;
import static org.assertj.core.api.Assertions.assertThat;
import static tessera.store.Rig.put;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.HexFormat;
import java.util.Random;
import java.util.function.IntFunction;
import java.util.function.Supplier;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import tessera.index.Refusal;
import tessera.store.write.WriteOutcome;
import tessera.store.write.WriteOutcome.Refused;
import tessera.store.write.WriteOutcome.Saved;

/** A disk that is full of keys or of absent listings is freed by time or by the version floor. */
class ExpiringDataTest {
  private static final int DISK_BYTES = 400 << 10;
  private static final String PUT = "{'put':{'id':'k%d','stock':1},'version':%d}\n";

  /** Only these can take absent listings past their share of the disk. */
  private static final String RESTORED_DELETE =
      "{'restore':{'id':'%s'},'versions':{'deleted':true,'whole':%d}}";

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

  @ParameterizedTest
  @ValueSource(
      strings = {
        "{'delete':{'id':'%s%.200s'},'version':3}",
        "{'patch':{'id':'%s','details':'%s'},'version':3}",
        "{'put':{'id':'%1$s'}}\n{'patch':{'id':'%1$s','details':'%2$s'},'version':3}\n{'delete':{'id':'%1$s'}}",
        "{'restore':{'id':'%s','details':'%s'},'versions':{'deleted':true,'fields':{'details':3}}}"
      })
  void absentListingsMayFillTheDiskAndTheFloorAloneFreesIt(String absent) {
    fill(n -> write(lines(4, i -> absent.formatted("k" + (4 * n + i), noise(1000))), null));
    fill(_ -> write(lines(4, _ -> RESTORED_DELETE.formatted(noise(100), 3)), null));
    assertThat(rig.store.stats().shortOfDisk()).isTrue();
    assertThat(rig.store.stats().diskBytes()).isGreaterThan(DISK_BYTES / 2);

    rig.raiseFloor(4);
    rig.rest();

    assertThat(rig.store.stats().diskBytes()).isLessThan(DISK_BYTES / 4);
    assertThat(((Refused) write(PUT.formatted(0, 2), null)).code())
        .isEqualTo(Refusal.Code.PRECONDITION_FAILED);
    assertThat(write(PUT.formatted(0, 4), null)).isInstanceOf(Saved.class);
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "{'delete':{'id':'%s%.200s'},'version':3}",
        "{'patch':{'id':'%s','details':'%s'},'version':3}",
        "{'put':{'id':'%1$s%2$.200s'},'version':2}\n{'delete':{'id':'%1$s%2$.200s'}}",
        "{'put':{'id':'%s%.200s','stock':5}}\n{'delete_where':{'stock':5},'version':3}"
      })
  void absentListingsStopAtTheirShareOfTheDiskUntilTheFloorRises(String absent) {
    rig.save(json(PUT.formatted(-1, 1) + "{'delete':{'id':'k-2'},'version':3}"));
    IntFunction<WriteOutcome> batch =
        n -> write(lines(4, i -> absent.formatted("k" + (4 * n + i), noise(1000))), null);

    int saved = fill(batch);

    assertThat(((Refused) batch.apply(saved)).detail()).contains("--version-floor");
    assertThat(rig.store.stats().versionBytes()).isBetween(DISK_BYTES / 4L, DISK_BYTES * 3 / 5L);
    assertThat(((Saved) write(PUT.formatted(-2, 2) + PUT.formatted(-3, 2), null)).stale())
        .containsExactly("k-2");
    rig.save(json("{'delete':{'id':'k-2'},'version':9}\n{'delete':{'id':'k-1'},'forget':true}"));

    rig.raiseFloor(4);
    rig.rest();
    rig.save(json("{'delete':{'id':'another'},'version':4}"));
  }

  @Test
  void aDiskThatIsFilledAndEmptiedByTurnsDoesNotFillWithDeletes() {
    Deque<String> ids = new ArrayDeque<>();
    IntFunction<WriteOutcome> puts =
        _ -> {
          String id = noise(100);
          var outcome = write("{'put':{'id':'%s','details':'%s'}}".formatted(id, noise(300)), null);
          if (outcome instanceof Saved) {
            ids.add(id);
          }
          return outcome;
        };
    IntFunction<WriteOutcome> deletes =
        _ -> {
          var outcome = write("{'delete':{'id':'%s'},'version':3}".formatted(ids.element()), null);
          if (outcome instanceof Saved) {
            ids.remove();
          }
          return outcome;
        };
    while (fill(puts) > 0) {
      fill(n -> ids.isEmpty() ? null : deletes.apply(n));
    }

    assertThat(((Refused) puts.apply(0)).detail())
        .as("on %s", rig.store.stats())
        .contains("--version-floor");
    assertThat(rig.store.stats().shortOfDisk()).isFalse();
  }

  @Test
  void linesThatRememberLittleKeepNoDeleteOut() {
    rig.save(json(lines(20, n -> PUT.formatted(n, 1) + patch("k" + n))));
    fill(n -> write(patch("early" + n), null));
    fill(n -> write("{'delete':{'id':'%s'},'version':3}".formatted(noise(100)), null));
    rig.quota.leaveFree(DISK_BYTES / 3);
    rig.rest();
    rig.save(json("{'delete':{'id':'k19'},'version':4}\n" + Rig.patch("k19", 1)));

    rig.quota.leaveFree(16 << 10);
    rig.rest();

    rig.save(json(lines(30, n -> "{'delete':{'id':'k%d'},'version':5}".formatted(n))));
    assertThat(rig.stock()).isEmpty();
  }

  @Test
  void putsThatAFilterKeepsOutKeepNoDeleteOut() {
    rig.save(json(lines(40, _ -> "{'put':{'id':'%s','stock':1}}".formatted(noise(60)))));
    rig.save(json("{'delete_where':{'stock':5},'version':9}"));
    rig.save(json(lines(400, n -> "{'delete':{'id':'k%d'},'version':1}".formatted(n))));
    IntFunction<String> late =
        n -> "{'put':{'id':'k%d','stock':5,'details':'%s'},'version':2}".formatted(n, noise(500));

    int held = fill(n -> write(late.apply(n), null));

    assertThat(held).isBetween(100, 399);
    rig.save(json("{'delete_where':{'stock':1},'version':3}"));
    assertThat(rig.stock()).isEmpty();
  }

  @Test
  void theVersionsOfListingsThatExistTakeNoneOfThatShare() {
    fill(
        n ->
            write(
                PUT.formatted(n, 1)
                    + "{'patch':{'%s':null,'id':'k%d'},'version':2}".formatted(noise(500), n),
                null));
    assertThat(rig.store.stats().versionBytes()).isGreaterThan(DISK_BYTES / 2);

    rig.save(json(lines(10, n -> "{'delete':{'id':'k%d'},'version':3}".formatted(n))));
  }

  @Test
  void settledKeysThatNoMergeHasRoomForKeepNoDeleteOut() {
    IntFunction<String> put = n -> "{'put':{'id':'k%d','details':'%s'}}".formatted(n, noise(1000));
    // With no rest, old snapshots hold the room that merges would get back.
    for (int n = 0; write(put.apply(n), null) instanceof Saved; n++) {
      rig.logMerges();
    }
    assertThat(write("{'delete':{'id':'k0'}}", null)).isInstanceOf(Saved.class);

    for (int n = 0; n < 100; n++) {
      rig.writer.settle("key" + n, _ -> {});
      rig.loop.pass(Duration.ofMillis(10));
      rig.logMerges();
    }

    assertThat(write("{'delete':{'id':'k1'}}", null)).isInstanceOf(Saved.class);
  }

  @Test
  void aFloorThatForgetsHalfOfEveryPartFreesAFullDiskToo() {
    fill(_ -> write(lines(10, i -> RESTORED_DELETE.formatted(noise(50), i)), null));
    assertThat(rig.store.stats().shortOfDisk()).isTrue();

    rig.raiseFloor(5);
    rig.rest();
    rig.rest();

    assertThat(write(put("a", 1), null)).isInstanceOf(Saved.class);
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
  void aDeleteWithoutAVersionLeavesVersionsAndValuesOnADiskFullOfAbsentListings() {
    rig.save(json("{'put':{'id':'a'},'version':1}\n" + patch("a").replace("3}", "100}")));
    rig.save(json("{'patch':{'id':'a','stock':7},'version':50}"));
    fill(n -> write(patch("k" + n), null));

    rig.save(Rig.delete("a"));
    rig.quota.leaveFree(DISK_BYTES);
    rig.rest();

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

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void deletesWithoutAVersionKeepTheirValuesAndLeaveRoomForWhatFreesThem(boolean byFloor) {
    int listings = fillWithPatchedListings();
    int deleted = fill(n -> n < listings / 2 ? write(Rig.delete("k" + n), null) : null);
    assertThat(deleted).isEqualTo(listings / 2);

    if (byFloor) {
      rig.raiseFloor(4);
    }
    String rest =
        byFloor ? "{'delete_where':{'stock':1}}" : "{'delete_where':{'stock':1},'version':4}";
    assertThat(write(rest, null)).isInstanceOf(Saved.class);
    rig.rest();

    long heldBytes = byFloor ? 0 : deleted * 2000L;
    assertThat(rig.store.stats().diskBytes()).isBetween(heldBytes, heldBytes + DISK_BYTES / 8);
    assertThat(write(PUT.formatted(0, 2), null))
        .isInstanceOf(byFloor ? Refused.class : Saved.class);
    assertThat(write(PUT.formatted(1, 5), null)).isInstanceOf(Saved.class);
  }

  @ParameterizedTest
  @ValueSource(ints = {60, 150, 300, 450, 600, 1000})
  void deletesThatKeepValuesOfAnySizeLeaveRoomForTheFloor(int valueBytes) {
    int listings =
        fill(
            n ->
                write(
                    PUT.formatted(n, 1)
                        + "{'patch':{'id':'k%d','details':'%s'},'version':3}"
                            .formatted(n, noise(valueBytes)),
                    null));
    int deleted = fill(n -> n < listings ? write(Rig.delete("k" + n), null) : null);

    rig.raiseFloor(4);
    rig.rest();
    fill(n -> deleted + n < listings ? write(Rig.delete("k" + (deleted + n)), null) : null);

    assertThat(rig.stock()).isEmpty();
    assertThat(rig.store.stats().diskBytes()).isLessThan(DISK_BYTES / 4);
  }

  @Test
  void aStandbyThatHasSpentBallastTakesWhatTheFloorFrees(@TempDir Path other) throws IOException {
    try (Rig standby = new Rig(other.resolve("standby"))) {
      rig.save(json(lines(100, _ -> "{'delete':{'id':'%s'},'version':1}".formatted(noise(50)))));
      rig.rest();
      standby.copy(rig);
      standby.follow(rig);
      standby.quota.leaveFree(0);
      standby.loop.pass(Duration.ofSeconds(2));
      Path ballast = standby.path.resolve("ballast");
      for (long whole = Files.size(ballast); Files.size(ballast) == whole; standby.follow(rig)) {
        rig.raiseFloor(0);
      }
      assertThat(standby.store.stats().shortOfDisk()).isTrue();

      rig.raiseFloor(2);
      rig.loop.pass(Duration.ofSeconds(3));
      standby.follow(rig);

      assertThat(standby.store.stats().versionBytes()).isZero();
    }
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
    var outcome = rig.submit(json(lines), key);
    rig.loop.pass(Rig.SMALL.flushInterval());
    if (!outcome.isDone() && lines.contains("delete")) {
      // A delete waits a second for room.
      rig.loop.pass(Duration.ofMillis(1_200));
    }
    assertThat(outcome).isDone();
    return outcome.join();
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
