package tessera.sim.scenario;

import static java.time.Duration.ofMillis;
import static java.time.Duration.ofMinutes;
import static java.time.Duration.ofSeconds;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static tessera.sim.cluster.Cluster.around;
import static tessera.sim.cluster.Cluster.carrying;

import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;
import tessera.cluster.env.StatusMessage.AskNodeReport;
import tessera.cluster.group.ClusterRecord;
import tessera.sim.cluster.Layout;
import tessera.sim.cluster.Machine;
import tessera.sim.world.SimulatedCoordinator;
import tessera.sim.world.SimulatedCoordinator.Fate;
import tessera.store.config.ConfigChange;

/** What a partition does while a new cluster is being founded neither strands it nor is lost. */
class FoundingRaceTest extends PartitionScenario {
  @Test
  void aTakeoverDuringThePollEndsTheFounding() {
    startWithAPartitionThatWaits();
    var founding = beginFounding();
    cluster.runFor(A_MOMENT);

    makeBuilder(groupOf(A).standbys().getFirst());

    assertThatThrownBy(() -> cluster.await(founding)).hasMessageContaining("takeover has begun");
    found(p);
    assertAllGoOnWith(1);
  }

  @Test
  void aLaterOneIsTakenIntoTheNewCluster() {
    startWithAPartitionThatWaits();
    var lastStep = foundUntilTheLastStep();
    makeBuilder(groupOf(A).standbys().getFirst());
    save(put(A, 5));

    lastStep.lift();

    assertAllGoOnWith(5);
  }

  @Test
  void evenIfItsEpochHasLeapt() {
    startWithAPartitionThatWaits();
    var lastStep = foundUntilTheLastStep();
    groupOf(A).machines().forEach(Machine::kill);
    Machine emptied = groupOf(A).standbys().getFirst();
    emptied.wipe();
    groupOf(A).machines().forEach(Machine::start);
    cluster.await("a claim in doubt", () -> groupOf(A).roster().wasClaimedInDoubt());
    cluster.await("a builder", () -> groupOf(A).roster().primary().isPresent());
    // The founding did not name this disk.
    emptied.wipe();

    lastStep.lift();

    assertAllGoOnWith(1);
  }

  @Test
  void theDeposedBuilderWaitsForWhatItsSuccessorHasSaved() {
    startWithAPartitionThatWaits(Layout.of(4).withTwoStandbys());
    Machine[] standbys = groupOf(A).standbys().toArray(Machine[]::new);
    var lastStep = foundUntilTheLastStep();
    Machine[] behind =
        groupOf(A).machines().stream()
            .filter(each -> !List.of(standbys).contains(each))
            .toArray(Machine[]::new);
    var cut = drop(around(behind));
    makeBuilder(standbys[0]);
    save(put(A, 5));
    drop(around(standbys));
    cutFromCoordinator(standbys);

    lastStep.lift();
    cut.lift();
    cluster.runFor(A_WHILE);

    assertThat(groupOf(A).roster().primary()).as("a builder without the write").isEmpty();
    assertAllGoOnWith(5);
  }

  @Test
  void nobodyTakesOverInAClusterThatHasBeenReplaced() {
    startWithAPartitionThatWaits();
    Machine successor = groupOf(A).standbys().getFirst();
    var lastStep = foundUntilTheLastStep();
    drop(around(groupOf(A).machines().toArray(Machine[]::new)));
    List<ClusterRecord> changes = changesToTheReplacedCluster();
    lastStep.lift();

    urge(successor);
    cluster.runFor(A_WHILE);

    assertThat(changes)
        .as("the replaced cluster's records")
        .isNotEmpty()
        .allMatch(record -> record.roster().primary().isEmpty());
    assertAllGoOnWith(1);
  }

  @Test
  void norDoesAPartitionThatRestartsAtThatMoment() {
    startWithAPartitionThatWaits();
    var lastStep = foundUntilTheLastStep();
    groupOf(A).machines().forEach(Machine::cutPower);
    drop(around(groupOf(A).machines().toArray(Machine[]::new)));
    lastStep.lift();

    groupOf(A).machines().forEach(Machine::start);
    cluster.runFor(A_WHILE);

    assertAllGoOnWith(1);
  }

