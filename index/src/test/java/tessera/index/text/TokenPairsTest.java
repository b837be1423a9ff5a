package tessera.index.text;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;

class TokenPairsTest {
  /** Segments hold these. If they change, a phrase no longer finds what was indexed before. */
  @Test
  void analysisFourKeepsItsPairs() {
    List<String> pairs = new ArrayList<>();
    TokenPairs.index(
        List.of("Men’s <b>Café</b>-tables, 1,200mm", "oak table 革財布", "x".repeat(65) + " legs"),
        new Analysis(4, List.of()),
        (pair, isFirm) -> pairs.add(isFirm ? pair : pair + "?"));
    assertThat(pairs)
        .containsExactly(
            "man cafe",
            "cafe table?",
            "table 1200",
            "1200 mm",
            "oak table?",
            "table 革",
            "革 財",
            "財 布");
  }
}
