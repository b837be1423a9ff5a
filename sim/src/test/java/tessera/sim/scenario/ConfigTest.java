package tessera.sim.scenario;

import static java.time.Duration.ofSeconds;
import static org.assertj.core.api.Assertions.assertThat;
import static tessera.sim.cluster.Cluster.around;

import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;
import tessera.sim.cluster.Machine;
import tessera.store.config.Limits;
import tessera.store.id.LogPosition;
import tessera.store.id.Token;
import tessera.store.log.Edit;
import tessera.store.write.WriteOutcome;
import tessera.store.write.WriteOutcome.Saved;

/** A change of the configuration is a record like any other. */
class ConfigTest extends Scenario {
  private static final Limits OTHER = new Limits(ofSeconds(2), ofSeconds(40), ofSeconds(50), 0, 1);

  @Test
  void onlyALowerLagLimitTakesASeqAndAllLimitsOutliveTheirRecord() {
    start(5);
    long seq = cluster.save(W).token().seq();
    Saved saved = (Saved) cluster.await(cluster.setLimits(r, OTHER.withMaxLag(ofSeconds(9))));
    assertThat(saved.token().seq()).isEqualTo(seq);
    saved = (Saved) cluster.await(cluster.setLimits(r, OTHER));
    assertThat(saved.token().seq()).isEqualTo(seq + 1);
    assertThat(cluster.await(cluster.setLimits(r, OTHER))).as("a repeat").isEqualTo(saved);
    assertThat(cluster.save("next").token().seq()).isEqualTo(seq + 2);

    LogPosition logged = p.store().log().last().position();
    writeFor(ofSeconds(1));
    cluster.runFor(OTHER.maxPinAge());
    assertThat(p.store().log().retainedAfter()).isGreaterThan(logged);
    r.wipe();
    cluster.machines().forEach(Machine::cutPower);
    assertRecoversWith(W);
    assertThat(cluster.machines()).allMatch(each -> limitsOf(each).equals(OTHER));
  }

  @Test
  void aShorterLagLimitFencesSooner() {
    start(5);
    cluster.await(cluster.setLimits(p, OTHER));
    cluster.awaitHealthy();

    drop(around(r));
    cluster.runFor(OTHER.maxLag());

    assertThat(r.isServing()).as("whether the replica serves under the old limit").isFalse();
  }

  @Test
  void aLowerLagLimitIsInForceOnlyOnceItBindsAReplicaThatIsCutOff() {
    startWithLongLagLimit();
    drop(around(r));
    cluster.await(cluster.setLimits(p, OTHER));
    takeOver(s1);
    cluster.save(W);
    assertThat(r.isServing()).isTrue();
    cluster.await("the limit is in force", () -> limitsOf(s2).equals(OTHER));
    assertThat(r.isServing()).as("whether the replica serves under the old limit").isFalse();
  }

  @Test
  void heartbeatsAloneKeepNoReplicaUnderTheOldLagLimit() {
    startWithLongLagLimit();
    drop(logTo(r));
    cluster.await(cluster.setLimits(p, OTHER));
    cluster.await("the limit is in force", () -> limitsOf(p).equals(OTHER));
    assertThat(limitsOf(r)).isNotEqualTo(OTHER);
    assertThat(r.isServing()).as("whether the replica serves under the old limit").isFalse();
  }

  @Test
  void aPendingLagLimitIsWithdrawnByAskingForTheOneInForce() {
    start(3);
    cluster.await(cluster.setLimits(p, OTHER));
    cluster.await(cluster.setLimits(p, limits()));
    cluster.runFor(A_WHILE);
    assertThat(limitsOf(p)).isEqualTo(limits());
    assertThat(p.store().config().orElseThrow().pendingLag()).isNull();
  }

  @Test
  void aLongerLeaseKeepsASnapshot() {
    start(3);
    cluster.await(cluster.setLimits(p, OTHER));
    Token old = cluster.save(W).token();
    cluster.save("next");

    cluster.runFor(limits().maxPinAge().plusSeconds(5));

    assertThat(refusalOf(s1, at(old))).isEmpty();
  }

  @Test
  void aChangeThatNoStandbyHasIsNotAnsweredAndDiesWithItsPrimary() {
    start(3);
    drop(around(p));
    LogPosition before = p.store().log().last().position();
    CompletableFuture<WriteOutcome> outcome = cluster.setLimits(p, OTHER);
    cluster.await(p + " logs it", () -> hasLoggedAfter(p, before, Edit.Configure.class));
    assertThat(limitsOf(p)).isEqualTo(limits());

    cluster.awaitPrimaryOtherThan(p);
    recover();

    assertThat(outcome.getNow(null))
        .as("the answer to a change")
        .isInstanceOf(WriteOutcome.Refused.class);
    assertThat(cluster.machines()).allMatch(each -> limitsOf(each).equals(limits()));
  }

  private void startWithLongLagLimit() {
    start(5);
    cluster.await(cluster.setLimits(p, OTHER.withMaxLag(ofSeconds(30))));
    cluster.runFor(ofSeconds(1));
  }

  private static Limits limitsOf(Machine machine) {
    return machine.store().config().orElseThrow().limits();
  }
}
