package tessera.sim.scenario;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.time.Duration.ofMillis;
import static java.time.Duration.ofSeconds;
import static java.util.stream.Collectors.joining;
import static org.assertj.core.api.Assertions.assertThat;
import static tessera.sim.cluster.Cluster.around;
import static tessera.sim.cluster.Cluster.carrying;
import static tessera.sim.cluster.Cluster.onChannel;
import static tessera.sim.cluster.Cluster.sentBy;
import static tessera.sim.cluster.Cluster.sentTo;

import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.function.BooleanSupplier;
import java.util.function.Predicate;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import tessera.cluster.env.FileMessage;
import tessera.cluster.env.FileMessage.AskChunk;
import tessera.cluster.env.HeartbeatMessage;
import tessera.cluster.env.LogMessage.Append;
import tessera.cluster.env.Message.Channel;
import tessera.sim.cluster.Layout;
import tessera.sim.cluster.Machine;
import tessera.sim.world.SimulatedNetwork.Packet;
import tessera.store.config.Limits;
import tessera.store.config.Tuning;
import tessera.store.env.Loop.Lane;
import tessera.store.id.LogId;
import tessera.store.id.LogPosition;
import tessera.store.log.Edit;
import tessera.store.log.LogRecord;
import tessera.store.part.Blob;
import tessera.store.write.WriteOutcome.Saved;

/** A merge's file travels ahead of its record, and no log names a file that its node lacks. */
class FilesTest extends Scenario {
  @Test
  void aStandbyLogsNoMergeWhoseFileItLacksAndHoldsNoMergeUp() {
    start(3);
    cutFromCoordinator(p);
    drop(sentTo(s2).and(onChannel(Channel.BULK)));
    LogRecord merge = writeUntilAFileIsLogged();
    cluster.save(W);
    cluster.runFor(ofMillis(200));

    assertThat(s2.store().log().last()).isEqualTo(merge.previous());
    p.cutPower();
    cluster.heal();
    takeOver(s2);
    assertThat(s2.store().blobs().holds(merge.needs().getFirst())).isTrue();
    assertRecoversWith(W);
  }

  @Test
  void aMergeIsLoggedOnlyOnceAStandbyHasItsFile() {
    start(3);
    var chunks = drop(onChannel(Channel.BULK));
    writeFor(ofSeconds(3));

    assertThat(chunks.caught()).isPositive();
    assertThat(recordsAfter(p, p.store().log().retainedAfter()))
        .allMatch(record -> record.needs().isEmpty());
    p.cutPower();
    takeOver(s1);
    assertRecoversWith("batch1-0");
  }

  @Test
  void aMergeWhoseFileOnlyAPausedStandbyHasHoldsNoWriteUp() {
    start(3);
    var copies = hold(sentTo(s1).and(onChannel(Channel.BULK)));
    drop(sentTo(s2).and(onChannel(Channel.BULK)));
    while (copies.caught() == 0) {
      saveBatch();
    }
    cluster.runFor(ofMillis(300));
    copies.lift();
    awaitSent(
        "s1 reports the file",
        sentBy(s1)
            .and(Scenario::isHeartbeat)
            .and(packet -> !((HeartbeatMessage.Probe) packet.message()).report().held().isEmpty()));
    s1.pause();

    for (int i = 0; i < 40; i++) {
      var outcome = cluster.put(p, "during" + i);
      cluster.runFor(ofMillis(100));
      assertThat(outcome).as("write %d", i).isCompletedWithValueMatching(Saved.class::isInstance);
    }
    assertRecoversWith("during39");
  }

  @Test
  void aLargeMergeWaitsAwhileForAReplicaOnASlowLink() {
    start(Layout.of(5).with(Limits.DEFAULT));
    Predicate<Packet> askingForALargeFile =
        packet -> packet.message() instanceof AskChunk ask && ask.blob().lengthBytes() > 24 << 20;
    List<Packet> asked = watch(sentBy(r).and(askingForALargeFile));
    drop(sentBy(r).and(askingForALargeFile));
    LogPosition before = p.store().log().last().position();
    for (int batch = 0; asked.isEmpty(); batch++) {
      saveLongListings(batch);
    }
    Optional<Blob> large = Optional.of(((AskChunk) asked.getFirst().message()).blob());
    BooleanSupplier isLogged =
        () ->
            recordsAfter(p, before)
                .anyMatch(record -> record.needs().contains(large.orElseThrow()));

    // Past the usual grace, but before r gives up on its parent.
    cluster.runFor(ofMillis(1600));
    assertThat(s1.store().blobs().holds(large.orElseThrow())).isTrue();
    assertThat(isLogged.getAsBoolean()).isFalse();
    cluster.runFor(ofSeconds(5));
    assertThat(isLogged.getAsBoolean()).isTrue();
  }

