package tessera.index.search.explain;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.BitSet;
import java.util.List;
import java.util.Random;
import java.util.Set;
import java.util.TreeSet;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import tessera.index.text.Analysis;
import tessera.index.text.Language;
import tessera.index.text.WordOffsets;

class WordOccurrencesTest {
  private static final List<String> FRAGMENTS =
      List.of(
          "5 5.5 5,5 1,299.50 .177 1/2 ½ \" ' 16 GB x × cm S24 + plus - / table red Tables Wi-Fi C# H&M Große Lederjacke Kopfhörer cafe\u0301 ﾊﾞｯｸﾞ 防水 電腦 ข้าว 가방 👍🏽 ² ™ ﬁ İ 000 2.50 iPhone13 \n \u00AD"
              .split(" ", -1));
  private static final List<String> MARKUP =
      List.of(
          "<b>",
          "</b>",
          "<a href=\"/red-table?5\">",
          "</a>",
          "<!-- red 5 -->",
          "<span hidden>table 16</span>",
          "<script>red</script>");

  private final Random random = new Random(1);
  private Analysis analysis = new Analysis(Analysis.VERSION, List.of());

  @Test
  void theWordsThatHavePlacesAreThoseOfTheIndex() {
    for (int i = 0; i < 20_000; i++) {
      analysis = new Analysis(1 + random.nextInt(Analysis.VERSION), List.of());
      String text = clause() + " " + clause();
      assertThat(new TreeSet<>(offsetsOf(text).words()))
          .as("%s %s", analysis, text)
          .isEqualTo(wordsOf(text));
    }
  }

  @Test
  void justTheClausesThatGiveAWordAreMarkedAndEachAsIfAlone() {
    for (int i = 0; i < 5_000; i++) {
      analysis = new Analysis(1 + random.nextInt(Analysis.VERSION), List.of());
      List<String> clauses = IntStream.range(0, 6).mapToObj(_ -> clause()).toList();
      String word = anyWordOf(clauses.get(random.nextInt(6)));
      StringBuilder text = new StringBuilder();
      BitSet due = new BitSet();
      for (String clause : clauses) {
        BitSet own = marks(clause, word);
        assertThat(!own.isEmpty())
            .as("%s in %s", word, clause)
            .isEqualTo(wordsOf(clause).contains(word));
        own.stream().forEach(at -> due.set(text.length() + at));
        text.append(clause).append(" ; und ; ");
      }
      assertThat(marks(text.toString(), word)).as("%s in %s", word, text).isEqualTo(due);
    }
  }

  @Test
  void markupIsNeverMarkedAndMovesNoMark() {
    for (int i = 0; i < 5_000; i++) {
      String text = (clause() + " " + clause()).replace('\n', ' ');
      String word = anyWordOf(text);
      BitSet plain = marks(text, word);
      StringBuilder html = new StringBuilder(random.nextBoolean() ? "<table><tr><td>" : "<p>");
      BitSet due = new BitSet();
      for (int at = 0; at < text.length(); at = text.offsetByCodePoints(at, 1)) {
        html.append(random.nextInt(4) == 0 ? anyOf(MARKUP) : "");
        int from = html.length();
        int c = text.codePointAt(at);
        html.append(
            c == '&' ? "&amp;" : random.nextInt(4) == 0 ? "&#" + c + ";" : Character.toString(c));
        due.set(from, html.length(), plain.get(at));
      }
      assertThat(marks(html.toString(), word)).as("%s in %s", word, html).isEqualTo(due);
    }
  }

  @Test
  void noCharacterMovesTheMarksAfterIt() {
    assertThat(
            IntStream.range(0x80, 0x20000)
                .parallel()
                .filter(
                    c -> {
                      String text =
                          "_ __ a_b 1_2 東_京 ; 987 ; 987".replace("_", Character.toString(c));
                      int end = text.length();
                      return !marks(text, "987").stream()
                          .boxed()
                          .toList()
                          .equals(List.of(end - 9, end - 8, end - 7, end - 3, end - 2, end - 1));
                    }))
        .isEmpty();
  }

  private String clause() {
    StringBuilder clause = new StringBuilder();
    for (int left = 1 + random.nextInt(5); left > 0; left--) {
      clause.append(anyOf(FRAGMENTS)).append(random.nextBoolean() ? " " : "");
    }
    return clause.toString();
  }

  private String anyWordOf(String text) {
    return wordsOf(text).isEmpty() ? "red" : anyOf(List.copyOf(wordsOf(text)));
  }

  private String anyOf(List<String> choices) {
    return choices.get(random.nextInt(choices.size()));
  }

  private Set<String> wordsOf(String text) {
    Set<String> words = new TreeSet<>();
    analysis.indexWords(text, language(), word -> words.add(word.utf8ToString()));
    return words;
  }

  private Language language() {
    return analysis.isExtended() ? Language.GERMAN : null;
  }

  private WordOffsets offsetsOf(String text) {
    return new WordOffsets(text, text.length(), language(), analysis);
  }

  private BitSet marks(String text, String word) {
    return WordOccurrences.in(offsetsOf(text), List.of(Set.of(word)), _ -> false, text.length());
  }
}
