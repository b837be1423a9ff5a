package tessera.sim.scenario;

import static java.time.Duration.ofMillis;
import static java.time.Duration.ofSeconds;
import static org.assertj.core.api.Assertions.assertThat;
import static tessera.sim.cluster.Cluster.carrying;
import static tessera.sim.cluster.Cluster.sentBy;
import static tessera.sim.cluster.Cluster.sentTo;

import java.time.Duration;
import java.util.List;
import java.util.Set;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import tessera.cluster.env.Message.Confirmed;
import tessera.sim.cluster.Machine;
import tessera.store.write.WriteOutcome;
import tessera.store.write.WriteOutcome.Saved;

/** A primary must tell a step of its wall clock from a sleep of its group, which looks the same. */
class ClockStepTest extends Scenario {
  @ParameterizedTest
  @ValueSource(ints = {3, 4, 86_400})
  void aStepWhileTheCoordinatorsAreDownStopsNothing(int seconds) {
    startWithoutCoordinators();

    for (int step = 0; step < 3; step++) {
      p.loop().jumpWallClock(ofSeconds(seconds));
      assertGoesOn();
    }
  }

  @Test
  void oneStandbyWithASteadyClockIsEnough() {
    startWithoutCoordinators();

    List.of(p, s1).forEach(machine -> machine.loop().jumpWallClock(ofSeconds(4)));

    assertGoesOn();
  }

  @Test
  void aGroupThatWasGivenUpInItsSleepAcknowledgesNothing() {
    start(5);
    // These answers show no time gone by, and are the first that the primary hears when it wakes.
    var queued = hold(carrying(Confirmed.class).and(sentTo(p)));
    cluster.runFor(ofMillis(150));
    assertThat(queued.caught()).isPositive();
    Duration slept = giveUpTheGroup();

    group().forEach(machine -> machine.loop().resumeAfterSleep(slept));
    queued.lift();

    assertLosesNoWrite();
  }

  @Test
  void norDoesItIfTheClockStepsAfterItWoke() {
    start(5);
    Duration slept = giveUpTheGroup();

    group().forEach(machine -> machine.loop().resumeAfterSleep(slept));
    cluster.runFor(ofMillis(300));
    p.loop().jumpWallClock(ofSeconds(4));

    assertLosesNoWrite();
  }

  @Test
  void aPrimaryThatKnowsItStoodStillTakesNoStandbysWordAgainstThat() {
    start(5);
    Duration slept = giveUpTheGroup();

    for (Machine standby : List.of(s1, s2)) {
      // Its wall clock has not been set right yet.
      standby.loop().jumpWallClock(slept.negated());
      standby.loop().resumeAfterSleep(slept);
    }
    p.resume();

    assertLosesNoWrite();
  }

  private void startWithoutCoordinators() {
    start(4);
    cutFromCoordinator(p, s1, s2, r);
    cluster.runFor(A_WHILE);
  }

  private void assertGoesOn() {
    long startNanos = world.nanos();
    saveBatch();
    assertThat(Duration.ofNanos(world.nanos() - startNanos))
        .as("the wait of a write")
        .isLessThan(ofMillis(500));
    cluster.runFor(ofMillis(300));
    assertThat(cluster.machines()).allMatch(Machine::isServing);
  }

  private List<Machine> group() {
    return List.of(p, s1, s2);
  }

  /** Leaves the group standing still, and gives for how long it has. */
  private Duration giveUpTheGroup() {
    long startNanos = world.nanos();
    group().forEach(Machine::pause);
    cluster.runFor(A_WHILE);
    cluster.await(r.call(service -> service.forceRecovery(Set.of(p.name(), s1.name(), s2.name()))));
    cluster.save(W);
    var slowToReconnect = cutFromCoordinator(p, s1, s2);
    var unheard = drop(sentTo(p, s1, s2).and(sentBy(p, s1, s2).negate()));
    world.after(ofSeconds(2), slowToReconnect::lift);
    world.after(ofSeconds(2), unheard::lift);
    return Duration.ofNanos(world.nanos() - startNanos);
  }

  private void assertLosesNoWrite() {
    WriteOutcome late = cluster.await(cluster.put(p, "late"));

    assertRecoversWith(W);
    assertThat(late instanceof Saved && !cluster.holds(p, "late")).as("saved and lost").isFalse();
  }
}
