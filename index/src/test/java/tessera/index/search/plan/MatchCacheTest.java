package tessera.index.search.plan;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;
import tessera.index.search.plan.MatchCache.Entry;

class MatchCacheTest {
  private static final int BUDGET = 1 << 20;

  private final MatchCache cache = new MatchCache(BUDGET);

  @Test
  void admitsAKeyOnlyWhenItIsSeenAgain() {
    assertThat(cache.get(new long[] {1, 2, 3})).isNull();
    assertThat(cache.get(new long[] {1, 2, 3})).extracting(entry -> entry.frontier).isEqualTo(0);
    assertThat(cache.sizeBytes()).isZero();
  }

  @Test
  void staysWithinItsBudgetAndKeepsWhatIsInUse() {
    Entry inUse = new Entry(new long[] {0, 0}, new int[10], 10, 99);
    cache.put(inUse);
    int lost = 0;
    for (int i = 1; i <= 10_000; i++) {
      cache.put(new Entry(new long[] {i, 7}, new int[2_000], 2_000, 5_000));
      assertThat(cache.sizeBytes()).isBetween(0L, (long) BUDGET);
      if (!inUse.equals(cache.get(inUse.key))) {
        lost++;
        cache.put(inUse);
      }
    }
    // The hand turns some 150 times. Only another key in the same slot may displace it.
    assertThat(lost).isLessThan(20);
  }
}
