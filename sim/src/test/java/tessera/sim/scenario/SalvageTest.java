package tessera.sim.scenario;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.time.Duration.ofSeconds;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatExceptionOfType;
import static tessera.sim.cluster.Cluster.around;
import static tessera.sim.cluster.Cluster.sentBy;

import java.lang.foreign.MemorySegment;
import java.time.Duration;
import java.util.Comparator;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import tessera.cluster.api.Service;
import tessera.index.Refusal;
import tessera.index.Refusal.Code;
import tessera.index.io.CorruptDataException;
import tessera.sim.cluster.Cluster;
import tessera.sim.cluster.Layout;
import tessera.sim.cluster.Machine;
import tessera.sim.world.SimulatedCoordinator.Fate;
import tessera.sim.world.SimulatedNetwork.Packet;
import tessera.sim.world.Tear;
import tessera.store.env.Disk;
import tessera.store.id.LogId;
import tessera.store.id.Token;
import tessera.store.part.Blob;
import tessera.store.read.StorageReport;
import tessera.store.write.WriteOutcome;

/** A piece of which no node has a sound copy costs only what it held, and only once it is named. */
class SalvageTest extends GroupOfThreeScenario {
  private static final String LATEST = "latest";

  private List<StorageReport.Segment> files;
  private long listings;
  private Token last;

  @InBothGroups
  void aSegmentThatIsMissingEverywhereCostsOnlyItsOwnListings() {
    load();
    String lost = files.getLast().name();
    cluster.machines().forEach(Machine::kill);
    cluster.machines().forEach(each -> each.disk().delete(lost));
    boot(p, s1, s2);
    assertRefused(s1, Set.of(), "--give-up " + lost);
    assertThat(s1.disk().list()).contains(files.getFirst().name());

    force(s1, Set.of(lost));

    assertListings(listings - files.getLast().listings());
    assertThat(refusalOf(p, after(last))).contains(Code.WRITE_LOST);
    assertThat(cluster.save("next").token().seq()).isGreaterThan(last.seq());
    cluster.machines().forEach(Machine::restart);
    assertRecoversWith("next");
  }

  @InBothGroups
  void aRepeatOfAnEarlierBatchGetsNoTokenThatVouchesForIt() {
    load();
    Token first = ((WriteOutcome.Saved) writeUnderOneKey()).token();
    cluster.awaitHealthy();
    String lost = files.getLast().name();
    cluster.machines().forEach(Machine::kill);
    cluster.machines().forEach(each -> each.disk().delete(lost));
    boot(p, s1, s2);
    force(s1, Set.of(lost));
    cluster.awaitHealthy();

    WriteOutcome repeated = writeUnderOneKey();

    assertThat(refusalOf(repeated)).isEqualTo(Code.WRITE_LOST);
    assertThat(((WriteOutcome.Refused) repeated).remembered()).isNull();
    assertThat(((WriteOutcome.Refused) repeated).detail()).contains("seq " + first.seq() + ",");
  }

  private WriteOutcome writeUnderOneKey() {
    byte[] batch = "{\"put\":{\"id\":\"keyed\"}}".getBytes(UTF_8);
    return cluster.await(cluster.primary().call(node -> node.write(batch, "key")));
  }

  @InBothGroups
  void soDoesOneThatRotsUnderRunningNodesAndHasBeenChangedSince() {
    load();
    String lost = files.getFirst().name();
    String changes =
        IntStream.rangeClosed(1, 50)
            .mapToObj(
                n ->
                    "{\"delete\":{\"id\":\"batch%d-0\"}}\n{\"patch\":{\"id\":\"batch%d-1\",\"stock\":3}}"
                        .formatted(n, n))
            .collect(Collectors.joining("\n"));
    cluster.await(p.call(node -> node.write(changes.getBytes(UTF_8), null)));
    listings = p.store().stats().listings();
    cluster.awaitHealthy();
    long live =
        p.store().storage().segments().stream()
            .filter(segment -> segment.name().equals(lost))
            .mapToLong(StorageReport.Segment::listings)
            .sum();
    assertThat(live).as("live listings").isPositive().isLessThan(files.getFirst().listings());
    for (Machine machine : cluster.machines()) {
      machine.flipByte(lost, 100);
      machine.service().reportDamage(new CorruptDataException(lost, "wrong checksum"));
    }
    cluster.runFor(A_WHILE);

    force(p, Set.of(lost));

    assertListings(listings - live);
    assertThat(cluster.holds(s2, W)).isTrue();
  }

