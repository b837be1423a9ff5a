package tessera.sim.scenario;

import static java.time.Duration.ofMillis;
import static java.time.Duration.ofMinutes;
import static java.time.Duration.ofSeconds;
import static org.assertj.core.api.Assertions.assertThat;
import static tessera.sim.cluster.Cluster.around;
import static tessera.sim.cluster.Cluster.carrying;
import static tessera.sim.cluster.Cluster.onChannel;
import static tessera.sim.cluster.Cluster.sentBy;
import static tessera.sim.cluster.Cluster.sentTo;

import java.time.Duration;
import java.util.List;
import java.util.function.BooleanSupplier;
import org.junit.jupiter.api.Test;
import tessera.cluster.api.ClusterStatus.Tolerance;
import tessera.cluster.api.Service;
import tessera.cluster.env.HeartbeatMessage.Confirmed;
import tessera.cluster.env.Message.Channel;
import tessera.index.Refusal.Code;
import tessera.sim.cluster.Layout;
import tessera.sim.cluster.Machine;
import tessera.sim.world.SimulatedCoordinator.Fate;
import tessera.sim.world.SimulatedDisk.Backup;
import tessera.store.config.Formats;
import tessera.store.env.Loop.Lane;
import tessera.store.id.Token;

/** With three standbys a commit needs two, so any two nodes can be lost at once. */
class GroupOfFourTest extends Scenario {
  private static final Duration LONGEST_GAP = ofSeconds(3);

  @Test
  void aWriteWaitsForTwoStandbys() {
    start(4);
    drop(logTo(s1, s2));
    Pending w = log(W);
    awaitAck(s3, w.position());
    cluster.runFor(ofMillis(500));

    assertThat(w.isSaved()).isFalse();
    assertRecoversWith(W);
  }

  @Test
  void oneSilentStandbyDelaysNoWriteEvenAsItIsDropped() {
    start(4);
    s1.pause();

    assertNoWriteTakes(ofMillis(100), () -> cluster.standbys().size() == 2);
    s1.resume();
    assertNoWriteTakes(ofMillis(100), () -> cluster.standbys().size() == 3);
  }

  @Test
  void newStandbysThatAreSlowToSyncDelayNoWrite() {
    startTheFirst(2, 4);
    var late = drop(sentBy(p).and(sentTo(s1).negate()));
    List<Machine> newcomers = cluster.replicas();
    boot(newcomers.toArray(Machine[]::new));
    newcomers.forEach(each -> each.loop().stall(Lane.SYNC));
    late.lift();

    long endNanos = world.nanos() + ofSeconds(6).toNanos();
    assertNoWriteTakes(ofMillis(100), () -> world.nanos() > endNanos);
    assertThat(newcomers).allMatch(each -> parentOf(each).equals(p));
  }

  @Test
  void thePrimaryAndAStandbyAreLostAtOnce() {
    start(4);
    saveOnlyOn(s1, s2);
    p.cutPower();
    s1.cutPower();
    cluster.heal();

    assertThat(timeToSave(s3, "after")).isLessThan(LONGEST_GAP);
    p.wipe();
    s1.wipe();
    assertRecoversWith(W);
  }

  @Test
  void aTakeoverDoesNotWaitForAStandbyThatWasKilledWithThePrimary() {
    start(6);
    p.kill();
    s1.kill();

    assertThat(timeToSave(s3, W)).as("the time of a write").isLessThan(ofMillis(500));
    assertRecoversWith(W);
  }

  /** The other two agree and are evidence, well before their poll has ended. */
  @Test
  void aPrimaryThatWakesDuringThePollKeepsItsPlace() {
    start(4);
    var epoch = roster().epoch();
    p.pause();
    s1.pause();
    cluster.runFor(ofMillis(1700));
    p.resume();
    s1.resume();
    cluster.runFor(A_WHILE);

    assertThat(roster().epoch()).as("the epoch, under a working primary").isEqualTo(epoch);
  }

  @Test
  void lateNewsOfTheLostPrimarysLastChangeDelaysNoTakeover() {
    start(5);
    s1.kill();
    drop(sentBy(p).and(packet -> roster().lists(r.name())));
    cluster.await(r + " is listed", () -> roster().lists(r.name()));
    p.cutPower();

    assertThat(timeToSave(s3, W)).as("the time of a write").isLessThan(LONGEST_GAP);
  }

