package tessera.sim.scenario;

import static java.time.Duration.ofMillis;
import static java.time.Duration.ofMinutes;
import static java.time.Duration.ofSeconds;
import static org.assertj.core.api.Assertions.assertThat;
import static tessera.sim.cluster.Cluster.around;

import java.util.ArrayList;
import java.util.List;
import java.util.OptionalLong;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Future;
import org.junit.jupiter.api.Test;
import tessera.cluster.api.ReadConsistency;
import tessera.cluster.api.Service;
import tessera.index.Refusal.Code;
import tessera.sim.cluster.Layout;
import tessera.sim.cluster.Machine;
import tessera.sim.world.SimulatedCoordinator.Fate;
import tessera.store.env.Loop.Lane;
import tessera.store.read.Snapshot;

/** A primary with no standby takes no writes, and vouches for reads by the coordinators' record. */
class LonePrimaryTest extends Scenario {
  private static final ReadConsistency FRESH =
      new ReadConsistency(List.of(), OptionalLong.empty(), true, ofMillis(500));

  @Test
  void readsGoOnWithoutTheStandby() {
    start(2);
    s1.cutPower();

    assertOnlyReadsGoOn(p);
  }

  @Test
  void overlappingFreshReadsAreQuickOnEveryNodeOfEveryPartition() {
    start(Layout.of(2).withPartitions(2));
    s1.cutPower();
    cluster.runFor(ofSeconds(3));
    var quick = new ReadConsistency(List.of(), OptionalLong.empty(), true, ofMillis(180));
    List<CompletableFuture<Void>> reads = new ArrayList<>();
    for (int i = 0; i < 100; i++) {
      for (Machine machine : cluster.running()) {
        reads.add(machine.call(service -> service.read(quick)).thenAccept(Snapshot::close));
      }
      cluster.runFor(ofMillis(1 + i % 40));
    }
    cluster.runFor(ofSeconds(1));

    assertThat(reads.stream().filter(read -> read.state() != Future.State.SUCCESS).count())
        .as("refused")
        .isZero();
  }

  @Test
  void theStandbySealsItselfAndReadsGoOnWithoutThePrimary() {
    start(2);
    p.cutPower();

    assertOnlyReadsGoOn(s1);
  }

  @Test
  void aSealedPrimaryThatRestartsServesAgain() {
    sealWithAWriteThatThePrimaryLost();
    s1.cutPower();
    s1.start();

    cluster.await(s1 + " serves", s1::isServing);
    assertRecoversWith(W);
  }

  @Test
  void aLogThatEndsBeforeTheSealIsNoEvidence() {
    sealWithAWriteThatThePrimaryLost();
    s1.cutPower();
    boot(p);

    assertWaits(p, s1);
    assertRecoversWith(W);
  }

  @Test
  void anyLogThatReachesTheSealIs() {
    replaceTheSealedPrimary();

    assertRecoversWith(W);
  }

  @Test
  void soASealedPrimaryAloneCannotKnowThatItsLostRecordWasTheNewest() {
    sealWithAWriteThatThePrimaryLost();
    // So it proposes no group, which would warn it too.
    cutFromCoordinator(s1);
    p.start();
    cluster.await(p + " has its log", () -> p.store().log().last().equals(s1.store().log().last()));
    cluster.runFor(ofSeconds(1));
    s1.cutPower();
    awaitPrimary(p);
    boot(cluster.machine("n3"));
    cluster.awaitHealthy();
    cluster.save("later");
    cluster.running().forEach(Machine::cutPower);
    cluster.coordinator().loseAll();
    cluster.heal();
    boot(s1, cluster.machine("n4"));
    cluster.runFor(A_WHILE);

    assertThat(roster().isLost()).as("the record is lost, without evidence").isTrue();
  }

  @Test
  void withTheFormerGroupItCan() {
    sealWithAWriteThatThePrimaryLost();
    cluster.await(
        "its log names the group", () -> hasSynced(s1, s1.store().log().last().position()));
    s1.cutPower();
    cluster.coordinator().loseAll();

    assertRecoversWith(W);
  }

  @Test
  void forNobodyTakesOverBehindTheBacksOfThemAll() {
    sealWithAWriteThatThePrimaryLost();
    Machine newcomer = cluster.machine("n3");
    imposeOnListing(Fate.REFUSED, s1);
    newcomer.start();
    cluster.await(newcomer + " serves", newcomer::isServing);
    s1.cutPower();

    assertWaits(newcomer, s1);
    assertRecoversWith(W);
  }

  @Test
  void anOperatorGoesOnWithoutASealedPrimary() {
    sealWithAWriteThatThePrimaryLost();
    s1.cutPower();
    boot(p, cluster.machine("n3"));
    cluster.runFor(A_WHILE);

    recoverWithout(p, s1);

    assertRecoversWithout(W);
    assertThat(cluster.holds(s1, "first")).isTrue();
  }

  @Test
  void aCoordinatorWithoutAQuorumKeepsNoDeposedPrimaryFresh() {
    startTheFirst(2, 3);
    cluster.coordinator().impose(Fate.NO_QUORUM, call -> call.node().equals(p.name()));
    drop(around(p));
    awaitPrimary(s1);
    boot(r);
    timeToSave(s1, W);
    cluster.runFor(limits().maxLag().plusSeconds(1));

    assertThat(p.isServing()).isFalse();
    assertRecoversWith(W);
  }

  @Test
  void aNewPrimaryThatIsCutOffLeavesTheOthersFreeToTakeOver() {
    start(3);
    claim(s1);
    cluster.await(
        s1 + " opens its epoch", () -> s1.store().log().last().epoch().equals(roster().epoch()));
    drop(around(s1));

    assertThat(timeToSave(s2, W)).isLessThan(ofSeconds(4));
    assertRecoversWith(W);
  }

  private void assertOnlyReadsGoOn(Machine left) {
    assertThat(world.runUntil(() -> !left.isServing(), ofMinutes(2)))
        .as("a gap in reads")
        .isFalse();
    assertThat(refusalOf(left, FRESH)).isEmpty();
    assertThat(refusalOf(cluster.await(cluster.put(left, W)))).isEqualTo(Code.UNAVAILABLE);
    assertThat(cluster.await(left.call(Service::cluster)).nodes())
        .anyMatch(node -> String.valueOf(node.trouble()).startsWith("cannot commit"));
    assertRecoversWithout(W);
  }

  /** Shoppers have then seen a write that only the sealed primary has. */
  private void sealWithAWriteThatThePrimaryLost() {
    startTheFirst(2, 4);
    p.loop().stall(Lane.SYNC);
    awaitAck(s1, log(W).position());
    p.cutPower();
    awaitPrimary(s1);
    assertThat(roster().seal()).isPresent();
    assertThat(cluster.holds(s1, W)).isTrue();
  }

  private void replaceTheSealedPrimary() {
    sealWithAWriteThatThePrimaryLost();
    imposeOnListing(Fate.REFUSED, s1);
    p.start();
    cluster.await(p + " serves", p::isServing);
    s1.cutPower();
    awaitPrimary(p);
  }
}
