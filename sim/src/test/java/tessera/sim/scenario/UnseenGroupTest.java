package tessera.sim.scenario;

import static java.time.Duration.ofSeconds;
import static java.util.stream.Collectors.joining;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatExceptionOfType;
import static tessera.sim.cluster.Cluster.around;

import java.util.List;
import org.junit.jupiter.api.Test;
import tessera.cluster.Service;
import tessera.index.Refusal;
import tessera.sim.cluster.Cluster;
import tessera.sim.cluster.Layout;
import tessera.sim.cluster.Machine;
import tessera.store.write.WriteOutcome.Saved;

/** The record is lost, and a group that no other node remembers is at work behind a cut. */
class UnseenGroupTest extends Scenario {
  @Test
  void aGroupThatTookOverUnseenAndIsCutOffIsNotPassedBy() {
    startTheFirst(3, 4);
    p.kill();
    cluster.awaitPrimaryOtherThan(p);

    assertNotPassedBy(List.of(s1, s2), List.of(s1, s2));
  }

  @Test
  void norIsOneWhoseStandbyNoOtherNodeHasHeardOf() {
    startTheFirst(3, 5);
    p.kill();
    cluster.awaitPrimaryOtherThan(p);
    Machine successor = cluster.primary();
    Machine stranger = cluster.machines().get(3);
    boot(stranger);
    retire(successor.equals(s1) ? s2 : s1);

    assertNotPassedBy(List.of(successor, stranger), List.of(successor));
  }

  @Test
  void norIsOneOfFormerReplicasWhoseAddressesWentWithTheRecord() {
    startTheFirst(5, 6);
    List<Machine> replicas =
        cluster.machines().subList(0, 5).stream().filter(this::isPlain).toList();
    List.of(p, s1, s2).forEach(this::retire);

    assertNotPassedBy(replicas, replicas);
  }

  private boolean isPlain(Machine node) {
    return !roster().lists(node.name());
  }

  private void retire(Machine node) {
    cluster.runFor(A_WHILE);
    node.kill();
    cluster.runFor(A_WHILE);
  }

  /** The first primary comes back beside the last machine, which is new. */
  private void assertNotPassedBy(List<Machine> group, List<Machine> named) {
    cluster.save("second");
    Machine primary = cluster.primary();
    assertThat(primary).isIn(group);
    drop(around(group.toArray(Machine[]::new)));
    cutFromCoordinator(group.toArray(Machine[]::new));
    cluster.coordinator().loseAll();
    boot(p, cluster.machines().getLast());
    cluster.runFor(A_WHILE);

    String names = named.stream().map(Machine::name).sorted().collect(joining(","));
    assertThatExceptionOfType(Refusal.class)
        .isThrownBy(() -> cluster.await(p.call(Service::forceRecovery)))
        .withMessageEndingWith("--give-up " + names);

    assertThat(cluster.await(cluster.put(primary, W))).isInstanceOf(Saved.class);
    assertRecoversWith(W);
  }

  private void startTheFirst(int nodes, int ofMachines) {
    cluster = new Cluster(world, Layout.of(ofMachines));
    cluster.machines().subList(0, nodes).forEach(Machine::start);
    cluster.awaitHealthy();
    cast();
    cluster.save("first");
    cluster.runFor(ofSeconds(3));
  }
}
