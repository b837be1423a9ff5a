package tessera.index.text;

import static java.util.stream.Collectors.joining;
import static org.assertj.core.api.Assertions.assertThat;

import com.ibm.icu.text.Normalizer2;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashSet;
import java.util.List;
import java.util.Locale;
import java.util.Random;
import java.util.Set;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

/** What the manual says makes no difference makes none in any order, company or combination. */
class EqualSpellingsTest {
  private static final Analysis NEWEST = new Analysis(Analysis.VERSION, List.of());

  private static final List<List<String>> WORDS =
      table(
          """
          İstanbul|istanbul;Straße|strasse;café|cafe;Lego™|lego;men's|men’s|mens|men;L'Oréal|loreal
          boxes|box;knives|knife;X-1234|x1234|x 1234;USB 3.0|usb3.0;iPhone13|iphone 13;Wi-Fi|wifi
          airfryer|air fryer;Kopfhörer|kopfhoerer;Bücher-Regal|buecherregal;M8x20|M8 x 20|m8×20
          007812|7812;りんご|リンゴ;電腦|电脑;S24+|S24 Plus;M&M's|m&ms;6'|6 ft;4K;100%;144Hz\
          """);
  private static final List<List<String>> NUMBERS =
      table(
          """
          2.50|2.5|2,5|2,50;0.177|.177;3|3.0|3,00;55|055;10000|10.000|10 000|10,000
          1250|1 250|1.250|1,250;1,299.50|1.299,50|1299.50|1 299,5;5/8\
          """);
  private static final List<List<String>> UNITS =
      table("in|inch|inches;m|metres|Meter;cm|centimetre;L|litres;GB|gigabyte");
  private static final List<String> TIMES = List.of("x", " x ", "*", " * ", "×", " × ");

  private final Random random = new Random(1);

  @Test
  void anySpellingOfAListingFindsAnyOther() {
    for (int round = 0; round < 20_000; round++) {
      List<List<String>> things =
          Stream.generate(this::twoSpellings).limit(1 + random.nextInt(3)).toList();
      String listing = text(things, 0);
      String query = text(things, 1);

      assertThat(finds(NEWEST, null, query, listing)).as("%s finds %s", query, listing).isTrue();
    }
  }

  @ParameterizedTest
  @EnumSource
  void neitherCaseNorFormNorAccentsChangeAStem(Language language) {
    Analysis analysis = new Analysis(Analysis.VERSION, List.of(language));
    for (String word :
        "botões lençóis dámských gömleği красный nivåer Stühle chères".split(" ", -1)) {
      List<String> own = new ArrayList<>(stems(analysis, word));
      own.removeAll(
          Stems.ofOtherNumber(new QueryText(analysis, word).pieces().getFirst(), language));
      assertThat(own).isNotEmpty();
      for (String other :
          List.of(
              word.toUpperCase(Locale.ROOT),
              Normalizer2.getNFDInstance().normalize(word),
              Folding.fold(word),
              word.substring(0, 3) + "\u00AD" + word.substring(3))) {
        assertThat(stems(analysis, other)).as(other).isNotEmpty().isEqualTo(stems(analysis, word));
        assertThat(words(analysis, language, "a:" + other)).containsAll(own);
      }
    }
  }

  @Test
  void numbersAreRespeltInAStretchOfAnyLength() {
    for (String filler :
        List.of("прочный стол ", "pine\u00A0desk\u00A0", "1 000 x ", "1.0x", "1/2x")) {
      assertThat(finds(NEWEST, null, "2.5", filler.repeat(20_000) + " 2.50")).isTrue();
    }
  }

  private List<String> twoSpellings() {
    int sides = random.nextInt(4);
    if (sides == 0) {
      List<String> word = any(WORDS);
      return List.of(any(word), any(word));
    }
    List<List<String>> numbers = Stream.generate(() -> any(NUMBERS)).limit(sides).toList();
    List<String> unit = any(sides == 1 ? UNITS : UNITS.subList(0, 3));
    return Stream.generate(
            () ->
                numbers.stream().map(this::any).collect(joining(any(TIMES)))
                    + any(List.of("", " "))
                    + any(unit))
        .limit(2)
        .toList();
  }

  private String text(List<List<String>> things, int side) {
    List<String> parts = new ArrayList<>(things.stream().map(thing -> thing.get(side)).toList());
    Collections.shuffle(parts, random);
    return String.join(" ", parts);
  }

  private <T> T any(List<T> choices) {
    return choices.get(random.nextInt(choices.size()));
  }

  private static boolean finds(
      Analysis analysis, @Nullable Language language, String q, String listing) {
    Set<String> words = words(analysis, language, listing);
    ParsedQuery query = analysis.parse(q, false);
    List<String> lacking = query.forms();
    lacking.replaceAll(form -> words.contains(form) ? "" : form);
    for (Alternative other : query.alternatives()) {
      if (words.containsAll(other.words())) {
        Collections.fill(lacking.subList(other.from(), other.to()), "");
      }
    }
    return lacking.stream().allMatch(String::isEmpty);
  }

  private static Set<String> words(Analysis analysis, @Nullable Language language, String text) {
    Set<String> words = new HashSet<>();
    analysis.indexWords(text, language, word -> words.add(word.utf8ToString()));
    return words;
  }

  private static List<String> stems(Analysis analysis, String word) {
    return analysis.parse(word, false).alternatives().stream()
        .map(other -> other.words().getFirst())
        .filter(stem -> stem.startsWith("~"))
        .toList();
  }

  private static List<List<String>> table(String rows) {
    return Stream.of(rows.split("[;\n]", -1)).map(row -> List.of(row.split("\\|", -1))).toList();
  }
}
