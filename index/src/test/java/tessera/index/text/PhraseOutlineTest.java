package tessera.index.text;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.Random;
import org.apache.lucene.util.BytesRef;
import org.junit.jupiter.api.Test;
import tools.jackson.core.io.JsonStringEncoder;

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
          "- ", "<b>", "&amp;", " – ", "™ ", "\n", " $", "% ", "#", "\"", "\\", "\\\"", "\"\n");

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
  void theSieveRulesOutNoTextInWhichTheTokensFindIt() {
    int found = 0;
    int ruledOut = 0;
    for (int round = 0; round < ROUNDS; round++) {
      Analysis analysis = new Analysis(1 + random.nextInt(Analysis.VERSION), List.of());
      List<String> words = new ArrayList<>();
      for (int left = 1 + random.nextInt(5); left > 0; left--) {
        words.add(anyOf(anyOf(WORDS)));
      }
      String phrase = join(words, 8);
      words.replaceAll(word -> random.nextInt(3) == 0 ? anyOf(groupOf(word)) : word);
      words.replaceAll(word -> random.nextInt(8) == 0 ? disguised(word) : word);
      words.add(random.nextInt(words.size() + 1), anyOf(anyOf(WORDS)));
      // It starts anywhere in a vector, and its words may be vectors apart.
      String text =
          " ".repeat(random.nextInt(70))
              + join(words, 5).replace("  ", " ".repeat(1 + random.nextInt(150)));
      boolean isThere =
          new PhraseMatcher(analysis.shown(phrase))
                  .in(analysis.shown(text))
                  .compareTo(Presence.LIKELY)
              >= 0;
      PhraseSieve sieve = TextPattern.ofPhrase(phrase, Presence.LIKELY, analysis.version()).sieve();
      if (sieve != null) {
        boolean passes = sieve.mayBeIn(jsonOf(text));
        assertThat(passes || !isThere).as("%s in %s, %s", phrase, text, analysis).isTrue();
        found += isThere ? 1 : 0;
        ruledOut += passes ? 0 : 1;
      }
    }
    assertThat(found).isGreaterThan(ROUNDS / 10);
    assertThat(ruledOut).isGreaterThan(ROUNDS / 10);
  }

  @Test
  void theSieveRulesOutOnlyPlainTexts() {
    PhraseSieve sieve =
        Objects.requireNonNull(new PhraseMatcher("fine oak").sieve(Presence.LIKELY));
    assertThat(
            List.of("Oak, fine", "fine & dark oak", "fine", "", "fine 2\" oak", "‘fine’ – an oak…"))
        .noneMatch(text -> sieve.mayBeIn(jsonOf(text)));
    assertThat(List.of("FINE-Oaks", "ﬁne oak", "f&#105;ne oak", "fine <b>oak", "fine\noak"))
        .allMatch(text -> sieve.mayBeIn(jsonOf(text)));
    assertThat(new PhraseMatcher("fine oak").sieve(Presence.GUESSED)).isNull();
  }

  /** With other bytes on both sides. */
  private static BytesRef jsonOf(String text) {
    StringBuilder escaped = new StringBuilder();
    JsonStringEncoder.getInstance().quoteAsString(text, escaped);
    String json = "\"" + escaped + '"';
    byte[] bytes = ("é" + json + "oak<".repeat(PhraseSieve.SLACK_BYTES / 4)).getBytes(UTF_8);
    return new BytesRef(bytes, 2, json.getBytes(UTF_8).length);
  }

  private String disguised(String word) {
    int at = random.nextInt(word.length());
    char own = word.charAt(at);
    String other =
        anyOf(
            List.of(
                "&#" + (int) own + ";",
                "<i>" + own + "</i>",
                own + "\u0301",
                own + "&shy;",
                own + "-",
                own + anyMark(),
                String.valueOf(Character.toUpperCase(own)),
                String.valueOf(own < 0x7F ? (char) (own + 0xFEE0) : own)));
    return word.substring(0, at) + other + word.substring(at + 1);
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
    words.forEach(word -> text.append(word).append(random.nextInt(oddOneIn) == 0 ? anyGap() : " "));
    return random.nextBoolean() ? text.toString() : text.toString().strip();
  }

  private String anyGap() {
    return random.nextInt(5) == 0 ? anyMark() + " ".repeat(random.nextInt(2)) : anyOf(GAPS);
  }

  /** Those that the sieve passes over, and their neighbours. */
  private String anyMark() {
    return Character.toString(random.nextInt(0x200B, 0x202A));
  }

  private static List<String> groupOf(String word) {
    return WORDS.stream().filter(group -> group.contains(word)).findFirst().orElseThrow();
  }

  private <T> T anyOf(List<T> choices) {
    return choices.get(random.nextInt(choices.size()));
  }
}
