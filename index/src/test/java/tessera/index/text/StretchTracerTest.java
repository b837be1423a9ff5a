package tessera.index.text;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Random;
import java.util.Set;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;

class StretchTracerTest {
  private static final int ROUNDS = Integer.getInteger("rounds", 2_000);
  private static final List<String> FRAGMENTS =
      List.of(
          """
          5 007 10 5.50 5,5 1,299.50 1.000 .177 1/2 1-1/2 000 16 GB x X cm ft inch S24 plus PLUS \
          table Tables mice Men's women feet fries elves knives wives lives ads saying ay ies icing Wi-Fi C# H&M \
          & ( ) , . - / _ ^ | ; : iPhone13 WW90T554DAW m8x20 usb3.0 A0123 30x40 Lederjacke baeume \
          dell'acqua " ' + * ` Kopfhörer ½ × 防水 👍🏽 ² ™ İ é\
          """
              .split(" ", -1));

  private final Random random = new Random(Long.getLong("seed", 1));

  @Test
  void aSoughtWordOrStartIsFoundWhereTheWholeTextHasIt() {
    for (int round = 0; round < ROUNDS; round++) {
      Analysis analysis = new Analysis(3 + random.nextInt(Analysis.VERSION - 2), List.of());
      Language language = language();
      String text = text();
      WordOffsets whole = new WordOffsets(text, text.length(), language, analysis);
      for (String word : whole.words()) {
        SoughtWords sought = new SoughtWords();
        sought.add(word);
        requireSame(text, language, analysis, whole, sought, word::equals);
        String start = word.substring(0, 1 + random.nextInt(word.length()));
        sought = new SoughtWords();
        sought.addStart(start);
        requireSame(text, language, analysis, whole, sought, own -> own.startsWith(start));
      }
    }
  }

  @Test
  void aTextHasAFiltersWordIfItIsIndexedByThat() {
    for (int round = 0; round < ROUNDS; round++) {
      Analysis analysis = new Analysis(1 + random.nextInt(Analysis.VERSION), List.of());
      Language language = language();
      String text = text() + anyOf(List.of("", "", " <p>red &amp; <b>bl</b>ue"));
      Set<String> held = new HashSet<>();
      analysis.indexWords(text, language, word -> held.add(word.utf8ToString()));
      Set<String> asked = new HashSet<>(held);
      analysis.indexWords(text() + " p amp", language, word -> asked.add(word.utf8ToString()));
      for (String word : asked) {
        assertThat(
                new TextPattern(analysis, List.of(List.of(List.of(word))), null)
                    .isIn(List.of(new TextPattern.Value(text, language))))
            .as("%s in %s, %s, %s", word, text, language, analysis)
            .isEqualTo(held.contains(word));
      }
    }
  }

  @Test
  void codesAndMeasuresWithNoAnchorAreSpared() {
    SoughtWords sought = new SoughtWords();
    sought.add("mouse");
    sought.add("12inch");
    Predicate<String> mayHave = text -> sought.mayBeIn(text, 0, text.length());
    assertThat(List.of("(Black, 7.5) DWC2401", "Pack of 100")).noneMatch(mayHave);
    assertThat(List.of("2 MICE", "Mouse-5", "012 in", "3\"")).allMatch(mayHave);
  }

  private static void requireSame(
      String text,
      @Nullable Language language,
      Analysis analysis,
      WordOffsets whole,
      SoughtWords sought,
      Predicate<String> counts) {
    assertThat(placesOf(new WordOffsets(text, text.length(), language, analysis, sought), counts))
        .as("%s in %s, %s", text, language, analysis)
        .isEqualTo(placesOf(whole, counts));
  }

  private static Set<String> placesOf(WordOffsets offsets, Predicate<String> counts) {
    Set<String> places = new HashSet<>();
    for (String word : offsets.words().stream().filter(counts).toList()) {
      offsets.spansOf(word).forEach(span -> places.add(word + " at " + span));
    }
    return places;
  }

  private @Nullable Language language() {
    return switch (random.nextInt(3)) {
      case 0 -> null;
      case 1 -> Language.ENGLISH;
      default -> anyOf(List.of(Language.values()));
    };
  }

  private String text() {
    List<String> parts = new ArrayList<>();
    for (int left = 1 + random.nextInt(9); left > 0; left--) {
      parts.add(anyOf(FRAGMENTS) + (random.nextInt(4) == 0 ? "" : " "));
    }
    return String.join("", parts);
  }

  private <T> T anyOf(List<T> choices) {
    return choices.get(random.nextInt(choices.size()));
  }
}
