package tessera.verify.search;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import tools.jackson.databind.JsonNode;

/** What a search box is told while a shopper types. */
class SuggestionsTest extends ShopFixture {
  @BeforeEach
  void fill() {
    putMany(2, "a", "'title':'Red Kettle with whistle','seller':'me','description':'Stainless'");
    put("b", "'title':'Red kettles, café size','seller':'me','popularity':9");
    put("c", "'title':'Red ketchup','seller':'you'");
  }

  @Test
  void theLastWordIsCompletedOrFollowed() {
    assertThat(suggestions("'q':'red ket'"))
        .containsExactly("red kettle", "red kettles", "red ketchup");
    assertThat(suggestions("'q':'Kettle '")).containsExactly("Kettle with whistle", "Kettle café");
  }

  @Test
  void onlyLiveListingsInTheScopeSuggest() {
    catalogue.apply(Stream.of(json("'delete':{'id':'b'}")));
    assertThat(suggestions("'q':'ket','scope':{'seller':'me'}")).containsExactly("kettle");
  }

  @Test
  void typosAreMendedAndAllElseIsKept() {
    assertThat(typing("'q':'Red -oak stainles kettel '").path("corrected").stringValue())
        .isEqualTo("Red -oak stainless kettle ");
    assertThat(typing("'q':'red kett'").has("corrected")).isFalse();
  }

  @Test
  void aHalfTypedMisspeltWordFindsItsListing() {
    assertThat(typing("'q':'whistle ketl'").path("corrected").stringValue())
        .isEqualTo("whistle kettle");
    assertThat(suggestions("'q':'whistel ketl'")).startsWith("whistle kettle");
    assertThat(ids("'q':'ketl','prefix':true,'typos':true")).as("without the preset").isEmpty();
  }

  @Test
  void aSuggestionBeginsWithWhatWasTyped() {
    put("d", "'title':'Dr Dre headphones'");
    put("e", "'title':'Summer dress'");
    put("f", "'title':'Dre dresser'");
    put("g", "'title':'Tennis shoe'");
    put("h", "'title':'Tennis shoes'");
    assertThat(suggestions("'q':'dres'")).containsExactlyInAnyOrder("dress", "dresser");
    assertThat(suggestions("'q':'shoes'")).containsExactly("shoes");
    assertThat(suggestions("'q':'tennis shoes'")).containsExactly("tennis shoes");
  }

  @Test
  void aNeighbourOfAStartThatListingsHaveIsNoSuggestion() {
    put("d", "'title':'Plant stand'");
    put("e", "'title':'Plate and planet'");
    assertThat(suggestions("'q':'plant'")).containsExactly("plant");
    assertThat(suggestions("'q':'plane'")).containsExactly("planet");
  }

  @Test
  void orElseItBeginsWithTheCorrection() {
    put("d", "'title':'Headphone','popularity':2");
    put("e", "'title':'Headphones','popularity':1");
    put("f", "'title':'Hardphil'");
    assertThat(typing("'q':'haedph'").path("corrected").stringValue()).isEqualTo("headphone");
    assertThat(suggestions("'q':'haedph'")).containsExactly("headphone", "headphones");
  }

  @Test
  void whatWasTypedIsNeverCutShort() {
    put("d", "'title':'Dr Dre headphones'");
    put("e", "'title':'Desk lamp'");
    assertThat(suggestions("'q':'dres'")).isEmpty();
    assertThat(typing("'q':'lampz'").path("corrected").stringValue()).isEqualTo("lamp");
    assertThat(suggestions("'q':'lampz'")).isEmpty();
  }

  @Test
  void aHitThatLacksAnotherWordSuggestsNothing() {
    put("d", "'title':'Wi-Fi cable tester'");
    put("e", "'title':'Faux table lamp'");
    assertThat(suggestions("'q':'wi-f'")).containsExactly("wi-fi");
    assertThat(suggestions("'q':'cable '")).containsExactly("cable tester");
    assertThat(suggestions("'q':'whistel ket'")).containsExactly("whistle kettle");
  }

  @Test
  void noSuggestionHasAWordThatItsListingLacks() {
    put("d", "'title':'Airfryer frame, C grade','seller':'you'");
    assertThat(suggestions("'q':'harlow ket'")).isEmpty();
    assertThat(suggestions("'q':'harlow red '")).isEmpty();
    assertThat(suggestions("'q':'stainles ket','scope':{'seller':'you'}")).isEmpty();
    assertThat(suggestions("'q':'c++ gra'")).isEmpty();
    assertThat(suggestions("'q':'🍕 ket'")).isEmpty();
    assertThat(suggestions("'q':'air fr'")).isEmpty();
    assertThat(suggestions("'q':'the -oak ketc'")).containsExactly("the -oak ketchup");
  }

  @Test
  void aNumberIsSuggestedWhole() {
    put("d", "'title':'Drill 5.5mm, chuck 1/2, set 1,299'");
    assertThat(suggestions("'q':'drill 5'")).containsExactly("drill 5.5mm");
    assertThat(suggestions("'q':'chuck '")).containsExactly("chuck 1/2");
    assertThat(suggestions("'q':'set '")).containsExactly("set 1,299");
    assertThat(suggestions("'q':'drill 55'")).isEmpty();
  }

  @Test
  void halfAnEmojiComesBackAsASpace() {
    assertThat(typing("'q':'kettel\\ud83d'").path("corrected").stringValue()).isEqualTo("kettles ");
    assertThat(typing("'q':'red -ketchup\\ud83d','explain':['c']").findValue("excluded_by"))
        .map(JsonNode::stringValue)
        .containsExactly("-ketchup");
  }

  @Test
  void thereIsALimit() {
    assertRefused("'suggest':21", "suggest: must be an integer from 0 to 20");
  }

  private JsonNode typing(String members) {
    return answer("'preset':'shopper','sort':'best_match','prefix':true,'suggest':5," + members);
  }

  private List<String> suggestions(String members) {
    return typing(members).path("suggestions").valueStream().map(JsonNode::stringValue).toList();
  }
}
