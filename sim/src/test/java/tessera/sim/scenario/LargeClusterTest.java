package tessera.sim.scenario;

import static java.time.Duration.ofSeconds;
import static java.util.Comparator.comparing;
import static java.util.stream.Collectors.groupingBy;
import static java.util.stream.Collectors.mapping;
import static java.util.stream.Collectors.toSet;
import static org.assertj.core.api.Assertions.assertThat;
import static tessera.sim.cluster.Cluster.around;

import java.util.List;
import org.junit.jupiter.api.Test;
import tessera.cluster.api.ClusterStatus;
import tessera.cluster.api.Service;
import tessera.sim.cluster.Cluster;
import tessera.sim.cluster.Layout;
import tessera.sim.cluster.Machine;
import tessera.sim.world.SimulatedNetwork.Packet;

/**
 * Whatever befalls a large cluster, no node hears from more than a few of the others. {@code
 * -Dnodes=N} tries another size against the same limits.
 */
class LargeClusterTest extends Scenario {
  private static final int NODES = Integer.getInteger("nodes", 160);

  @Test
  void allStartAtOnce() {
    cluster = new Cluster(world, Layout.of(NODES));
    assertCallersAtMost(
        80,
        () -> {
          cluster.machines().forEach(Machine::start);
          cluster.awaitHealthy();
        });
  }

  @Test
  void thePrimaryIsCutOff() {
    startAndSettle();
    assertCallersAtMost(
        50,
        () -> {
          drop(around(p));
          cluster.awaitPrimaryOtherThan(p);
          assertAllComeToServe(cluster.machines().stream().filter(each -> each != p).toList());
        });
  }

  @Test
  void aTenthAreKilled() {
    startAndSettle();
    assertCallersAtMost(
        25,
        () -> {
          List<Machine> replicas = cluster.replicas();
          for (int i = 0; i < replicas.size(); i += 10) {
            replicas.get(i).kill();
          }
          cluster.runFor(ofSeconds(20));
          assertAllComeToServe(cluster.running());
        });
  }

  /** Names that sort together often fail together, and the first are the top of the tree. */
  @Test
  void theTopThirdAreCutOffAndNoOtherNodeStopsServing() {
    startAndSettle();
    List<Machine> lost =
        cluster.replicas().stream().sorted(comparing(Machine::name)).limit(NODES / 3).toList();
    List<Machine> rest = cluster.machines().stream().filter(each -> !lost.contains(each)).toList();
    assertCallersAtMost(
        80,
        () -> {
          drop(around(lost.toArray(Machine[]::new)));
          cluster.runFor(limits().maxLag().plusSeconds(1));
          assertThat(rest).allMatch(Machine::isServing);
        });
  }

  @Test
  void thePrimaryIsAskedForTheStateOfEveryNode() {
    startAndSettle();
    assertCallersAtMost(
        25,
        () ->
            assertThat(cluster.await(p.call(Service::cluster)).nodes())
                .hasSize(NODES)
                .allMatch(ClusterStatus.Entry::serving));
  }

  private void startAndSettle() {
    start(NODES);
    cluster.runFor(ofSeconds(5));
  }

  private void assertAllComeToServe(List<Machine> machines) {
    cluster.save(W);
    cluster.await(
        "all serve the write",
        () -> machines.stream().allMatch(each -> each.isServing() && cluster.holds(each, W)));
  }

  private void assertCallersAtMost(int most, Runnable event) {
    List<Packet> packets = watch(_ -> true);
    event.run();
    assertThat(packets.stream().collect(groupingBy(Packet::to, mapping(Packet::from, toSet()))))
        .allSatisfy(
            (node, callers) -> assertThat(callers.size()).as(node).isLessThanOrEqualTo(most));
  }
}
