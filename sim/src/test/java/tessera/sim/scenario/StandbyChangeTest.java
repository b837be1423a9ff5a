package tessera.sim.scenario;

import static java.time.Duration.ofSeconds;
import static org.assertj.core.api.Assertions.assertThat;
import static tessera.sim.cluster.Cluster.around;
import static tessera.sim.cluster.Cluster.carrying;
import static tessera.sim.cluster.Cluster.sentBy;
import static tessera.sim.cluster.Cluster.sentTo;

import java.util.List;
import org.junit.jupiter.api.Test;
import tessera.cluster.env.HeartbeatMessage.Confirmed;
import tessera.cluster.env.LogMessage.Ack;
import tessera.cluster.env.LogMessage.Append;
import tessera.cluster.env.LogMessage.Follow;
import tessera.index.schema.Schema;
import tessera.sim.cluster.Cluster;
import tessera.sim.cluster.Layout;
import tessera.sim.cluster.Machine;
import tessera.sim.world.SimulatedCoordinator.Fate;
import tessera.sim.world.SimulatedNetwork.Packet;
import tessera.sim.world.Tunings;
import tessera.store.env.Loop.Lane;
import tessera.store.id.Epoch;
import tessera.store.write.WriteOutcome.Saved;

/** However the group changes, every committed record is on the primary and on a listed standby. */
class StandbyChangeTest extends GroupOfThreeScenario {
  @InBothGroups
  void fullNodesThatReachANewPrimaryFirstGiveWayToOneWithRoom() {
    start(5);
    List<Machine> full = cluster.replicas();
    full.forEach(machine -> machine.disk().fill(8 << 10));
    cluster.runFor(ofSeconds(2));
    var late = drop(sentBy(s1, s2).and(carrying(Follow.class)));
    p.kill();
    cluster.await("the full nodes are the standbys", () -> cluster.standbys().containsAll(full));
    late.lift();

    cluster.runFor(ofSeconds(3));

    assertThat(cluster.await(cluster.put(cluster.primary(), W))).isInstanceOf(Saved.class);
  }

  @InBothGroups
  void aNewStandbyDoesNotCountBeforeItIsListed() {
    start(4);
    var doomed = imposeOnListing(Fate.HELD, p);
    var patience = cutFromCoordinator(s1, s2);
    drop(around(p, r));
    Pending w = log(W);
    awaitAck(r, w.position());
    cluster.await(p + " tries to list " + r, () -> doomed.caught() > 0);
    cutFromCoordinator(p, r);
    patience.lift();
    cluster.awaitPrimaryOtherThan(p);
    doomed.lift();
    cluster.runFor(ofSeconds(1));

    assertThat(w.isSaved()).isFalse();
    assertRecoversWithout(W);
  }

  @Test
  void aStandbyIsDroppedOnlyOnceAnotherHasAllThatIsCommitted() {
    start(3);
    saveOnlyOn(s1);
    s1.kill();
    cluster.runFor(ofSeconds(1));

    assertThat(cluster.standbys()).contains(s1);
    p.cutPower();
    assertWaits(s2, p, s1);
    assertRecoversWith(W);
  }

  @Test
  void aReplicaSyncsWhatItHasBeforeItIsListed() {
    start(4);
    r.loop().stall(Lane.SYNC);
    cluster.save(W);
    cluster.await(r + " has the write", () -> cluster.holds(r, W));
    List<Packet> promotions =
        watch(
            sentTo(r).and(packet -> packet.message() instanceof Append append && append.standby()));
    s1.kill();
    s2.kill();
    cluster.runFor(ofSeconds(3));

    assertThat(promotions).isNotEmpty();
    assertThat(cluster.standbys()).containsAnyOf(s1, s2);
    r.loop().unstall(Lane.SYNC);
    cluster.await(r + " is the standby", () -> cluster.standbys().equals(List.of(r)));
    p.cutPower();
    r.cutPower();
    assertRecoversWith(W);
  }

  @InBothGroups
  void aStandbyWhoseDropIsInDoubtCommitsNothing() {
    start(4);
    dropUnknowingly(s1);
    drop(logTo(s2, r));
    Pending w = log(W);
    awaitAck(s1, w.position());
    cluster.runFor(ofSeconds(3));

    assertThat(w.isSaved()).isFalse();
    assertRecoversWith(W);
  }

  @InBothGroups
  void aStandbyWhoseDropIsInDoubtKeepsNoDeposedPrimaryFresh() {
    start(4);
    dropUnknowingly(s1);
    cutFromCoordinator(s1);
    drop(around(p, s1));
    takeOver(s2);
    cluster.save(W);
    cluster.runFor(limits().maxLag());
    awaitSent(s1 + " still confirms " + p, sentBy(s1).and(carrying(Confirmed.class)));

    assertThat(List.of(p, s1)).noneMatch(Machine::isServing);
    assertRecoversWith(W);
  }

  @Test
  void theLastStandbyIsNeverDropped() {
    start(2);
    cluster.save(W);
    s1.kill();
    cluster.runFor(A_WHILE);

    assertThat(cluster.standbys()).containsExactly(s1);
    p.cutPower();
    s1.wipe();
    boot(s1);
    assertWaits(s1, p);
    assertRecoversWith(W);
  }

  @Test
  void aDeadStandbyIsDroppedEvenWithNoReplacement() {
    start(3);
    cluster.save(W);
    s1.cutPower();
    cluster.await(s1 + " is dropped", () -> cluster.standbys().equals(List.of(s2)));
    p.restart();
    cluster.awaitHealthy();

    assertThat(cluster.group().orElseThrow().members()).hasSize(2);
    assertRecoversWith(W);
  }

  @Test
  void aRestartedStandbyIsListedAgainAndADeadOneIsReplaced() {
    start(4);
    Epoch epoch = roster().epoch();
    s1.cutPower();
    s2.restart();
    cluster.awaitHealthy();

    assertThat(roster().standbys())
        .containsExactlyInAnyOrder(s2.self().orElseThrow(), r.self().orElseThrow());
    assertThat(roster().epoch()).isEqualTo(epoch);
  }

  @Test
  void betterZonesOnOfferStopNoWriteWhileTheCoordinatorIsDown() {
    cluster =
        new Cluster(
            world, new Layout(7, 3, Layout.of(7).limits(), Tunings.SMALL, Schema.listings()));
    boot(cluster.machine("n1"), cluster.machine("n4"), cluster.machine("n7"));
    cluster.awaitHealthy();
    cast();
    Machine[] elsewhere = {cluster.machine("n2"), cluster.machine("n3")};
    var unsubscribed = drop(carrying(Follow.class));
    boot(elsewhere);
    cluster.runFor(ofSeconds(3));
    cluster.coordinator().impose(Fate.REFUSED, _ -> true);
    unsubscribed.lift();
    cluster.runFor(A_WHILE);

    assertThat(elsewhere).allMatch(each -> parentOf(each).equals(p));
    assertThat(cluster.standbys()).containsExactlyInAnyOrder(s1, s2);
    cluster.save(W);
    cluster.heal();
    cluster.await(
        "the standbys are spread", () -> cluster.standbys().containsAll(List.of(elsewhere)));
  }

  /** Leaves the record without this healthy standby, and the primary unsure whether it is so. */
  private void dropUnknowingly(Machine standby) {
    imposeOnListing(Fate.UNANSWERED, p);
    var silence = drop(sentBy(standby).and(carrying(Ack.class)));
    cluster.await(standby + " is dropped", () -> !cluster.standbys().contains(standby));
    cutFromCoordinator(p);
    silence.lift();
    cluster.runFor(ofSeconds(2));
  }
}
