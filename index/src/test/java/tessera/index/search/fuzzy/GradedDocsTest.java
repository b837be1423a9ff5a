package tessera.index.search.fuzzy;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.Arrays;
import java.util.SplittableRandom;
import java.util.stream.IntStream;
import org.apache.lucene.util.IntsRefBuilder;
import org.junit.jupiter.api.Test;
import tessera.index.search.plan.DocBatch;

class GradedDocsTest {
  private static final int SIZE = 30_000;

  private final SplittableRandom random = new SplittableRandom(1);
  private final int[] grades = random.ints(SIZE, 0, 40).toArray();
  private final DocBatch batch = new DocBatch();

  @Test
  void hasJustTheDocsWithinEachStepsBound() {
    GradedDocs known = new GradedDocs(SIZE, -1);
    int[] bounds = new int[SIZE];
    Arrays.fill(bounds, -1);
    for (int round = 0; round < 400; round++) {
      int worst = random.nextInt(12);
      int from = known.frontier(worst);
      if (round % 50 == 49) {
        known.limit(worst / 3);
        Arrays.setAll(bounds, doc -> Math.min(bounds[doc], worst / 3));
      } else if (from < SIZE) {
        int to = Math.min(known.endOfStepAt(from), from + 1 + random.nextInt(4_000));
        fill(from, to, known.boundAt(from), worst);
        known.add(to, worst, batch);
        Arrays.fill(bounds, from, to, worst);
      }
      IntsRefBuilder out = new IntsRefBuilder();
      assertThat(known.writeTo(out)).isTrue();
      if (random.nextBoolean()) {
        known = new GradedDocs(SIZE, -1);
        known.readFrom(out.ints(), 0);
      }

      int asked = random.nextInt(12);
      int[] expected =
          IntStream.range(0, SIZE)
              .filter(doc -> grades[doc] <= Math.min(asked, bounds[doc]))
              .toArray();
      assertThat(known.frontier(asked))
          .isEqualTo(Arrays.stream(bounds).filter(bound -> bound >= asked).count());
      assertThat(known.count(asked)).isEqualTo(expected.length);
      assertThat(Arrays.equals(copyAll(known, asked), expected)).isTrue();
      int[] some = random.ints(300, 0, SIZE).sorted().distinct().toArray();
      int[] kept =
          Arrays.stream(some).filter(doc -> Arrays.binarySearch(expected, doc) >= 0).toArray();
      assertThat(Arrays.copyOf(some, known.keep(some, new int[300], some.length, asked)))
          .isEqualTo(kept);
    }
  }

  private int[] copyAll(GradedDocs known, int worst) {
    IntStream.Builder all = IntStream.builder();
    for (int next = 0; next < SIZE; ) {
      next = known.copy(next, SIZE, 0, worst, 1 + random.nextInt(300), batch);
      for (int i = 0; i < batch.count; i++) {
        all.add(batch.aside().scores[i] == grades[batch.docs[i]] ? batch.docs[i] : -1);
      }
    }
    return all.build().toArray();
  }

  private void fill(int from, int to, int bound, int worst) {
    batch.count = 0;
    for (int doc = from; doc < to; doc++) {
      if (grades[doc] > bound && grades[doc] <= worst) {
        batch.aside().scores[batch.count] = grades[doc];
        batch.docs[batch.count++] = doc;
      }
    }
  }
}
