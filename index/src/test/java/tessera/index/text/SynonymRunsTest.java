package tessera.index.text;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import tessera.index.Json;

/** A run of a query's words is given up only when no further word can make it a rule's phrase. */
class SynonymRunsTest {
  private static final Analysis ANALYSIS = new Analysis(Analysis.VERSION, List.of());

  @ParameterizedTest
  @ValueSource(strings = {"knives", "mice", "geese", "womens", "batteries", "sportscars"})
  void howeverItIsCutAndWhateverItsPluralChanges(String word) {
    String rules = "[{\"from\":\"%s\",\"to\":\"x\"}]".formatted(word);
    SynonymTable table = new SynonymTable(Json.read(rules.getBytes(UTF_8)), ANALYSIS);
    for (int first = 1; first < word.length() - 1; first++) {
      for (int second = first + 1; second < word.length(); second++) {
        String query = new StringBuilder(word).insert(second, '-').insert(first, '-').toString();
        List<TypedWord> typed = ANALYSIS.parse(query, false).typed();
        assertThat(table.reader(ANALYSIS).of(typed)).as(query).containsExactly("x");
        assertThat(table.mayGoOn(typed.subList(0, 1))).as(query).isTrue();
        assertThat(table.mayGoOn(typed.subList(0, 2))).as(query).isTrue();
      }
    }
    assertThat(table.mayGoOn(ANALYSIS.parse("garden", false).typed())).isFalse();
  }
}
