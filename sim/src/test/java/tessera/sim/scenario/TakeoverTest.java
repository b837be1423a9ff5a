package tessera.sim.scenario;

import static java.time.Duration.ofMillis;
import static java.time.Duration.ofSeconds;
import static org.assertj.core.api.Assertions.assertThat;
import static tessera.sim.cluster.Cluster.around;
import static tessera.sim.cluster.Cluster.carrying;
import static tessera.sim.cluster.Cluster.sentBy;
import static tessera.sim.cluster.Cluster.sentTo;

import java.util.List;
import java.util.function.Predicate;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import tessera.cluster.env.HeartbeatMessage.ProbeReply;
import tessera.cluster.env.LogMessage.Ack;
import tessera.cluster.env.LogMessage.Append;
import tessera.cluster.env.LogMessage.Follow;
import tessera.cluster.env.StatusMessage.AskNodeReport;
import tessera.cluster.env.TakeoverMessage.Fence;
import tessera.cluster.env.TakeoverMessage.Fenced;
import tessera.cluster.env.TakeoverMessage.Invite;
import tessera.cluster.env.TakeoverMessage.TakeOver;
import tessera.index.Refusal.Code;
import tessera.sim.cluster.Cluster;
import tessera.sim.cluster.Layout;
import tessera.sim.cluster.Machine;
import tessera.sim.world.SimulatedCoordinator.Fate;
import tessera.sim.world.SimulatedCoordinator.Kind;
import tessera.sim.world.SimulatedDisk.Backup;
import tessera.sim.world.SimulatedNetwork.Packet;
import tessera.store.env.Loop.Lane;
import tessera.store.id.Epoch;
import tessera.store.id.LogId;
import tessera.store.id.LogPosition;

/** Each step of a takeover: claim, fence, check the claim, adopt the best log, list a group. */
class TakeoverTest extends GroupOfThreeScenario {
  @Test
  void aCandidateAdoptsAWriteThatOnlyOneStandbyHasAndDoesNotKnowCommitted() {
    start(3);
    LogPosition before = p.store().log().last().position();
    drop(packet -> packet.message() instanceof Append append && append.committed().isAfter(before));
    saveOnlyOn(s1);
    p.cutPower();
    cluster.heal();

    assertThat(cluster.holds(s1, W)).isFalse();
    takeOver(s2);
    assertRecoversWith(W);
  }

  @InBothGroups
  void aNodeThatHearsNoPrimaryDefersToThoseThatDo() {
    start(3);
    Epoch epoch = roster().epoch();
    List<Packet> polls = watch(sentBy(s1).and(carrying(AskNodeReport.class)));
    drop(sentTo(s1).and(carrying(ProbeReply.class)));
    cluster.runFor(A_WHILE);

    assertThat(polls).isNotEmpty();
    assertThat(roster().epoch()).as("the epoch, under a working primary").isEqualTo(epoch);
  }

  @InBothGroups
  void aNodeThatIsCutOffClaimsNothing() {
    start(3);
    Epoch epoch = roster().epoch();
    List<Packet> polls = watch(sentBy(s1).and(carrying(AskNodeReport.class)));
    drop(around(s1));
    cluster.runFor(A_WHILE);

    assertThat(polls).isNotEmpty();
    assertThat(roster().epoch()).as("the epoch, under a working primary").isEqualTo(epoch);
  }

  @InBothGroups
  void ofTwoCandidatesToOneEpochOnlyTheNamedOneGoesOn() {
    start(4);
    cluster.save(W);
    p.cutPower();
    var race = impose(Fate.HELD, Kind.COMPARE_AND_SET, s1, s2);
    urge(s1);
    urge(s2);
    cluster.await("both claim", () -> race.caught() == 2);
    List<Packet> fences = watch(carrying(Fence.class));
    // The winner must not finish before the loser has read the record.
    var slowly = hold(carrying(Fenced.class));
    race.lift();
    Machine winner = cluster.machine(roster().candidate());
    cluster.runFor(ofSeconds(1));

    assertThat(fences).extracting(Packet::from).as("who fences").containsOnly(winner.name());
    slowly.lift();
    awaitPrimary(winner);
    assertRecoversWith(W);
  }

  @InBothGroups
  void aCandidateThatMissesItsAnswerFindsItsClaimAndGoesOn() {
    start(3);
    p.cutPower();
    var lost = impose(Fate.UNANSWERED, Kind.COMPARE_AND_SET, s1);
    reserveRecordFor(s1);
    claim(s1);
    Epoch claimed = roster().epoch();
    lost.lift();
    awaitPrimary(s1);

    assertThat(roster().epoch()).isEqualTo(claimed);
  }

