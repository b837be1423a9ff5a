package tessera.index.search.plan;

import static org.assertj.core.api.Assertions.assertThat;

import java.lang.foreign.Arena;
import java.util.List;
import java.util.Objects;
import java.util.SplittableRandom;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class MatchCacheTest {
  private static final int SIZE_BYTES = 1 << 18;

  private final MatchCache cache = new MatchCache(SIZE_BYTES, Arena.ofAuto());

  @Test
  void givesWhatWasLastPutForJustThatKeyAndSegment() {
    cache.put(key(1), 7, new int[] {1, 2, 3}, 2);
    cache.put(key(1), 8, new int[] {4}, 1);
    cache.put(key(1), 8, new int[] {5, 6}, 2);

    assertThat(cache.get(key(1), 7)).containsExactly(1, 2);
    assertThat(cache.get(key(1), 8)).containsExactly(5, 6);
    assertThat(cache.get(key(1), 9)).isNull();
    assertThat(cache.get(key(2), 7)).isNull();
  }

  @Test
  void keepsWhatIsInUseAndDropsTheRest() {
    cache.put(key(0), 1, new int[] {42}, 1);
    for (int i = 1; i <= 1_000; i++) {
      cache.put(key(i), 1, valueOf(i), valueOf(i).length);
      assertThat(cache.get(key(0), 1)).containsExactly(42);
    }
    assertThat(cache.get(key(1), 1)).isNull();
    assertThat(cache.get(key(1_000), 1)).isEqualTo(valueOf(1_000));
  }

  @Test
  void aKeyThatWasDroppedGetsANewNumber() {
    MatchCache.Shelf first = cache.shelf(key(0), List.of());
    MatchCache.Shelf again = cache.shelf(key(0), List.of());
    assertThat(again.isNew()).isFalse();
    assertThat(again.key()).isEqualTo(first.key());
    for (int i = 1; i <= 1_000; i++) {
      search(i);
      search(i);
    }
    MatchCache.Shelf second = cache.shelf(key(0), List.of());

    assertThat(first.isNew() && second.isNew()).isTrue();
    assertThat(second.key()).isNotEqualTo(first.key());
  }

  @Test
  void aFloodOfKeysThatComeOnceLeavesThoseThatCameAgain() {
    assertThat(search(0)).isFalse();
    assertThat(search(0)).isTrue();
    IntStream.rangeClosed(1, 1_000).forEach(this::search);

    assertThat(search(0)).isTrue();
    assertThat(search(1)).isFalse();
  }

  @Test
  void aKeyThatComesAgainTooLateIsKeptAllTheSame() {
    IntStream.rangeClosed(0, 50).forEach(this::search);
    assertThat(search(0)).isFalse();
    IntStream.rangeClosed(51, 1_000).forEach(this::search);

    assertThat(search(0)).isTrue();
  }

  @Test
  void aReaderNeverGetsWhatAWriterHasTorn() {
    long hits = IntStream.range(0, 4).parallel().mapToLong(this::readAndWrite).sum();

    assertThat(hits).isPositive();
  }

  @Test
  void keysDifferWhereTheirPartsEnd() {
    MatchKey first = MatchKey.of(MatchKey.Kind.FORM).add("ab").add("c").build();

    assertThat(first).isNotEqualTo(MatchKey.of(MatchKey.Kind.FORM).add("a").add("bc").build());
    assertThat(MatchKey.of(MatchKey.Kind.FORM).add("x".repeat(MatchKey.MAX_INTS)).build()).isNull();
  }

  /** Says whether it found its entry. */
  private boolean search(int number) {
    MatchCache.Shelf shelf = cache.shelf(key(number), List.of());
    int[] value = shelf.get(1);
    if (value == null) {
      shelf.put(1, valueOf(number), valueOf(number).length);
    } else {
      assertThat(value).isEqualTo(valueOf(number));
    }
    return value != null;
  }

  private long readAndWrite(int seed) {
    SplittableRandom random = new SplittableRandom(seed);
    long hits = 0;
    for (int i = 0; i < 30_000; i++) {
      int number = random.nextInt(100);
      int[] value = cache.get(key(number), 1);
      if (value == null) {
        cache.put(key(number), 1, valueOf(number), valueOf(number).length);
      } else {
        assertThat(value).isEqualTo(valueOf(number));
        hits++;
      }
    }
    return hits;
  }

  private static int[] valueOf(int number) {
    return IntStream.range(number, number + 900 + number % 7).toArray();
  }

  private static MatchKey key(int number) {
    return Objects.requireNonNull(MatchKey.of(MatchKey.Kind.FORM).add(number).build());
  }
}
