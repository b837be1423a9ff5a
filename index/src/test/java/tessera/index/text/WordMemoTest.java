package tessera.index.text;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class WordMemoTest {
  private final WordMemo<String> memo = new WordMemo<>(8);

  @Test
  void aTextIsKeptOnceItHasComeTwice() {
    List<String> made = new ArrayList<>();
    for (String text : List.of("red", "a red", "tired", "red")) {
      String own =
          memo.of(
              text,
              text.length() - 3,
              text.length(),
              "rules",
              word -> {
                made.add(word);
                return word;
              });
      assertThat(own).isEqualTo("red");
    }
    assertThat(made).containsExactly("red", "red");
  }

  @Test
  void threadsThatCrowdItGetWhatTheirOwnRulesMakeOfTheirOwnText() {
    assertThat(
            IntStream.range(0, 200_000)
                .parallel()
                .filter(
                    i -> {
                      String text = "1".repeat(i / 7 % 5);
                      int rules = i / 3 % 2;
                      return !memo.of(text, rules, own -> own + ":" + rules)
                          .equals(text + ":" + rules);
                    }))
        .isEmpty();
  }
}
