package tessera.sim.scenario;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.time.Duration.ofMillis;
import static java.time.Duration.ofSeconds;
import static java.util.stream.Collectors.joining;
import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.List;
import java.util.SplittableRandom;
import java.util.function.IntFunction;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.Arguments;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.MethodSource;
import tessera.index.Refusal.Code;
import tessera.sim.cluster.Layout;
import tessera.sim.cluster.Machine;
import tessera.sim.world.Tear;
import tessera.store.config.Tuning;
import tessera.store.write.WriteOutcome.Saved;

/** A node learns of a quota only when some write meets it, and the cluster must get out then. */
class QuotaTest extends Scenario {
  /** The margin is 64 KiB, and every quota here is less than a log file or two. */
  private static final Tuning TUNING = new Tuning(ofMillis(10), 512 << 10, 16 << 10, 4, 1 << 20);

  private static final int DELETED_AT_ONCE = 50;

  private final SplittableRandom random = new SplittableRandom(1);
  private final List<Integer> acknowledged = new ArrayList<>();

  enum First {
    PRIMARY,
    STANDBYS,
    ALL
  }

  @ParameterizedTest
  @MethodSource("quotas")
  void aSmallCatalogueIsRewrittenForEver(First first, int kibibytes) {
    startUnder(first, kibibytes);

    for (int batch = 0; batch < 300; batch++) {
      saveInTheEnd(10, this::put);
    }
  }

  /** The write that meets the quota is a record or a merge's file, of any size. */
  @ParameterizedTest
  @MethodSource("quotasAndBatches")
  void deletesMakeRoom(First first, int kibibytes, int lines, boolean restarted) {
    startUnder(first, kibibytes);
    int listings = fill(lines);
    if (restarted) {
      cluster.await("all that is logged is committed or dropped", this::isSettled);
      cluster.machines().forEach(Machine::restart);
    }

    assertDeletesMakeRoom(listings);
  }

  @ParameterizedTest
  @MethodSource("quotasAndSizes")
  void aRestartInTheMidstLosesNothing(First first, int kibibytes, int lines) {
    startUnder(first, kibibytes);
    int listings = fill(lines);
    cluster.machines().forEach(Machine::restart);

    assertGoesOnWithAll(listings);
  }

  @ParameterizedTest
  @CsvSource({"true, 10", "true, 400", "true, 2000", "false, 10", "false, 400", "false, 2000"})
  void soDoesOneOfThePrimaryOrOfItsStandbys(boolean ofPrimary, int lines) {
    startUnder(First.STANDBYS, 400);
    int listings = fill(lines);
    (ofPrimary ? List.of(p) : List.of(s1, s2)).forEach(Machine::restart);

    assertGoesOnWithAll(listings);
  }

  @Test
  void aLargeBatchThatWasAcknowledgedIsNotDroppedFromItsLastCopy() {
    start(Layout.of(3).with(TUNING));
    drop(logTo(s2));
    assertThat(saves(100, this::put)).isTrue();

    cluster.machines().forEach(machine -> machine.cutPower(Tear.NOTHING_KEPT));
    s1.wipe();

    assertRecoversWith("k0");
  }

  private void assertGoesOnWithAll(int listings) {
    saveInTheEnd(1, _ -> "{\"delete\":{\"id\":\"none\"}}");

    assertThat(acknowledged).allMatch(id -> cluster.holds(cluster.primary(), "k" + id));
    assertDeletesMakeRoom(listings);
  }

  /** Patches that are made in place are written once more, by the next checkpoint. */
  @ParameterizedTest
  @MethodSource("quotas")
  void patchesLeaveRoomForTheirCheckpoint(First first, int kibibytes) {
    startUnder(first, kibibytes);
    int listings = kibibytes;
    for (int next = 0; next < listings; next += 50) {
      int from = next;
      saveInTheEnd(50, i -> put(from + i));
    }
    for (int next = 0, refusals = 0; refusals < 3 && next < 20 * listings; next += 50) {
      int from = next;
      refusals += saves(50, i -> put((from + i) % listings)) ? 0 : 1;
    }
    cluster.runFor(ofSeconds(60));

    assertDeletesMakeRoom(listings);
  }

