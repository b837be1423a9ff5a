package tessera.index.search.fuzzy;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.Arrays;
import java.util.SplittableRandom;
import java.util.stream.IntStream;
import org.apache.lucene.util.IntsRefBuilder;
import org.junit.jupiter.api.Test;
import tessera.index.search.plan.DocBatch;

class BestBeyondTest {
  private static final int SIZE = 30_000;

  private final SplittableRandom random = new SplittableRandom(1);
  private final int[] grades = random.ints(SIZE, 0, 40).toArray();
  private final DocBatch batch = new DocBatch();

  @Test
  void givesAllTheDocsOfAGradeOrNone() {
    BestBeyond best = new BestBeyond();
    int recalled = 0;
    for (int page = 0; page < 300; page++) {
      int worst = random.nextInt(12);
      for (int from = random.nextInt(3) * 500; from < SIZE && worst >= 0; ) {
        int to = Math.min(SIZE, from + 1 + random.nextInt(2_000));
        int next = best.read(from, to, 1 + random.nextInt(300), worst, batch);
        if (next == from) {
          fill(from, to, worst);
          var _ = best.add(from, to, worst, batch);
        } else {
          recalled++;
          batch.keepScoring(0, worst);
          assertThat(Arrays.copyOf(batch.docs, batch.count)).isEqualTo(docsOf(from, next, worst));
        }
        from = next == from ? to : next;
        worst -= random.nextInt(4) / 3;
      }
      IntsRefBuilder out = new IntsRefBuilder();
      assertThat(best.writeTo(out)).isTrue();
      best = new BestBeyond();
      assertThat(best.readFrom(out.ints(), 0)).isEqualTo(out.length());
    }
    assertThat(recalled).isGreaterThan(300);
  }

  private void fill(int from, int to, int worst) {
    batch.count = 0;
    for (int doc : docsOf(from, to, worst)) {
      batch.aside().scores[batch.count] = grades[doc];
      batch.docs[batch.count++] = doc;
    }
  }

  private int[] docsOf(int from, int to, int worst) {
    return IntStream.range(from, to).filter(doc -> grades[doc] <= worst).toArray();
  }
}
