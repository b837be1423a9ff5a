package tessera.verify.search;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.stream.Collectors.joining;
import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.EnumSource;
import tessera.index.listing.Listing;
import tessera.index.listing.Operation;
import tessera.index.schema.Schema;
import tessera.index.search.request.ListingFilter;
import tessera.index.text.Language;
import tessera.store.write.Batch;
import tessera.verify.oracle.Json;
import tools.jackson.databind.node.ObjectNode;

/** A write selects a listing only if it has the words as they were typed. */
class TypedWordsTest extends ShopFixture {
  private static final long SEED = Long.getLong("seed", 1);
  private static final int FAMILIES = 12;
  private static final int WORDS_IN_A_FAMILY = 12;

  /** For each script: some roots, and what stemmers take off their starts and their ends. */
  private static final List<List<String>> SCRIPTS =
      Stream.of(
              "kol ram meja ser lak sand bar | ke me di ber l' ver | a e i s es en er ia at ami lar ę ı é",
              "рам стол сир | не по | а и ы ами ом ов ът",
              "φακ βιβλι | α | ός ές ο α ων",
              "میز كتاب سادة | ال و ب | ان ها ات ی",
              "किताब मेज | अ | ें ों ा",
              "가방 신발 | 새 | 은 들 을")
          .map(script -> List.of(script.split(" \\| ", -1)))
          .toList();

  @ParameterizedTest
  @EnumSource(Language.class)
  void whateverAWriteSelectsHasTheTypedWords(Language language) {
    Random random = new Random(31 * SEED + language.code().hashCode());
    Schema schema = schemaIn(language.code());
    int selected = 0;
    for (int round = 0; round < FAMILIES; round++) {
      List<String> family = round < SCRIPTS.size() ? words(random, round) : codes(random);
      for (String meant : family) {
        String text = meant + any(random, "_ , .") + " und " + family.get(random.nextInt(3));
        Listing listing = listing(schema, text);
        for (String typed : family) {
          boolean has = NaiveTypedWords.has(text, typed, language == Language.ENGLISH);
          boolean isCopied = typed.equals(meant);
          ObjectNode filter = filter(random.nextBoolean() ? "words" : "phrase", typed);
          boolean selects = selects(filter, listing, schema);
          assertThat(selects).as("%s of %s", filter, text).isIn(has, isCopied);
          assertThat(has && isCopied && selects(Json.object().set("$not", filter), listing, schema))
              .as("$not %s of %s", filter, text)
              .isFalse();
          selected += selects ? 1 : 0;
        }
      }
    }
    assertThat(selected).isGreaterThanOrEqualTo(FAMILIES * WORDS_IN_A_FAMILY);
  }

  /** One root, with other starts and ends. */
  private static List<String> words(Random random, int script) {
    List<String> parts = SCRIPTS.get(script);
    String root = any(random, parts.getFirst());
    return Stream.generate(
            () -> any(random, "_ _ _ " + parts.get(1)) + root + any(random, "_ _ " + parts.get(2)))
        .limit(WORDS_IN_A_FAMILY)
        .toList();
  }

  /** The same digits, with other separators, signs and units. */
  private static List<String> codes(Random random) {
    List<String> digits = random.ints(1 + random.nextInt(8), 0, 3).mapToObj(d -> "" + d).toList();
    String letter = any(random, "_ _ A X");
    List<String> family = new ArrayList<>();
    while (family.size() < WORDS_IN_A_FAMILY) {
      family.add(
          any(random, "_ _ _ _ - + $ < ± . 0")
              + letter
              + digits.stream()
                  .map(digit -> any(random, "_ _ _ _ _ _ . , - / : x") + digit)
                  .collect(joining())
                  .replaceFirst("^\\D", "")
              + any(random, "_ _ _ _ - + % \" ' ° s mm ² 0"));
    }
    return family;
  }

