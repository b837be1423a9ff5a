package tessera.index.search.sort;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.Comparator;
import java.util.List;
import java.util.SplittableRandom;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

class KeyedDocsTest {
  private static final long[] KEYS = {Long.MIN_VALUE, -1, 0, 1, 1L << 40, Long.MAX_VALUE};

  private final SplittableRandom random = new SplittableRandom(1);

  private record Pair(long key, int doc) {}

  @Test
  void aUnionHasTheFirstPairsOfBothInOrderAndEachOnce() {
    for (int round = 0; round < 500; round++) {
      List<Pair> some = pairs();
      List<Pair> others = pairs();
      int most = 1 + random.nextInt(150);

      KeyedDocs union = sorted(some).union(sorted(others), most);

      assertThat(
              IntStream.range(0, union.count).mapToObj(i -> new Pair(union.keys[i], union.docs[i])))
          .containsExactlyElementsOf(
              Stream.concat(some.stream(), others.stream())
                  .distinct()
                  .sorted(Comparator.comparingLong(Pair::key).thenComparingInt(Pair::doc))
                  .limit(most)
                  .toList());
    }
  }

  private List<Pair> pairs() {
    return Stream.generate(() -> new Pair(KEYS[random.nextInt(KEYS.length)], random.nextInt(30)))
        .limit(random.nextInt(100))
        .distinct()
        .toList();
  }

  private static KeyedDocs sorted(List<Pair> pairs) {
    long[] keys = pairs.stream().mapToLong(Pair::key).toArray();
    return new KeyedDocs(keys, pairs.stream().mapToInt(Pair::doc).toArray(), keys.length).sorted();
  }
}
