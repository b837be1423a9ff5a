package tessera.verify.search;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A hyphen that was copied from a listing is no minus sign. */
class PastedTitlesTest extends ShopFixture {
  @ParameterizedTest
  @ValueSource(
      strings = {
        "summer dress -new-",
        "-Sale- stoneware mug",
        "Rain jacket -Black-, size M",
        "Summer dress -Brand New- blue",
        "Summer dress -NEW!-",
        "Summer dress -NEW–",
        "Dress -NEW- -T-shirt style--"
      })
  void wordsBetweenTwoHyphensAreText(String text) {
    put("a", "'title':'Nice %s today'".formatted(text));
    assertThat(typed(text)).containsExactly("a");
  }

  @Test
  void aMinusSignBesideThemStillCounts() {
    put("red", "'title':'Red dress -NEW-'");
    put("blue", "'title':'Blue dress -NEW-'");
    assertThat(typed("dress -red -NEW-")).containsExactly("blue");
    assertThat(typed("dress -NEW- -red")).containsExactly("blue");
    assertThat(typed("dress -red -")).containsExactly("blue");
    assertThat(typed("-red t-shirt dress")).containsExactly("blue");
  }

  @Test
  void aWholeTitleDoesNotRuleOutItsOwnListing() {
    put("phone", "'title':'Galaxy S24  -puhelin'");
    put("case", "'title':'Galaxy S24 -kuori'");
    put("red case", "'title':'Galaxy S24 -kuori, punainen'");
    assertThat(typed("Galaxy S24 -puhelin ")).contains("phone");
    assertThat(typed("galaxy s24 -kuori")).containsExactly("phone");
    assertThat(typed("Galaxy S24 -kuori")).containsExactlyInAnyOrder("phone", "case");
  }

  @Test
  void aLaterHyphenDoesNotEndAShoppersMinusSign() {
    put("leather", "'title':'Leather sofa, mid-century, 3 seater'");
    put("velvet", "'title':'Velvet sofa, mid-century, 3 seater'");
    assertThat(typed("sofa -leather 3- seater")).containsExactly("velvet");
    assertThat(typed("sofa -leather mid-")).containsExactly("velvet");
  }

  @ParameterizedTest
  @ValueSource(strings = {"harlow 6 -shelf storage cabinet", "ケース -ブラック", "케이스 -블랙"})
  void norDoesATitleWithNoCapitalRuleOutItsOwnListing(String title) {
    put("a", "'title':'%s'".formatted(title));
    assertThat(typed(title)).containsExactly("a");
  }

  private List<String> typed(String q) {
    return ids("'preset':'shopper','q':'%s'".formatted(q));
  }
}