  @Test
  void twoStandbysAreLostAtOnce() {
    start(4);
    saveOnlyOn(s1, s2);
    s1.cutPower();
    s2.cutPower();
    cluster.heal();

    assertThat(timeToSave(s3, "after")).isLessThan(LONGEST_GAP);
    assertRecoversWith(W);
  }

  @Test
  void twoStandbysThatAnswerButTakeNoRecordAreDropped() {
    start(4);
    drop(logTo(s1, s2).and(packet -> packet.payloadBytes() > 0));

    assertThat(timeToSave(p, W)).as("the time of a write").isLessThan(LONGEST_GAP);
    assertRecoversWith(W);
  }

  @Test
  void soAreTwoThatMeetAQuota() {
    start(4);
    s1.disk().setQuota(0);
    s2.disk().setQuota(0);
    long sentNanos = world.nanos();

    saveLongListings(1);

    assertThat(Duration.ofNanos(world.nanos() - sentNanos))
        .as("the time of a write")
        .isLessThan(LONGEST_GAP);
  }

  @Test
  void afterAPowerCutTheOthersWaitUntilAStandbyIsGivenUp() {
    start(4);
    saveOnlyOn(s1, s2);
    cluster.machines().forEach(Machine::cutPower);
    cluster.heal();
    boot(p, s2, s3);

    assertWaits(p, s1);
    recoverOnlyWithout(p, List.of(s1));
    assertRecoversWith(W);
  }

  /** They cannot tell this from {@link #twoOldStandbysLoseNothing}. */
  @Test
  void afterAPowerCutTheStandbysWaitUntilThePrimaryIsGivenUp() {
    start(4);
    saveOnlyOn(s1, s2);
    cluster.machines().forEach(Machine::cutPower);
    cluster.heal();
    boot(s1, s2, s3);

    assertWaits(s3, p);
    recoverOnlyWithout(s3, List.of(p));
    assertRecoversWith(W);
  }

  @Test
  void oneStandbyCannotAnswerForTheOtherTwo() {
    start(5);
    saveOnlyOn(s1, s2);
    s1.pause();
    s2.pause();
    p.cutPower();
    cluster.heal();

    assertWaits(s3, p, s1, s2);
    assertRecoversWith(W);
  }

  @Test
  void anOldDiskAndAnEmptyOneCannotAnswerForTheThird() {
    start(4);
    Backup old = p.backup();
    saveOnlyOn(s1, s2);
    s2.pause();
    p.rollBack(old);
    s1.wipe();
    cluster.heal();
    boot(p, s1);

    assertWaits(s3, s2);
    assertRecoversWith(W);
  }

  @Test
  void twoOldStandbysLoseNothing() {
    start(4);
    Backup first = s1.backup();
    Backup second = s2.backup();
    saveOnlyOn(s1, s2);
    p.cutPower();
    s1.rollBack(first);
    s2.rollBack(second);
    cluster.heal();
    boot(s1, s2);

    assertThat(List.of(s1, s2, s3)).noneMatch(each -> cluster.holds(each, W));
    assertWaits(s1, p);
    assertRecoversWith(W);
  }

  @Test
  void anOperatorGoesOnWithoutAWholeCommitSet() {
    start(5);
    Token lost = saveOnlyOn(s1, s2);
    List.of(p, s1, s2).forEach(Machine::cutPower);
    cluster.heal();
    cluster.runFor(A_WHILE);

    recoverWithout(s3, p, s1, s2);

    assertRecoversWithout(W);
    assertThat(refusalOf(p, after(lost))).contains(Code.WRITE_LOST);
  }

  @Test
  void oneStandbyKeepsNoDeposedPrimaryFresh() {
    start(4);
    cutFromCoordinator(p, s1);
    drop(around(p, s1));
    cluster.awaitPrimaryOtherThan(p);
    cluster.save(W);
    cluster.runFor(limits().maxLag());

    awaitSent(s1 + " still confirms " + p, sentBy(s1).and(carrying(Confirmed.class)));
    assertThat(List.of(p, s1)).noneMatch(Machine::isServing);
    assertRecoversWith(W);
  }

  @Test
  void aHolderIsReplacedOnlyOnceTwoOthersHaveAllThatIsCommitted() {
    start(5);
    saveOnlyOn(s1, s2);
    s1.kill();
    cluster.runFor(ofSeconds(1));

    assertThat(cluster.standbys()).contains(s1);
    assertRecoversWith(W);
  }