  @Test
  void soDoesOneThatIsNotTheLargest() {
    start(
        Layout.of(5)
            .with(Limits.DEFAULT)
            .with(new Tuning(ofMillis(20), 32 << 20, 1 << 20, 2, 64 << 20)));
    var largest = drop(askingFor(50, Integer.MAX_VALUE));
    int batch = 0;
    while (largest.caught() == 0) {
      saveLongListings(batch++);
    }
    List<Packet> asked = watch(sentBy(r).and(askingFor(16, 50)));
    drop(sentBy(r).and(askingFor(16, 50)));
    LogPosition before = p.store().log().last().position();
    while (asked.isEmpty()) {
      saveLongListings(batch++);
    }
    Blob second = ((AskChunk) asked.getFirst().message()).blob();
    BooleanSupplier isLogged =
        () -> recordsAfter(p, before).anyMatch(record -> record.needs().contains(second));

    // Past the usual grace, but within its time at a slow pace.
    cluster.runFor(ofMillis(950));
    assertThat(s1.store().blobs().holds(second)).isTrue();
    assertThat(isLogged.getAsBoolean()).isFalse();
    cluster.runFor(ofSeconds(3));
    assertThat(isLogged.getAsBoolean()).isTrue();
  }

  private static Predicate<Packet> askingFor(long leastMib, long mostMib) {
    return packet ->
        packet.message() instanceof AskChunk ask
            && ask.blob().lengthBytes() >= leastMib << 20
            && ask.blob().lengthBytes() < mostMib << 20;
  }

  @Test
  void aLargeFileIsCopiedAheadAtAPaceThatLeavesTheProcessorsToSearches() {
    start(Layout.of(3).with(Limits.DEFAULT));
    s1.setJobTime(Duration.ofNanos(20_000));
    List<Long> askedNanos = new ArrayList<>();
    cluster
        .network()
        .observe(
            packet -> {
              if (sentBy(s1).test(packet)
                  && packet.message() instanceof AskChunk ask
                  && ask.blob().lengthBytes() > 16 << 20) {
                askedNanos.add(world.nanos());
              }
            });
    for (int batch = 0; askedNanos.isEmpty(); batch++) {
      saveLongListings(batch);
    }
    cluster.runFor(ofSeconds(1));

    // Two chunks are a MiB, and the first 8 MiB may come at once.
    Duration atMostPace = ofSeconds(1).multipliedBy(askedNanos.size() - 17).dividedBy(2 * 256);
    assertThat(Duration.ofNanos(askedNanos.getLast() - askedNanos.getFirst()))
        .isBetween(atMostPace, atMostPace.multipliedBy(3));
  }

  @Test
  void aStandbyAcknowledgesWritesWhileItAppliesWhatAMergeGathered() {
    start(2);
    var copies = hold(onChannel(Channel.BULK));
    while (copies.caught() == 0) {
      saveBatch();
    }
    String patches =
        IntStream.range(0, 100)
            .mapToObj("{\"patch\":{\"id\":\"batch1-%d\",\"price\":7}}"::formatted)
            .collect(joining("\n"));
    cluster.await(p.call(node -> node.write(patches.getBytes(UTF_8), null)));
    s1.loop().stall(Lane.FLUSH);
    LogPosition before = p.store().log().last().position();

    copies.lift();
    cluster.await("the merge", () -> hasLoggedAfter(s1, before, Edit.Merge.class));
    cluster.save(W);
    cluster.runFor(ofMillis(200));

    assertThat(s1.store().log().committed().position())
        .isLessThan(p.store().log().committed().position());
    assertRecoversWith(W);
  }

  @Test
  void aLoggedFileOutlivesAPowerCutOfEveryNode() {
    start(2);
    writeUntilAFileIsLogged();
    cluster.save(W);
    cluster.machines().forEach(Machine::cutPower);

    assertRecoversWith(W);
  }

  @Test
  void aNewPrimaryReusesNoFileName() {
    start(3);
    Map<LogId, LogRecord> records = new HashMap<>();
    cluster
        .network()
        .observe(
            packet -> {
              if (logTo(s2).test(packet)) {
                recordsIn(packet).forEach(record -> records.put(record.id(), record));
              }
            });
    writeUntilAFileIsLogged();
    takeOver(s1);
    cluster.awaitHealthy();
    writeFor(ofSeconds(1));

    assertThat(records.keySet().stream().map(LogId::epoch).distinct()).hasSize(2);
    assertThat(records.values().stream().flatMap(record -> record.edit().parts().stream()))
        .extracting(part -> part.blob().name())
        .as("the names of parts")
        .doesNotHaveDuplicates();
    assertRecoversWith("batch1-0");
  }