  @InBothGroups
  void aSecondFileThatAPeerHasIsNotGivenUp() {
    load();
    String lost = files.getFirst().name();
    cluster.machines().forEach(Machine::kill);
    cluster.machines().forEach(each -> each.disk().delete(lost));
    s1.disk().delete(files.getLast().name());
    boot(p, s1, s2);

    force(s1, Set.of(lost));

    assertListings(listings - files.getFirst().listings());
  }

  @InBothGroups
  void anEmptyNodeIsNotPreferredToTheOnlySurvivorThoughThatIsDamaged() {
    load();
    String lost = files.getLast().name();
    cluster.machines().forEach(Machine::kill);
    s1.disk().delete(lost);
    s2.wipe();
    boot(s1, s2);

    assertRefused(s2, Set.of(), "send the request to " + s1);
    force(s1, Set.of(lost));

    assertListings(listings - files.getLast().listings());
  }

  @InBothGroups
  void aSalvageThatFindsNoStandbyCostsTheReturningNodesNothing() {
    load();
    String lost = files.getLast().name();
    cluster.machines().forEach(Machine::kill);
    s1.disk().delete(lost);
    s2.wipe();
    boot(s1, s2);
    cluster.runFor(ofSeconds(2));
    var answer = s1.call(service -> service.forceRecovery(Set.of(lost)));
    cluster.await("the salvage", () -> !s1.store().recovery().isDamaged());
    s2.kill();
    assertThatExceptionOfType(Refusal.class).isThrownBy(() -> cluster.await(answer));

    boot(andS3(p, s2));
    assertListings(listings);
    assertThat(cluster.machines())
        .allSatisfy(each -> assertThat(refusalOf(each, after(last))).isEmpty());
  }

  @InBothGroups
  void aDamagedNodeThatReturnsAfterAFailedRecoveryKeepsItsLog() {
    start(3);
    var nearlyEmpty = s1.backup();
    fill();
    String lost = files.getLast().name();
    cluster.machines().forEach(Machine::kill);
    s1.rollBack(nearlyEmpty);
    p.disk().delete(lost);
    s2.wipe();
    boot(s1, s2);
    cluster.runFor(ofSeconds(2));
    drop(logTo(s2));
    var answer = s1.call(service -> service.forceRecovery(Set.of()));
    cluster.await(
        "the forced epoch is opened", () -> s1.store().log().last().epoch().isAfter(last.epoch()));
    s2.kill();
    assertThatExceptionOfType(Refusal.class).isThrownBy(() -> cluster.await(answer));
    cluster.heal();

    boot(p);
    cluster.runFor(A_WHILE);

    assertThat(p.store().recovery().isDamaged())
        .as("whether it still has its damaged log")
        .isTrue();
    assertRefused(s1, Set.of(), "send the request to " + p);
    force(p, Set.of(lost));
    assertListings(listings - files.getLast().listings());
  }

  @InBothGroups
  void aFailedSalvageIsUndoneSoThatANodeWhichReturnsCanSupplyThePiece() {
    var answer = beginSalvage();
    r.kill();
    assertThatExceptionOfType(Refusal.class).isThrownBy(() -> cluster.await(answer));

    assertNothingIsLostOnceS2Returns();
  }

  @InBothGroups
  void soIsOneWhoseNodeLosesPower() {
    // So s2 stays a member, and a recovery could go on from what the salvage has left.
    var _ = beginSalvage(() -> imposeOnListing(Fate.REFUSED, p));
    s1.cutPower();
    boot(s1);

    assertNothingIsLostOnceS2Returns();
  }

  @InBothGroups
  void soIsOneWhoseNodeLosesPowerThoughS2MayHaveLeftTheGroup() {
    var _ = beginSalvage();
    s1.cutPower();
    boot(s1);

    assertNothingIsLostOnceS2Returns();
  }

  @InBothGroups
  void soIsOneDuringWhichANodeWithDataReturns() {
    var answer = beginSalvage();
    drop(logTo(r, s2));
    cluster.await(
        "the epoch is opened",
        () ->
            s1.store().log().last().epoch().equals(roster().epoch())
                && !s1.store().log().last().equals(s1.store().log().committed()));

    boot(s2);

    assertThatExceptionOfType(Refusal.class).isThrownBy(() -> cluster.await(answer));
    cluster.heal();
    assertNothingIsLostOnceS2Returns();
  }