  @Test
  void whileItsGrowthIsInDoubtOneStandbyCommitsNothing() {
    startTheFirst(3, 4);
    imposeOnListing(Fate.UNANSWERED, p);
    r.start();
    cluster.await(r + " is listed", () -> roster().lists(r.name()));
    cutFromCoordinator(p);
    drop(logTo(s2, r));
    Pending w = log(W);
    awaitAck(s1, w.position());

    assertThat(w.isSaved()).isFalse();
    assertRecoversWith(W);
  }

  @Test
  void untilItHasShrunkOneStandbyCommitsNothing() {
    start(4);
    var shrinking = imposeOnListing(Fate.HELD, p);
    s2.kill();
    s3.kill();
    Pending w = log(W);
    cluster.await(p + " tries to drop them", () -> shrinking.caught() > 0);
    cluster.runFor(ofMillis(500));

    assertThat(w.isSaved()).isFalse();
    assertRecoversWith(W);
  }

  @Test
  void aMergeIsLoggedOnlyOnceTwoStandbysHaveItsFile() {
    start(4);
    var chunks = drop(sentTo(s1, s2).and(onChannel(Channel.BULK)));
    writeFor(ofSeconds(3));

    assertThat(chunks.caught()).isPositive();
    assertThat(recordsAfter(p, p.store().log().retainedAfter()))
        .as("records that two standbys cannot take")
        .allMatch(record -> record.needs().isEmpty());
    assertRecoversWith("batch1-0");
  }

  @Test
  void aRollingUpgradeStallsNoWrite() {
    startOnThePreviousRelease(4);
    for (Machine machine : cluster.machines()) {
      assertNoWriteTakes(
          ofMillis(500), () -> cluster.await(machine.call(Service::cluster)).canFailOver());
      machine.install(Formats.Range.THIS_RELEASE);
      restartUnderWrites(machine);
    }
    // Two odd jobs of 50 ms would pass for a stall.
    cluster.machines().forEach(machine -> machine.loop().steady(Lane.PARSE, Lane.FLUSH));
    cluster.runFor(ofSeconds(50));
    assertNoWriteTakes(
        ofMillis(100), () -> s1.store().config().orElseThrow().formats().hasLog(Formats.LOG));

    cluster.machines().forEach(this::restartUnderWrites);
  }

  @Test
  void theStatusCountsTheNodesThatCouldBeLost() {
    start(4);
    assertThat(tolerance()).isEqualTo(new Tolerance(2, false));

    var link = drop(around(s1).and(around(s2)));
    cluster.runFor(A_WHILE);
    assertThat(tolerance().nodes()).as("with two that cannot hear each other").isEqualTo(1);
    link.lift();
    cluster.runFor(A_WHILE);
    assertThat(tolerance().nodes()).isEqualTo(2);

    s1.pause();
    assertThat(tolerance().nodes()).isEqualTo(1);
    s2.pause();
    assertThat(tolerance().nodes()).isZero();
  }

  @Test
  void withPartitionsTheWeakestGroupDecides() {
    start(Layout.of(4).withPartitions(2));
    assertThat(tolerance().nodes()).isEqualTo(2);

    cluster.partition(1).standbys().getFirst().cutPower();
    cluster.runFor(A_WHILE);
    assertThat(tolerance().nodes()).isEqualTo(1);
  }

  @Test
  void everyGroupLosesItsLeaderAndAStandbyAtOnce() {
    start(Layout.of(4).withPartitions(2));
    for (var group : cluster.groups()) {
      group.standbys().getFirst().cutPower();
      group.leader().cutPower();
    }

    assertThat(timeToSave(s2, W)).isLessThan(LONGEST_GAP);
    recover();
  }

  private Tolerance tolerance() {
    return cluster.await(p.call(Service::cluster)).tolerance();
  }

  private void restartUnderWrites(Machine machine) {
    var left = machine.stop();
    assertNoWriteTakes(ofMillis(500), left::isDone);
    assertThat(left).isCompletedWithValue(true);
    machine.start();
    assertNoWriteTakes(ofMillis(500), machine::isServing);
  }

  private void assertNoWriteTakes(Duration limit, BooleanSupplier until) {
    long endNanos = world.nanos() + ofMinutes(1).toNanos();
    do {
      long sentNanos = world.nanos();
      assertThat(sentNanos).as("the end of the wait").isLessThan(endNanos);
      cluster.save(W + sentNanos);
      assertThat(Duration.ofNanos(world.nanos() - sentNanos))
          .as("the time of a write")
          .isLessThan(limit);
      cluster.runFor(ofMillis(20));
    } while (!until.getAsBoolean());
  }
}
