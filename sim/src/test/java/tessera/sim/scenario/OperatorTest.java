package tessera.sim.scenario;

import static java.time.Duration.ofMillis;
import static java.time.Duration.ofSeconds;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import tessera.cluster.api.ClusterStatus;
import tessera.cluster.api.ClusterStatus.Missing;
import tessera.cluster.api.Service;
import tessera.sim.cluster.Machine;
import tessera.store.id.LogPosition;
import tessera.store.read.Snapshot;
import tessera.store.read.StorageReport;

/** What is wrong with a cluster stays in an operator's view. */
class OperatorTest extends Scenario {
  @Test
  void aDeadNodeStaysListedThroughRestartsOfAllTheOthersUntilItIsRemoved() {
    start(5);
    r.kill();
    cluster.runFor(ofSeconds(30));
    List.of(p, s1, s2, s3).forEach(Machine::restart);
    cluster.runFor(ofSeconds(30));

    ClusterStatus status = statusAt(s1);
    assertThat(status.nodes()).hasSize(5);
    assertThat(status.missing()).extracting(Missing::name).containsExactly(r.name());
    assertThat(status.missing().getFirst().lastHeard()).isBetween(ofSeconds(60), ofSeconds(63));

    assertThat(remove(r.name())).isEqualTo(r.name());
    assertThat(statusAt(s2).nodes()).hasSize(4);
    boot(r);
    cluster.runFor(ofSeconds(3));
    assertThat(statusAt(s2).nodes()).hasSize(5).allMatch(ClusterStatus.Entry::serving);
  }

  @Test
  void aPausedNodeIsMissingAtOnceAndStaysSoWhileTheCoordinatorsAreDown() {
    start(5);
    r.pause();
    assertThat(statusAt(p).missing()).extracting(Missing::name).containsExactly(r.name());
    cluster.runFor(ofSeconds(30));
    assertThat(statusAt(p).missing()).hasSize(1);

    cutFromCoordinator(p);
    cluster.runFor(ofSeconds(30));
    ClusterStatus status = statusAt(p);
    assertThat(status.missing().getFirst().lastHeard()).isBetween(ofSeconds(60), ofSeconds(63));
    assertThat(status.cannotFailOverBecause()).contains("coordinators");
  }

  @Test
  void theStatusSaysWhyThePrimaryCouldNotBeLost() {
    start(5);
    assertThat(statusAt(p).cannotFailOverBecause()).isNull();
    s1.pause();
    assertThat(statusAt(p).cannotFailOverBecause()).isNull();
    s3.pause();
    assertThat(statusAt(p).cannotFailOverBecause())
        .contains("a standby is away", s1.name(), s3.name());
    r.kill();
    cluster.runFor(ofSeconds(20));
    assertThat(statusAt(p).cannotFailOverBecause()).contains("only one node serves");
  }

  @Test
  void onlyANodeThatHasStoppedAndLeftTheGroupCanBeRemoved() {
    start(5);
    assertThatThrownBy(() -> remove(r.name())).hasMessageContaining("stop it first");
    assertThatThrownBy(() -> remove("nobody")).hasMessageContaining("no node is named");
    List.of(p, s1, s3).forEach(Machine::kill);
    cluster.runFor(ofSeconds(20));
    assertThatThrownBy(() -> remove(s1.name())).hasMessageContaining("still in the group");
  }

  @Test
  void aNodeThatServesIsNotRemovedThoughTheCoordinatorsHaveLostIt() {
    start(5);
    cutFromCoordinator(r);
    cluster.runFor(ofSeconds(40));
    assertThat(refusalOf(r, after(cluster.save(W).token()))).isEmpty();

    assertThatThrownBy(() -> remove(r.name())).hasMessageContaining("stop it first");

    r.kill();
    assertThat(remove(r.name())).isEqualTo(r.name());
  }

  @ParameterizedTest
  @ValueSource(ints = {5, 13})
  void norIsItCalledMissing(int nodes) {
    start(nodes);
    Machine unregistered = nodes > 5 ? leaf() : r;
    cutFromCoordinator(unregistered);
    cluster.runFor(ofSeconds(40));

    for (Machine asked : List.of(p, s1)) {
      assertThat(statusAt(asked).missing()).as("the missing nodes").isEmpty();
      assertThat(statusAt(asked).nodes()).hasSize(nodes).allMatch(ClusterStatus.Entry::serving);
    }

    unregistered.kill();
    assertThat(statusAt(s1).missing())
        .extracting(Missing::name)
        .containsExactly(unregistered.name());
  }

  @Test
  void anIdleNodeShowsNoPin() {
    start(3);
    cluster.save(W);
    cluster.runFor(ofSeconds(10));
    assertThat(cluster.await(p.call(Service::status)).inventory().pins()).isEmpty();
  }

  @Test
  void aSnapshotThatIsReadBeforeAndAfterAMergeIsOnePin() {
    start(3);
    Map<LogPosition, Snapshot> held = new HashMap<>();
    for (int batch = 0; batch < 8; batch++) {
      saveLongListings(batch);
      for (int step = 0; step < 40; step++) {
        held.computeIfAbsent(
            p.store().log().committed().position(), _ -> p.store().snapshots().newest());
        cluster.runFor(ofMillis(5));
      }
    }
    assertThat(p.store().stats().merges()).isPositive();
    cluster.save(W);
    assertThat(cluster.await(p.call(Service::status)).inventory().pins())
        .extracting(StorageReport.Pin::snapshot)
        .isNotEmpty()
        .doesNotHaveDuplicates();
    held.values().forEach(Snapshot::close);
  }

  @Test
  void aNodeThatHasJustStartedTakesNoDeadPrimaryForAWorkingOne() {
    start(5);
    cluster.machines().forEach(Machine::kill);
    r.wipe();
    boot(r);

    assertThat(statusAt(r).primary()).isNull();
    assertThat(statusAt(r).waitingFor()).hasSize(4);
  }

  private ClusterStatus statusAt(Machine node) {
    return cluster.await(node.call(Service::cluster));
  }

  private String remove(String name) {
    return cluster.await(s2.call(node -> node.remove(name)));
  }
}
