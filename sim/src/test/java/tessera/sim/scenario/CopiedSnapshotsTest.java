package tessera.sim.scenario;

import static java.time.Duration.ofMillis;
import static java.time.Duration.ofMinutes;
import static java.time.Duration.ofSeconds;
import static org.assertj.core.api.Assertions.assertThat;
import static tessera.sim.cluster.Cluster.carrying;
import static tessera.sim.cluster.Cluster.onChannel;
import static tessera.sim.cluster.Cluster.sentTo;

import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import tessera.cluster.env.FileMessage.Chunk;
import tessera.cluster.env.FileMessage.ImageReply;
import tessera.cluster.env.Message.Channel;
import tessera.index.Refusal.Code;
import tessera.sim.cluster.Layout;
import tessera.sim.cluster.Machine;
import tessera.sim.probe.Reader;
import tessera.sim.world.SimulatedNetwork.Packet;
import tessera.store.config.Limits;
import tessera.store.id.Token;
import tessera.store.part.Blob;
import tessera.store.read.Snapshot;
import tessera.verify.oracle.Json;

/** A node that has copied the index has the snapshots that the others keep. */
class CopiedSnapshotsTest extends Scenario {
  private static final Duration LAG = ofSeconds(3);
  private static final Duration LEASE = ofSeconds(3);
  private static final Limits LIMITS = new Limits(LAG, LEASE, ofMinutes(60), 0, 1);

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void aScanGoesOnAtACopiedNode(boolean hasAnOldDisk) {
    start(Layout.of(5).with(LIMITS));
    if (hasAnOldDisk) {
      r.cutPower();
    } else {
      r.wipe();
    }
    assertAScanMoves(s1, r);
  }

  @Test
  void aScanGoesOnAtACopiedNodeOfAPartition() {
    start(Layout.of(3).withPartitions(2).with(LIMITS));
    List<Machine> standbys = cluster.partition(0).standbys();
    standbys.getLast().wipe();
    assertAScanMoves(standbys.getFirst(), standbys.getLast());
  }

  @Test
  void aScanGoesOnAtACopiedNodeOfThePrimarysGroup() {
    start(Layout.of(3).withPartitions(2).with(LIMITS));
    s2.wipe();
    assertAScanMoves(s1, s2);
  }

  @Test
  void soDoesOneAtANodeThatIsCopiedWhileSeqJumps() {
    start(Layout.of(2).with(LIMITS));
    writeFor(A_WHILE);
    Token scanned = saveBatch();
    saveBatch();
    cluster.runFor(ofMillis(300));
    List.of(p, s1).forEach(Machine::cutPower);
    s1.wipe();
    List.of(p, s1).forEach(Machine::start);
    cluster.await("the copy ends", s1::isServing);

    assertThat(refusalOf(p, at(scanned))).isEmpty();
    assertThat(refusalOf(s1, at(scanned))).as("a snapshot that others keep").isEmpty();
  }

  /** With no reader, the oldest snapshot is about to be reclaimed whenever it is asked for. */
  @ParameterizedTest
  @ValueSource(ints = {0, 300})
  void aCopyUnderWritesLacksNoSnapshotThatIsStillLeased(int delayMillis) {
    start(Layout.of(6).with(LIMITS));
    Machine leaf = leaf();
    leaf.wipe();
    writeFor(A_WHILE);
    cluster.network().slow(sentTo(leaf).and(onChannel(Channel.BULK)), ofMillis(delayMillis));
    List<Token> leased = new ArrayList<>();
    for (int i = 0; i < 5; i++) {
      leased.add(saveBatch());
      cluster.runFor(ofMillis(100));
    }
    copyUnderWrites(leaf);

    assertThat(leased).allSatisfy(token -> assertThat(refusalOf(leaf, at(token))).isEmpty());
    writeFor(A_WHILE);
    assertThat(refusalOf(leaf, at(leased.getLast()))).contains(Code.SNAPSHOT_EXPIRED);
  }

  @Test
  void aCopyEndsThoughTheAgeLimitTakesEachOldestSnapshot() {
    start(Layout.of(5).with(new Limits(LAG, ofSeconds(20), ofSeconds(20), 0, 1)));
    r.wipe();
    writeFor(ofSeconds(25));
    // Each image takes five seconds to fetch.
    Map<Blob, Long> firstSentNanos = new HashMap<>();
    drop(
        packet ->
            packet.message() instanceof Chunk chunk
                && chunk.blob().name().startsWith("image")
                && world.nanos() - firstSentNanos.computeIfAbsent(chunk.blob(), _ -> world.nanos())
                    < ofSeconds(5).toNanos());
    copyUnderWrites(r);

    assertThat(firstSentNanos).as("the images that were tried").hasSizeBetween(2, 5);
  }

  @Test
  void aCopyThatHasNoRoomPinsNothing() {
    start(Layout.of(5).with(LIMITS));
    r.wipe();
    writeFor(A_WHILE);
    cluster.runFor(A_WHILE);
    r.start();
    awaitSent("an image is made", sentTo(r).and(carrying(ImageReply.class)));
    drop(sentTo(r).and(carrying(Chunk.class)));
    r.disk().fill(0);
    cluster.runFor(LEASE);
    Token unused = cluster.save("unused").token();
    cluster.save("later");
    cluster.runFor(A_WHILE);

    assertThat(r.isServing()).isFalse();
    assertThat(refusalOf(p, at(unused))).as("an unused snapshot").contains(Code.SNAPSHOT_EXPIRED);
  }

  private void assertAScanMoves(Machine from, Machine absent) {
    writeFor(A_WHILE);
    try (Snapshot scan = cluster.read(from, after(saveBatch()))) {
      writeFor(LEASE.multipliedBy(2));
      copyUnderWrites(absent);

      assertThat(refusalOf(absent, at(scan.token()))).as("a snapshot that others keep").isEmpty();
      try (Snapshot moved = cluster.read(absent, at(scan.token()))) {
        assertThat(listingsOf(moved)).isEqualTo(listingsOf(scan));
      }
    }
  }

  private void copyUnderWrites(Machine absent) {
    List<Packet> images = watch(sentTo(absent).and(carrying(ImageReply.class)));
    absent.start();
    for (int step = 0; step < 200 && !absent.isServing(); step++) {
      writeFor(ofMillis(200));
    }
    assertThat(images).isNotEmpty();
    assertThat(absent.isServing()).as("the copy ends").isTrue();
  }

  private static List<?> listingsOf(Snapshot snapshot) {
    return Reader.take(Reader.export(snapshot.index(), Json.object(), null), Integer.MAX_VALUE);
  }
}
