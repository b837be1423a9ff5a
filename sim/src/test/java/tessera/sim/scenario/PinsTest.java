package tessera.sim.scenario;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.time.Duration.ofMillis;
import static java.time.Duration.ofMinutes;
import static java.time.Duration.ofSeconds;
import static java.util.stream.Collectors.joining;
import static org.assertj.core.api.Assertions.assertThat;
import static tessera.sim.cluster.Cluster.around;
import static tessera.sim.cluster.Cluster.carrying;
import static tessera.sim.cluster.Cluster.onChannel;
import static tessera.sim.cluster.Cluster.sentBy;
import static tessera.sim.cluster.Cluster.sentTo;

import java.time.Duration;
import java.util.Comparator;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import tessera.cluster.env.FileMessage.AskImage;
import tessera.cluster.env.FileMessage.ImageReply;
import tessera.cluster.env.HeartbeatMessage.Probe;
import tessera.cluster.env.Message.Channel;
import tessera.cluster.env.Network.Envelope;
import tessera.index.Refusal.Code;
import tessera.sim.cluster.Layout;
import tessera.sim.cluster.Machine;
import tessera.sim.probe.Reader;
import tessera.sim.world.SimulatedNetwork.Packet;
import tessera.store.StoreStats;
import tessera.store.config.Limits;
import tessera.store.env.Loop.Lane;
import tessera.store.id.LogPosition;
import tessera.store.id.Token;
import tessera.store.log.Edit;
import tessera.store.part.Blob;
import tessera.store.read.Snapshot;
import tessera.store.write.WriteOutcome.Saved;
import tessera.verify.oracle.Json;

/** Snapshots are kept while any node uses them and within the limits, and no longer. */
class PinsTest extends Scenario {
  private static final Duration LEASE = ofSeconds(3);
  private static final Duration TWO_LEASES = LEASE.plusSeconds(1).multipliedBy(2);

  /** A node that has fallen silent may serve for this long, and each such read begins a lease. */
  private static final Duration LAG = ofSeconds(5);

  private static final Duration FOR_EVER = ofMinutes(60);

  @Test
  void theReclaimPointMovesWhenNobodyReads() {
    start(6, FOR_EVER, 0);
    Machine leaf = leaf();
    Token old = saveBatch();
    writeFor(TWO_LEASES);

    assertThat(refusalOf(leaf, at(old))).as("an unused snapshot").contains(Code.SNAPSHOT_EXPIRED);
  }

  @Test
  void aScanBelowARelayKeepsItsSnapshotOnEveryNodeThroughMerges() {
    start(6, FOR_EVER, 0);
    assertKeptWhileScanned(leaf());
  }

  @Test
  void aScanOnThePrimaryKeepsItsSnapshotOnEveryNodeThroughMerges() {
    start(3, FOR_EVER, 0);
    assertKeptWhileScanned(p);
  }

  @Test
  void snapshotsWhoseJournalsAreOnTheDiskAnswerAsTheyDid() {
    start(5, FOR_EVER, 0);
    while (r.loop().indexMemoryBytes() > 0) {
      r.restart();
    }
    recover();
    Map<Token, List<?>> seen = new LinkedHashMap<>();
    try (Snapshot scan = cluster.read(r, after(saveBatch()))) {
      seen.put(scan.token(), listingsOf(scan));
      for (int round = 0; round < 40; round++) {
        saveBatch();
        try (Snapshot page = cluster.read(r, after(changeBatch(round + 1)))) {
          seen.put(page.token(), listingsOf(page));
        }
        cluster.runFor(ofMillis(200));
      }
      assertThat(r.disk().list())
          .filteredOn(name -> name.startsWith("scratch-"))
          .hasSizeGreaterThan(5);
      assertThat(listingsOf(scan)).isEqualTo(seen.get(scan.token()));
      seen.forEach(
          (token, listings) -> {
            try (Snapshot page = cluster.read(r, at(token))) {
              assertThat(listingsOf(page)).as("an old snapshot").isEqualTo(listings);
            }
          });
    }
    writeFor(TWO_LEASES.multipliedBy(2));
    cluster.runFor(TWO_LEASES);
    // The first log file stays for its ids, and with it the file that has its journals.
    assertThat(r.disk().list()).filteredOn(name -> name.startsWith("scratch-")).hasSizeLessThan(2);
  }

