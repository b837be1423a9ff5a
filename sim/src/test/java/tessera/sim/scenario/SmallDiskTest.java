package tessera.sim.scenario;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.time.Duration.ofMillis;
import static java.time.Duration.ofSeconds;
import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.SplittableRandom;
import java.util.function.IntFunction;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import tessera.cluster.api.Caller;
import tessera.cluster.api.ClusterStatus;
import tessera.cluster.api.Service;
import tessera.cluster.group.Roster;
import tessera.index.Refusal.Code;
import tessera.sim.cluster.Layout;
import tessera.sim.cluster.Machine;
import tessera.store.config.Limits;
import tessera.store.config.Tuning;
import tessera.store.env.Loop.Lane;
import tessera.store.read.Snapshot;
import tessera.store.read.StorageReport;
import tessera.store.write.WriteOutcome;
import tessera.store.write.WriteOutcome.Saved;

/** A disk fills only with listings that are live, and deleting some makes room again. */
class SmallDiskTest extends Scenario {
  private static final long DISK_BYTES = 2 << 20;
  private static final int BATCH = 50;

  private final SplittableRandom random = new SplittableRandom(1);
  private int listings;

  @Test
  void aCatalogueOfHalfTheDiskIsRewrittenForEver() {
    startOnSmallDisks();
    growTo(DISK_BYTES / 2);

    for (int batch = 0; batch < 10 * listings / BATCH; batch++) {
      assertThat(write(_ -> put(random.nextInt(listings)))).isInstanceOf(Saved.class);
    }
  }

  @Test
  void aFullDiskSaysSoTakesDeletesAndThenHasRoom() {
    startOnSmallDisks();
    for (int refusals = 0; refusals < 100; ) {
      refusals = grow() instanceof Saved ? 0 : refusals + 1;
    }
    assertThat(refusalOf(grow())).isEqualTo(Code.UNAVAILABLE);
    assertThat(segmentBytes()).isGreaterThan(DISK_BYTES * 3 / 4);
    assertThat(cluster.await(s1.call(Service::cluster)).nodes())
        .filteredOn(node -> node.name().equals(p.name()))
        .extracting(ClusterStatus.Entry::trouble)
        .containsExactly("is short of disk");

    // Every tenth listing, so that no segment can simply be dropped.
    for (int from = 0; from < listings; from += 10 * BATCH) {
      int first = from;
      assertThat(write(i -> "{\"delete\":{\"id\":\"k%d\"}}".formatted(first + 10 * i)))
          .isInstanceOf(Saved.class);
    }
    cluster.runFor(ofSeconds(10));
    assertThat(grow()).isInstanceOf(Saved.class);
  }

  @ParameterizedTest
  @ValueSource(ints = {1, 2})
  void soDoesOneThatTookTheLargestBatchThatItCould(int partitions) {
    // As with the real sizes, the batch's segments lie in its record.
    start(
        Layout.of(3)
            .withPartitions(partitions)
            .with(new Tuning(ofMillis(10), 128 << 10, 8 << 10, 4, 32 << 10)));
    cluster.machines().forEach(machine -> machine.disk().fill(DISK_BYTES / 8));
    cluster.runFor(ofSeconds(1));
    listings = 1500 * partitions;
    while (!(write(listings, this::put) instanceof Saved)) {
      listings -= 10 * partitions;
    }
    cluster.runFor(ofSeconds(5));

    // One in five is left, in every segment.
    for (int from = 0; from < listings; from += BATCH) {
      int first = from;
      write(4 * BATCH / 5, i -> "{\"delete\":{\"id\":\"k%d\"}}".formatted(first + i));
    }
    cluster.runFor(ofSeconds(10));

    assertThat(grow()).isInstanceOf(Saved.class);
  }

