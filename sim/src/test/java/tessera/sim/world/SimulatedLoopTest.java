package tessera.sim.world;

import static java.time.Duration.ofSeconds;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;
import org.slf4j.LoggerFactory;
import tessera.store.env.Loop.Lane;

class SimulatedLoopTest {
  private final List<String> trace = new ArrayList<>();
  @AutoClose private final World world = new World(1, trace::add);
  private final SimulatedLoop loop = new SimulatedLoop(world, "n1");
  private final List<Integer> ran = new ArrayList<>();

  @Test
  void tasksKeepTheirOrderAndJobsDoNot() {
    List<Integer> numbers = IntStream.range(0, 20).boxed().toList();
    List<Integer> finished = new ArrayList<>();
    for (int number : numbers) {
      loop.execute(() -> ran.add(number));
      loop.offload(Lane.SYNC, () -> number, finished::add, _ -> {});
    }
    world.runFor(ofSeconds(1));
    assertThat(ran).isEqualTo(numbers);
    assertThat(finished).containsExactlyInAnyOrderElementsOf(numbers).isNotEqualTo(numbers);
  }

  @Test
  void aPauseHoldsTimersAndJobsWhileTheClocksGoOn() {
    long startNanos = loop.nanos();
    loop.schedule(ofSeconds(1), () -> ran.add(1));
    loop.offload(Lane.SYNC, () -> ran.add(2), _ -> {}, _ -> {});
    loop.pause();
    world.runFor(ofSeconds(5));
    assertThat(ran).isEmpty();
    assertThat(loop.nanos() - startNanos).isEqualTo(ofSeconds(5).toNanos());
    loop.resume();
    world.runFor(ofSeconds(1));
    assertThat(ran).containsExactlyInAnyOrder(1, 2);
  }

  @Test
  void sleepShowsOnlyInTheElapsedClockAndPutsTimersOff() {
    long monotonicNanos = loop.nanos();
    long elapsedNanos = loop.elapsedNanos();
    loop.schedule(ofSeconds(2), () -> ran.add(1));
    loop.pause();
    world.runFor(ofSeconds(5));
    loop.resumeAfterSleep(ofSeconds(5));
    assertThat(loop.nanos()).isEqualTo(monotonicNanos);
    assertThat(loop.elapsedNanos() - elapsedNanos).isEqualTo(ofSeconds(5).toNanos());
    world.runFor(ofSeconds(1));
    assertThat(ran).isEmpty();
    world.runFor(ofSeconds(2));
    assertThat(ran).containsExactly(1);
  }

  @Test
  void aTaskThatThrowsFailsTheRun() {
    loop.execute(() -> List.of().getFirst());
    assertThatThrownBy(() -> world.runFor(ofSeconds(1)))
        .isInstanceOf(Violation.class)
        .hasMessageContaining("n1 ended by itself");
  }

  @Test
  void logLinesJoinTheTraceInSimulatedTime() {
    loop.schedule(ofSeconds(3), () -> LoggerFactory.getLogger("any").warn("epoch {}", 7));
    world.runFor(ofSeconds(4));
    assertThat(trace).singleElement().asString().matches(" +3\\.00\\d+ n1 +WARN epoch 7");
  }
}
