package tessera.sim.world;

import static java.time.Duration.ofSeconds;
import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;
import tessera.cluster.group.ClusterRecord;
import tessera.cluster.group.Coordinator;
import tessera.cluster.group.Coordinator.Versioned;
import tessera.cluster.group.Member;
import tessera.cluster.group.Roster;
import tessera.sim.world.SimulatedCoordinator.Fate;
import tessera.store.config.Config;
import tessera.store.config.Limits;

class SimulatedCoordinatorTest {
  private static final Member MEMBER = new Member("a", 1, 1, "a", "a", "");
  private static final ClusterRecord FIRST =
      new ClusterRecord(1, new Config("{}", Limits.DEFAULT), Roster.INITIAL);
  private static final ClusterRecord CLAIMED = FIRST.with(Roster.INITIAL.claimedBy(MEMBER));

  @AutoClose private final World world = new World(1);
  private final SimulatedCoordinator coordinator = new SimulatedCoordinator(world, FIRST);
  private final SimulatedLoop loop = new SimulatedLoop(world, "a");
  private final Coordinator connection = coordinator.connect("a", loop);
  private final List<Optional<Versioned>> answers = new ArrayList<>();

  @Test
  void onlyOneOfTwoRivalChangesLands() {
    claim();
    claim();
    world.runFor(ofSeconds(2));
    assertThat(answers)
        .containsExactlyInAnyOrder(Optional.of(coordinator.current()), Optional.empty());
  }

  @Test
  void aChangeCanLandWithoutAnAnswer() {
    coordinator.impose(Fate.UNANSWERED, _ -> true);
    claim();
    world.runFor(ofSeconds(2));
    assertThat(answers).containsExactly(Optional.empty());
    assertThat(coordinator.current().record()).isEqualTo(CLAIMED);
  }

  @Test
  void aChangeCanLandAfterItHasFailed() {
    SimulatedCoordinator.Rule rule = coordinator.impose(Fate.HELD, _ -> true);
    claim();
    world.runFor(ofSeconds(2));
    assertThat(coordinator.possibleRosters()).containsExactly(FIRST.roster(), CLAIMED.roster());
    rule.lift();
    world.runFor(ofSeconds(2));
    assertThat(answers).containsExactly(Optional.empty());
    assertThat(coordinator.current().record()).isEqualTo(CLAIMED);
  }

  @Test
  void aDeadNodeLingersInTheRegistry() {
    connection.register(MEMBER);
    world.runFor(ofSeconds(60));
    loop.end();
    assertThat(registeredAfter(10)).containsExactly(MEMBER);
    assertThat(registeredAfter(10)).isEmpty();
  }

  private void claim() {
    connection.compareAndSet(coordinator.current(), CLAIMED, answers::add);
  }

  private List<Member> registeredAfter(int seconds) {
    world.runFor(ofSeconds(seconds));
    List<Member> members = new ArrayList<>();
    coordinator
        .connect("b", new SimulatedLoop(world, "b"))
        .members(found -> members.addAll(found.orElseThrow()));
    world.runFor(ofSeconds(1));
    return members;
  }
}
