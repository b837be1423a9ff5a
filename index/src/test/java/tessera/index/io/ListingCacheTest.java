package tessera.index.io;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.Arrays;
import java.util.SplittableRandom;
import java.util.concurrent.atomic.AtomicLong;
import java.util.concurrent.atomic.LongAdder;
import java.util.stream.IntStream;
import org.apache.lucene.util.BytesRef;
import org.apache.lucene.util.BytesRefBuilder;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.condition.EnabledOnOs;
import org.junit.jupiter.api.condition.OS;

@EnabledOnOs(OS.LINUX)
class ListingCacheTest {
  private static final long MOST_BYTES = 16 << 20;

  private final AtomicLong limitBytes = new AtomicLong(MOST_BYTES / 2);
  private final ListingCache cache = new ListingCache(MOST_BYTES, limitBytes::get);

  @Test
  void keepsToItsLimitAndKeepsWhatIsInUse() {
    BytesRefBuilder found = new BytesRefBuilder();
    cache.put(1, listing(1));
    cache.put(2, listing(2));
    for (long key = 3; key < 100_000; key++) {
      cache.put(key, listing(key));
      assertThat(cache.get(1, found)).isTrue();
      assertThat(cache.usedBytes()).isLessThanOrEqualTo(limitBytes.get());
    }
    assertThat(found.get()).isEqualTo(listing(1));
    assertThat(cache.contains(2)).isFalse();

    limitBytes.set(5 << 20);
    cache.trim();
    assertThat(cache.usedBytes()).isBetween(2L << 20, limitBytes.get());
  }

  /** With no limit the log wraps around, and with a low one its tail is given back. */
  @Test
  void noReaderGetsAnEntryThatIsBeingOverwritten() {
    LongAdder hits = new LongAdder();
    IntStream.range(0, 8)
        .parallel()
        .forEach(
            thread -> {
              SplittableRandom random = new SplittableRandom(thread);
              BytesRefBuilder found = new BytesRefBuilder();
              for (int i = 0; i < 100_000; i++) {
                limitBytes.set(i / 10_000 % 2 == 0 ? Long.MAX_VALUE : 0);
                long key = 1L + random.nextInt(40_000);
                if (cache.get(key, found)) {
                  assertThat(found.get().bytesEquals(listing(key))).isTrue();
                  hits.increment();
                } else {
                  cache.put(key, listing(key));
                }
              }
            });
    assertThat(hits.sum()).isGreaterThan(50_000);
  }

  private static BytesRef listing(long key) {
    byte[] bytes = new byte[100 + (int) (key * 31 % 1_000)];
    Arrays.fill(bytes, (byte) (1 + key % 251));
    return new BytesRef(bytes);
  }
}
