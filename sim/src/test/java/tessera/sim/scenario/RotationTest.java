package tessera.sim.scenario;

import static java.time.Duration.ofMillis;
import static java.time.Duration.ofSeconds;
import static org.assertj.core.api.Assertions.assertThat;
import static tessera.sim.cluster.Cluster.sentBy;
import static tessera.sim.cluster.Cluster.sentTo;

import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.Test;
import tessera.cluster.api.ClusterStatus;
import tessera.cluster.api.Service;
import tessera.sim.cluster.Machine;

/** A node that is doing worse than the others says that it is not ready, and no other does. */
class RotationTest extends Scenario {
  @Test
  void aNodeThatFallsBehindLeavesLongBeforeTheLagLimitAndComesBack() {
    settle();
    var records = hold(logTo(r));
    writeFor(ofMillis(2200));
    assertThat(r.isServing()).isTrue();
    assertThat(r.service().unready()).contains("is falling behind");
    assertThat(cluster.await(p.call(Service::cluster)).nodes())
        .filteredOn(node -> !node.ready())
        .extracting(ClusterStatus.Entry::name)
        .containsExactly(r.name());

    records.lift();
    writeFor(ofSeconds(4));
    assertThat(unready()).isEmpty();
  }

  @Test
  void aNodeThatIsCutOffLeavesBeforeItRefusesReads() {
    settle();
    var cut = drop(sentTo(r).or(sentBy(r)));
    writeFor(ofMillis(3600));
    assertThat(r.isServing()).isTrue();
    assertThat(unready()).containsExactly(r);

    cut.lift();
    writeFor(ofSeconds(4));
    assertThat(unready()).isEmpty();
  }

  @Test
  void aNodeWhoseWholeLinkIsSlowLeaves() {
    settle();
    cluster.network().slow(sentTo(r), ofMillis(1300));
    writeFor(ofSeconds(8));
    assertThat(r.isServing()).isTrue();
    assertThat(unready()).containsExactly(r);
  }

  @Test
  void aNodeWhoseLinkQueuesLeavesThoughItHardlyLags() {
    settle();
    var queue = cluster.network().slow(sentTo(r), ofMillis(250));
    writeFor(ofSeconds(2));
    assertThat(r.service().unready()).contains("has a full link");
    assertThat(unready()).containsExactly(r);

    queue.lift();
    writeFor(ofSeconds(4));
    assertThat(unready()).isEmpty();
  }

  @Test
  void aQueueInItsParentsLinkIsNoReasonToLeave() {
    settle();
    cluster.network().slow(sentBy(parentOf(r)).and(sentTo(r)), ofMillis(250));
    assertNoneLeavesFor(ofSeconds(5));
  }

  @Test
  void aNodeThatSeldomGetsACoreLeaves() {
    settle();
    for (int i = 0; i < 40; i++) {
      r.pause();
      cluster.runFor(ofMillis(90));
      r.resume();
      cluster.runFor(ofMillis(10));
    }
    assertThat(r.service().unready()).contains("is short of CPU");
    assertThat(unready()).containsExactly(r);
  }

  @Test
  void aNodeWhoseReadsHangStaysOutUntilTheyEnd() {
    settle();
    var front = new FakeFront();
    front.longestStuck = ofSeconds(4);
    r.service().watch(front);
    cluster.runFor(ofSeconds(30));
    assertThat(r.service().unready()).contains("has reads that hang, as on a failed disk");
    assertThat(unready()).containsExactly(r);

    front.longestStuck = Duration.ZERO;
    cluster.runFor(ofSeconds(4));
    assertThat(unready()).isEmpty();
  }

  @Test
  void nodesThatAllLackCoresAllStay() {
    settle();
    for (int i = 0; i < 40; i++) {
      cluster.machines().forEach(Machine::pause);
      cluster.runFor(ofMillis(90));
      cluster.machines().forEach(Machine::resume);
      cluster.runFor(ofMillis(10));
    }

    assertThat(unready()).isEmpty();
  }

  @Test
  void oneLongPauseIsNoReasonToLeave() {
    settle();
    r.pause();
    cluster.runFor(ofSeconds(2));
    r.resume();
    cluster.runFor(ofMillis(300));
    assertNoneLeavesFor(ofSeconds(4));
  }

  @Test
  void whenAllShedReadsNoneLeaves() {
    settle();
    cluster.machines().forEach(each -> each.service().watch(FakeFront.shedding()));
    assertNoneLeavesFor(ofSeconds(10));
  }

  @Test
  void aNodeThatHasLeftComesBackWhenTheOthersSufferToo() {
    settle();
    r.service().watch(FakeFront.shedding());
    cluster.runFor(ofSeconds(2));
    assertThat(unready()).containsExactly(r);

    cluster.machines().stream()
        .filter(each -> each != r)
        .forEach(each -> each.service().watch(FakeFront.shedding()));
    cluster.runFor(ofMillis(1500));
    assertNoneLeavesFor(ofSeconds(5));
  }

  @Test
  void asOneNodeAfterAnotherShedsMostStay() {
    settle();
    for (Machine each : cluster.machines()) {
      each.service().watch(FakeFront.shedding());
      cluster.runFor(ofSeconds(3));
      assertThat(unready()).hasSizeLessThanOrEqualTo(6);
    }
    assertThat(unready()).isEmpty();
  }

  @Test
  void noneLeavesWhileThePrimaryIsReplaced() {
    settle();
    p.cutPower();
    assertNoneLeavesFor(ofSeconds(6));
    assertThat(cluster.primary()).isNotEqualTo(p);
  }

  private void settle() {
    start(13);
    cluster.runFor(ofSeconds(5));
    r = leaf();
  }

  private List<Machine> unready() {
    return cluster.running().stream().filter(each -> each.service().unready().isPresent()).toList();
  }

  private void assertNoneLeavesFor(Duration time) {
    for (long end = world.nanos() + time.toNanos(); world.nanos() < end; ) {
      assertThat(unready()).isEmpty();
      cluster.runFor(ofMillis(50));
    }
  }
}
