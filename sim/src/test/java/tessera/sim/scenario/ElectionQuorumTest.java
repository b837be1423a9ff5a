package tessera.sim.scenario;

import static java.time.Duration.ofSeconds;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatExceptionOfType;
import static tessera.sim.cluster.Cluster.around;
import static tessera.sim.cluster.Cluster.carrying;
import static tessera.sim.cluster.Cluster.sentBy;
import static tessera.sim.cluster.Cluster.sentTo;

import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import tessera.cluster.api.Caller;
import tessera.cluster.api.Service;
import tessera.cluster.env.FileMessage.Chunk;
import tessera.cluster.env.LogMessage.Append;
import tessera.cluster.env.LogMessage.Decline;
import tessera.cluster.env.LogMessage.Follow;
import tessera.cluster.env.Network.Envelope;
import tessera.cluster.env.TakeoverMessage.Fenced;
import tessera.index.Refusal;
import tessera.index.Refusal.Code;
import tessera.index.io.CorruptDataException;
import tessera.sim.cluster.Machine;
import tessera.sim.world.SimulatedCoordinator.Fate;
import tessera.sim.world.SimulatedCoordinator.Kind;
import tessera.sim.world.SimulatedDisk.Backup;
import tessera.sim.world.SimulatedNetwork.Packet;
import tessera.store.id.Epoch;
import tessera.store.id.LogId;
import tessera.store.id.Token;

/**
 * A takeover needs a witness for each pair of the primary and a standby, whatever disks come back.
 */
class ElectionQuorumTest extends GroupOfThreeScenario {
  @Test
  void aRestartedPrimaryCannotAnswerAloneForItsPair() {
    start(3);
    Backup old = p.backup();
    saveOnlyOn(s2);
    s2.pause();
    p.rollBack(old);
    cluster.heal();
    boot(p);

    assertThat(cluster.holds(p, W)).isFalse();
    assertWaits(s1, s2);
    assertRecoversWith(W);
  }

  @Test
  void oneStandbyCannotAnswerForTheOther() {
    start(4);
    saveOnlyOn(s1);
    s1.pause();
    p.cutPower();
    cluster.heal();

    assertWaits(s2, p, s1);
    assertRecoversWith(W);
  }

  @Test
  void aHandoverToTheDeadPrimaryIsRefusedWhileTheClusterWaits() {
    start(4);
    s1.cutPower();
    p.cutPower();
    cluster.runFor(ofSeconds(2));

    assertThatExceptionOfType(Refusal.class)
        .isThrownBy(
            () -> cluster.await(s2.call(service -> service.handOver(p.name(), Caller.PATIENT))))
        .withMessageContaining("no primary");
  }

  @Test
  void anEmptyDiskThatHasCopiedSomeRecordsIsStillNotTheListedOne() {
    start(3);
    Token w = saveOnlyOn(s1);
    p.wipe();
    s1.wipe();
    cluster.heal();
    s1.start();
    cluster.await(s1 + " copies old records", () -> s1.store().snapshots().newestSeq() > 0);
    boot(p);

    assertWaits(s2, p, s1);
    cluster.await(s2.call(Service::forceRecovery));
    assertRecoversWithout(W);
    assertThat(cluster.machines())
        .allSatisfy(each -> assertThat(refusalOf(each, after(w))).contains(Code.WRITE_LOST));
    assertThat(refusalOf(s2, at(w))).as("a snapshot that was given up").contains(Code.WRITE_LOST);
  }

  @Test
  void aStandbyThatGaveUpItsDamagedLogIsNoLongerAWitness() {
    start(3);
    writeFor(ofSeconds(1));
    cluster.runFor(A_WHILE);
    String file = s1.store().images().largeBlobs().getFirst().name();
    saveOnlyOn(s1);
    cutFromCoordinator(p);
    long diskId = s1.store().identity().diskId();
    var hasStartedOver = new AtomicBoolean();
    // The primary is there to be asked, so the log can go, but nobody has the file.
    drop(carrying(Chunk.class).and(packet -> packet.payloadBytes() > 0));
    cluster
        .network()
        .observe(
            packet -> {
              if (!hasStartedOver.get()
                  && packet.message() instanceof Chunk chunk
                  && chunk.bytes().length > 0) {
                Envelope sent = packet.envelope();
                var none = new Chunk(chunk.blob(), chunk.offset(), new byte[0], null);
                cluster
                    .network()
                    .from(packet.from())
                    .send(
                        packet.to(),
                        new Envelope(sent.clusterId(), sent.from(), sent.epoch(), none));
              }
            });
    s1.flipByte(file, 300);
    s1.service().reportDamage(new CorruptDataException(file, "wrong checksum"));
    cluster.await(s1 + " starts over", () -> s1.store().identity().diskId() != diskId);
    hasStartedOver.set(true);
    p.cutPower();
    cluster.heal();

    assertWaits(s2, p);
    assertRecoversWith(W);
  }