  @Test
  void aNodeWhoseClaimsNeverLandHoldsNoOtherBack() {
    start(3);
    saveOnlyOn(s1);
    cluster.heal();
    var lost = impose(Fate.LOST, Kind.COMPARE_AND_SET, s1);
    p.cutPower();
    cluster.await("another takes over", () -> cluster.primary().equals(s2));

    assertThat(lost.caught()).isPositive();
    assertRecoversWith(W);
  }

  @InBothGroups
  void aFencedStandbyIgnoresTheOldPrimary() {
    start(4);
    cutFromCoordinator(p, s1);
    drop(around(p, s1).and(withinAFence().negate()));
    drop(around(p).and(withinAFence()));
    // The old primary must not learn of the new epoch, even from an answer.
    Epoch first = roster().epoch();
    drop(sentTo(p).and(packet -> packet.envelope().epoch().isAfter(first)));
    var late = hold(logTo(s1));
    Pending w = log(W);
    takeOver(s2);
    assertThat(late.caught()).isPositive();
    late.lift();
    cluster.runFor(ofMillis(500));

    assertThat(hasLogged(s1, w.position())).isFalse();
    assertThat(w.isSaved()).isFalse();
    assertRecoversWithout(W);
  }

  @InBothGroups
  void aStandbyFencedDuringASyncAcknowledgesNothingThatItsAnswerLeftOut() {
    start(4);
    cutFromCoordinator(p);
    s1.loop().stall(Lane.SYNC);
    drop(logTo(s2).and(sentBy(p)));
    Pending w = log(W);
    cluster.await(s1 + " logs the write", () -> hasLogged(s1, w.position()));
    assertThat(hasSynced(s1, w.position())).isFalse();

    drop(around(p).and(sentBy(s1).and(carrying(Ack.class)).negate()));
    var unfinished = hold(carrying(Invite.class).or(carrying(ProbeReply.class)).and(sentTo(s1)));
    claim(s2);
    awaitSent(s1 + " answers the fence", sentBy(s1).and(carrying(Fenced.class)));
    s1.loop().unstall(Lane.SYNC);
    awaitPrimary(s2);
    unfinished.lift();

    assertThat(w.isSaved()).isFalse();
    assertRecoversWith(W);
  }

  @Test
  void aCopyThatEndsShortOfTheBestLogIsNotAdopted() {
    start(4);
    Backup old = s1.backup();
    saveOnlyOn(s1);
    p.cutPower();
    cluster.heal();
    drop(sentBy(s1).and(carrying(ProbeReply.class)));
    var copy = hold(packet -> packet.message() instanceof Follow follow && follow.tail());
    claim(s2);
    cluster.await(s2 + " asks for the best log", () -> copy.caught() > 0);
    s1.rollBack(old);
    s1.start();
    copy.lift();
    awaitSent("the old disk answers", sentBy(s1).and(logTo(s2)));
    cluster.runFor(A_WHILE);

    assertWaits(s2, p);
    assertRecoversWith(W);
  }

  @Test
  void aLaterEpochBeatsALongerLog() {
    start(4);
    var unaware = cutFromCoordinator(p, r);
    var partition = drop(around(p, r));
    IntStream.range(0, 10).forEach(i -> log("abandoned" + i));
    takeOver(s1);
    cluster.save(W);
    s1.kill();
    s2.kill();
    assertThat(cluster.standbys()).containsExactly(s2);
    LogId longer = p.store().log().last();
    // While the old primary's word on freshness is young, nodes would follow each other.
    cluster.runFor(ofSeconds(2));

    reserveRecordFor(p);
    partition.lift();
    unaware.lift();
    boot(s1, s2);

    assertThat(p.store().log().contains(longer)).isTrue();
    assertThat(List.of(s1, s2)).noneMatch(each -> hasLogged(each, longer.position()));
    takeOver(p);

    assertRecoversWith(W);
    assertRecoversWithout("abandoned0");
  }

  @InBothGroups
  void aDeposedPrimaryDropsItsUncommittedTail() {
    start(3);
    cutFromCoordinator(p);
    drop(around(p));
    Pending w = log(W);
    takeOver(s1);
    cluster.save("later");

    assertThat(hasSynced(p, w.position())).isTrue();
    assertRecoversWithout(W);
    assertThat(refusalOf(w.outcome().join())).isEqualTo(Code.OUTCOME_UNKNOWN);
  }