  @InBothGroups
  void theSecondNodeOfAFailedSalvageGetsItsOwnLogBack() {
    var _ = beginSalvage();
    LogId own = r.store().log().last();
    long diskId = r.store().identity().diskId();
    imposeOnListing(Fate.REFUSED, s1);
    cluster.await(
        "the salvage is copied", () -> r.store().log().last().epoch().isAfter(own.epoch()));
    s1.wipe();
    cluster.heal();
    cluster.runFor(A_WHILE);

    assertThat(r.store().log().last()).isEqualTo(own);
    assertThat(r.store().identity().diskId()).isEqualTo(diskId);
  }

  @InBothGroups
  void aSalvageThatHasSucceededOutlivesAPowerCutAtOnce() {
    var answer = beginSalvage();
    cluster.await(answer);
    List.of(s1, r).forEach(Machine::cutPower);
    boot(s1, r);

    assertListings(listings + 1 - files.getLast().listings());
  }

  /** The seed chooses the moment, among the messages and calls of the recovery. */
  @ParameterizedTest
  @ValueSource(strings = {"salvager", "second", "both", "network", "coordinators"})
  void aSalvageThatIsStruckAtAnyMomentHappensWhollyOrNotAtAll(String victim) {
    var answer = beginSalvage();
    cluster.await(
        "the second claim", () -> !s1.store().log().last().equals(s1.store().log().committed()));
    var dice = world.dice();
    List<Packet> sent = watch(sentBy(r).and(packet -> !isHeartbeat(packet)));
    int moment = dice.between(0, 40);
    cluster.await("the moment", () -> sent.size() >= moment || answer.isDone());
    cluster.runFor(Duration.ofNanos(dice.spread(10_000, 20_000_000)));
    switch (victim) {
      case "salvager" -> s1.cutPower(Tear.any(dice));
      case "second" -> r.cutPower(Tear.any(dice));
      case "both" -> List.of(s1, r).forEach(each -> each.cutPower(Tear.any(dice)));
      case "network" -> drop(around(r));
      default -> cluster.coordinator().impose(dice.pick(List.of(Fate.values())), _ -> true);
    }
    cluster.runFor(ofSeconds(40));
    cluster.heal();
    boot(s1, r, s2);
    cluster.runFor(A_WHILE.multipliedBy(2));
    boolean wasListed = !roster().lists(p.name());
    boolean succeeded = answer.isDone() && !answer.isCompletedExceptionally();
    if (!s1.isServing()) {
      force(s1, Set.of());
    }

    cluster.awaitHealthy();
    long whole = listings + 1;
    long salvaged = whole - files.getLast().listings();
    assertThat(cluster.running())
        .extracting(each -> each.store().stats().listings())
        .isSubsetOf(
            succeeded ? List.of(salvaged) : wasListed ? List.of(salvaged, whole) : List.of(whole));
    assertThat(cluster.holds(s2, LATEST)).isTrue();
    cluster.runFor(A_WHILE);
    assertThat(cluster.running())
        .as("nodes with the files of only one log")
        .allMatch(each -> diskIdsIn(each).size() == 1);
  }

  private static Set<String> diskIdsIn(Machine machine) {
    return machine.disk().list().stream()
        .filter(name -> name.startsWith("log-"))
        .map(name -> name.substring(0, name.indexOf('-', "log-".length())))
        .collect(Collectors.toSet());
  }

  @InBothGroups
  void aDamagedSecondNodeMakesWayThoughItRestartsDuringTheRecovery() {
    start(Layout.of(3));
    cluster.leaveFaultModel();
    Blob own = saveALargeFile();
    s2.kill();
    while (s1.disk().list().contains(own.name())) {
      writeFor(ofSeconds(2));
    }
    last = cluster.save(W).token();
    listings = p.store().stats().listings();
    cluster.machines().forEach(Machine::kill);
    s2.disk().delete(own.name());
    boot(s1, s2);
    cluster.runFor(ofSeconds(2));
    var answer = s1.call(Service::forceRecovery);
    cluster.await(
        "the epoch is opened", () -> s1.store().log().last().epoch().isAfter(last.epoch()));

    s2.restart();

    cluster.await(answer);
    assertListings(listings);
  }

  /**
   * Only s1 has the last write, and it lacks a segment that s2 has. The replica is older than that
   * segment. Returns once s1 has gone on without it.
   */
  private CompletableFuture<String> beginSalvage() {
    return beginSalvage(() -> {});
  }

  private CompletableFuture<String> beginSalvage(Runnable beforeS2Dies) {
    start(Layout.of(4));
    r.kill();
    fill();
    beforeS2Dies.run();
    s2.kill();
    cluster.save(LATEST);
    cluster.machines().forEach(Machine::kill);
    String lost = files.getLast().name();
    s1.disk().delete(lost);
    boot(s1, r);
    cluster.runFor(ofSeconds(2));
    var answer = s1.call(service -> service.forceRecovery(Set.of(lost)));
    cluster.await("the salvage", () -> !s1.store().recovery().isDamaged());
    return answer;
  }

