package tessera.index.search.fuzzy;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.SplittableRandom;
import java.util.stream.IntStream;
import org.apache.lucene.util.IntsRefBuilder;
import org.junit.jupiter.api.Test;

class PackedMatchesTest {
  @Test
  void readsWhatWasWrittenAtEveryWidth() {
    SplittableRandom random = new SplittableRandom(1);
    for (int round = 0; round < 2_000; round++) {
      int[] docs =
          random
              .ints(1 + random.nextInt(200), 0, 1 << random.nextInt(25))
              .sorted()
              .distinct()
              .toArray();
      int[] kinds = random.ints(1 + random.nextInt(128), 0, Grade.ANY).toArray();
      int[] grades = random.ints(docs.length, 0, kinds.length).map(i -> kinds[i]).toArray();
      IntsRefBuilder out = new IntsRefBuilder();
      out.append(-1);
      assertThat(PackedMatches.write(docs, grades, docs.length, out)).isTrue();

      int[] readDocs = new int[docs.length];
      int[] readGrades = new int[docs.length];
      int end = PackedMatches.read(out.toIntsRef().ints, 1, readDocs, readGrades);
      assertThat(end).isEqualTo(out.length());
      assertThat(readDocs).isEqualTo(docs);
      assertThat(readGrades).isEqualTo(grades);
    }
  }

  @Test
  void refusesTooManyGradesAndTooWideAField() {
    int[] many = IntStream.range(0, 129).toArray();

    assertThat(PackedMatches.write(many, many, many.length, new IntsRefBuilder())).isFalse();
    assertThat(PackedMatches.write(new int[] {0, 1 << 30}, many, 2, new IntsRefBuilder()))
        .isFalse();
  }
}
