package tessera.verify.search;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import java.util.function.Predicate;
import java.util.function.Supplier;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import tessera.index.schema.Schema;
import tessera.verify.oracle.Json;
import tools.jackson.databind.node.ObjectNode;

/** Phrases and minus signs in random texts, against {@link NaivePhrases}. */
class PhrasePropertiesTest extends ShopFixture {
  private static final int LISTINGS = 300;

  /** Many are pieces, stems or near spellings of others. */
  private static final List<String> WORDS =
      split(
          """
          wallpaper wall use used Organ organs organizer box Boxes for the sand Versand USB-C usb C
          C++ T-shirt shirt 5 2 1 4 2.5 2,5 5.5 (1/2) (½) 5cm mm inch A4 d'olive olive L’Oréal oreal
          kid's kids café cafe ソニー ソニーWH WH カバー ข้าว ขาว ข้าง 🍕\
          """);

  private static final List<String> GAPS = List.of(" ", " ", " ", ", ", " - ", ". ", " (", ") ");

  private static final List<String> SCRAPS =
      split(
          """
          a s x l men mice Wi Fi air fryer for plus mm 0 1 2 8 13 000 . , / - ' ’ " + & # * _ ( × ½ ² ™
          ä ß İ ー カ 革 가 ข ้ ำ 👍 ❤️\
          """);

  private final List<String> texts = new ArrayList<>();
  private Random random;
  private int writes;

  @Override
  Schema schema() {
    return Schema.listings().with(json("'text':{'type':'text','language':'de'}").toString());
  }

  @ParameterizedTest
  @ValueSource(longs = {1, 2, 3})
  void aCopiedSpanIsFoundAsAPhrase(long seed) {
    fill(seed, () -> any(SCRAPS) + (random.nextInt(3) == 0 ? " " : ""));
    for (int id = 0; id < LISTINGS; id++) {
      for (int round = 0; round < 5; round++) {
        String span = spanOf(texts.get(id));
        if (span.codePoints().anyMatch(Character::isLetterOrDigit)) {
          assertThat(found(Json.object().set("filter", phrase(span))))
              .as("%s in %s", span, texts.get(id))
              .contains(id);
        }
      }
    }
  }

  @ParameterizedTest
  @ValueSource(longs = {1, 2, 3})
  void aPhraseSelectsJustTheListingsThatContainIt(long seed) {
    fill(seed, () -> any(WORDS) + any(GAPS));
    for (int round = 0; round < 150; round++) {
      String span = random.nextBoolean() ? any(WORDS) : any(WORDS) + any(GAPS) + any(WORDS);
      List<Integer> holders = where(text -> NaivePhrases.has(text, span));
      assertThat(found(Json.object().set("filter", phrase(span)))).as(span).isEqualTo(holders);
      assertThat(found(Json.object().set("exclude", phrase(span))))
          .as(span)
          .hasSize(LISTINGS - holders.size())
          .noneMatch(holders::contains);
    }
    String word = any(WORDS);
    catalogue.apply(Stream.of(Json.object().set("delete_where", phrase(word))));
    assertThat(found(Json.object()))
        .containsAll(where(text -> !NaivePhrases.has(text, word)))
        .isEqualTo(where(text -> !NaiveTypedWords.has(text, word, false)));
  }

  @ParameterizedTest
  @ValueSource(longs = {1, 2, 3})
  void aMinusSignRemovesJustTheListingsThatHaveTheWord(long seed) {
    fill(seed, () -> any(WORDS) + any(GAPS));
    for (String word : WORDS) {
      if (Character.isLetter(word.codePointAt(0))) {
        assertThat(found(json("'preset':'shopper'").put("q", "-" + word)))
            .as(word)
            .isEqualTo(where(text -> !NaivePhrases.has(text, word)));
      }
    }
  }

  @ParameterizedTest
  @ValueSource(longs = {1, 2, 3})
  void aWriteSelectsNoListingOnTheWrongSide(long seed) {
    fill(seed, () -> any(WORDS) + any(GAPS));
    // To words, an elided article is optional, and two scripts are two words.
    List<String> asked = WORDS.stream().filter(word -> !word.matches(".['’].*|.+WH")).toList();
    for (int round = 0; round < 15; round++) {
      String one = any(asked);
      String other = any(asked);
      ObjectNode words = Json.object().set("title", Json.object().put("words", one + ", " + other));
      List<Integer> holders =
          where(text -> NaivePhrases.has(text, one) && NaivePhrases.has(text, other));
      assertThat(patchedBy(words))
          .as("%s", words)
          .isSubsetOf(holders)
          .isEqualTo(
              where(
                  text ->
                      NaiveTypedWords.has(text, one, true)
                          && NaiveTypedWords.has(text, other, true)));
      assertThat(patchedBy(Json.object().set("$not", words)))
          .as("not %s", words)
          .isNotEmpty()
          .noneMatch(holders::contains);
      assertThat(patchedBy(Json.object().set("$not", phrase(one))))
          .as("not %s", one)
          .isSubsetOf(where(text -> !NaivePhrases.has(text, one)))
          .containsAll(where(text -> !NaivePhrases.hasLettersOf(text, one)));
    }
  }

  private List<Integer> patchedBy(ObjectNode filter) {
    ObjectNode mark = Json.object().put("stock", ++writes);
    catalogue.apply(Stream.of(Json.object().set("patch_where", filter).set("set", mark)));
    return found(Json.object().set("filter", mark));
  }

  private void fill(long seed, Supplier<String> piece) {
    random = new Random(seed);
    List<ObjectNode> puts = new ArrayList<>();
    for (int id = 0; id < LISTINGS; id++) {
      texts.add(String.join("", Stream.generate(piece).limit(1 + random.nextInt(40)).toList()));
      puts.add(
          Json.object()
              .set(
                  "put",
                  Json.object()
                      .put("id", id)
                      .put("text", texts.getLast())
                      .put("title", texts.getLast())));
    }
    catalogue.apply(puts.stream());
  }

  /** From one space to another. */
  private String spanOf(String text) {
    List<String> parts = List.of(text.split(" ", -1));
    int from = random.nextInt(parts.size());
    return String.join(
        " ", parts.subList(from, Math.min(parts.size(), from + 1 + random.nextInt(4))));
  }

  private List<Integer> found(ObjectNode search) {
    String answer =
        new Reader().search(catalogue.snapshot(), search.put("limit", LISTINGS), null).json();
    return Json.parse(answer).path("hits").findValuesAsString("id").stream()
        .map(Integer::valueOf)
        .sorted()
        .toList();
  }

  private List<Integer> where(Predicate<String> test) {
    return IntStream.range(0, LISTINGS).filter(id -> test.test(texts.get(id))).boxed().toList();
  }

  private String any(List<String> choices) {
    return choices.get(random.nextInt(choices.size()));
  }

  private static ObjectNode phrase(String text) {
    return Json.object().set("text", Json.object().put("phrase", text));
  }

  private static List<String> split(String list) {
    return List.of(list.split("\\s+", -1));
  }
}