  @Test
  void aSlowRestoreOfALostRecordIsDroppedOnceItsNodeHasMoved() {
    start();
    save(put(A, 1), put(B, 1));
    Machine gone = groupOf(A).standbys().getFirst();
    gone.cutPower();
    cluster.running().forEach(Machine::restart);
    cluster.coordinator().loseAll();
    cluster.runFor(A_WHILE);
    List<ClusterRecord> changes = changesToTheReplacedCluster();
    var lastStep = foundUntilTheLastStep();

    long replaced = p.store().identity().clusterId();
    groupOf(A).running().forEach(this::urge);
    cluster.runFor(A_MOMENT);
    lastStep.lift();
    beginRestoresUntilTheNodesLeave(replaced);
    // Their polls then time out only after the new cluster has a builder, which would vouch.
    var questions = drop(carrying(AskNodeReport.class));
    cluster.runFor(ofSeconds(1));
    questions.lift();
    cluster.runFor(A_WHILE);

    assertThat(changes)
        .as("the replaced cluster's records")
        .noneMatch(record -> record.group().equals(groupOf(A).id()));
    gone.wipe();
    assertAllGoOnWith(1);
  }

  private void startWithAPartitionThatWaits() {
    startWithAPartitionThatWaits(Layout.of(3));
  }

  /** The first partition and the primary work on. */
  private void startWithAPartitionThatWaits(Layout rows) {
    start(rows.withPartitions(2));
    var longLag = new ConfigChange.SetLimits(ofMinutes(1), ofMinutes(5), ofMinutes(10), null, null);
    cluster.await(p.call(node -> node.reconfigure(longLag)));
    save(put(A, 1), put(B, 1));
    cluster.awaitHealthy();
    Machine gone = groupOf(B).leader();
    gone.wipe();
    groupOf(B).running().forEach(Machine::restart);
    cluster.runFor(ofSeconds(5));
  }

  private CompletableFuture<String> beginFounding() {
    Set<String> names = Set.copyOf(cluster.running().stream().map(Machine::name).toList());
    return p.call(service -> service.foundCluster(names, Set.of()));
  }

  /** The change of the primary's record lands when the rule is lifted. */
  private SimulatedCoordinator.Rule foundUntilTheLastStep() {
    var held =
        cluster
            .coordinator()
            .impose(
                Fate.HELD,
                call ->
                    call.proposed() != null
                        && call.proposed()
                            .primary()
                            .filter(holder -> holder.peer().isEmpty())
                            .map(holder -> cluster.machine(holder.name()))
                            .filter(cluster.primaryGroup().machines()::contains)
                            .isPresent());
    var founding = beginFounding();
    cluster.await("the founding's last step", () -> held.caught() > 0 || founding.isDone());
    assertThat(founding).isNotDone();
    return held;
  }

  /** A restore takes at least a second, so some are under way whenever a node moves. */
  private void beginRestoresUntilTheNodesLeave(long clusterId) {
    List<Machine> staying = new ArrayList<>(groupOf(A).running());
    for (int i = 0; i < 100 && !staying.isEmpty(); i++) {
      staying.forEach(this::urge);
      cluster.runFor(ofMillis(100));
      staying.removeIf(node -> node.store().identity().clusterId() != clusterId);
    }
    assertThat(staying).as("the nodes that have not moved").isEmpty();
  }

  private void makeBuilder(Machine node) {
    urge(node);
    cluster.await("it leads", () -> groupOf(A).roster().primary().filter(node::is).isPresent());
    cluster.runFor(ofSeconds(2));
  }

  private List<ClusterRecord> changesToTheReplacedCluster() {
    List<ClusterRecord> changes = new ArrayList<>();
    cluster.coordinator().observeShelved(changes::add);
    return changes;
  }

  private void assertAllGoOnWith(long stock) {
    ClusterRecord founded = cluster.coordinator().current().record();
    assertThat(founded.ancestors()).hasSize(1);
    cluster.heal();
    cluster.runFor(A_WHILE);
    assertThat(cluster.running())
        .as("the nodes of the new cluster")
        .allMatch(each -> each.store().identity().clusterId() == founded.clusterId());
    recover();
    assertThat(stock(A)).contains(stock);
    assertThat(stock(B)).contains(1L);
  }
}