  @Test
  void aFileThatIsIndexedAheadAndFitsNoStandbyIsGivenUp() {
    start(Layout.of(3).with(TUNING.withBulkStepListings(8)));
    for (int next = 0; next < 1000; next += 100) {
      int from = next;
      saveInTheEnd(100, i -> put(from + i));
    }
    cluster.runFor(ofSeconds(30));
    cluster.standbys().forEach(standby -> standby.disk().setQuota(100 << 10));

    String rename = "{\"patch_where\":{\"id\":{\"exists\":true}},\"set\":{\"title\":\"renamed\"}}";
    byte[] body = rename.getBytes(UTF_8);

    assertThat(refusalOf(cluster.await(p.call(node -> node.write(body, null)))))
        .isEqualTo(Code.UNAVAILABLE);
    saveInTheEnd(1, _ -> "{\"delete_where\":{\"id\":{\"exists\":true}}}");
    saveInTheEnd(10, this::put);
  }

  @Test
  void aBatchThatWasTooLargeForTheQuotaIsTakenOnceThatIsRaised() {
    startUnder(First.ALL, 250);
    for (int second = 0; second < 100; second++) {
      assertThat(saves(1000, this::put)).isFalse();
      cluster.runFor(ofSeconds(1));
    }
    saveInTheEnd(10, this::put);

    cluster.machines().forEach(machine -> machine.disk().setQuota(8 << 20));

    saveInTheEnd(1000, this::put);
  }

  static Stream<Arguments> quotas() {
    return Stream.of(First.values())
        .flatMap(first -> IntStream.of(250, 400, 700).mapToObj(size -> Arguments.of(first, size)));
  }

  static Stream<Arguments> quotasAndSizes() {
    return quotas()
        .map(Arguments::get)
        .flatMap(
            quota ->
                IntStream.of(10, 100, 400, 2000)
                    .mapToObj(lines -> Arguments.of(quota[0], quota[1], lines)));
  }

  static Stream<Arguments> quotasAndBatches() {
    return quotasAndSizes()
        .map(Arguments::get)
        .flatMap(
            each ->
                Stream.of(false, true)
                    .map(again -> Arguments.of(each[0], each[1], each[2], again)));
  }

  /** Sends batches until three have been refused, and returns how many listings it has sent. */
  private int fill(int lines) {
    int listings = 0;
    for (int refusals = 0; refusals < 3; listings += lines) {
      int from = listings;
      if (saves(lines, i -> put(from + i))) {
        IntStream.range(from, from + lines).forEach(acknowledged::add);
      } else {
        refusals++;
      }
    }
    return listings;
  }

  private void assertDeletesMakeRoom(int listings) {
    for (int next = 0; next < listings; next += DELETED_AT_ONCE) {
      int from = next;
      saveInTheEnd(DELETED_AT_ONCE, i -> "{\"delete\":{\"id\":\"k%d\"}}".formatted(from + i));
    }

    saveInTheEnd(10, this::put);
    assertThat(cluster.primary().store().stats().listings()).as("with the first").isEqualTo(11);
  }

  private void startUnder(First first, int kibibytes) {
    start(Layout.of(3).with(TUNING));
    for (Machine machine : cluster.machines()) {
      boolean binds = first == First.ALL || (machine == p) == (first == First.PRIMARY);
      machine.disk().setQuota((binds ? 1L : 4L) * (kibibytes << 10));
    }
  }

  private boolean isSettled() {
    return cluster.machines().stream()
        .allMatch(node -> node.store().log().last().equals(node.store().log().committed()));
  }

  private void saveInTheEnd(int lines, IntFunction<String> line) {
    for (int tries = 0; !saves(lines, line); tries++) {
      assertThat(tries)
          .as(
              () ->
                  "%.30s on %s"
                      .formatted(
                          line.apply(0),
                          cluster.machines().stream().map(node -> node.store().stats()).toList()))
          .isLessThan(90);
      cluster.runFor(ofSeconds(1));
    }
  }

  private boolean saves(int lines, IntFunction<String> line) {
    byte[] body = IntStream.range(0, lines).mapToObj(line).collect(joining("\n")).getBytes(UTF_8);
    cluster.runFor(ofMillis(50));
    return cluster.await(p.call(node -> node.write(body, null))) instanceof Saved;
  }

  private String put(int id) {
    return "{\"put\":{\"id\":\"k%d\",\"title\":\"kettle\",\"details\":\"%s\"}}"
        .formatted(id, random.longs(20).mapToObj(Long::toHexString).collect(joining()));
  }
}
