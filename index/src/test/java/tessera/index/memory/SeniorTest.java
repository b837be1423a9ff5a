package tessera.index.memory;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import org.junit.jupiter.api.Test;
import tessera.index.Refusal;

/** The first batch that finds no room in the pool is sure to get what others give back. */
class SeniorTest {
  private static final long MIB = 1 << 20;

  private final HeapBudget budget = new HeapBudget(1024 * MIB);
  private final HeapPool pool = new HeapPool(budget, Duration.ofMinutes(1));

  @Test
  void newcomersGetNothingLargeUntilItHasFinished() throws Exception {
    HeapPool.Account earlier = pool.open();
    HeapPool.Account batch = pool.open();
    assertThat(earlier.resize(256 * MIB)).isTrue();
    var parsed = CompletableFuture.runAsync(() -> batch.await(budget.batchBytes()));
    while (fits(32 * MIB)) {
      assertThat(parsed).isNotDone();
      Thread.sleep(1);
    }

    assertThat(fits(MIB)).isTrue();
    assertThatThrownBy(() -> pool.open().await(32 * MIB)).isInstanceOf(Refusal.class);
    earlier.close();
    parsed.get(1, TimeUnit.MINUTES);
    batch.stopGrowing();
    batch.close();
    assertThat(fits(budget.batchBytes())).isTrue();
  }

  private boolean fits(long bytes) {
    try (HeapPool.Account account = pool.open()) {
      return account.resize(bytes);
    }
  }
}