  @Test
  void recoveryAppliesNoUncommittedMergeOrReclaim() {
    start(3);
    p.loop().stall(Lane.MERGE);
    IntStream.range(0, 4).forEach(i -> cluster.save("small" + i));
    cutFromCoordinator(p);
    drop(around(p));
    LogPosition committed = p.store().log().committed().position();
    p.loop().unstall(Lane.MERGE);
    cluster.await(
        "a merge and a reclaim are synced",
        () ->
            hasLoggedAfter(p, committed, Edit.Merge.class)
                && hasLoggedAfter(p, committed, Edit.Reclaim.class)
                && hasSynced(p, p.store().log().last().position()));
    LogId uncommitted = p.store().log().last();
    p.cutPower();
    boot(p);

    assertThat(p.store().log().last()).isEqualTo(uncommitted);
    assertThat(p.store().log().committed().position()).isLessThanOrEqualTo(committed);
    cluster.awaitPrimaryOtherThan(p);
    assertRecoversWith("small0");
    assertThat(p.store().log().contains(uncommitted)).isFalse();
  }

  @Test
  void aCopyFinishesItsRoundThoughFilesAreRetiredBeforeTheirTurn() {
    Tuning small = Layout.of(5).tuning();
    start(
        Layout.of(5)
            .with(
                new Tuning(
                    small.flushInterval(),
                    small.logFileBytes() / 4,
                    small.inlineMergeBytes(),
                    8,
                    small.checkpointBytes())));
    r.kill();
    writeFor(ofSeconds(11));
    List<Packet> listings = watch(sentTo(r).and(carrying(FileMessage.FileList.class)));
    List<Packet> asked = watch(sentBy(r).and(carrying(AskChunk.class)));
    var slow = hold(sentBy(r).and(carrying(AskChunk.class)));
    r.start();
    writeFor(ofSeconds(15));
    List<Blob> round = ((FileMessage.FileList) listings.getLast().message()).blobs();
    assertThat(round).as("retired meanwhile").anyMatch(blob -> !p.store().blobs().holds(blob));

    slow.lift();
    awaitSent("a second round", sentBy(r).and(carrying(FileMessage.AskFileList.class)));

    assertThat(asked.stream().map(packet -> ((AskChunk) packet.message()).blob()))
        .containsAll(round.stream().filter(blob -> !r.store().blobs().holds(blob)).toList());
    assertRecoversWith("batch1-0");
  }

  @Test
  void aCopyDropsTheFilesThatWereRetiredAfterItFetchedThem() {
    start(5);
    r.kill();
    writeFor(ofSeconds(24));
    List<Packet> listings = watch(sentTo(r).and(carrying(FileMessage.FileList.class)));
    r.start();
    cluster.await("a listing", () -> !listings.isEmpty());
    var later = hold(sentBy(r).and(carrying(FileMessage.AskFileList.class)));
    List<Blob> round = ((FileMessage.FileList) listings.getFirst().message()).blobs();
    cluster.await("the round", () -> round.stream().allMatch(r.store().blobs()::holds));
    writeFor(ofSeconds(15));
    List<Blob> retired = round.stream().filter(blob -> !p.store().blobs().holds(blob)).toList();
    drop(sentTo(r).and(carrying(FileMessage.ImageReply.class)));

    later.lift();
    cluster.runFor(ofSeconds(1));

    assertThat(retired).isNotEmpty().noneMatch(r.store().blobs()::holds);
    assertRecoversWith("batch1-0");
  }

  /** The records that an append carries, or a piece of, as it is being sent. */
  private Stream<LogRecord> recordsIn(Packet packet) {
    Append append = (Append) packet.message();
    return append.piece() == null
        ? append.records().stream().map(LogRecord::decode)
        : Stream.of(
            cluster.machine(packet.from()).store().log().read(append.piece().record().position()));
  }

  private LogRecord writeUntilAFileIsLogged() {
    for (int batch = 0; batch < 50; batch++) {
      LogPosition before = p.store().log().last().position();
      writeFor(ofMillis(200));
      Optional<LogRecord> merge =
          recordsAfter(p, before).filter(record -> !record.needs().isEmpty()).findFirst();
      if (merge.isPresent()) {
        return merge.get();
      }
    }
    throw cluster.stuck("no merge with a file was logged");
  }
}
