package tessera.index.search.plan;

import static org.assertj.core.api.Assertions.assertThat;

import java.lang.foreign.Arena;
import java.util.SplittableRandom;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;

class QueryCacheTest {
  private static final long BUDGET_BYTES = 2 << 20;

  private final AtomicInteger arenas = new AtomicInteger();
  private final QueryCache cache =
      new QueryCache(
          () -> {
            arenas.incrementAndGet();
            return Arena.ofAuto();
          });

  @Test
  void givesEachThreadTheRightRecordOrNoneWhileItsRingsTurn() {
    long found = IntStream.range(0, 4).parallel().mapToLong(this::getOrPutMany).sum();

    assertThat(found).isBetween(20_000L, 180_000L);
    assertThat(arenas).hasValue(16);
  }

  @Test
  void keepsARecordThatIsPutAgainWhenOld() {
    put(0, 1);
    put(1, 1);
    for (int query = 2; query < 20_000; query++) {
      put(query, 1);
      QueryCache.Found found = get(0, 1);
      assertThat(found).isNotNull();
      if (found.isOld()) {
        put(0, 1);
      }
    }
    assertThat(get(1, 1)).isNull();
  }

  @Test
  void dropsARecordThatWouldFillARing() {
    put(0, 1);
    cache.put(key(0), 2, new RecordWriter().text("x".repeat(1 << 20)), BUDGET_BYTES);

    assertThat(get(0, 1)).isNotNull();
    assertThat(get(0, 2)).isNull();
  }

  private long getOrPutMany(int seed) {
    SplittableRandom random = new SplittableRandom(seed);
    long count = 0;
    for (int i = 0; i < 50_000; i++) {
      int query = random.nextInt(1 + random.nextInt(5_000));
      int serial = 1 + random.nextInt(3);
      QueryCache.Found found = get(query, serial);
      if (found == null) {
        put(query, serial);
      } else {
        assertThat(found.record().docs()).isEqualTo(docs(query, serial));
        count++;
      }
    }
    return count;
  }

  private QueryCache.@Nullable Found get(int query, int serial) {
    return cache.get(key(query), new long[] {0, serial})[1];
  }

  private void put(int query, int serial) {
    int[] docs = docs(query, serial);
    cache.put(key(query), serial, new RecordWriter().docs(docs, docs.length), BUDGET_BYTES);
  }

  private static RecordWriter key(int query) {
    return new RecordWriter().text("query " + query);
  }

  /** Their gaps lie on both sides of what 16 bits hold. */
  private static int[] docs(int query, int serial) {
    return IntStream.range(0, query % 400).map(i -> query + i * (65_533 + serial)).toArray();
  }
}