  @Test
  void pagesReadBetweenHeartbeatsKeepTheirSnapshot() {
    start(5, FOR_EVER, 0);
    Token cursor = saveBatch();
    for (int page = 0; page < 5; page++) {
      writeFor(LEASE.minusSeconds(1));
      assertKept(cursor, r);
    }
  }

  @Test
  void aPageReadAsTheLeaseEndsEitherRenewsItOrIsToldThatItHasExpired() {
    start(6, FOR_EVER, 0);
    readPagesAsTheirLeasesEnd(leaf());
  }

  @Test
  void soIsOneOnANodeWhoseReportsAreSlow() {
    start(6, FOR_EVER, 0);
    Machine leaf = leaf();
    cluster.network().slow(packet -> packet.from().equals(leaf.name()), ofMillis(120));
    readPagesAsTheirLeasesEnd(leaf);
  }

  /**
   * The primary ends leases every 250 ms. These reports take longer than that and a step together,
   * so some read falls in the gap whatever that timer's phase.
   */
  @Test
  void andOneWhoseReportsOutlastTheReclaimTimer() {
    start(6, FOR_EVER, 0);
    Machine leaf = leaf();
    cluster.network().slow(packet -> packet.from().equals(leaf.name()), ofMillis(400));
    readPagesAsTheirLeasesEnd(leaf);
  }

  /** The scenarios above search for this moment in steps of time, and may miss it. */
  @Test
  void andOneThatIsReportedOnlyAfterTheReclaim() {
    start(6, FOR_EVER, 0);
    Machine leaf = leaf();
    Token cursor = cluster.save("paged").token();
    cluster.save("later");
    cluster.runFor(LEASE);
    var news = hold(logTo(leaf));
    cluster.await("the reclaim", () -> s2.store().stats().oldestSnapshot() > cursor.seq());
    assertThat(leaf.store().stats().oldestSnapshot()).isLessThanOrEqualTo(cursor.seq());

    assertThat(refusalOf(leaf, at(cursor)))
        .as("a page whose next one the other nodes could not give")
        .contains(Code.TOO_STALE);
    news.lift();
    assertThat(refusalOf(leaf, at(cursor))).contains(Code.SNAPSHOT_EXPIRED);
  }

  private void readPagesAsTheirLeasesEnd(Machine leaf) {
    Set<Optional<Code>> outcomes = new HashSet<>();
    for (int lateMillis = -100; lateMillis < 2600; lateMillis += 50) {
      Token cursor = cluster.save("paged" + lateMillis).token();
      cluster.save("later" + lateMillis);
      cluster.runFor(LEASE.plusMillis(lateMillis));
      Optional<Code> refusal = refusalOf(leaf, at(cursor));
      outcomes.add(refusal);
      if (refusal.isEmpty()) {
        assertKept(cursor, s2);
        cluster.runFor(LEASE.minusSeconds(1));
        cluster.machines().forEach(machine -> assertKept(cursor, machine));
      }
      cluster.runFor(TWO_LEASES);
    }
    assertThat(outcomes).containsOnly(Optional.empty(), Optional.of(Code.SNAPSHOT_EXPIRED));
  }

  @Test
  void aSnapshotWhoseReclaimIsLoggedIsNotOpenedAgain() {
    start(Layout.of(5).with(new Limits(ofSeconds(20), LEASE, FOR_EVER, 0, 1)));
    Machine late = cluster.machines().getLast();
    Token cursor = cluster.save("paged").token();
    cluster.save("later");
    cluster.runFor(ofMillis(200));
    late.pause();
    cluster.runFor(LEASE.minusMillis(500));
    var lag = hold(logTo(r));
    cluster.await("the reclaim", () -> p.store().stats().oldestSnapshot() > cursor.seq());
    // Its report of a use, which comes too late, must not let the others serve the snapshot.
    late.resume();
    late.store().snapshots().at(cursor.seq()).close();
    cluster.runFor(ofMillis(600));

    assertThat(refusalOf(r, at(cursor))).as("a read that could renew nothing").isPresent();
    lag.lift();
    cluster.runFor(ofSeconds(1));
    assertThat(refusalOf(r, at(cursor))).contains(Code.SNAPSHOT_EXPIRED);
  }