  private void assertNothingIsLostOnceS2Returns() {
    boot(s2);
    cluster.runFor(A_WHILE);
    force(s1, Set.of());
    assertListings(listings + 1);
    assertThat(cluster.holds(s2, LATEST)).isTrue();
    assertThat(refusalOf(s2, after(last))).isEmpty();
  }

  @InBothGroups
  void emptyNodesGoOnOnlyIfTheCatalogueIsGivenUp() {
    load();
    cluster.machines().forEach(Machine::kill);
    List.of(s1, s2).forEach(Machine::wipe);
    boot(s1, s2);

    assertOnlyANewClusterCanGoOn(s1);
    Set<String> nodes = Set.of(s1.name(), s2.name());
    assertThatExceptionOfType(Refusal.class)
        .isThrownBy(() -> cluster.await(s1.call(service -> service.foundCluster(nodes, Set.of()))))
        .withMessageContaining("--give-up catalogue");
    cluster.await(s1.call(service -> service.foundCluster(nodes, Set.of("catalogue"))));

    assertListings(0);
  }

  @InBothGroups
  void aBackupsFileRepairsEveryNodeUnderTheNameThatItHasThere() {
    load();
    Blob lost = p.store().images().largeBlobs().getFirst();
    byte[] bytes = p.disk().bytes(lost.name());
    String inBackup = "%s.%08x".formatted(lost.name(), lost.checksum());
    cluster.machines().forEach(Machine::kill);
    cluster.machines().forEach(each -> each.disk().delete(lost.name()));
    cluster.machines().forEach(Machine::start);
    cluster.runFor(A_WHILE);

    try (Disk.File file = s1.disk().create(inBackup)) {
      file.write(0, MemorySegment.ofArray(bytes));
    }

    assertListings(listings);
    assertThat(refusalOf(p, after(last))).isEmpty();
    assertThat(s1.disk().list()).doesNotContain(inBackup);
  }

  @InBothGroups
  void aClaimOfWhichNoRunningNodeHasHeardIsNoReasonToRefuse() {
    load();
    String lost = files.getLast().name();
    cluster.machines().forEach(Machine::kill);
    List.of(p, s1).forEach(each -> each.disk().delete(lost));
    drop(Cluster.around(s2));
    boot(p, s1, s2);
    claim(s2);
    s2.kill();
    cluster.heal();
    cluster.runFor(A_WHILE.multipliedBy(2));

    force(s1, Set.of(lost));

    assertThat(roster().primary()).isPresent();
  }

  private void load() {
    start(Layout.of(3));
    fill();
  }

  /** Leaves two segments or more with files of their own, the largest first. */
  private void fill() {
    cluster.leaveFaultModel();
    do {
      writeFor(ofSeconds(1));
      cluster.runFor(A_WHILE);
      files =
          p.store().storage().segments().stream()
              .filter(segment -> p.disk().list().contains(segment.name()))
              .sorted(Comparator.comparingLong(StorageReport.Segment::bytes).reversed())
              .toList();
    } while (files.size() < 2);
    last = cluster.save(W).token();
    cluster.awaitHealthy();
    cluster.runFor(A_WHILE);
    listings = p.store().stats().listings();
    assertThat(p.disk().list()).contains(files.getFirst().name(), files.getLast().name());
  }

  private Blob saveALargeFile() {
    while (s2.store().images().largeBlobs().isEmpty()) {
      writeFor(ofSeconds(1));
    }
    return s2.store().images().largeBlobs().getLast();
  }

  private void force(Machine through, Set<String> mayGiveUp) {
    cluster.runFor(ofSeconds(2));
    var answer = through.call(service -> service.forceRecovery(mayGiveUp));
    cluster.runFor(ofSeconds(30));
    cluster.await(answer);
  }

  private void assertRefused(Machine through, Set<String> mayGiveUp, String advice) {
    cluster.runFor(ofSeconds(2));
    assertThatExceptionOfType(Refusal.class)
        .isThrownBy(() -> cluster.await(through.call(service -> service.forceRecovery(mayGiveUp))))
        .withMessageContaining(advice);
  }

  private void assertListings(long expected) {
    cluster.awaitHealthy();
    assertThat(cluster.running())
        .allSatisfy(each -> assertThat(each.store().stats().listings()).isEqualTo(expected));
  }
}
