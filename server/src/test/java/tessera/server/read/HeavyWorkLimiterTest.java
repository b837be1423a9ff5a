package tessera.server.read;

import static java.util.concurrent.TimeUnit.SECONDS;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

@Timeout(value = 60, threadMode = Timeout.ThreadMode.SEPARATE_THREAD)
class HeavyWorkLimiterTest {
  private static final long SECOND = SECONDS.toNanos(1);

  @ParameterizedTest
  @CsvSource({"1, 1, 1", "2, 1, 1", "4, 3, 1", "8, 6, 2", "32, 24, 8"})
  void shrinksWhileThereAreShoppers(int cores, int alone, int beside) throws InterruptedException {
    var share = new HeavyWorkLimiter(cores, 0);
    assertRoomForJust(alone, share, SECOND);

    share.recordShopper(cores * SECOND / 10);
    assertRoomForJust(beside, share, 2 * SECOND);

    share.recordShopper(cores * SECOND / 1_000);
    assertRoomForJust(alone, share, 3 * SECOND);
  }

  @Test
  void workWithinItsGraceNeedsNoTurn() throws InterruptedException {
    var share = new HeavyWorkLimiter(1, 0);
    try (var turns = HeavyWorkTurns.ofSearch(share, () -> {}, 0, SECOND, /* isNew= */ true)) {
      turns.giveWay(SECOND - 1);
      assertRoomForJust(1, share, SECOND);
    }
  }

  @Test
  void longWorkLetsOthersIn() throws InterruptedException {
    var share = new HeavyWorkLimiter(1, System.nanoTime());
    try (var turns = new HeavyWorkTurns(share, () -> {}, System.nanoTime())) {
      turns.giveWay(System.nanoTime());
      Thread other = waiterFor(share, System.nanoTime());
      while (other.isAlive()) {
        turns.giveWay(System.nanoTime());
      }
    }
    assertRoomForJust(1, share, System.nanoTime());
  }

  @Test
  void theWorkThatHasRunLeastGoesFirstAndKeepsTheCore() throws InterruptedException {
    var share = new HeavyWorkLimiter(1, 0);
    int held = share.takeTurn(0, 0, 0, () -> {});
    Thread older = waiterFor(share, SECOND);
    held = share.takeTurn(held, SECOND - 2, 1, () -> {});
    assertThat(older.isAlive()).isTrue();
    share.release(share.takeTurn(held, SECOND - 2, 3, () -> {}));
    older.join();
  }

  @Test
  void aWaitForATurnEndsWithItsRequestAndLeavesNothing() throws InterruptedException {
    var share = new HeavyWorkLimiter(1, 0);
    int held = share.takeTurn(0, 0, 0, () -> {});
    Runnable over =
        () -> {
          throw new ReadAborted();
        };
    try (var turns = new HeavyWorkTurns(share, over, 0)) {
      assertThatThrownBy(() -> turns.giveWay(0)).isInstanceOf(ReadAborted.class);
    }
    share.release(held);
    assertRoomForJust(1, share, SECOND);
  }

  private static void assertRoomForJust(int threads, HeavyWorkLimiter share, long nowNanos)
      throws InterruptedException {
    int held = 0;
    for (int i = 0; i < threads; i++) {
      held += share.takeTurn(0, nowNanos, 0, () -> {});
    }
    Thread oneMore = waiterFor(share, nowNanos);
    share.release(held);
    oneMore.join();
  }

  /** A thread that has asked for a core and is waiting for it. */
  private static Thread waiterFor(HeavyWorkLimiter share, long nowNanos) {
    Thread thread =
        Thread.ofPlatform().start(() -> share.release(share.takeTurn(0, nowNanos, 0, () -> {})));
    while (thread.isAlive() && thread.getState() != Thread.State.TIMED_WAITING) {
      Thread.onSpinWait();
    }
    assertThat(thread.isAlive()).isTrue();
    return thread;
  }
}