  private static String any(Random random, String choices) {
    String[] all = choices.split(" ", -1);
    return all[random.nextInt(all.length)].replace("_", "");
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      quoteCharacter = '`',
      textBlock =
          """
          id | meja       | Kemeja pria              | false
          tr | kol        | Karton koli              | false
          tr | kır        | KIR çiçeği               | true
          tr | kir        | KIR çiçeği               | false
          de | Maße       | Masse 5 kg               | false
          de | kur        | Kurs                     | false
          es | año        | Ano                      | false
          el | φακός      | ΦΑΚΌΣ led                | true
          en | 100-2000   | Coin lot 1,002,000       | false
          en | 105115     | Boot size 10.5/11.5      | false
          en | A          | Phone, grade A-          | false
          en | A          | Phone (grade A), blue    | true
          en | Rh         | Patch Rh(-)              | false
          en | 2.50       | Lens 2.50-               | false
          en | 5          | Drill .5 mm              | false
          en | .5         | Drill (.5 mm)            | true
          en | .net       | Fishing net              | false
          en | 2          | Lot of 2 000             | false
          en | 10-20      | Ages 10–20               | true
          en | blue       | red,blue;green           | true
          en | free       | Sugar-free gum           | false
          en | battery    | AA BATTERIES             | true
          en | knives     | Chef’s knife             | true
          en | chef's     | Chef’s knife             | true
          en | KT-100-BLK | Shirt KT-100-BLKS        | false
          en | TS-RED     | Shirt TS-REDS            | false
          en | XXXS       | Shirt XXX                | false
          en | 500 W      | 1\u2007500 W             | false
          en | iPhone 15  | Case for “iPhone 15”     | true
          en | tv 55      | The "best" TV 55"        | false
          en | 27 "       | Monitor 27 cm            | false
          de | 20 €       | Gutschein 50 €, 20 Stück | false
          de | 20 €       | Gutschein 20 €, 5 Stück  | true
          fr | 70 %       | Chocolat 85 %, 70 g      | false
          fr | promo !    | Promo du jour            | true
          en | SPH - 2.50 | SPH + 2.50 CYL - 1.00    | false
          en | < 5 kg     | Dogs > 5 kg, neck < 40   | false
          en | Shirt <XL> A &amp; B | Shirt <M> A &amp; B | false
          en | <p>Shirt <XL></p>    | Shirt <M>           | false
          en | Shirt <table>        | Shirt               | false
          en | new        | Daily news               | false
          en | pc         | 10 pcs                   | false
          en | carry      | Carrie DVD               | false
          en | nike air   | Nike® <b>Air</b>         | true
          en | x12        | Ｘ１２                      | true
          fr | café       | Cafe\u0301 noir           | true
          ja | 20℃        | 寝袋 ー20℃                  | false
          ja | 20℃        | 寝袋20℃                    | true
          ja | 20         | 20万                      | false
          ja | パン         | パンツ                      | false
          ja | 京都         | 東京都の地図                   | false
          ja | カメラ        | 防水ｶﾒﾗケース                  | true
          zh | 手机         | 苹果手机充电器                  | true
          th | ขา         | เสื้อสีขาว                   | false
          """)
  void fewDifferencesAreAllowed(String language, String typed, String text, boolean selects) {
    Schema schema = schemaIn(language);
    for (String operator : List.of("words", "phrase")) {
      assertThat(selects(filter(operator, typed), listing(schema, text), schema))
          .as(operator)
          .isEqualTo(selects);
    }
  }

  @Test
  void anAnswerCountsTheNearMatchesThatItSpared() {
    putMany(5, "a", "'title':'Phone, grade A','stock':1");
    putMany(7, "b", "'title':'Phone, grade A-','stock':1");
    putMany(2, "c", "'title':'Phone, grade B','stock':2");
    String lines =
        """
        {"put":{"id":"d","title":"A+ grade"}}
        {"patch_where":{"stock":2},"set":{"stock":3}}
        {"patch_where":{"$not":{"title":{"words":"grade a"}}},"set":{"stock":4}}
        {"delete_where":{"title":{"phrase":"grade a"}}}
        """;

    assertThat(catalogue.apply(lines.getBytes(UTF_8)).orElseThrow().spared())
        .containsExactly(0, 1, 7);
    assertThat(ids("'limit':20")).hasSize(10).noneMatch(id -> id.startsWith("a"));
  }

  private static Schema schemaIn(String language) {
    return Schema.listings()
        .with(json("'text':{'type':'text','language':'%s'}".formatted(language)).toString());
  }

  private static ObjectNode filter(String operator, String typed) {
    return Json.object().set("text", Json.object().put(operator, typed));
  }

  private static Listing listing(Schema schema, String text) {
    byte[] line = Json.bytes(Json.object().set("put", json("'id':'a'").put("text", text)));
    return ((Operation.Put) Batch.parse(line, null, schema).lines.getFirst().operation()).listing();
  }

  private static boolean selects(ObjectNode filter, Listing listing, Schema schema) {
    return ListingFilter.parse(Json.bytes(filter), schema).holdsFor(listing);
  }
}