  @Test
  void nodesThatAreShortOfHeapKeepWhatAnotherNodeHasReadWithinTheLease() {
    playSeeds(8, this::readOnOneNodeWhileAllAreShortOfHeap);
  }

  private void readOnOneNodeWhileAllAreShortOfHeap() {
    Layout layout = Layout.of(6).with(new Limits(ofSeconds(5), ofSeconds(15), FOR_EVER, 0, 1));
    start(layout.with(layout.tuning().withSnapshotHeapBytes(1 << 20)));
    Machine leaf = leaf();
    // The oldest state is kept in any case.
    try (Snapshot _ = cluster.read(p, after(saveBatch()))) {
      saveSingly(300);
      // A few evenly spaced states are kept too, and any one of these may be among them.
      List<Token> unused = List.of(cluster.save("unused").token(), cluster.save("idle").token());
      Snapshot scan = cluster.read(leaf, after(cluster.save("scanned").token()));
      saveSingly(700);
      Token cursor = cluster.save("paged").token();
      cluster.read(leaf, after(cursor)).close();
      cluster.runFor(ofMillis(200));
      leaf.kill();
      saveSingly(300);

      assertThat(unused.stream().map(token -> refusalOf(p, at(token))))
          .as("an evicted snapshot")
          .contains(Optional.of(Code.TOO_STALE));
      for (Machine machine : cluster.machines()) {
        if (machine.isUp()) {
          assertKept(scan.token(), machine);
          assertKept(cursor, machine);
        }
      }
    }
  }

  @Test
  void aPinOutlivesItsRelay() {
    start(6, FOR_EVER, 0);
    Machine leaf = leaf();
    Machine relay = parentOf(leaf);
    // Or what was put in doubt as the tree formed would keep the pin.
    cluster.runFor(LAG.plus(TWO_LEASES));
    try (Snapshot scan = cluster.read(leaf, after(saveBatch()))) {
      writeFor(LEASE);
      relay.cutPower();
      writeFor(ofSeconds(2));
      assertThat(parentOf(leaf)).isNotEqualTo(relay);
      relay.start();
      writeFor(TWO_LEASES);

      assertKept(scan.token(), leaf);
    }
  }

  @Test
  void aPageReadAsItsRelayDiesKeepsItsSnapshot() {
    start(6, FOR_EVER, 0);
    Machine leaf = leaf();
    Machine relay = parentOf(leaf);
    Token cursor = saveBatch();
    writeFor(LEASE.minusMillis(600));
    relay.cutPower();
    assertKept(cursor, leaf);
    writeFor(LEASE.minusMillis(400));

    assertThat(parentOf(leaf)).isNotEqualTo(relay);
    assertKept(cursor, leaf);
  }

  @ParameterizedTest
  @ValueSource(strings = {"standby", "leaf", "leaf and relay"})
  void aPageWhoseNodeDiesAtOnceKeepsItsSnapshotForALease(String dying) {
    start(6, FOR_EVER, 0);
    for (int lateMillis = -1500; lateMillis <= 0; lateMillis += 250) {
      Machine reader = dying.equals("standby") ? s1 : leaf();
      Machine relay = parentOf(reader);
      Token cursor = cluster.save("paged" + lateMillis).token();
      cluster.save("later" + lateMillis);
      cluster.runFor(LEASE.plusMillis(lateMillis));
      assertKept(cursor, reader);
      reader.cutPower();
      if (dying.equals("leaf and relay")) {
        relay.cutPower();
      }
      cluster.runFor(LEASE.minusMillis(10));

      assertKept(cursor, p);
      recover();
      cluster.runFor(TWO_LEASES);
    }
  }

