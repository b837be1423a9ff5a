package tessera.sim.scenario;

import static java.time.Duration.ofMillis;
import static java.time.Duration.ofSeconds;
import static org.assertj.core.api.Assertions.assertThat;
import static tessera.sim.cluster.Cluster.carrying;
import static tessera.sim.cluster.Cluster.sentBy;

import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;
import tessera.cluster.api.Caller;
import tessera.cluster.env.LogMessage.Append;
import tessera.cluster.env.TakeoverMessage.TakeOver;
import tessera.cluster.env.WriteMessage.Bounced;
import tessera.index.Refusal.Code;
import tessera.sim.cluster.Machine;
import tessera.sim.world.SimulatedCoordinator.Fate;
import tessera.sim.world.SimulatedCoordinator.Kind;
import tessera.store.id.Epoch;
import tessera.store.write.WriteOutcome;
import tessera.store.write.WriteOutcome.Saved;

/** A handover on busy machines takes seconds, and must still cost writes nothing but time. */
class HandoverTest extends Scenario {
  @Test
  void aStoppingPrimaryOutwaitsAStandbyThatStalls() {
    start(3);
    s2.pause();
    var stopped = p.stop();
    cluster.runFor(ofMillis(600));
    s2.resume();

    assertThat(cluster.await(stopped)).as("whether it left the group").isTrue();
  }

  @Test
  void aHandoverIsNotDefeatedByAChangeOfTheGroup() {
    start(3);
    s2.kill();
    cluster.await("a group without it", () -> roster().standbys().size() == 1);
    var slowListing = imposeOnListing(Fate.HELD, p);
    s2.start();
    cluster.await("the change is on its way", () -> slowListing.caught() > 0);
    var requests = watch(carrying(TakeOver.class));
    var _ = p.call(node -> node.handOver(s1.name(), Caller.PATIENT));
    cluster.runFor(ofMillis(200));

    assertThat(requests).as("requests to claim a record that is about to change").isEmpty();
    slowListing.lift();
    awaitPrimary(s1);
  }

  private final List<CompletableFuture<WriteOutcome>> outcomes = new ArrayList<>();

  @Test
  void theSuccessorIsSlowToFormItsGroup() {
    start(5);
    var records = hold(sentBy(s1).and(carrying(Append.class)));
    var _ = p.call(node -> node.handOver(s1.name(), Caller.PATIENT));
    writeEverywhereFor(ofMillis(2500));
    assertThat(roster().candidate()).isNotNull();
    records.lift();
    assertAllAreSavedUnder(s1);
  }

  @Test
  void theOldPrimarysAnswersAreLate() {
    start(5);
    var answers = hold(sentBy(p).and(carrying(Bounced.class)));
    var _ = p.call(node -> node.handOver(s1.name(), Caller.PATIENT));
    writeEverywhereFor(ofMillis(1500));
    assertThat(answers.caught()).isPositive();
    answers.lift();
    assertAllAreSavedUnder(s1);
  }

  @Test
  void theSuccessorIsSlowToClaim() {
    start(5);
    var claims = impose(Fate.HELD, Kind.COMPARE_AND_SET, s1);
    var _ = p.call(node -> node.handOver(s1.name(), Caller.PATIENT));
    writeEverywhereFor(ofMillis(1800));
    claims.lift();
    assertAllAreSavedUnder(s1);
  }

  @Test
  void theSuccessorNeverTakesOver() {
    start(5);
    drop(carrying(TakeOver.class));
    var _ = p.call(node -> node.handOver(s1.name(), Caller.PATIENT));
    assertAllAreSavedUnder(p);
  }

  @Test
  void aSuccessorThatIsLostIsNotAwaitedAsItsPredecessorWas() {
    start(3);
    var _ = p.call(node -> node.handOver(s1.name(), Caller.PATIENT));
    awaitPrimary(s1);
    cluster.runFor(ofSeconds(2));
    s1.pause();
    CompletableFuture<WriteOutcome> outcome = cluster.put(s2, W);
    cluster.awaitPrimaryOtherThan(s1);
    cluster.runFor(ofMillis(500));

    assertThat(outcome).isDone();
  }

  @Test
  void aWriteIsStillRefusedSoonWhenThePrimaryIsLost() {
    start(5);
    List.of(p, s1, s2).forEach(Machine::kill);
    cluster.runFor(ofMillis(100));
    CompletableFuture<WriteOutcome> outcome = cluster.put(r, W);
    cluster.runFor(ofMillis(1200));
    assertThat(refusalOf(outcome.getNow(null))).isEqualTo(Code.UNAVAILABLE);
  }

  private void writeEverywhereFor(Duration time) {
    for (long end = world.nanos() + time.toNanos(); world.nanos() < end; ) {
      cluster.machines().forEach(each -> outcomes.add(cluster.put(each, "w" + outcomes.size())));
      cluster.runFor(ofMillis(40));
    }
  }

  private void assertAllAreSavedUnder(Machine primary) {
    writeEverywhereFor(ofSeconds(3));
    assertThat(
            outcomes.stream()
                .map(cluster::await)
                .filter(outcome -> !(outcome instanceof Saved))
                .distinct())
        .isEmpty();
    assertThat(cluster.primary()).isEqualTo(primary);
  }

  @Test
  void aSuccessorThatWakesAfterItWasDroppedDeposesNobody() {
    start(4);
    Epoch before = roster().epoch();
    s1.pause();
    var _ = p.call(service -> service.handOver(s1.name(), Caller.PATIENT));
    cluster.runFor(A_WHILE);

    s1.resume();
    cluster.runFor(A_WHILE);

    assertThat(roster().epoch()).isEqualTo(before);
  }
}
