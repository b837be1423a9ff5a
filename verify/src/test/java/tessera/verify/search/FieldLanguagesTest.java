package tessera.verify.search;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import tessera.index.schema.Schema;

/** One field's language does not change how another is matched. */
class FieldLanguagesTest extends ShopFixture {
  @Override
  Schema schema() {
    return Schema.listings()
        .with(
            json("'ar':{'type':'text','language':'ar'},"
                    + "'de':{'type':'text','language':'de'},'nl':{'type':'text','language':'nl'},"
                    + "'fr':{'type':'text','language':'fr'},'da':{'type':'text','language':'da'}")
                .toString());
  }

  @ParameterizedTest
  @CsvSource({
    "die cutter, Die cutter, Pizza cutter",
    "metal die set, Metal die set, Metal set",
    "van rack, Van rack, Shoe rack",
    "la poster, LA poster, Cat poster",
    "pour over kettle, Pour over kettle, Kettle over fire"
  })
  void aStopWordOfOneFieldCountsInAnother(String q, String meant, String other) {
    put("meant", "'title':'%s'".formatted(meant));
    put("other", "'title':'%s','de':'Messer','nl':'Rek','popularity':9".formatted(other));
    assertThat(ids("'q':'%s'".formatted(q))).containsExactly("meant");
    assertThat(ids("'q':'%s','prefix':true".formatted(q))).containsExactly("meant");
    assertThat(ids("'q':'%s','preset':'shopper'".formatted(q))).startsWith("meant");
  }

  @ParameterizedTest
  @CsvSource({
    "die schuhe, false",
    "die schu, true",
    "schuhe für den garten, false",
    "schuhe von nike, false",
    "schuhe für s24, false"
  })
  void inItsOwnFieldItIsLeftOut(String q, boolean prefix) {
    put("with", "'de':'Die Schuhe von Nike für den Garten, für S24'");
    put("without", "'de':'Schuh, Garten, S24','brand':'Nike'");
    assertThat(ids("'q':'%s','prefix':%s".formatted(q, prefix))).containsExactly("with", "without");
  }

  @ParameterizedTest
  @CsvSource({"de", "title"})
  void stopWordsAloneAreNoMatch(String field) {
    put("food", "'%s':'Futter für die Hunde'".formatted(field));
    for (String q : List.of("kaffee für büro", "kaffee für die küche")) {
      assertThat(ids("'q':'%s','preset':'shopper'".formatted(q))).as(q).isEmpty();
      assertThat(ids("'q':'%s','match':'most'".formatted(q))).as(q).isEmpty();
    }
    put("coffee", "'%s':'Kaffee'".formatted(field));
    put("chair", "'%s':'Stuhl, Büro'".formatted(field));
    put("both", "'%s':'Kaffee für Büro'".formatted(field));
    assertThat(ids("'q':'kaffee für büro','preset':'shopper'"))
        .startsWith("both")
        .containsExactlyInAnyOrder("both", "coffee", "chair");
    assertThat(ids("'q':'tee für','match':'most'")).containsExactlyInAnyOrder("both", "food");
  }

  @ParameterizedTest
  @CsvSource({"7", "701"})
  void norAreTheyAmongManyListings(int oneIn) {
    List<String> telling = List.of("Kaffee", "Küche", "Kafee für", "die Küche");
    catalogue.apply(
        IntStream.range(0, 10_000)
            .mapToObj(
                i ->
                    json(
                        "'put':{'id':'%d','popularity':%d,'%s':'%s'}"
                            .formatted(
                                i,
                                i % 97,
                                i % 3 == 0 ? "de" : "title",
                                i % oneIn == 0
                                    ? telling.get(i / oneIn % telling.size())
                                    : i % 2 == 0 ? "Futter für die Hunde" : "Napf für Katzen"))));
    for (String q : List.of("kaffee für die küche", "tee für die küche", "tee für küche")) {
      for (String how : List.of("'preset':'shopper'", "'match':'most','typos':true")) {
        assertThat(ids("'q':'%s','limit':100,%s".formatted(q, how)))
            .isNotEmpty()
            .allMatch(id -> Integer.parseInt(id) % oneIn == 0);
      }
    }
  }

  /** What hides or deletes a listing goes by no guess. */
  @ParameterizedTest
  @CsvSource({
    "title, Sizes 36 37 38 39, 36373839, false",
    "title, Filter 13 32 7 788 123, 13327788, false",
    "title, Best before 1/11/2024, 11/1/2024, false",
    "title, Batch 2024-1-11, 2024-11-1, false",
    "title, Filter M81-2345, M8-12345, false",
    "title, Cable 12.50-13.50, 1250-1350, false",
    "title, Cable 12501350, 12.50-13.50, false",
    "title, Rice 2٫5 kg, 5kg, false",
    "title, Lens -2٫5, 2.5, false",
    "title, Filter M81-2345, M812345, true",
    "title, Filter 04E121113F, 04E 121 113 F, true",
    "title, Rice 2٫5 kg, 2.5kg, true",
    "title, ألعاب, عاب, false",
    "ar, وسادة, سادة, false",
    "ar, سادة, وسادة, false",
    "ar, ألوان, وان, false",
    "ar, وسادة قطن, وسادة, true",
    "nl, Bureaustoel, stoel, false",
    "title, Price 1 250 000, 1250000, true",
    "title, Filter 13 32 7 788 123, 13 32 7 788 123, true",
    "title, غطاء الهاتف, الهاتف, true",
    "title, Capacitor 100µF, 100µF, true",
    "title, Speaker 8 Ω, 8 Ω, true"
  })
  void aPartOrAJoinFindsAListingButDoesNotHideIt(
      String field, String text, String words, boolean isCertain) {
    put("a", "'%s':'%s'".formatted(field, text));
    String condition = "{'%s':{'words':'%s'}}".formatted(field, words);
    assertThat(ids("'filter':" + condition)).containsExactly("a");
    assertThat(ids("'exclude':" + condition)).hasSize(isCertain ? 0 : 1);
  }

  @Test
  void aRuleThatAStemLeadsToAppliesInThatLanguage() {
    catalogue.setSynonyms(
        json("'all':[{'from':'corn','to':'maize'},{'from':'Schuh Garten','to':'Clog'}]")
            .path("all"));
    put("english", "'title':'Maize clog'");
    put("german", "'de':'Maize Clog'");
    assertThat(ids("'q':'corn'")).containsExactly("english", "german");
    assertThat(ids("'q':'corner'")).containsExactly("german");
    assertThat(ids("'q':'schuhe für den garten'")).containsExactly("german");
  }

  @Test
  void aHyphenAfterItsWordForAndIsTextOnlyInItsOwnField() {
    put("adults", "'title':'Jordan OG'");
    put("kids", "'title':'Jordan OG kids'");
    put("dutch", "'nl':'Houten tuintafels en -stoelen'");
    assertThat(ids("'q':'jordan og -kids','preset':'shopper'")).containsExactly("adults");
    assertThat(ids("'q':'tuintafels en -stoelen','preset':'shopper'")).containsExactly("dutch");
  }
}
