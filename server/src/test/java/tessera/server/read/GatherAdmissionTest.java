package tessera.server.read;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Queue;
import java.util.Random;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import tessera.cluster.api.Load;

/** Gatherers before one modelled node of 8 cores, whose load they hear of late. */
class GatherAdmissionTest {
  private static final int CORES = 8;
  private static final int NEWS_MILLIS = 120;

  private record Request(GatherAdmission.Turn turn, long arrivedMillis, long sentMillis) {}

  private final long startNanos = System.nanoTime();
  private final Random random = new Random(1);
  private final Queue<Request> travelling = new ArrayDeque<>();
  private final Queue<Request> atNode = new ArrayDeque<>();
  private final Queue<Load> news = new ArrayDeque<>(Collections.nCopies(NEWS_MILLIS, Load.NONE));
  private final List<Long> tookMillis = new ArrayList<>();
  private List<GatherAdmission> gatherers = gatherers(20);
  private long nowMillis;
  private long unqueuedMillis;
  private int roundTripMillis = 5;
  private int shed;

  @ParameterizedTest
  @CsvSource({"20, 12, 15", "20, 12, 60", "1, 12, 24", "4, 40, 120", "64, 6, 30"})
  void anOverloadKeepsTheRowBusyAndTheAnswersPrompt(int count, int capacity, int offered) {
    gatherers = gatherers(count);
    run(5000, offered, capacity);
    tookMillis.clear();
    run(5000, offered, capacity);
    assertThat(tookMillis.size()).isGreaterThan(5000 * capacity * 95 / 100);
    Collections.sort(tookMillis);
    assertThat(tookMillis.get(tookMillis.size() * 99 / 100)).isLessThan(250);
  }

  @Test
  void aPauseShedsNothing() {
    run(1000, 7, 10);
    run(200, 7, 0);
    run(2000, 7, 10);
    assertThat(shed).isZero();
    assertThat(tookMillis.getLast()).isLessThan(2L * roundTripMillis);
  }

  @Test
  void aSlowNetworkAndManyShortStallsShedNothing() {
    for (int i = 0; i < 60; i++) {
      roundTripMillis = 30 + random.nextInt(70);
      run(130, 12, 18);
      run(30, 12, 0);
    }
    assertThat(shed).isZero();
  }

  @Test
  void spellsJustPastTheCapacityOfAFarRowShedNothing() {
    roundTripMillis = 35;
    run(3000, 12, 14);
    for (int i = 0; i < 6; i++) {
      run(2000, 12, 11);
      run(4000, 12, 14);
    }
    assertThat(shed).isZero();
  }

  @Test
  void sheddingEndsWithTheOverload() {
    run(3000, 50, 10);
    run(1000, 9, 10);
    shed = 0;
    run(2000, 9, 10);
    assertThat(shed).isZero();
  }

  @Test
  void aRequestThatLeavesTheQueueTakesNoPlace() {
    GatherAdmission gatherer = gatherers.getFirst();
    var first = gatherer.join(32);
    gatherer.join(32).close();
    var last = gatherer.join(1);
    assertThat(last.begun).isNotDone();
    first.close();
    first.close();
    assertThat(last.begun).isCompleted();
    assertThat(gatherer.join(32).begun).isCompleted();
    assertThat(gatherer.join(1).begun).isNotDone();
  }

  private List<GatherAdmission> gatherers(int count) {
    return Stream.generate(
            () ->
                new GatherAdmission(
                    () -> news.element().lightPressure(),
                    () -> startNanos + MILLISECONDS.toNanos(nowMillis)))
        .limit(count)
        .toList();
  }

  /** The rates are for each millisecond. */
  private void run(int millis, int offered, int capacity) {
    for (long end = nowMillis + millis; nowMillis < end; nowMillis++) {
      for (int i = 0; i < offered; i++) {
        arrive(nowMillis);
      }
      while (!travelling.isEmpty()
          && nowMillis - travelling.element().sentMillis >= roundTripMillis) {
        atNode.add(travelling.remove());
      }
      unqueuedMillis = atNode.size() > capacity + CORES ? unqueuedMillis : nowMillis;
      news.remove();
      news.add(new Load((float) atNode.size() / CORES, 0, 0, nowMillis - unqueuedMillis > 150));
      for (int i = 0; i < capacity && !atNode.isEmpty(); i++) {
        Request answered = atNode.remove();
        tookMillis.add(nowMillis - answered.arrivedMillis);
        answered.turn.close();
      }
    }
  }

  private void arrive(long arrivedMillis) {
    var _ =
        gatherers
            .get(random.nextInt(gatherers.size()))
            .join(1)
            .begun
            .whenComplete(
                (turn, refusal) -> {
                  if (refusal == null) {
                    travelling.add(new Request(turn, arrivedMillis, nowMillis));
                  } else {
                    shed++;
                  }
                });
  }
}
