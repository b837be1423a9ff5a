package tessera.index.search.explain;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.BitSet;
import java.util.List;
import java.util.Random;
import java.util.Set;
import java.util.concurrent.atomic.AtomicInteger;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import tessera.index.schema.Field;
import tessera.index.schema.FieldType;
import tessera.index.text.Analysis;

class OccurrencesTest {
  private static final Field TITLE = new Field(1, "title", FieldType.TEXT, true, true, 0, null);

  /** Each analysis passes the checkpoint once. */
  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      textBlock =
          """
          kettle                             | kettle                | %d %d %d.000' x
          a-b-c-d-e-f-g-h                    | abcdefgh              | %d cm × %d см %d kg
          412 873 190.000' x 655 321 x 12 cm | 412873190x655321x12cm | %d %d %d.000' x
          412 873 190.000' x 655 321 x 12 cm | 412873190x655321x12cm | <td>%d</td><td>%d&nbsp;%d</td>
          """)
  void theRowsOfATableAreNotAnalysedOneByOne(String written, String word, String row) {
    Random random = new Random(1);
    StringBuilder text = new StringBuilder(written).append(" ;");
    while (text.length() < 10_000) {
      text.append(' ').append(row.formatted(random.ints(3, 100, 999).boxed().toArray()));
    }
    AtomicInteger analyses = new AtomicInteger();
    Analysis analysis = new Analysis(Analysis.VERSION, List.of());
    BitSet marked =
        new Occurrences(text.toString(), 10_000, TITLE, analysis, analyses::incrementAndGet)
            .of(_ -> List.of(Set.of(word)));
    assertThat(marked.length()).isEqualTo(written.length());
    assertThat(marked.cardinality()).isEqualTo(written.length());
    assertThat(analyses.get()).isLessThan(100);
  }
}