  @Test
  void pagesKeepTheirSnapshotThoughEachOnesNodeDies() {
    start(6, FOR_EVER, 0);
    Token cursor = saveBatch();
    for (Machine reader : cluster.machines().reversed().subList(0, 3)) {
      writeFor(LEASE.minusMillis(300));
      assertKept(cursor, reader);
      reader.kill();
    }
    writeFor(LEASE.minusMillis(300));
    assertKept(cursor, p);
    writeFor(TWO_LEASES);

    assertThat(refusalOf(p, at(cursor))).contains(Code.SNAPSHOT_EXPIRED);
  }

  @Test
  void aNodeThatKeepsFallingSilentCostsTheLagAndOneMoreLeaseAtMost() {
    start(5, FOR_EVER, 0);
    Token unused = saveBatch();
    for (int second = 0; second < LAG.plus(TWO_LEASES).toSeconds() + 2; second++) {
      r.pause();
      writeFor(ofMillis(500));
      r.resume();
      writeFor(ofMillis(500));
    }

    assertThat(refusalOf(p, at(unused))).contains(Code.SNAPSHOT_EXPIRED);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void aPageReadDuringACutKeepsItsSnapshot(boolean isTheRelayCutOffToo) {
    start(Layout.of(6).with(new Limits(ofSeconds(5), ofSeconds(8), FOR_EVER, 0, 1)));
    Machine leaf = leaf();
    Token cursor = saveBatch();
    writeFor(ofSeconds(4));
    var cut = drop(isTheRelayCutOffToo ? around(leaf, parentOf(leaf)) : around(leaf));
    writeFor(ofMillis(200));
    assertKept(cursor, leaf);
    writeFor(ofSeconds(3));
    cut.lift();
    writeFor(ofMillis(4500));

    cluster.machines().forEach(machine -> assertKept(cursor, machine));
    writeFor(LAG.plusSeconds(12));
    assertThat(refusalOf(p, at(cursor))).contains(Code.SNAPSHOT_EXPIRED);
  }

  @Test
  void aReplicaThatHearsNothingHoldsNothingPastTheLagAndALease() {
    start(5, FOR_EVER, 0);
    drop(sentTo(r));
    Token unseen = saveBatch();
    writeFor(LAG.plus(LEASE).plusMillis(2500));

    assertThat(refusalOf(p, at(unseen))).contains(Code.SNAPSHOT_EXPIRED);
  }

  @Test
  void aNewPrimaryWaitsOutTheLeaseBeforeItReclaims() {
    start(5, FOR_EVER, 0);
    Token cursor = saveBatch();
    saveBatch();
    assertKept(cursor, r);
    // Too long ago for the replica to report it again when it moves.
    cluster.runFor(ofSeconds(2));
    takeOver(s1);
    writeFor(ofMillis(800));

    assertKept(cursor, r);
  }

  @Test
  void aNewPrimaryKeepsAPageForItsWholeLease() {
    // Just two nodes go on: a third would change its parent, and that silence alone keeps the page.
    start(Layout.of(3).with(new Limits(ofSeconds(5), ofSeconds(8), FOR_EVER, 0, 1)));
    Machine reader = s2;
    Token cursor = saveBatch();
    saveBatch();
    assertKept(cursor, reader);
    cluster.runFor(ofSeconds(2));
    p.cutPower();
    takeOver(s1);
    writeFor(ofSeconds(3));

    assertKept(cursor, reader);
  }

  @Test
  void aPageReadLongAfterItsRelayDiedIsToldToTheNextParent() {
    start(Layout.of(6).with(new Limits(ofSeconds(5), ofSeconds(8), FOR_EVER, 0, 1)));
    Machine leaf = leaf();
    Token cursor = saveBatch();
    writeFor(ofSeconds(2));
    parentOf(leaf).cutPower();
    var cut = drop(around(leaf));
    writeFor(ofSeconds(4));
    assertKept(cursor, leaf);
    writeFor(ofMillis(200));
    cut.lift();
    List<Packet> told =
        watch(
            sentBy(leaf).and(Scenario::isHeartbeat).and(each -> cluster.machine(each.to()).isUp()));
    writeFor(ofSeconds(7));

    assertThat(told.stream().map(each -> ((Probe) each.message()).report().read()))
        .as("a snapshot in use")
        .anyMatch(read -> read != null && read.contains(cursor.seq()));
    assertKept(cursor, p);
  }

  @Test
  void thePinOfAPausedReplicaEndsAfterTheLagAndALease() {
    start(5, FOR_EVER, 0);
    try (Snapshot scan = cluster.read(r, after(saveBatch()))) {
      writeFor(ofSeconds(1));
      r.pause();
      writeFor(LAG.plus(LEASE).plusMillis(2500));

      assertThat(refusalOf(p, at(scan.token())))
          .as("an unused snapshot")
          .contains(Code.SNAPSHOT_EXPIRED);
      recover();
      assertThat(scan.isRevoked()).isTrue();
    }
  }

  @Test
  void aPinEndsAtTheAgeLimitAndItsReaderSeesNothingChange() {
    Duration maxAge = ofSeconds(6);
    start(5, maxAge, 0);
    writeFor(ofSeconds(3));
    try (Snapshot scan = cluster.read(r, after(saveBatch()))) {
      List<?> listings = listingsOf(scan);
      writeFor(maxAge.minusSeconds(1));
      assertThat(scan.isRevoked()).isFalse();
      writeFor(maxAge.multipliedBy(2));

      assertThat(scan.isRevoked()).as("a reader is told of a reclaim").isTrue();
      assertThat(refusalOf(r, at(scan.token()))).contains(Code.SNAPSHOT_EXPIRED);
      assertThat(listingsOf(scan)).isEqualTo(listings);
    }
  }

  @Test
  void aPinEndsAtTheLimitOnBytes() {
    long limitBytes = 128 << 10;
    start(5, FOR_EVER, limitBytes);
    try (Snapshot scan = cluster.read(r, after(saveBatch()))) {
      for (int second = 0; second < 15; second++) {
        writeFor(ofSeconds(1));
        assertThat(p.store().stats().pinnedBytes())
            .as("pinned bytes")
            .isLessThan(limitBytes * 3 / 2);
      }
      assertThat(scan.isRevoked()).isTrue();
    }
  }

  @Test
  void aBurstOfMergesIsSpreadOutToKeepTheLimitOnBytes() {
    long limitBytes = 128 << 10;
    start(5, FOR_EVER, limitBytes);
    int millisPast = 0;
    try (Snapshot _ = cluster.read(r, after(saveBatch()))) {
      // Once the index has sixteen segments of a size, they may all be merged in pairs.
      for (int batch = 0; batch < 75; batch++) {
        saveBatch();
        for (int millis = 0; millis < 200; millis++) {
          cluster.runFor(ofMillis(1));
          millisPast += p.store().stats().pinnedBytes() > limitBytes * 3 / 2 ? 1 : 0;
        }
      }
    }
    assertThat(millisPast).isZero();
  }

  @Test
  void aMergeAfterTheLastWriteFreesItsInputs() {
    start(3, FOR_EVER, 0);
    p.loop().stall(Lane.MERGE);
    writeFor(ofSeconds(2));
    cluster.runFor(TWO_LEASES);
    StoreStats unmerged = p.store().stats();
    p.loop().unstall(Lane.MERGE);
    cluster.await("a merge retires segments", () -> p.store().stats().pinnedBytes() > 0);
    cluster.runFor(TWO_LEASES.multipliedBy(2));

    assertThat(p.store().stats().snapshot()).isEqualTo(unmerged.snapshot());
    assertThat(p.store().stats().segments()).isLessThan(unmerged.segments());
    assertThat(cluster.machines())
        .extracting(each -> each.store().stats().pinnedBytes())
        .as("pinned bytes")
        .containsOnly(0L);
  }

  @Test
  void aSeqInsideACommitNamesNoSnapshot() {
    start(3);
    p.loop().stall(Lane.FLUSH);
    var outcomes = IntStream.range(0, 4).mapToObj(i -> cluster.put(p, "shared" + i)).toList();
    cluster.runFor(ofMillis(200));
    LogPosition before = p.store().log().last().position();
    p.loop().unstall(Lane.FLUSH);
    List<Token> tokens =
        outcomes.stream()
            .map(outcome -> ((Saved) cluster.await(outcome)).token())
            .sorted(Comparator.comparingLong(Token::seq))
            .toList();
    Token inside = tokens.get(2);

    assertThat(recordsAfter(p, before))
        .anyMatch(
            record ->
                record.edit() instanceof Edit.Commit commit
                    && commit.firstSeq() <= inside.seq()
                    && inside.seq() < commit.lastSeq());
    assertThat(refusalOf(p, at(inside))).as("a seq inside a commit").contains(Code.INVALID_REQUEST);
    assertThat(refusalOf(p, after(inside))).isEmpty();
  }

  @Test
  void aRestartedReplicaStillHasAKeptSnapshot() {
    start(5, FOR_EVER, 0);
    writeFor(TWO_LEASES);
    try (Snapshot scan = cluster.read(s1, after(saveBatch()))) {
      writeFor(TWO_LEASES);
      assertThat(r.store().log().retainedAfter()).isGreaterThan(LogPosition.START);
      r.cutPower();
      recover();

      assertKept(scan.token(), r);
    }
  }

  @Test
  void aCopiedReplicaSendsTheReaderOfAKeptSnapshotElsewhere() {
    startWithoutTheReplica(FOR_EVER, 0);
    try (Snapshot scan = cluster.read(s1, after(saveBatch()))) {
      writeFor(ofSeconds(1));
      List<Packet> images = watch(sentTo(r).and(carrying(ImageReply.class)));
      copyTheNewestState();

      assertThat(images).isNotEmpty();
      assertThat(refusalOf(r, at(scan.token())))
          .as("a snapshot that others keep")
          .contains(Code.TOO_STALE);
      assertKept(scan.token(), s2);
    }
  }

  @Test
  void aPinEndsAtTheAgeLimitUnderALatelyCopiedPrimary() {
    Duration maxAge = ofSeconds(20);
    startWithoutTheReplica(maxAge, 0);
    try (Snapshot scan = cluster.read(s1, after(saveBatch()))) {
      saveBatch();
      long endNanos = world.nanos() + maxAge.toNanos();
      writeFor(ofSeconds(8));
      copyTheReplicaAndLetItLead();
      writeFor(Duration.ofNanos(endNanos - world.nanos()).minusSeconds(1));
      assertKept(scan.token(), s2);
      writeFor(ofSeconds(2));

      assertThat(scan.isRevoked()).as("a pin past the age limit is revoked").isTrue();
      assertThat(refusalOf(s1, at(scan.token()))).contains(Code.SNAPSHOT_EXPIRED);
    }
  }

  @Test
  void aPinEndsAtTheLimitOnBytesUnderALatelyCopiedPrimary() {
    long limitBytes = 2 << 20;
    startWithoutTheReplica(FOR_EVER, limitBytes);
    try (Snapshot scan = cluster.read(s1, after(saveBatch()))) {
      while (s1.store().stats().pinnedBytes() < limitBytes * 2 / 3) {
        writeFor(ofSeconds(1));
      }
      copyTheReplicaAndLetItLead();
      while (!scan.isRevoked()) {
        writeFor(ofSeconds(1));
        assertThat(s1.store().stats().pinnedBytes())
            .as("pinned bytes")
            .isLessThan(limitBytes * 5 / 4);
      }
      assertThat(refusalOf(s1, at(scan.token()))).contains(Code.SNAPSHOT_EXPIRED);
    }
  }

  @Test
  void aPinEndsInTimeUnderALatelyCopiedPrimary() {
    startWithoutTheReplica(FOR_EVER, 0);
    Snapshot first = cluster.read(s1, after(saveBatch()));
    writeFor(ofSeconds(1));
    try (Snapshot second = cluster.read(s1, after(saveBatch()))) {
      writeFor(ofSeconds(1));
      copyTheReplicaAndLetItLead();
      first.close();
      writeFor(LAG.plus(TWO_LEASES));

      assertThat(refusalOf(s2, at(first.token())))
          .as("an unused snapshot")
          .contains(Code.SNAPSHOT_EXPIRED);
      assertKept(second.token(), s2);
    }
  }

  @Test
  void aNodeThatIsShortOfHeapKeepsTheSnapshotsInUseAndGivesUpOthers() {
    Layout layout = Layout.of(3).with(new Limits(ofSeconds(5), LEASE, FOR_EVER, 0, 1));
    start(layout.with(layout.tuning().withSnapshotHeapBytes(2 << 20)));
    Snapshot first = cluster.read(s1, after(saveBatch()));
    Token unused = cluster.save("unused").token();
    Token cursor = cluster.save("paged").token();
    try (Snapshot second = cluster.read(s1, after(cluster.save("scanned").token()))) {
      List<?> listings = listingsOf(second);
      for (int n = 0; n < 2000; n++) {
        cluster.save("single" + n);
        cluster.runFor(ofMillis(20));
        if (n % 50 == 0) {
          assertKept(cursor, s1);
        }
      }

      assertThat(List.of(first, second))
          .as("snapshots that are being read")
          .noneMatch(Snapshot::isRevoked);
      assertThat(listingsOf(second)).isEqualTo(listings);
      assertThat(refusalOf(s1, at(unused))).as("an evicted snapshot").contains(Code.TOO_STALE);
      s2.restart();
      cluster.awaitHealthy();
      assertKept(first.token(), s2);
      first.close();
    }
    cluster.runFor(TWO_LEASES.multipliedBy(2));
    assertThat(cluster.machines())
        .allSatisfy(
            each -> {
              assertThat(refusalOf(each, at(unused))).contains(Code.SNAPSHOT_EXPIRED);
              assertThat(each.store().stats().pinnedBytes()).isZero();
            });
  }

  @Test
  void snapshotsThatAreBeingReadStayEvenIfTheyAloneOutgrowTheirShare() {
    Layout layout = Layout.of(3).with(new Limits(ofSeconds(5), LEASE, FOR_EVER, 0, 1));
    start(layout.with(layout.tuning().withSnapshotHeapBytes(64 << 10)));
    List<Snapshot> scans =
        IntStream.range(0, 40)
            .mapToObj(n -> cluster.read(s1, after(cluster.save("scanned" + n).token())))
            .toList();

    assertThat(scans).as("snapshots that are being read").noneMatch(Snapshot::isRevoked);
    scans.forEach(Snapshot::close);
  }

  @Test
  void aSlowCopyPinsItsImageAndSoEndsUnderWrites() {
    start(5, FOR_EVER, 0);
    r.wipe();
    // So little that the copy has only its last round.
    writeFor(LAG);
    cluster.runFor(TWO_LEASES);
    List<Packet> images = watch(sentTo(r).and(carrying(ImageReply.class)));
    var slowly = drop(sentTo(r).and(onChannel(Channel.BULK)));
    r.start();
    cluster.await(r + " is given an image", () -> !images.isEmpty());
    Packet image = images.getFirst();
    writeFor(TWO_LEASES.multipliedBy(2));

    assertThat(cluster.machine(image.from()).store().log().retainedAfter())
        .as("the reclaim point during a copy")
        .isLessThanOrEqualTo(((ImageReply) image.message()).image().at().position());
    slowly.lift();
    writeFor(TWO_LEASES.multipliedBy(2));
    assertThat(r.isServing()).isTrue();
  }

  @Test
  void aLargeCopyPinsNothingUntilItsLastRound() {
    start(5, FOR_EVER, 0);
    r.wipe();
    long lastRoundBytes = 8 * cluster.layout().tuning().logFileBytes();
    while (p.store().images().largeBlobs().stream().mapToLong(Blob::lengthBytes).sum()
        < 2 * lastRoundBytes) {
      writeFor(TWO_LEASES);
    }
    var slowly = drop(sentTo(r).and(onChannel(Channel.BULK)));
    r.start();
    cluster.await(r + " asks for a file", () -> slowly.caught() > 0);
    Token then = saveBatch();
    writeFor(TWO_LEASES);

    assertThat(p.store().stats().oldestSnapshot())
        .as("the oldest snapshot, early in a copy")
        .isGreaterThan(then.seq());
    slowly.lift();
    writeFor(TWO_LEASES);
    assertThat(r.isServing()).isTrue();
  }

  @Test
  void aReplicaWithAFullDiskDropsItsOwnOldSnapshotsAndGoesOn() {
    start(5, FOR_EVER, 0);
    assertAFullReplicaGoesOn();
  }

  @Test
  void aReplicaWithAFullDiskGoesOnFarBelowTheLimitOnBytes() {
    start(5, FOR_EVER, 1L << 40);
    assertAFullReplicaGoesOn();
  }

  private void assertAFullReplicaGoesOn() {
    Token first = saveBatch();
    try (Snapshot _ = cluster.read(p, at(first))) {
      writeFor(TWO_LEASES);
      r.disk().fill(0);
      saveBatch();
      cluster.save(W);
      cluster.runFor(TWO_LEASES);

      assertThat(cluster.holds(r, W)).as("a full replica goes on").isTrue();
      assertThat(refusalOf(r, at(first))).contains(Code.TOO_STALE);
      assertThat(refusalOf(s1, at(first))).isEmpty();
    }
  }

  private void start(int nodes, Duration maxPinAge, long maxPinnedBytes) {
    start(Layout.of(nodes).with(new Limits(LAG, LEASE, maxPinAge, maxPinnedBytes, 1)));
  }

  /** By the time that it returns, the others no longer have the log from its start. */
  private void startWithoutTheReplica(Duration maxPinAge, long maxPinnedBytes) {
    start(5, maxPinAge, maxPinnedBytes);
    r.wipe();
    writeFor(LAG.plus(TWO_LEASES));
  }

  /** It is given only the newest state, whichever it asks for. */
  private void copyTheNewestState() {
    List<Packet> asks = watch(carrying(AskImage.class));
    drop(packet -> packet.message() instanceof AskImage ask && ask.percentBack() > 0);
    r.start();
    while (!r.isServing()) {
      for (Packet ask : List.copyOf(asks)) {
        var ofTheNewest = new AskImage(((AskImage) ask.message()).id(), 0);
        var envelope =
            new Envelope(
                r.store().identity().clusterId(),
                r.self().orElseThrow(),
                r.store().identity().promised(),
                ofTheNewest);
        cluster.network().from(r.name()).send(ask.to(), envelope);
      }
      asks.clear();
      cluster.await(r + " asks or serves", () -> !asks.isEmpty() || r.isServing());
    }
    recover();
  }

  private void copyTheReplicaAndLetItLead() {
    copyTheNewestState();
    takeOver(r);
    assertThat(r.store().stats().oldestSnapshot())
        .as("the new primary's oldest snapshot")
        .isGreaterThan(s1.store().stats().oldestSnapshot());
  }

  private void assertKeptWhileScanned(Machine reader) {
    try (Snapshot scan = cluster.read(reader, after(saveBatch()))) {
      List<?> listings = listingsOf(scan);
      long merges = reader.store().stats().merges();
      writeFor(TWO_LEASES);

      assertThat(reader.store().stats().merges()).isGreaterThan(merges + 5);
      for (Machine machine : cluster.machines()) {
        assertKept(scan.token(), machine);
        try (Snapshot moved = cluster.read(machine, at(scan.token()))) {
          assertThat(listingsOf(moved)).isEqualTo(listings);
        }
      }
    }
  }

  /** Patches most of what a {@link #saveBatch} has put, and deletes the rest. */
  private Token changeBatch(int batch) {
    String patch = "{\"patch\":{\"id\":\"batch%d-%d\",\"stock\":7}}\n";
    String delete = "{\"delete\":{\"id\":\"batch%d-%d\"}}\n";
    byte[] body =
        IntStream.range(0, 100)
            .mapToObj(i -> (i < 90 ? patch : delete).formatted(batch, i))
            .collect(joining())
            .getBytes(UTF_8);
    return ((Saved) cluster.await(p.call(node -> node.write(body, null)))).token();
  }

  private void saveSingly(int listings) {
    for (int n = 0; n < listings; n++) {
      cluster.save("single" + n);
      cluster.runFor(ofMillis(20));
    }
  }

  private void assertKept(Token snapshot, Machine machine) {
    assertThat(refusalOf(machine, at(snapshot))).as("a snapshot in use").isEmpty();
  }

  private static List<?> listingsOf(Snapshot snapshot) {
    return Reader.take(Reader.export(snapshot.index(), Json.object(), null), Integer.MAX_VALUE);
  }
}
