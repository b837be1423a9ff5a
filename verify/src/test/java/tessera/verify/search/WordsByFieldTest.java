package tessera.verify.search;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import tessera.index.schema.Schema;

/** Words in one field, phrases, and a shopper's quotes and minus signs. */
class WordsByFieldTest extends ShopFixture {
  @Override
  Schema schema() {
    return Schema.listings()
        .with(
            "{\"titel\":{\"type\":\"text\",\"language\":\"de\"},"
                + "\"naam\":{\"type\":\"text\",\"language\":\"nl\"}}");
  }

  @BeforeEach
  void fill() {
    put("a", "'title':'Oak Table-Lamps','brand':'Leather Co','description':'A <b>cup</b> of tea'");
    put("b", "'title':'Lamp table, leather','description':['fine table','lamp oil','cup tea']");
    put("c", "'title':'Wi-Fi sofa 27 inch','titel':'Handtuch','description':'with table lamp'");
  }

  @Test
  void aTextWithNoWordDoesNotOpenAWriteToEveryListing() {
    assertThat(asksNothing("'$not':{'title':{'words':''}}")).isTrue();
    assertThat(asksNothing("'$or':[{'stock':1},{'$not':{'title':{'phrase':' ?'}}}]")).isTrue();
    assertThat(asksNothing("'$not':{'title':{'words':'oak'}}")).isFalse();
    assertThat(asksNothing("'title':{'words':''}")).isFalse();
  }

  @Test
  void norDoesAnEmptyValue() {
    assertThat(asksNothing("'$not':{'seller':''}")).isTrue();
    assertThat(asksNothing("'$not':{'id':['',' ']}")).isTrue();
    assertThat(asksNothing("'$not':{'tags':{'all':['']}}")).isTrue();
    assertThat(asksNothing("'$not':{'seller':['','me']}")).isFalse();
    assertThat(asksNothing("'$not':{'seller':''},'id':{'exists':true}")).isFalse();
    assertThat(asksNothing("'seller':''")).isFalse();
  }

  @Test
  void wordsAreThoseOfTheOneFieldInAnySpelling() {
    assertThat(ids("'filter':{'title':{'words':'leather'}}")).containsExactly("b");
    assertThat(ids("'exclude':{'brand':{'words':'leather'}}")).containsExactly("b", "c");
    assertThat(ids("'filter':{'title':{'words':'27in sofas wifi'}}")).containsExactly("c");
    assertThat(ids("'filter':{'titel':{'words':'Handtücher'}}")).containsExactly("c");
    assertThat(ids("'filter':{'title':{'words':'die sofa'}}")).isEmpty();
    assertThat(ids("'filter':{'title':{'words':' '}}")).isEmpty();
  }

  @Test
  void aPhraseLiesInOneValueAndKeepsItsStopWords() {
    assertThat(ids("'filter':{'title':{'phrase':'table lamp'}}")).containsExactly("a");
    assertThat(ids("'filter':{'description':{'phrase':'table lamp'}}")).containsExactly("c");
    assertThat(ids("'filter':{'description':{'phrase':'cup of tea'}}")).containsExactly("a");
  }

  @Test
  void aShopperMayQuoteAndNegate() {
    assertThat(typed("\"table lamp\"")).containsExactly("a", "c");
    assertThat(typed("“lamp table”")).containsExactly("b");
    assertThat(typed("lamp -leather")).containsExactly("c");
    assertThat(typed("lamp -\"table lamp\"")).containsExactly("b");
    assertThat(typed("-sofa")).containsExactly("a", "b");
    assertThat(ids("'q':'lamp -leather'")).containsExactly("a", "b");
  }

  @Test
  void whatOnlyLooksLikeAnOperatorIsText() {
    for (String q :
        List.of("27\" sofa 27\"", "sofa - wi-fi", "sofa -27", "\"sofa wifi", "sofa \"?\"")) {
      assertThat(typed(q)).as(q).containsExactly("c");
    }
    assertThat(typed("-zz ".repeat(16) + "-sofa")).containsExactly("c");
  }