  @Test
  void soDoesOneWhoseStandbysFillFirst() {
    startOnSmallDisks();
    p.disk().fill(4 * DISK_BYTES);
    WriteOutcome outcome = grow();
    for (int refusals = 0; refusals < 50; outcome = grow()) {
      refusals = outcome instanceof Saved ? 0 : refusals + 1;
      assertThat(outcome instanceof Saved || refusalOf(outcome) == Code.UNAVAILABLE)
          .as("%s", outcome)
          .isTrue();
    }
    assertThat(segmentBytes()).isGreaterThan(DISK_BYTES * 2 / 3);

    assertDeletesMakeRoom();
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void soDoesOneWhoseStandbysKeepLogFilesThatThePrimaryDoesNot(boolean itWasCopied) {
    start(Layout.of(3).with(new Tuning(ofMillis(10), 512 << 10, 8 << 10, 4, 32 << 10)));
    cluster.machines().forEach(machine -> machine.disk().fill(DISK_BYTES));
    // A row of versions and a key stay in the log. A restart ends the file that has each.
    cluster.await(p.call(node -> node.write(line("{'put':{'id':'v'},'version':1}"), null)));
    restart(s1);
    growTo(600 << 10);
    cluster.await(p.call(node -> node.write(line("{'put':{'id':'w'}}"), "once")));
    if (itWasCopied) {
      cluster.runFor(ofSeconds(1));
      s1.kill();
      s1.wipe();
      s1.start();
      cluster.awaitHealthy();
    } else {
      restart(s1);
    }
    cluster.await(p.call(node -> node.handOver(s1.name(), Caller.PATIENT)));
    cluster.awaitHealthy();
    p = s1;

    for (int refusals = 0; refusals < 50; ) {
      WriteOutcome outcome = grow();
      refusals = outcome instanceof Saved ? 0 : refusals + 1;
      assertThat(outcome instanceof Saved || refusalOf(outcome) == Code.UNAVAILABLE)
          .as("%s", outcome)
          .isTrue();
    }

    assertThat(segmentBytes()).isGreaterThan(DISK_BYTES * 2 / 3);
    assertDeletesMakeRoom();
  }

  @Test
  void aBatchThatIsRefusedHasRoomFreedForItThoughTheDiskIsNotShort() {
    start(Layout.of(3).with(new Tuning(ofMillis(10), 128 << 10, 8 << 10, 4, 32 << 10)));
    growTo(DISK_BYTES / 4);
    // Too few for the usual merges to shed.
    write(listings / 7, i -> "{\"delete\":{\"id\":\"k%d\"}}".formatted(7 * i));
    cluster.runFor(A_WHILE);
    long freeBytes = segmentBytes() + (32 << 10);
    cluster.machines().forEach(machine -> machine.disk().fill(freeBytes));
    cluster.runFor(ofSeconds(1));
    int lines = listings * 55 / 100;

    assertThat(refusalOf(write(lines, i -> put(listings + i)))).isEqualTo(Code.UNAVAILABLE);
    assertThat(p.store().disk().takesOnlyDeletes()).isFalse();
    cluster.runFor(A_WHILE);

    assertThat(write(lines, i -> put(listings + i))).as("the second try").isInstanceOf(Saved.class);
  }

  @Test
  void aFullPrimarySaysThatItCannotCommit() {
    start(3);
    cluster.machines().forEach(machine -> machine.disk().fill(0));
    cluster.await("it is short", () -> p.store().disk().isShort());
    List.of(s1, s2).forEach(Machine::kill);
    cluster.runFor(A_WHILE);

    assertThat(cluster.await(p.call(Service::cluster)).nodes())
        .filteredOn(node -> node.name().equals(p.name()))
        .extracting(ClusterStatus.Entry::trouble)
        .singleElement()
        .asString()
        .startsWith("cannot commit");
  }

  @Test
  void deletesThatFreeNothingLeaveTheRoomThatOthersNeed() {
    startOnSmallDisks();
    for (int refusals = 0; refusals < 50; ) {
      refusals = grow() instanceof Saved ? 0 : refusals + 1;
    }
    for (int refusals = 0; refusals < 50; ) {
      WriteOutcome outcome =
          write(_ -> "{\"delete\":{\"id\":\"%x\"},\"version\":1}".formatted(random.nextLong()));
      refusals = outcome instanceof Saved ? 0 : refusals + 1;
    }

    assertDeletesMakeRoom();
  }

  @Test
  void aFieldIsNotAddedIfItsIndexWouldFillTheDisk() {
    startOnSmallDisks();
    growTo(DISK_BYTES * 6 / 10);

    WriteOutcome outcome =
        cluster.await(cluster.addFields(p, "{\"colour\":{\"type\":\"keyword\"}}"));

    assertThat(refusalOf(outcome)).isEqualTo(Code.UNAVAILABLE);
    assertThat(grow()).isInstanceOf(Saved.class);
  }

  @Test
  void aFieldWhoseIndexProvesTooLargeIsGivenUp() {
    startOnSmallDisks();
    for (; segmentBytes() < DISK_BYTES / 5; listings += BATCH) {
      write(i -> noted(listings + i));
    }
    WriteOutcome outcome = cluster.await(cluster.addFields(p, "{\"notes\":{\"type\":\"text\"}}"));
    assertThat(outcome).isInstanceOf(Saved.class);

    for (int batch = 0; batch < 200; batch++) {
      outcome = write(_ -> noted(random.nextInt(listings)));
    }

    assertThat(outcome).isInstanceOf(Saved.class);
    assertThat(p.store().config().orElseThrow().schemaSince()).isZero();
  }

  @Test
  void soIsOneWhoseFirstRewriteNeverFits() {
    start(3);
    for (; segmentBytes() < DISK_BYTES / 5; listings += BATCH) {
      write(i -> noted(listings + i));
    }
    cluster.runFor(A_WHILE);
    cluster.machines().forEach(machine -> machine.disk().fill(7 * segmentBytes() / 2));

    assertThat(cluster.await(cluster.addFields(p, "{\"notes\":{\"type\":\"text\"}}")))
        .isInstanceOf(Saved.class);

    cluster.await("it is given up", () -> p.store().config().orElseThrow().nextSchema() == null);
    assertThat(p.store().config().orElseThrow().schemaSince()).isZero();
    cluster.save(W);
  }

  @ParameterizedTest
  @ValueSource(ints = {1, 2})
  void soIsOneWhoseRoomAnotherFileTakesForAMinute(int partitions) {
    start(Layout.of(3).withPartitions(partitions));
    for (int batch = 0; batch < 10; batch++, listings += BATCH) {
      write(i -> noted(listings + i));
    }
    List<Machine> holders = partitions == 1 ? cluster.machines() : cluster.partition(0).machines();
    holders.forEach(machine -> machine.loop().stall(Lane.MERGE));
    assertThat(cluster.await(cluster.addFields(p, "{\"colour\":{\"type\":\"keyword\"}}")))
        .isInstanceOf(Saved.class);
    holders.forEach(machine -> machine.disk().fill(12 << 10));
    holders.forEach(machine -> machine.loop().unstall(Lane.MERGE));

    cluster.runFor(ofSeconds(30));
    assertThat(cluster.primary().store().config().orElseThrow().nextSchema()).isNotNull();
    cluster.runFor(ofSeconds(40));
    assertThat(cluster.primary().store().config().orElseThrow().nextSchema()).isNull();
    assertThat(cluster.primary().store().config().orElseThrow().schemaSince()).isZero();
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void nodesWithRoomTakeThePlacesOfTwoFullOnes(boolean thePrimaryIsOne) {
    start(8);
    List<Machine> full = List.of(thePrimaryIsOne ? p : s2, s1);
    full.forEach(machine -> machine.disk().fill(DISK_BYTES / 4));
    // Its other children are no better, so it must look further down the tree.
    List<Machine> near = cluster.replicas().stream().filter(node -> parentOf(node) == p).toList();
    near.forEach(machine -> machine.disk().fill(DISK_BYTES / 4));
    assertThat(cluster.replicas().size() - near.size()).isGreaterThanOrEqualTo(2);

    for (int batch = 0; batch < 600 && segmentBytes() < DISK_BYTES / 2; batch++) {
      grow();
      p = cluster.primary();
    }

    assertThat(segmentBytes()).isGreaterThanOrEqualTo(DISK_BYTES / 2);
  }

  @Test
  void whenAllAreFullTheGroupStaysAsItIs() {
    start(6);
    cluster.machines().forEach(machine -> machine.disk().fill(DISK_BYTES / 4));
    for (int refusals = 0; refusals < 150; ) {
      refusals = grow() instanceof Saved ? 0 : refusals + 1;
      p = cluster.primary();
    }
    Roster before = roster();

    cluster.runFor(ofSeconds(90));

    assertThat(roster()).isEqualTo(before);
  }

  @Test
  void aLowLimitOnPinnedBytesStopsNoMerges() {
    start(Layout.of(3).with(new Limits(ofSeconds(5), ofSeconds(3), ofSeconds(20), 16 << 10, 1)));
    growTo(DISK_BYTES / 2);
    for (int batch = 0; batch < 3 * listings / BATCH; batch++) {
      assertThat(write(_ -> put(random.nextInt(listings)))).isInstanceOf(Saved.class);
    }

    assertThat(p.store().stats().segments()).isLessThan(40);
    assertThat(segmentBytes()).isLessThan(DISK_BYTES * 3 / 4);
  }

  @Test
  void aReplicaWithNoRoomForACopyKeepsItsLogAndCatchesUpOnceEmptied() {
    start(5);
    cluster.machines().forEach(machine -> machine.disk().fill(DISK_BYTES));
    growTo(DISK_BYTES * 6 / 10);
    // A restarted node applies a record only if a later one says that it was committed.
    cluster.save("last");
    cluster.await(r + " has the catalogue", () -> cluster.holds(r, "last"));
    r.kill();
    for (int batch = 0; batch < 3 * listings / BATCH; batch++) {
      write(_ -> put(random.nextInt(listings)));
    }
    cluster.save(W);
    r.start();
    cluster.runFor(A_WHILE);
    assertThat(r.isServing()).isFalse();
    assertThat(r.store().stats().listings()).isGreaterThanOrEqualTo(listings);

    r.kill();
    r.wipe();
    r.start();
    cluster.await(r + " catches up", () -> r.isServing() && cluster.holds(r, W));
  }

  @ParameterizedTest
  @ValueSource(ints = {1, 2})
  void aNewNodeWithRoomForTheOldestSnapshotButNotForTheLogBeginsLater(int partitions) {
    start(Layout.of(3).withPartitions(partitions));
    Machine late = partitions == 1 ? s2 : cluster.partition(0).standbys().getLast();
    late.wipe();
    cluster.await("writes go on", () -> grow() instanceof Saved);
    cluster.runFor(A_WHILE);
    try (Snapshot _ = cluster.read(p, after(((Saved) grow()).token()))) {
      for (int batch = 0; batch < 30 * partitions; batch++) {
        grow();
      }
      write(listings, i -> "{\"delete\":{\"id\":\"k%d\"}}".formatted(i));
      cluster.runFor(ofSeconds(2));
      late.disk().fill(100 << 10);
      late.start();
      cluster.runFor(ofSeconds(5));

      assertThat(late.isServing()).as("a node that has room for the newest state").isTrue();
    }
  }

  private void assertDeletesMakeRoom() {
    for (int from = 0; from < listings - 5 * BATCH; from += 5 * BATCH) {
      int first = from;
      assertThat(write(i -> "{\"delete\":{\"id\":\"k%d\"}}".formatted(first + 5 * i)))
          .isInstanceOf(Saved.class);
    }
    cluster.runFor(ofSeconds(10));
    assertThat(grow()).isInstanceOf(Saved.class);
  }

  private void restart(Machine machine) {
    cluster.runFor(ofSeconds(1));
    machine.restart();
    cluster.awaitHealthy();
  }

  private static byte[] line(String json) {
    return json.replace('\'', '"').getBytes(UTF_8);
  }

  private void startOnSmallDisks() {
    start(3);
    cluster.machines().forEach(machine -> machine.disk().fill(DISK_BYTES));
  }

  private void growTo(long sizeBytes) {
    while (segmentBytes() < sizeBytes) {
      assertThat(grow()).isInstanceOf(Saved.class);
    }
  }

  private WriteOutcome grow() {
    WriteOutcome outcome = write(i -> put(listings + i));
    listings += outcome instanceof Saved ? BATCH : 0;
    return outcome;
  }

  private long segmentBytes() {
    return p.store().storage().segments().stream().mapToLong(StorageReport.Segment::bytes).sum();
  }

  private String put(int id) {
    return "{\"put\":{\"id\":\"k%d\",\"title\":\"kettle\",\"seller\":\"%s\"}}"
        .formatted(id, random.longs(6).mapToObj(Long::toHexString).collect(Collectors.joining()));
  }

  private String noted(int id) {
    return "{\"put\":{\"id\":\"k%d\",\"notes\":\"%s\"}}"
        .formatted(
            id,
            random
                .ints(60, 0, 1 << 24)
                .mapToObj(Integer::toHexString)
                .collect(Collectors.joining(" ")));
  }

  private WriteOutcome write(IntFunction<String> line) {
    return write(BATCH, line);
  }

  private WriteOutcome write(int lines, IntFunction<String> line) {
    byte[] body =
        IntStream.range(0, lines).mapToObj(line).collect(Collectors.joining("\n")).getBytes(UTF_8);
    WriteOutcome outcome = cluster.await(p.call(node -> node.write(body, null)));
    cluster.runFor(ofMillis(200));
    return outcome;
  }
}
