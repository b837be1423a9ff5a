package tessera.sim.scenario;

import static org.assertj.core.api.Assertions.assertThat;
import static tessera.sim.cluster.Cluster.around;

import java.util.List;
import org.junit.jupiter.api.Test;
import tessera.sim.cluster.Machine;
import tessera.store.write.WriteOutcome.Saved;

/** The record is lost, and a group that no other node remembers is at work behind a cut. */
class UnseenGroupTest extends GroupOfThreeScenario {
  @Test
  void aGroupThatTookOverUnseenAndIsCutOffIsNotPassedBy() {
    startTheFirst(3, 4);
    p.kill();
    cluster.awaitPrimaryOtherThan(p);

    assertNotPassedBy(List.of(s1, s2));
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

    assertNotPassedBy(List.of(successor, stranger));
  }

  @Test
  void norIsOneOfFormerReplicasWhoseAddressesWentWithTheRecord() {
    startTheFirst(5, 6);
    List<Machine> replicas =
        cluster.machines().subList(0, 5).stream().filter(this::isPlain).toList();
    List.of(p, s1, s2).forEach(this::retire);

    assertNotPassedBy(replicas);
  }

  @Test
  void norIsOneOfNodesThatJoinedAfterEveryAnsweringLogEnded() {
    startTheFirst(3, 6);
    retire(p);
    List<Machine> newcomers = cluster.machines().subList(3, 5);
    newcomers.forEach(Machine::start);
    List.of(s1, s2).forEach(this::retire);

    assertNotPassedBy(newcomers);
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
  private void assertNotPassedBy(List<Machine> group) {
    cluster.save("second");
    Machine primary = cluster.primary();
    assertThat(primary).isIn(group);
    drop(around(group.toArray(Machine[]::new)));
    cutFromCoordinator(group.toArray(Machine[]::new));
    cluster.coordinator().loseAll();
    boot(p, cluster.machines().getLast());
    cluster.runFor(A_WHILE);

    assertOnlyANewClusterCanGoOn(p);

    assertThat(cluster.await(cluster.put(primary, W))).isInstanceOf(Saved.class);
    assertRecoversWith(W);
  }
}
