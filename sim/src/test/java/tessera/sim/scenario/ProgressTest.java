package tessera.sim.scenario;

import static java.time.Duration.ofSeconds;
import static org.assertj.core.api.Assertions.assertThat;
import static tessera.sim.cluster.Cluster.carrying;
import static tessera.sim.cluster.Cluster.sentBy;
import static tessera.sim.cluster.Cluster.sentTo;

import java.util.List;
import org.junit.jupiter.api.Test;
import tessera.cluster.api.ClusterStatus;
import tessera.cluster.api.Service;
import tessera.cluster.env.LogMessage.Append;
import tessera.cluster.env.TakeoverMessage.Fenced;
import tessera.cluster.group.Roster;
import tessera.sim.cluster.Machine;
import tessera.sim.world.SimulatedCoordinator.Fate;
import tessera.sim.world.SimulatedCoordinator.Kind;
import tessera.store.env.Loop.Lane;
import tessera.store.id.Epoch;

/** A node that answers and gets nothing done is passed over, and one that is slow is waited for. */
class ProgressTest extends Scenario {
  @Test
  void aPrimaryWhoseDiskHangsBeforeItHasLoggedAnythingIsReplaced() {
    start(3);
    cluster.runFor(limits().pinLease().plus(A_WHILE));
    List.of(Lane.FLUSH, Lane.SYNC).forEach(p.loop()::stall);
    var _ = cluster.put(p, "stuck");

    cluster.awaitPrimaryOtherThan(p);

    cluster.save(W);
    assertRecoversWith(W);
  }

  @Test
  void aPrimaryWhoseFlushIsOnlySlowStays() {
    start(3);
    Epoch before = roster().epoch();
    p.loop().stall(Lane.FLUSH);
    var _ = cluster.put(p, W);

    cluster.runFor(A_WHILE.multipliedBy(3));

    assertThat(roster().epoch()).isEqualTo(before);
  }

  @Test
  void aPrimaryWhoseLogArrivesNowhereIsReplacedThoughItHasTheLongestLog() {
    start(3);
    cluster.save(W);
    drop(
        sentBy(p).and(packet -> packet.message() instanceof Append append && append.carriesData()));
    cluster.network().slow(sentBy(s1, s2).and(carrying(Fenced.class)), ofSeconds(1));
    log("stuck");

    cluster.awaitPrimaryOtherThan(p);

    cluster.save("later");
    assertRecoversWith(W);
  }

  @Test
  void aPrimaryStaysAndSaysSoWhileItsStandbysAreNoBetterOff() {
    start(3);
    Epoch before = roster().epoch();
    List.of(s1, s2).forEach(standby -> standby.loop().stall(Lane.SYNC));
    log(W);

    cluster.runFor(A_WHILE.multipliedBy(3));

    assertThat(roster().epoch()).isEqualTo(before);
    assertThat(troubleOf(p)).contains("cannot commit");
    assertRecoversWith(W);
  }

  @Test
  void aSuccessorWhoseDiskHangsVetoesNoOtherTakeover() {
    start(3);
    cluster.save(W);
    cluster.awaitHealthy();
    s1.loop().stall(Lane.SYNC);
    claim(s1);

    cluster.await(
        "another node leads", () -> roster().primary().filter(it -> !s1.is(it)).isPresent());

    assertRecoversWith(W);
  }

  @Test
  void aSuccessorWhoseLogArrivesNowhereVetoesNoOtherTakeover() {
    start(3);
    cluster.save(W);
    cluster.awaitHealthy();
    drop(
        sentBy(s1)
            .and(packet -> packet.message() instanceof Append append && append.carriesData()));
    claim(s1);

    cluster.await(
        "another node leads", () -> roster().primary().filter(it -> !s1.is(it)).isPresent());

    assertRecoversWith(W);
  }

  @Test
  void aPrimaryWhoseDiskIsFullHandsOverToAStandbyWithRoom() {
    start(3);
    p.disk().fill(0);

    cluster.awaitPrimaryOtherThan(p);

    cluster.runFor(ofSeconds(1));
    cluster.save(W);
  }

  @Test
  void aStandbyWhoseDiskHangsStaysOutOfTheGroup() {
    start(3);
    s2.loop().stall(Lane.SYNC);
    writeFor(ofSeconds(6));
    Roster without = roster();

    writeFor(A_WHILE);

    assertThat(without.lists(s2.name())).as("whether it is listed").isFalse();
    assertThat(roster()).as("the roster, while it hangs").isEqualTo(without);
    assertThat(troubleOf(s2)).contains("disk");
    assertThat(statusAt(p).canFailOver()).isFalse();
    assertRecoversWith("first");
  }

  @Test
  void aTakeoverEndsThoughAWitnessTakesLongToAnswer() {
    start(3);
    cluster.save(W);
    cluster.network().slow(carrying(Fenced.class), ofSeconds(6));
    p.restart();

    cluster.await(
        "a node leads",
        () -> roster().primary().filter(it -> cluster.machine(it).is(it)).isPresent());

    assertRecoversWith(W);
  }

  @Test
  void aTakeoverBeginsAtOnceThoughTheRegistryHasNotAnsweredForLong() {
    start(3);
    impose(Fate.LOST, Kind.MEMBERS, s1, s2);
    cluster.runFor(A_WHILE);
    long killedAt = world.nanos();

    p.kill();
    cluster.awaitPrimaryOtherThan(p);

    assertThat(world.nanos() - killedAt).isLessThan(ofSeconds(2).toNanos());
  }

  @Test
  void theClusterCannotFailOverWhileNoStandbyReachesTheCoordinators() {
    start(3);
    cutFromCoordinator(s1, s2);
    assertCannotFailOverUntilHealed();
  }

  @Test
  void theClusterCannotFailOverWhileTheStandbysCannotReachEachOther() {
    start(3);
    drop(sentBy(s1, s2).and(sentTo(s1, s2)));
    assertCannotFailOverUntilHealed();
  }

  private void assertCannotFailOverUntilHealed() {
    cluster.runFor(A_WHILE);
    assertThat(statusAt(p).cannotFailOverBecause()).as("the obstacle").contains("no node but " + p);

    cluster.heal();
    cluster.runFor(A_WHILE);
    assertThat(statusAt(p).canFailOver()).isTrue();
  }

  private ClusterStatus statusAt(Machine node) {
    return cluster.await(node.call(Service::cluster));
  }

  private String troubleOf(Machine node) {
    return statusAt(p).nodes().stream()
        .filter(entry -> entry.name().equals(node.name()))
        .findAny()
        .orElseThrow()
        .trouble();
  }
}
