package tessera.sim.scenario;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.time.Duration.ofMillis;
import static java.time.Duration.ofSeconds;
import static java.util.stream.Collectors.joining;
import static java.util.stream.Collectors.toSet;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatExceptionOfType;
import static tessera.sim.cluster.Cluster.carrying;
import static tessera.sim.cluster.Cluster.sentTo;

import java.util.List;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import tessera.cluster.env.LogMessage.Ack;
import tessera.index.Refusal;
import tessera.sim.cluster.Layout;
import tessera.sim.cluster.Machine;
import tessera.store.config.Tuning;
import tessera.store.id.LogId;
import tessera.store.write.WriteOutcome;
import tessera.store.write.WriteOutcome.Saved;

/** A later primary may have committed what an old one holds past its limit. */
class RecoveryPastCommitLimitTest extends Scenario {
  private static final Tuning SMALL_MARGIN =
      new Tuning(ofMillis(10), 512 << 10, 16 << 10, 4, 1 << 20);

  private LogId batch;

  private void startWithASmallMargin() {
    start(Layout.of(5).with(SMALL_MARGIN));
  }

  private void stopThePrimaryWithABatchPastItsLimit() {
    stopThePrimaryWithABatchPastItsLimit(100);
  }

  private void stopThePrimaryWithABatchPastItsLimit(int lines) {
    r.kill();
    drop(sentTo(p).and(carrying(Ack.class)));
    var _ = p.call(node -> node.write(largeBatch(lines), null));
    cluster.runFor(ofMillis(300));
    assertThat(p.store().log().lastCounted()).isLessThan(p.store().log().last());
    batch = p.store().log().last();
    p.kill();
    cluster.heal();
  }

  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void aForcedRecoveryKeepsIt(boolean throughItsHolder) {
    startWithASmallMargin();
    stopThePrimaryWithABatchPastItsLimit();
    Stream.of(s1, s2, s3).forEach(Machine::kill);
    boot(p, r);

    recoverWithout(throughItsHolder ? p : r, s1, s2, s3);

    assertRecoversWith("k0");
  }

  @Test
  void ifItFitsNoStandbyTheOperatorMustNameIt() {
    startWithASmallMargin();
    stopThePrimaryWithABatchPastItsLimit(2000);
    Stream.of(s1, s2, s3).forEach(Machine::kill);
    r.disk().setQuota(200 << 10);
    boot(p, r);

    assertGoesOnlyOnceNamed(s1, s2, s3);
  }

  @Test
  void anOldCopyOfTheLastPrimaryMayHoldItsLastCopy() {
    startWithASmallMargin();
    r.kill();
    var acks = drop(sentTo(p).and(carrying(Ack.class)));
    var written = p.call(node -> node.write(largeBatch(2000), null));
    cluster.runFor(ofMillis(300));
    batch = p.store().log().last();
    var old = p.backup();
    acks.lift();
    assertThat(cluster.await(written)).isInstanceOf(Saved.class);
    Stream.of(s1, s2, s3).forEach(Machine::kill);
    p.rollBack(old);
    r.disk().setQuota(200 << 10);
    boot(p, r);

    assertIsKeptWithout(s1, s2, s3);

    r.disk().makeRoom();
    recoverWithout(p, s1, s2, s3);
    assertRecoversWith("k0");
  }

  @Test
  void afterALaterPrimaryTheOperatorMustNameIt() {
    startWithASmallMargin();
    var old = s1.backup();
    stopThePrimaryWithABatchPastItsLimit(2000);
    cluster.await("it is committed", () -> !roster().lists(p.name()) && roster().lists(s1.name()));
    Stream.of(s1, s2, s3).forEach(Machine::kill);
    s1.rollBack(old);
    s1.disk().setQuota(200 << 10);
    boot(p, s1);

    assertGoesOnlyOnceNamed(s2, s3, r);
  }

  private void assertIsKeptWithout(Machine... lost) {
    assertThatExceptionOfType(Refusal.class)
        .isThrownBy(() -> recoverWithout(p, lost))
        .withMessageContaining("last-batches");
    assertThat(p.store().log().lastCountedUpTo(batch)).isLessThan(batch);
    assertThat(p.store().log().contains(batch)).isTrue();
  }

  private void assertGoesOnlyOnceNamed(Machine... lost) {
    assertIsKeptWithout(lost);

    Set<String> givenUp =
        Stream.concat(Stream.of(lost).map(Machine::name), Stream.of("last-batches"))
            .collect(toSet());
    cluster.await(p.call(service -> service.forceRecovery(givenUp)));
    byte[] delete = "{\"delete\":{\"id\":\"none\"}}".getBytes(UTF_8);
    WriteOutcome atOnce = cluster.await(p.call(node -> node.write(delete, null)));
    assertThat(atOnce).isInstanceOf(Saved.class);
    cluster.runFor(A_WHILE);
    assertThat(cluster.await(cluster.put(p, W))).isInstanceOf(Saved.class);
    assertThat(cluster.holds(p, "first")).isTrue();
    assertThat(cluster.holds(p, "k0")).isFalse();
  }

  @Test
  void aNewClusterKeepsIt() {
    startWithASmallMargin();
    stopThePrimaryWithABatchPastItsLimit();
    cluster.await("it is committed", () -> !roster().lists(p.name()));
    cluster.runFor(ofSeconds(3));
    assertThat(cluster.holds(cluster.primary(), "k0")).isTrue();
    Stream.of(s1, s2, s3).forEach(Machine::kill);
    boot(p, r);

    goOnAsANewCluster(p);

    cluster.awaitHealthy();
    assertThat(cluster.holds(cluster.primary(), "k0")).isTrue();
  }

  @Test
  void aTakeoverKeepsItIfTheStandbysHaveSetItsOtherCopiesAside() {
    startWithASmallMargin();
    List<String> first = s1.disk().list().stream().filter(name -> name.startsWith("log-")).toList();
    while (Stream.of(s1, s2, s3).map(LastCopyScenario::checkpointsOf).anyMatch(List::isEmpty)
        || s1.disk().list().containsAll(first)) {
      writeFor(ofSeconds(2));
    }
    cluster.runFor(limits().maxPinAge());
    stopThePrimaryWithABatchPastItsLimit();
    Stream.of(s1, s2, s3).forEach(LastCopyScenario::flipCheckpoint);

    assertRecoversWith("k0");
  }

  private static byte[] largeBatch(int lines) {
    var random = new SplittableRandom(1);
    return IntStream.range(0, lines)
        .mapToObj(
            id ->
                "{\"put\":{\"id\":\"k%d\",\"details\":\"%s\"}}"
                    .formatted(id, random.longs(20).mapToObj(Long::toHexString).collect(joining())))
        .collect(joining("\n"))
        .getBytes(UTF_8);
  }
}