  @Test
  void aSupersededCandidateOpensNoEpochOnTheWordOfItsFormerGroup() {
    startTwoListedAndThreeUnlisted();
    List<Backup> old = List.of(p.backup(), s1.backup());
    Machine successor = cluster.machine("n4");
    var isolation = drop(around(r).and(carrying(TakeOver.class).negate()));
    cluster.save(W);
    claim(r);
    Epoch superseded = roster().epoch();
    awaitSent(r + " begins to fence", sentBy(r).and(carrying(Fence.class)));
    r.pause();

    reserveRecordFor(successor);
    cluster.await("another takes over", () -> cluster.primary().equals(successor));
    p.kill();
    s1.kill();
    cluster.await(
        "the group is all new",
        () ->
            roster().members().size() == 2
                && !roster().lists(p.name())
                && !roster().lists(s1.name()));
    p.rollBack(old.getFirst());
    s1.rollBack(old.getLast());
    cutFromCoordinator(p, s1);
    drop(around(r, p, s1));
    cluster.runFor(ofMillis(100));
    isolation.lift();
    boot(p, s1);
    List<Packet> answers = watch(sentTo(r).and(carrying(Fenced.class)));
    r.resume();
    cluster.runFor(ofSeconds(3));

    assertThat(answers).extracting(Packet::from).contains(p.name(), s1.name());
    assertThat(r.store().log().last().epoch()).as("a superseded epoch").isLessThan(superseded);
    assertRecoversWith(W);
  }

  @Test
  void aFirstGroupIsListedOnlyOnceItsStandbyHasSyncedTheLog() {
    start(4);
    s2.loop().stall(Lane.SYNC);
    r.loop().stall(Lane.SYNC);
    saveOnlyOn(s1);
    p.cutPower();
    claim(s1);
    cluster.await(
        s1 + " opens its epoch", () -> s1.store().log().last().epoch().equals(roster().epoch()));
    cluster.heal();
    cluster.runFor(ofSeconds(1));

    assertThat(s2.store().log().last()).isEqualTo(s1.store().log().last());
    assertThat(cluster.primary()).isEqualTo(p);
    assertRecoversWith(W);
  }

  @InBothGroups
  void aFirstGroupIsListedOnlyOnceItsPrimaryHasSyncedTheLog() {
    start(3);
    p.cutPower();
    s1.loop().stall(Lane.SYNC);
    claim(s1);
    cluster.runFor(ofSeconds(1));

    assertThat(s2.store().log().last().epoch()).isEqualTo(roster().epoch());
    assertThat(s2.store().log().durable()).isEqualTo(s1.store().log().last().position());
    assertThat(cluster.primary()).isEqualTo(p);
    assertRecoversWith("first");
  }

  @InBothGroups
  void aCandidateCommitsNothingBeforeItsGroupIsListed() {
    start(4);
    drop(logTo(s2, r).and(sentBy(p)).or(sentTo(p).and(carrying(Ack.class))));
    Pending w = log(W);
    awaitAck(s1, w.position());
    p.cutPower();
    var listing = imposeOnListing(Fate.LOST, s1);
    claim(s1);
    cluster.runFor(limits().maxLag());

    assertThat(listing.caught()).isPositive();
    assertThat(List.of(s2, r)).anyMatch(each -> hasSynced(each, w.position()));
    assertThat(List.of(s1, s2, r)).noneMatch(each -> cluster.holds(each, W) || each.isServing());
    assertThat(refusalOf(cluster.await(cluster.put(s1, "early")))).isEqualTo(Code.UNAVAILABLE);
    assertRecoversWith(W);
  }

  @InBothGroups
  void aCandidateThatFencesBothStandbysAndDiesIsSuperseded() {
    start(4);
    Epoch first = roster().epoch();
    drop(around(p).and(around(r)));
    drop(carrying(Fenced.class).and(sentTo(r)));
    claim(r);
    cluster.await(
        "both standbys are fenced",
        () ->
            Stream.of(s1, s2).allMatch(each -> each.store().identity().promised().isAfter(first)));
    r.cutPower();
    cluster.await("another takes over", () -> roster().primary().isPresent());

    assertThat(roster().epoch()).isGreaterThan(first.next());
    assertRecoversWith("first");
  }

  /** The primary cannot reach the coordinator, so the group stays as it is. */
  private void startTwoListedAndThreeUnlisted() {
    cluster = new Cluster(world, Layout.of(5));
    boot(cluster.machine("n1"), cluster.machine("n2"));
    cluster.awaitHealthy();
    cast();
    imposeOnListing(Fate.REFUSED, p);
    cluster.machines().forEach(Machine::start);
    cluster.await("all serve", () -> cluster.machines().stream().allMatch(Machine::isServing));
    cluster.runFor(ofSeconds(3));
  }

  private static Predicate<Packet> withinAFence() {
    return carrying(Fence.class).or(carrying(Fenced.class));
  }
}
