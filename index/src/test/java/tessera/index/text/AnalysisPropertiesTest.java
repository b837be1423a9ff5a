package tessera.index.text;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static tessera.index.text.AnalysisTest.VERSIONS;
import static tessera.index.text.AnalysisTest.indexWords;
import static tessera.index.text.AnalysisTest.queryWords;

import com.ibm.icu.text.Normalizer2;
import java.util.HashSet;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import java.util.regex.Pattern;
import net.jqwik.api.Arbitraries;
import net.jqwik.api.Arbitrary;
import net.jqwik.api.Combinators;
import net.jqwik.api.Example;
import net.jqwik.api.ForAll;
import net.jqwik.api.Property;
import net.jqwik.api.PropertyDefaults;
import net.jqwik.api.Provide;
import net.jqwik.api.Tuple;
import org.apache.lucene.util.BytesRef;

@PropertyDefaults(tries = 5000)
class AnalysisPropertiesTest {
  /**
   * So that a build repeats. This one reaches an umlaut beside marks that case folding reorders.
   */
  private static final String SEED = "6094837547172826754";

  private static final Pattern LOPSIDED_AMPERSAND =
      Pattern.compile("[^ ]&[\\p{javaWhitespace}^]|[\\p{javaWhitespace}^]&[^ ]");
  private static final Pattern LOPSIDED_TIMES = Pattern.compile("(?i)[a-z] x[^a-z ]");

  /** Fragments that the rules act on, mixed with any character at all. */
  @Provide
  Arbitrary<String> texts() {
    Arbitrary<String> fragments =
        Arbitraries.of(
            "a",
            "x",
            "X",
            "s",
            "m",
            "usb",
            "Boxes",
            "men",
            "hoodie",
            "mm",
            "1",
            "0",
            "250",
            "12345",
            ".",
            ",",
            "-",
            "/",
            "'",
            "’",
            "\"",
            "_",
            ":",
            "×",
            "½",
            "™",
            "¹",
            "²",
            "ᵀ",
            "´",
            "ü",
            "ß",
            "İ",
            "\u0301",
            "\u200D",
            "\uFE0F",
            "\u3099",
            "カ",
            "ﾞ",
            "ー",
            "漢",
            "の",
            "한",
            "ก",
            "א",
            "😀",
            "🇩",
            "𠮷",
            "\uD83D",
            "\t",
            "\n",
            "\u00A0",
            "\u202F",
            "\u3000",
            "k".repeat(61),
            "ア".repeat(63));
    Arbitrary<String> anything =
        Arbitraries.oneOf(
                Arbitraries.integers().between(0, 0x33FF),
                Arbitraries.integers().between(0, 0x1FFFF))
            .map(Character::toString);
    return Arbitraries.frequencyOf(
            Tuple.of(7, fragments), Tuple.of(2, Arbitraries.just(" ")), Tuple.of(1, anything))
        .list()
        .ofMaxSize(40)
        .map(parts -> String.join("", parts));
  }

  @Property(seed = SEED)
  void textFindsItself(@ForAll("texts") String text) {
    for (Analysis analysis : VERSIONS) {
      assertThat(indexWords(analysis, text)).containsAll(queryWords(analysis, text));
    }
  }

  @Property(seed = SEED)
  void queryIsTheSumOfItsSpacedParts(@ForAll("texts") String text) {
    Set<String> ofParts = new LinkedHashSet<>();
    for (String part : text.split("(?U)\\s+", -1)) {
      ofParts.addAll(queryWords(Analysis.OLDEST, part));
    }
    assertThat(queryWords(Analysis.OLDEST, text)).containsExactlyElementsOf(ofParts);
  }

  @Property(seed = SEED)
  void shortCutForPlainWordsChangesNothing(@ForAll("texts") String text) {
    assertThat(indexWords(Analysis.OLDEST, text)).isEqualTo(byTheRules(Analysis.OLDEST, text));

    for (Analysis later : VERSIONS.subList(1, VERSIONS.size())) {
      String shown = later.shown(new BytesRef(text.replaceAll("\\p{Cs}", " "))).utf8ToString();
      Set<String> stored = new HashSet<>(indexWords(later, text));
      Set<String> due = byTheRules(later, shown);
      if (!later.isRevised()) {
        due.removeIf(word -> !stored.contains(word) && isJoinThatVersion2Lacks(word, shown));
      }
      assertThat(stored).isEqualTo(due);
    }

    Set<String> asked = new LinkedHashSet<>();
    WordSplitter.split(Folding.fold(text)).forEach(piece -> piece.queryWords(asked::add));
    assertThat(queryWords(Analysis.OLDEST, text)).containsExactlyElementsOf(asked);
  }

  /** Its stored words are released, so it cannot be given those of "H& M" and "3cm x4cm". */
  private static boolean isJoinThatVersion2Lacks(String word, String text) {
    return (word.contains("&") && LOPSIDED_AMPERSAND.matcher(text).find())
        || (word.matches(".*\\dx.*") && LOPSIDED_TIMES.matcher(text).find());
  }

  @Property(seed = SEED, tries = 30_000)
  void shortCutForSymbolsChangesNothing(@ForAll("symbols") String text) {
    shortCutForPlainWordsChangesNothing(text);
  }

  private static Set<String> byTheRules(Analysis analysis, String text) {
    Set<String> words = new HashSet<>();
    analysis.indexRules(text, words::add);
    return words;
  }

