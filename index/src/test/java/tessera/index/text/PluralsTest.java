package tessera.index.text;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

/** What prefixes and typos know of plurals must follow from the folding itself. */
class PluralsTest {
  private static final List<String> WORDS =
      Stream.of(
              """
              cat glass dish watch box buzz waltz batteri hoodi knive midwive bookshelve werewolve
              scarve loave superhero new bus lens tomato chili cd cache men women feet teeth geese
              mice oxen cacti quizz calve leave children grandchildren buss gass 10pack 2men жmice\
              """
                  .split("\\s+"))
          .flatMap(stem -> Stream.of("", "e", "s", "es", "ss", "ses").map(stem::concat))
          .toList();

  @Test
  void theQuickFoldAgreesWhereItAnswers() {
    List<String> letters = List.of("abcdefghijklmnopqrstuvwxyz".split(""));
    Stream<String> triples =
        letters.stream()
            .flatMap(first -> letters.stream().map(first::concat))
            .flatMap(pair -> letters.stream().map(pair::concat));
    Stream<String> irregular =
        Stream.concat(
                WORDS.stream(), Stream.of("news", "paris", "marie", "womens", "ads", "caches"))
            .filter(word -> word.matches("[a-z]+"))
            .flatMap(word -> Plurals.spellings(Plurals.fold(word)).stream());
    Stream.concat(triples.flatMap(end -> Stream.of(end, end + "s", "stem" + end)), irregular)
        .forEach(
            word -> {
              int length = Plurals.foldedLength(word.getBytes(UTF_8), 0, word.length());
              if (length >= 0) {
                assertThat(word.substring(0, length)).isEqualTo(Plurals.fold(word));
              }
            });
  }

  @Test
  void everyWordIsASpellingOfItsForm() {
    assertThat(WORDS)
        .allSatisfy(word -> assertThat(Plurals.spellings(Plurals.fold(word))).contains(word));
  }

  @Test
  void aFormKeepsWhatIsSettledOfEveryStart() {
    for (String word : WORDS) {
      for (int length = 0; length <= word.length(); length++) {
        int settled = Plurals.settledLength(word.substring(0, length), word.length() - length);
        assertThat(Plurals.fold(word)).startsWith(word.substring(0, settled));
      }
    }
  }

  @Test
  void everyStartOfFourLettersLeadsToItsForm() {
    for (String word : WORDS) {
      String form = Plurals.fold(word);
      for (int length = 4; length <= word.length(); length++) {
        String start = word.substring(0, length);
        if (!form.startsWith(start)) {
          assertThat(Plurals.hiddenCompletions(start)).as(start).contains(form);
        }
      }
    }
  }
}