  @Test
  void aHyphenThatStandsForTheStartOfACompoundIsText() {
    put("d", "'title':'Gartentische, -bänke & -stühle, Teak'");
    for (String link : List.of(" &", ",", " und", " ODER ", ", -bänke &")) {
      assertThat(typed("Gartentische" + link + " -stühle")).as(link).containsExactly("d");
    }
    for (String link : List.of(",", " &", " und")) {
      assertThat(typed("lamp -oak" + link + " -sofa")).as(link).containsExactly("b");
    }
    for (String link : "/ u. bzw. sowie".split(" ", -1)) {
      put("e", "'title':'Houten tuintafels " + link + " -stoelen'");
      assertThat(typed("Tuintafels " + link + " -stoelen")).as(link).containsExactly("e");
    }
    for (String link : List.of("en", "of")) {
      put("e", "'naam':'Houten tuintafels " + link + " -stoelen'");
      assertThat(ids("'preset':'shopper','match':'all','q':'Tuintafels " + link + " -stoelen'"))
          .as(link)
          .containsExactly("e");
      assertThat(typed("Tuintafels " + link + " -stoelen")).as(link).startsWith("e");
    }
    put("f", "'title':'Jordan OG kids'");
    assertThat(typed("jordan og -kids")).as("with no Danish field").doesNotContain("f");
    assertThat(typed("Gartentische rund -stühle")).isEmpty();
    assertThat(typed("Gartentische & -stühle -bänke")).isEmpty();
    assertThat(typed("Gartentische" + ", -bänke".repeat(16) + " -stühle")).isEmpty();
  }

  @Test
  void aWholeQueryThatIsAnIdInTheScopeIsText() {
    put("-nx3kq", "'title':'Kettle','seller':'me'");
    put("d", "'title':'Lid for Nx3kQ'");
    assertThat(typed("-Nx3kQ ")).containsExactlyInAnyOrder("-nx3kq", "d");
    assertThat(ids("'preset':'shopper','q':'-nx3kq','limit':1")).hasSize(1);
    assertThat(typed("-nx3kq -leather")).containsExactlyInAnyOrder("-nx3kq", "c");
    assertThat(ids("'preset':'shopper','q':'-nx3kq','scope':{'$not':{'seller':'me'}}"))
        .containsExactly("a", "b", "c");
  }

  @Test
  void aCursorEndsWhenItsQueryBecomesAnId() {
    var search = json("'preset':'shopper','q':'-nx3kq','limit':1");
    byte[] cursor = new Reader().search(catalogue.snapshot(), search, null).next();
    put("-nx3kq", "");
    assertThatThrownBy(() -> new Reader().search(catalogue.snapshot(), search, cursor))
        .rootCause()
        .hasMessageContaining("q has become or ceased to be a listing's id");
  }

  @Test
  void listingsThatAnOperatorRulesOutDoNotStopAFallback() {
    putMany(10, "x", "'title':'green velvet sofa'");
    assertThat(typed("green sofa -velvet")).containsExactly("c");
  }

  @Test
  void aPinnedListingObeysQuotesAndMinusSigns() {
    String pinned = "'preset':'shopper','pinned':['b'],";
    assertThat(ids(pinned + "'q':'sofa -oak'")).containsExactly("b", "c");
    assertThat(ids(pinned + "'q':'sofa -leather'")).containsExactly("c");
    assertThat(ids(pinned + "'q':'“table lamp”'")).containsExactly("a", "c");
  }

  @Test
  void aWriteSelectsByAPhraseAsItWasTyped() {
    catalogue.apply(
        Stream.of(
            json("'put':{'id':'d','title':'a table lamp'}"),
            json("'delete_where':{'title':{'phrase':'table lamp'}}")));
    assertThat(ids("")).containsExactly("a", "b", "c");

    catalogue.apply(Stream.of(json("'delete_where':{'title':{'phrase':'table-lamps'}}")));
    assertThat(ids("")).containsExactly("b", "c");
  }

  @Test
  void refusalsNameTheCure() {
    assertRefused(
        "'filter':{'title':'oak'}",
        "filter: field \"title\": is text, so it takes {\"words\": TEXT} or {\"phrase\": TEXT}");
    assertRefused(
        "'exclude':{'seller':{'words':'a'}}",
        "exclude: field \"seller\": is not searched, so it has no words; give its whole value");
    assertRefused(
        "'filter':{'title':{'phrase':['a']}}", "filter: field \"title\": phrase must be a string");
    assertRefused(
        "'filter':{'title':{'phrase':'a','words':'b'}}",
        "filter: field \"title\": words and phrase each stand alone; join them to others with $and");
    assertRefused(
        "'scope':{'title':{'words':'" + "a".repeat(201) + "'}}",
        "scope: may hold up to 16 entries of words or phrase, of up to 200 characters each");
    assertCursorIsNotShared(
        "'preset':'shopper','q':'lamp -oak'", "'preset':'shopper','q':'lamp -tea'");
  }

  private List<String> typed(String q) {
    return answer(json("'preset':'shopper','explain':['a','b']").put("q", q))
        .path("hits")
        .findValuesAsString("id");
  }
}
