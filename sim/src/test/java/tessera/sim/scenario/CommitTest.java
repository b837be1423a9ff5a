package tessera.sim.scenario;

import static java.time.Duration.ofMillis;
import static org.assertj.core.api.Assertions.assertThat;
import static tessera.sim.cluster.Cluster.around;
import static tessera.sim.cluster.Cluster.carrying;
import static tessera.sim.cluster.Cluster.sentBy;

import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.Test;
import tessera.cluster.api.ReadConsistency;
import tessera.cluster.env.HeartbeatMessage.Confirmed;
import tessera.index.Refusal.Code;
import tessera.sim.cluster.Cluster;
import tessera.sim.cluster.Layout;
import tessera.sim.cluster.Machine;
import tessera.sim.world.SimulatedDisk.Backup;
import tessera.store.env.Loop.Lane;
import tessera.store.id.LogId;

/** A record is committed once the primary and the listed run of a standby have synced it. */
class CommitTest extends GroupOfThreeScenario {
  @InBothGroups
  void aWriteWaitsForAStandby() {
    start(4);
    cutFromCoordinator(p);
    drop(logTo(s1, s2));
    Pending w = log(W);
    cluster.runFor(ofMillis(500));

    assertThat(hasSynced(p, w.position())).isTrue();
    assertThat(w.isSaved()).isFalse();
    assertThat(hasLogged(r, w.position()))
        .as("a plain replica has an uncommitted record")
        .isFalse();
    assertRecoversWith(W);
    assertThat(w.isSaved()).isTrue();
  }

  @InBothGroups
  void aWriteWaitsForThePrimarysSync() {
    start(3);
    p.loop().stall(Lane.SYNC);
    Pending w = log(W);
    awaitAck(s1, w.position());

    assertThat(hasSynced(p, w.position())).isFalse();
    assertThat(w.isSaved()).isFalse();
    assertThat(cluster.machines()).noneMatch(each -> cluster.holds(each, W));
    assertRecoversWith(W);
  }

  @InBothGroups
  void aWriteWaitsForAStandbysSync() {
    start(3);
    s1.loop().stall(Lane.SYNC);
    s2.loop().stall(Lane.SYNC);
    Pending w = log(W);
    cluster.runFor(ofMillis(500));

    assertThat(List.of(p, s1, s2)).allMatch(each -> hasLogged(each, w.position()));
    assertThat(w.isSaved()).isFalse();
    assertRecoversWith(W);
  }

  @InBothGroups
  void oneSilentStandbyDelaysNoWrite() {
    start(3);
    s1.pause();
    long startNanos = world.nanos();
    cluster.save(W);

    assertThat(Duration.ofNanos(world.nanos() - startNanos))
        .as("the time of a write")
        .isLessThan(ofMillis(200));
    assertThat(cluster.standbys()).contains(s1);
    assertRecoversWith(W);
  }

  @Test
  void aStandbyThatForgotTheFenceDoesNotCountForTheDeposedPrimary() {
    start(3);
    Backup beforeTheFence = s1.backup();
    cutFromCoordinator(p);
    var isolation = drop(around(p));
    Pending w = log(W);
    takeOver(s2);
    cluster.save("later");

    s1.rollBack(beforeTheFence);
    cutFromCoordinator(s1);
    drop(around(s2));
    cluster.runFor(ofMillis(100));
    isolation.lift();
    s1.start();
    awaitSent("the old disk confirms the old epoch", sentBy(s1).and(carrying(Confirmed.class)));
    awaitAck(s1, w.position());
    cluster.runFor(limits().maxLag());

    assertThat(w.isSaved()).isFalse();
    assertThat(p.isServing()).isFalse();
    assertRecoversWithout(W);
  }

  @Test
  void aWriteAndAPromiseOutliveAPowerCutOfEveryNode() {
    start(2);
    // Nothing but the log may sync the directory.
    for (Machine machine : cluster.machines()) {
      machine.loop().stall(Lane.MAINTENANCE);
      machine.loop().stall(Lane.MERGE);
    }
    List<String> files = p.disk().list();
    while (p.disk().list().stream().noneMatch(name -> isLog(name) && !files.contains(name))) {
      saveBatch();
    }
    cluster.save(W);
    cluster.machines().forEach(Machine::cutPower);

    assertRecoversWith(W);
  }

  @Test
  void aFailedSyncEndsTheProcess() {
    start(2);
    s1.disk().failNextSync();
    Pending w = log(W);
    cluster.runFor(ofMillis(500));

    assertThat(s1.isUp()).as("a process whose sync failed").isFalse();
    assertThat(w.isSaved()).isFalse();
    s1.cutPower();
    assertRecoversWith(W);
  }

  @Test
  void twoNodesStopWritesAndThenReadsWithoutEitherAndTheCoordinators() {
    start(2);
    for (Machine lost : List.of(s1, p)) {
      Machine left = lost.equals(p) ? s1 : p;
      cutFromCoordinator(left);
      lost.cutPower();
      cluster.runFor(limits().maxLag());

      assertThat(refusalOf(cluster.await(cluster.put(left, W)))).isEqualTo(Code.UNAVAILABLE);
      assertThat(refusalOf(left, ReadConsistency.NEWEST)).contains(Code.LAGGING);
      assertRecoversWithout(W);
    }
  }

  @Test
  void oneNodeNeverCommits() {
    cluster = new Cluster(world, Layout.of(1));
    p = cluster.machine("n1");
    boot(p);
    claim(p);
    cluster.runFor(A_WHILE);

    assertThat(refusalOf(cluster.await(cluster.put(p, W)))).isEqualTo(Code.UNAVAILABLE);
    assertThat(p.store().log().committed()).isEqualTo(LogId.START);
  }

  private static boolean isLog(String file) {
    return file.startsWith("log-");
  }
}