  @Test
  void twoOldStandbysLoseNothing() {
    start(3);
    Backup first = s1.backup();
    Backup second = s2.backup();
    cluster.save(W);
    p.cutPower();
    s1.rollBack(first);
    s2.rollBack(second);
    boot(s1, s2);

    assertThat(List.of(s1, s2)).noneMatch(each -> cluster.holds(each, W));
    assertWaits(s1, p);
    assertRecoversWith(W);
  }

  @InBothGroups
  void aStandbyThatDropsAConflictRemainsAWitness() {
    start(4);
    cluster.save(W);
    imposeOnListing(Fate.REFUSED, s1);
    imposeOnListing(Fate.REFUSED, s2);
    drop(sentBy(s1).and(carrying(Append.class)));
    claim(s1);
    Epoch abandoned = roster().epoch();
    cluster.await(s1 + " opens its epoch", () -> s1.store().log().last().epoch().equals(abandoned));
    LogId conflict = s1.store().log().last();

    var unheard = drop(sentBy(s1).and(carrying(Fenced.class)));
    var unlisted = drop(sentBy(p, r).and(carrying(Follow.class)));
    claim(s2);
    cluster.await(s1 + " drops its record", () -> !s1.store().log().contains(conflict));
    p.cutPower();
    unheard.lift();
    unlisted.lift();
    reserveRecordFor(r);
    takeOver(r);

    assertRecoversWith(W);
  }

  @InBothGroups
  void whenTheWholeGroupIsOldEveryReachableNodeIsAsked() {
    start(4);
    rollBackTheGroupBehindAWrite();
    List<Packet> answers = watch(sentBy(r).and(carrying(Fenced.class)));
    Epoch old = roster().epoch();
    boot(p, s1, s2);
    cluster.await("a takeover commits", () -> p.store().log().committed().epoch().isAfter(old));
    cluster.await("the group serves", () -> Stream.of(p, s1, s2).allMatch(Machine::isServing));

    assertThat(answers).isNotEmpty();
    assertRecoversWith(W);
  }

  @InBothGroups
  void everyReachableNodeIsAskedEvenWhenTheOldGroupAnswersLate() {
    start(4);
    rollBackTheGroupBehindAWrite();
    var late = hold(sentBy(p, s1, s2).and(carrying(Fenced.class)));
    boot(p, s1, s2);
    cluster.await("the group answers a fence", () -> late.caught() > 0);
    cluster.runFor(ofSeconds(1));
    late.lift();
    cluster.await("the group serves", () -> Stream.of(p, s1, s2).allMatch(Machine::isServing));

    assertRecoversWith(W);
  }

  @Test
  void aWriteLostToOldDisksIsReportedAsLost() {
    start(4);
    Token lost = loseAWriteThatOnlyTheReplicaHas();

    assertThat(refusalOf(s1, after(lost)))
        .as("before its seq is used again")
        .contains(Code.WRITE_LOST);
    assertThat(cluster.save("later").token().seq()).isEqualTo(lost.seq());
    assertThat(refusalOf(cluster.primary(), after(lost)))
        .as("after its seq is used again")
        .contains(Code.WRITE_LOST);
  }

  @Test
  void aNodeAskedToDropACommittedRecordKeepsItAndStopsServing() {
    start(4);
    loseAWriteThatOnlyTheReplicaHas();
    List<Packet> refusals = watch(sentTo(r).and(carrying(Decline.class)));
    cluster.heal();
    cluster.runFor(A_WHILE);

    assertThat(refusals).isNotEmpty();
    assertThat(r.store().recovery().hasFallback()).as("the last copy is kept in use").isFalse();
    assertThat(cluster.holds(r, W)).as("the last copy is kept").isTrue();
    assertThat(r.isServing()).as("a diverged node serves").isFalse();
  }

  private Token rollBackTheGroupBehindAWrite() {
    Map<Machine, Backup> old = new HashMap<>();
    List<Machine> group = List.of(p, s1, s2);
    group.forEach(each -> old.put(each, each.backup()));
    Token token = cluster.save(W).token();
    cluster.await(r + " has the write", () -> cluster.holds(r, W));
    group.forEach(each -> each.rollBack(old.get(each)));
    // It must be found by the candidate, and not simply take over itself.
    impose(Fate.REFUSED, Kind.READ, r);
    // Or the others would simply follow it, for as long as its word on freshness is young.
    cluster.runFor(ofSeconds(1));
    return token;
  }

  private Token loseAWriteThatOnlyTheReplicaHas() {
    cluster.leaveFaultModel();
    Token token = rollBackTheGroupBehindAWrite();
    drop(around(r));
    boot(p, s1, s2);
    cluster.await("the group serves", () -> Stream.of(p, s1, s2).allMatch(Machine::isServing));
    assertThat(cluster.holds(cluster.primary(), W)).isFalse();
    return token;
  }
}
