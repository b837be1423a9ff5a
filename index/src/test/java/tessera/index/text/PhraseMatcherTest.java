package tessera.index.text;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** What keeps the work on a vast text in bounds. */
class PhraseMatcherTest {
  @ParameterizedTest
  @ValueSource(strings = {"a ", "ba ", "я "})
  void aLongTextIsCutIntoTokensInShortStretches(String word) {
    var windows = new PhraseWindows(Tokens.ofFolded(word.substring(word.length() - 2) + "z"));
    assertThat(windows.of(word.repeat(100_000)))
        .isNotEmpty()
        .map(String::length)
        .allMatch(length -> length < 5_000);
  }

  @Test
  void noPhraseIsLostBetweenTwoStretches() {
    var phrase = new PhraseMatcher("a a я children");
    for (int before = 2_030; before < 2_070; before++) {
      assertThat(phrase.in("a ".repeat(before) + "— я child a")).isEqualTo(Presence.CERTAIN);
    }
  }

  @Test
  void aMatchPassesOverOnlyAFewEmoji() {
    var phrase = new PhraseMatcher("🍕 oven");
    assertThat(phrase.in("🍕🔥🔥 oven")).isEqualTo(Presence.GUESSED);
    assertThat(phrase.in("🍕" + "🔥".repeat(100) + " oven")).isEqualTo(Presence.ABSENT);
  }
}
