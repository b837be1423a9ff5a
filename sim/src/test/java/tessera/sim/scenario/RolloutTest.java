package tessera.sim.scenario;

import static java.time.Duration.ofMillis;
import static java.time.Duration.ofMinutes;
import static org.assertj.core.api.Assertions.assertThat;
import static tessera.sim.cluster.Cluster.around;
import static tessera.sim.cluster.Cluster.carrying;
import static tessera.sim.cluster.Cluster.sentTo;

import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import tessera.cluster.api.Caller;
import tessera.cluster.api.ClusterStatus;
import tessera.cluster.api.Service;
import tessera.cluster.env.StatusMessage.NodeReport;
import tessera.sim.cluster.Machine;
import tessera.store.config.Formats;
import tessera.store.write.WriteOutcome.Saved;

/** Nodes are stopped one at a time, and may come back as another release. */
class RolloutTest extends Scenario {
  private static final Formats OLD = Formats.Range.THIS_RELEASE.newest();
  private static final Formats NEW =
      new Formats(OLD.wire(), OLD.log(), OLD.segment(), OLD.analysis() + 1);
  private static final Formats.Range NEXT_RELEASE =
      new Formats.Range(Formats.Range.THIS_RELEASE.oldest(), NEW);
  private static final Duration LONG_ENOUGH = ofMinutes(2);

  @ParameterizedTest
  @ValueSource(ints = {3, 4, 7})
  void aRollingRestartFailsNoWriteAndDelaysNoneForLong(int nodes) {
    start(nodes);
    for (Machine machine : List.of(p, s1, s2, p)) {
      Machine through = machine.equals(s2) ? s1 : s2;
      while (!cluster.await(through.call(Service::cluster)).canFailOver()) {
        saveQuickly(through);
      }
      CompletableFuture<Boolean> stopped = machine.stop();
      while (!stopped.isDone()) {
        saveQuickly(through);
      }
      assertThat(stopped.join()).as("%s left the group", machine).isTrue();
      IntStream.range(0, 20).forEach(_ -> saveQuickly(through));
      machine.start();
    }
    assertRecoversWith("first");
  }

  @Test
  void aNodeThatNobodyCanReplaceStopsAtOnce() {
    start(2);
    long startNanos = world.nanos();

    assertThat(cluster.await(p.stop())).isFalse();

    assertThat(world.nanos() - startNanos).isLessThan(ofMillis(600).toNanos());
  }

  @Test
  void theFormatsRiseOnlyOnceEveryNodeReadsThem() {
    start(5);
    List.of(p, s1, s2, s3).forEach(this::upgrade);
    if (cluster.primary().equals(r)) {
      cluster.await(p.call(service -> service.handOver(null, Caller.PATIENT)));
    }
    cluster.runFor(LONG_ENOUGH);
    assertThat(formatsOf(cluster.primary())).as("the formats, with one old node").isEqualTo(OLD);
    drop(around(r));
    cluster.runFor(LONG_ENOUGH);
    assertThat(formatsOf(cluster.primary())).as("the formats, with one silent node").isEqualTo(OLD);

    cluster.heal();
    upgrade(r);
    cluster.runFor(LONG_ENOUGH);

    assertThat(cluster.machines()).allMatch(each -> formatsOf(each).equals(NEW));
    assertRecoversWith("first");
  }

  @ParameterizedTest
  @ValueSource(strings = {"its own log", "the cluster's log", "a copy"})
  void aNodeOfAnOldReleaseSaysSoAndKeepsItsData(String metIn) {
    start(5);
    if (!metIn.equals("its own log")) {
      r.kill();
      remove(r);
    }
    cluster.running().forEach(this::upgrade);
    cluster.runFor(Duration.ofSeconds(50));
    cluster.await(
        "the formats rise",
        () -> cluster.running().stream().allMatch(each -> formatsOf(each).equals(NEW)));
    cluster.save(W);
    if (metIn.equals("a copy")) {
      writeFor(A_WHILE);
    }
    r.kill();
    r.install(Formats.Range.THIS_RELEASE);
    r.start();
    long diskId = r.store().identity().diskId();
    cluster.runFor(A_WHILE);

    assertThat(r.isServing()).isFalse();
    assertThat(r.store().identity().diskId()).isEqualTo(diskId);
    assertThat(cluster.await(s1.call(Service::cluster)).nodes())
        .filteredOn(node -> node.name().equals(r.name()))
        .extracting(ClusterStatus.Entry::trouble)
        .containsExactly(
            "can take no part: the cluster's analysis format is %d, and this release reads 1 to %d; run a newer release"
                .formatted(NEW.analysis(), OLD.analysis()));
    upgrade(r);
    assertRecoversWith(W);
  }

  @Test
  void theFormatsWaitForAStoppedNodeUntilItIsRemoved() {
    start(5);
    cluster.await(r.stop());
    List.of(p, s1, s2, s3).forEach(this::upgrade);
    cluster.runFor(LONG_ENOUGH);
    assertThat(formatsOf(cluster.primary()))
        .as("the formats, with one node stopped")
        .isEqualTo(OLD);

    remove(r);
    cluster.runFor(LONG_ENOUGH);

    assertThat(formatsOf(cluster.primary())).isEqualTo(NEW);
  }

  @Test
  void noNodeHeedsOneThatIsOlderThanThePreviousRelease() {
    start(3);
    Formats tooOld =
        new Formats(Formats.LEAST_WRITTEN.wire(), OLD.log(), OLD.segment(), OLD.analysis());
    s2.kill();
    s2.install(new Formats.Range(tooOld, tooOld));
    cluster.runFor(A_WHILE);
    List<?> answers = watch(sentTo(s2).and(carrying(NodeReport.class)));
    s2.start();
    cluster.runFor(A_WHILE);
    cluster.await(s2.call(Service::cluster));

    assertThat(answers).as("the answers to a node that is too old").isEmpty();
    s2.install(Formats.Range.THIS_RELEASE);
    s2.restart();
    assertRecoversWith("first");
  }

  @Test
  void norThePreviousReleaseUnderTheFormatsOfAnOlderOne() {
    startOn(Formats.LEAST_WRITTEN, 5);
    r.install(Formats.Range.THIS_RELEASE);
    r.restart();
    cluster.runFor(A_WHILE);
    assertThat(r.isServing()).as("whether the upgraded node serves").isFalse();

    cluster.machines().forEach(Machine::kill);
    cluster.machines().forEach(each -> each.install(Formats.Range.THIS_RELEASE));
    assertRecoversWith("first");
    cluster.runFor(LONG_ENOUGH);
    assertThat(formatsOf(cluster.primary())).isEqualTo(OLD);
  }

  private void remove(Machine stopped) {
    cluster.runFor(Duration.ofSeconds(16));
    cluster.await(p.call(service -> service.remove(stopped.name())));
  }

  private void saveQuickly(Machine through) {
    long startNanos = world.nanos();
    assertThat(cluster.await(cluster.put(through, "at" + startNanos))).isInstanceOf(Saved.class);
    assertThat(world.nanos() - startNanos)
        .as("the time of a write")
        .isLessThan(ofMillis(250).toNanos());
    cluster.runFor(ofMillis(5));
  }

  private void upgrade(Machine machine) {
    cluster.await(machine.stop());
    machine.install(NEXT_RELEASE);
    machine.start();
    cluster.awaitHealthy();
  }

  private static Formats formatsOf(Machine machine) {
    return machine.store().config().orElseThrow().formats();
  }
}