  /** Clauses of mostly plain words, which {@link #texts} seldom makes. */
  @Provide
  Arbitrary<String> prose() {
    Arbitrary<String> words =
        Arbitraries.oneOf(
            Arbitraries.strings().withChars("aeisxhnmfS").ofMinLength(1).ofMaxLength(6),
            Arbitraries.strings().withChars("axs15.,'-\"").ofMaxLength(5),
            Arbitraries.strings().withChars("ax1.ü½×²カ漢’\u0301\u200D\u00A0").ofMaxLength(4),
            Arbitraries.of("x", "12", "5.5", "usb-c", "\u0301", "ü", "k".repeat(63), ""));
    Arbitrary<String> marks =
        Arbitraries.frequencyOf(
            Tuple.of(2, Arbitraries.just("")),
            Tuple.of(1, Arbitraries.strings().ascii().ofMaxLength(2)),
            Tuple.of(1, Arbitraries.strings().withChars(".,'\"-_`^#*:(\n").ofMaxLength(2)));
    return Combinators.combine(marks, words, marks)
        .as((before, word, after) -> before + word + after)
        .list()
        .ofMaxSize(12)
        .map(parts -> String.join(" ", parts));
  }

  @Property(seed = SEED, tries = 30_000)
  void shortCutForClausesChangesNothing(@ForAll("prose") String text) {
    shortCutForPlainWordsChangesNothing(text);
  }

  /** Clauses with what the rules of version 2 act on. */
  @Provide
  Arbitrary<String> symbols() {
    return Arbitraries.of(
            " ",
            " ",
            " ",
            "h",
            "M",
            "x",
            "in",
            "the",
            "cm",
            "Pro",
            "1",
            "2",
            "8",
            "0",
            "000",
            "50",
            "&",
            "+",
            "#",
            "/",
            ".",
            "*",
            "'",
            "\"",
            "-",
            "'s",
            "ü",
            "½",
            "²",
            "®",
            "⁺",
            "電",
            "り",
            "d'",
            "k".repeat(62))
        .list()
        .ofMaxSize(16)
        .map(parts -> String.join("", parts));
  }

  @Provide
  Arbitrary<String> anyText() {
    return Arbitraries.oneOf(symbols(), texts(), prose());
  }

  @Property(seed = SEED, tries = 30_000)
  void wordsCopiedFromAListingFindItFromVersion2On(@ForAll("anyText") String text) {
    for (int version = 2; version <= Analysis.VERSION; version++) {
      assertCopiedWordsFind(text, new Analysis(version, List.of(Language.GERMAN)));
    }
  }

  private static void assertCopiedWordsFind(String text, Analysis analysis) {
    Set<String> indexed = new HashSet<>();
    analysis.indexWords(text, Language.GERMAN, word -> indexed.add(word.utf8ToString()));
    String shown = analysis.shown(new BytesRef(text.replaceAll("\\p{Cs}", " "))).utf8ToString();
    List<String> tokens = List.of(shown.split(" ", -1));

    for (int from = 0; from < tokens.size(); from++) {
      for (int to = from + 1; to <= tokens.size(); to++) {
        ParsedQuery query = analysis.parse(String.join(" ", tokens.subList(from, to)), true);
        assertThat(indexed).containsAll(query.forms());
        assertThat(query.alternatives())
            .allMatch(other -> other.from() < other.to() && other.to() <= query.words().size());
      }
    }
    assertThat(indexed).allMatch(word -> word.getBytes(UTF_8).length <= Analysis.MAX_WORD_BYTES);
    assertThat(indexed).doesNotContain("");
  }

  @Property(seed = SEED)
  void shortCutForPlainQueriesChangesNothing(
      @ForAll("plainQueries") String text, @ForAll boolean prefix) {
    for (Analysis later : VERSIONS.subList(1, VERSIONS.size())) {
      QueryParser parser = new QueryParser(later, text, prefix);

      assertThat(parser.parse()).isEqualTo(parser.parseByTheRules());
    }
  }

  @Provide
  Arbitrary<String> plainQueries() {
    return Arbitraries.of(
            "a",
            "For",
            "de",
            "air",
            "fryers",
            "airfryers",
            "Boxes",
            "x",
            "",
            "k".repeat(64),
            "k".repeat(65),
            "[",
            "é")
        .list()
        .ofMaxSize(5)
        .map(words -> String.join(" ", words));
  }

  @Example
  void anUmlautCountsHoweverItIsComposed() {
    assertThat(VERSIONS).allMatch(analysis -> indexWords(analysis, "a\u0344").contains("ae"));
  }

  @Property(seed = SEED)
  void unicodeFormDoesNotMatter(@ForAll("texts") String text) {
    for (Analysis analysis : VERSIONS) {
      assertThat(queryWords(analysis, Normalizer2.getNFDInstance().normalize(text)))
          .isEqualTo(queryWords(analysis, Normalizer2.getNFCInstance().normalize(text)));
    }
  }

  @Property(seed = SEED)
  void wordsAreBoundedUtf8(@ForAll("texts") String text) {
    for (Analysis analysis : VERSIONS) {
      for (String word : indexWords(analysis, text)) {
        assertThat(word.getBytes(UTF_8).length).isBetween(1, Analysis.MAX_WORD_BYTES);
        assertThat(word).doesNotContain("\uFFFD", " ");
      }
    }
  }
}
