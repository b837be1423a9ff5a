package tessera.sim.scenario;

import static java.time.Duration.ofMinutes;
import static java.time.Duration.ofSeconds;
import static org.assertj.core.api.Assertions.assertThat;
import static tessera.sim.cluster.Cluster.around;
import static tessera.sim.cluster.Cluster.sentTo;

import java.time.Duration;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import tessera.index.Refusal.Code;
import tessera.sim.cluster.Layout;
import tessera.sim.cluster.Machine;
import tessera.store.config.Limits;
import tessera.store.id.Token;

/** A read that a cut-off node serves has its whole lease, though no other node ever hears of it. */
class UnheardUseTest extends Scenario {
  private static final Duration LAG = ofSeconds(8);
  private static final Duration LEASE = ofSeconds(3);
  private static final Limits LIMITS = new Limits(LAG, LEASE, ofMinutes(60), 0, 1);

  private Token cursor;

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void onALeaf(boolean isStillHeard) {
    startSettled(Layout.of(6));
    Machine leaf = leaf();
    page();
    drop(isStillHeard ? sentTo(leaf) : around(leaf));
    assertALateReadHasItsLease(leaf, p);
  }

  @Test
  void onThePrimary() {
    startSettled(Layout.of(3));
    page();
    drop(around(p));
    cutFromCoordinator(p);
    assertALateReadHasItsLease(p, s1);
  }

  @Test
  void onAGatherer() {
    startSettled(Layout.of(3).withPartitions(2));
    Machine gatherer = cluster.partition(0).standbys().getFirst();
    page();
    drop(around(gatherer));
    assertALateReadHasItsLease(gatherer, cluster.partition(1).standbys().getFirst());
  }

  @Test
  void whileTheLagLimitIsLowered() {
    startSettled(Layout.of(5));
    page();
    drop(around(r));
    var _ = cluster.setLimits(p, LIMITS.withMaxLag(ofSeconds(2)));
    assertALateReadHasItsLease(r, p);
  }

  /** Nothing that the start has put in doubt is still kept for that. */
  private void startSettled(Layout layout) {
    start(layout.with(LIMITS));
    cluster.runFor(LAG.plus(LEASE).multipliedBy(2));
  }

  private void page() {
    cursor = cluster.save("paged").token();
    cluster.save("later");
    cluster.runFor(LEASE.minusMillis(200));
  }

  private void assertALateReadHasItsLease(Machine reader, Machine other) {
    cluster.runFor(LAG.minusMillis(600));
    assertThat(refusalOf(reader, at(cursor))).as("a read within the lag limit").isEmpty();
    reader.cutPower();
    cluster.runFor(LEASE.minusMillis(10));

    assertThat(refusalOf(other, at(cursor))).as("a snapshot in use").isEmpty();
    cluster.runFor(LEASE.plusSeconds(3));
    assertThat(refusalOf(other, at(cursor))).contains(Code.SNAPSHOT_EXPIRED);
  }
}
