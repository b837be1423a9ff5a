package tessera.index.text;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import java.util.stream.Stream;
import net.jqwik.api.Arbitraries;
import net.jqwik.api.Arbitrary;
import net.jqwik.api.Example;
import net.jqwik.api.ForAll;
import net.jqwik.api.Property;
import net.jqwik.api.Provide;
import tessera.index.Json;
import tessera.index.listing.Operation;
import tessera.index.listing.OperationReader;
import tessera.index.schema.Schema;
import tessera.index.write.Document;

/** No text takes more heap to index than the budgets allow for. */
class WordGrowthTest {
  private static final Schema GERMAN =
      Schema.listings()
          .changedBy("{\"fields\":{\"description\":{\"type\":\"text\",\"language\":\"de\"}}}");

  /** In these # is any digit, @ any letter, and % any syllable. */
  @Provide
  Arbitrary<String> patterns() {
    return Arbitraries.of(
            "#",
            "###",
            "### ",
            "#.###",
            "#.#0",
            "0##",
            "x",
            " x ",
            "*",
            "\"",
            "'",
            "-",
            "/",
            "+",
            " ",
            "@",
            "A#",
            "@#@#",
            "ü",
            "⅞",
            "²",
            "ᵀ",
            "<sup>",
            "</sup>",
            "㌀",
            "\uFDFA",
            "%",
            "%%%%%%%%%",
            "cm")
        .list()
        .ofMinSize(1)
        .ofMaxSize(6)
        .map(parts -> String.join("", parts));
  }

  @Property(seed = "1", tries = 150)
  void randomPatternsAreWellWithinTheWorstGrowth(
      @ForAll("patterns") String pattern, @ForAll boolean isOneValue) {
    List<String> values = new ArrayList<>();
    Random random = new Random(1);
    for (int i = 0; i < (isOneValue ? 1 : 100); i++) {
      values.add(text(pattern, isOneValue ? 4_000 : 40, random));
    }
    assertThat(growthOf(values)).isLessThan(300);
  }

  /** The worst that a search by hill climbing has found, for analysis 2 and for 3. */
  @Example
  void theWorstKnownPatternsAreWithinIt() {
    Random random = new Random(1);
    for (String pattern : List.of("#.#0Ü#m x 0###.#0'", " #.#0ü#.#0Ü#'#\uFDFA")) {
      List<String> values = Stream.generate(() -> text(pattern, 200, random)).limit(20).toList();
      for (Schema schema :
          List.of(
              GERMAN,
              GERMAN.changedBy("{\"analysis\":2}"),
              GERMAN.changedBy("{\"index_by_field\":true}"))) {
        assertThat(growthOf(values, schema))
            .as(pattern)
            .isLessThan(Document.WORST_GROWTH * (schema.isIndexedByField() ? 2L : 1L));
      }
    }
  }

  @Example
  void aVastTableOrCompoundTakesFarLess() {
    for (String pattern :
        List.of("### ### ### ###x", "### ### ###.000' x ### ", "#\"x", "%".repeat(19) + " ")) {
      assertThat(growthOf(List.of(text(pattern, 100_000, new Random(1)))))
          .as(pattern)
          .isLessThan(130);
    }
  }

  @Example
  void whatFollowsTheAllowanceIsFoundByItsPlainWords() {
    Analysis analysis = new Analysis(3, List.of());
    String table = text("### ### ### ###x", 50_000, new Random(1));
    assertThat(AnalysisTest.indexWords(analysis, "2.50 m rug " + table + " 7.50 m M8x20 hose"))
        .contains("2.5m", "7.5", "7.50", "7.50m", "m8x20", "hose");
  }

  private static long growthOf(List<String> values) {
    return growthOf(values, GERMAN);
  }

  private static long growthOf(List<String> values, Schema schema) {
    String line =
        "{\"put\":{\"id\":\"a\",\"description\":%s}}"
            .formatted(Json.MAPPER.writeValueAsString(values));
    byte[] utf8 = line.getBytes(UTF_8);
    var put = (Operation.Put) OperationReader.parse(utf8, schema).getFirst();
    return Document.of(put.listing(), schema).buildBytes() / utf8.length;
  }

  private static String text(String pattern, int length, Random random) {
    StringBuilder text = new StringBuilder();
    while (text.length() < length) {
      for (int at = 0; at < pattern.length(); at++) {
        char c = pattern.charAt(at);
        switch (c) {
          case '#' -> text.append(1 + random.nextInt(9));
          case '@' -> text.append((char) ('a' + random.nextInt(26)));
          case '%' ->
              text.append("bdfgklmnprst".charAt(random.nextInt(12)))
                  .append("aeiou".charAt(random.nextInt(5)));
          default -> text.append(c);
        }
      }
    }
    return text.toString();
  }
}
