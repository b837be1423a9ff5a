package tessera.index.text;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.Collections;
import java.util.List;
import java.util.SplittableRandom;
import org.junit.jupiter.api.Test;

class PlainPhraseTest {
  private static final List<String> PIECES =
      List.of(
          "Lamp", "lamp", "s", "men", "man", "5", "250", " ", " ", " ", "'", "’", "–", "—", "“",
          "”", "•", "\u00A0", ", ", "& ", "amp;");

  @Test
  void findsWhatTheTokensHave() {
    SplittableRandom random = new SplittableRandom(1);
    Analysis analysis = new Analysis(Analysis.VERSION, List.of());
    int found = 0;
    for (int i = 0; i < 100_000; i++) {
      String text = text(random, 30);
      List<String> sequence = Tokens.of(text(random, 4)).stream().map(Plurals::fold).toList();
      if (PlainPhrase.reads(text) && !sequence.isEmpty()) {
        List<String> tokens = Tokens.of(analysis.shown(text)).stream().map(Plurals::fold).toList();
        boolean expected = Collections.indexOfSubList(tokens, sequence) >= 0;
        assertThat(PlainPhrase.isIn(text, sequence))
            .as("%s in %s", sequence, text)
            .isEqualTo(expected);
        found += expected && sequence.size() > 1 ? 1 : 0;
      }
    }
    assertThat(found).isGreaterThan(500);
  }

  private static String text(SplittableRandom random, int pieces) {
    StringBuilder text = new StringBuilder();
    for (int i = 0; i < pieces; i++) {
      text.append(
          random.nextInt(8) == 0
              ? Character.toString(random.nextInt(0x80))
              : PIECES.get(random.nextInt(PIECES.size())));
    }
    return text.toString();
  }
}
