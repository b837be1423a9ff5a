package tessera.index.text;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.Random;
import org.junit.jupiter.api.Test;

class PhraseOutlineTest {
  private static final int ROUNDS = Integer.getInteger("rounds", 20_000);

  /** Those in one group may stand for each other. */
  private static final List<List<String>> WORDS =
      List.of(
              """
              mouse mice MOUSE mo-use Mouse's
              man men men's mens Mens' woman women wo-men
              battery batteries batter-ies batter
              child children children's childrens
              wifi Wi-Fi wi fi wifis wifis's t-shirts tshirt t shirt
              book shelf shelves bookshelf bookshelves
              spider man men spidermen spiderman's %s
              a b ab m h s x
              0 5 .5 0.5 5.0 1,000 1000 1.2.345 12345 1/2 16gb
              grün gruen grun café cafe стол 防水\
              """
                  .formatted("x".repeat(Tokens.MAX_CHARS) + "spider")
                  .split("\n", -1))
          .stream()
          .map(line -> List.of(line.split(" ", -1)))
          .toList();

  private static final List<String> GAPS =
      List.of(
          "", "  ", "-", ", ", ". ", ".", "&", " & ", "'", "\" ", "+ ", "/", " (", ") ", "_", " -",
          "- ", "<b>", "&amp;", " – ", "™ ", "\n", " $", "% ", "#");

  private final Random random = new Random(Long.getLong("seed", 1));

  @Test
  void itGivesTheAnswerOfTheTokens() {
    int found = 0;
    for (int round = 0; round < ROUNDS; round++) {
      Analysis analysis = new Analysis(1 + random.nextInt(Analysis.VERSION), List.of());
      List<String> words = new ArrayList<>();
      for (int left = 1 + random.nextInt(3); left > 0; left--) {
        words.add(anyOf(anyOf(WORDS)));
      }
      String phrase = join(words, 8);
      words.replaceAll(word -> random.nextInt(3) == 0 ? anyOf(groupOf(word)) : word);
      for (int left = random.nextInt(3); left > 0; left--) {
        words.add(random.nextInt(words.size() + 1), anyOf(anyOf(WORDS)));
      }
      String text = join(words, 3);
      PhraseMatcher matcher = new PhraseMatcher(analysis.shown(phrase));
      Presence due = matcher.in(analysis.shown(text));
      found += due == Presence.CERTAIN ? 1 : 0;
      for (Presence least : List.of(Presence.GUESSED, Presence.LIKELY, Presence.CERTAIN)) {
        assertThat(matcher.isIn(text, least, analysis::shown))
            .as("%s in %s, %s, %s", phrase, text, least, analysis)
            .isEqualTo(due.compareTo(least) >= 0);
      }
    }
    assertThat(found).isBetween(ROUNDS / 10, ROUNDS * 9 / 10);
  }

  @Test
  void mostTextsNeedNoTokens() {
    PhraseOutline outline = Objects.requireNonNull(PhraseOutline.of(Tokens.ofFolded("army green")));
    assertThat(outline.in("Green jacket in army style, green")).isEqualTo(Presence.ABSENT);
    assertThat(outline.in("Jacket (Army Green, XL)")).isEqualTo(Presence.CERTAIN);
    assertThat(outline.in("Armies-green")).isNull();
    assertThat(outline.in("Barmy green, army greenery, army a green")).isEqualTo(Presence.ABSENT);
  }

  private String join(List<String> words, int oddOneIn) {
    StringBuilder text = new StringBuilder();
    words.forEach(
        word -> text.append(word).append(random.nextInt(oddOneIn) == 0 ? anyOf(GAPS) : " "));
    return random.nextBoolean() ? text.toString() : text.toString().strip();
  }

  private static List<String> groupOf(String word) {
    return WORDS.stream().filter(group -> group.contains(word)).findFirst().orElseThrow();
  }

  private <T> T anyOf(List<T> choices) {
    return choices.get(random.nextInt(choices.size()));
  }
}
