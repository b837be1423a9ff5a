package tessera.server.http;

import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;
import static tessera.server.http.ReadQueue.LATE_NANOS;
import static tessera.server.http.ReadQueue.PATIENCE_NANOS;

import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class ReadQueueTest {
  private final ReadQueue queue = new ReadQueue();
  private final long startNanos = System.nanoTime();
  private final List<String> answered = new ArrayList<>();

  @Test
  void promptReadsAreAnsweredInOrder() {
    offer("first", 0);
    offer("second", 1);
    drainAt(LATE_NANOS);
    assertThat(answered).containsExactly("first", "second");
  }

  @Test
  void lateReadsLetPromptOnesPassAndKeepTheirOwnOrder() {
    offer("late", 0);
    offer("less late", 1);
    offer("prompt", LATE_NANOS);
    drainAt(LATE_NANOS + 2);
    assertThat(answered).containsExactly("prompt", "late", "less late");
  }

  @Test
  void aLateReadIsNotPassedForEver() {
    offer("late", 0);
    offer("prompt", PATIENCE_NANOS);
    drainAt(PATIENCE_NANOS + 1);
    assertThat(answered).containsExactly("late", "prompt");
  }

  /** The clients that a stall has made late wait on, since the others keep the loop busy. */
  @ParameterizedTest
  @ValueSource(ints = {24, 40, 64})
  void clientsThatEachWaitForTheirAnswerAreNotShedForBeingPassed(int clients) {
    long searchNanos = 250_000;
    long now = 0;
    for (int turn = 0; turn < 40_000; turn++) {
      while (queue.size() < clients) {
        offer("any", now);
      }
      requireNonNull(queue.take(startNanos + now)).run();
      now += turn % 1_000 == 0 ? LATE_NANOS - 8 * searchNanos : searchNanos;
    }
    assertThat(answered).doesNotContain("refused");
  }

  private void offer(String name, long atNanos) {
    var entry =
        new ReadQueue.Entry(
            startNanos + atNanos, () -> answered.add(name), () -> answered.add("refused"));
    assertThat(queue.offer(entry)).isTrue();
  }

  private void drainAt(long atNanos) {
    while (queue.size() > 0) {
      requireNonNull(queue.take(startNanos + atNanos)).run();
    }
  }
}
