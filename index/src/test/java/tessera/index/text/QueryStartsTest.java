package tessera.index.text;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class QueryStartsTest {
  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      textBlock =
          """
          board 1,000x2,0     | 1000x20
          board 5×2,00        | 5x200
          board 5x6x1,000,0   | 5x6x10000
          board 500x2.0       | 500x20
          board m8x2,0        | m8x20
          """)
  void theLastSideOfASizeMayBeCutInsideAGroup(String query, String start) {
    ParsedQuery parsed = new Analysis(Analysis.VERSION, List.of()).parse(query, true);
    assertThat(parsed.completions())
        .contains(new Alternative(1, parsed.words().size(), List.of(start)));
  }
}
