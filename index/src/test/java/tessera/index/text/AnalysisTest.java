package tessera.index.text;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.HashSet;
import java.util.List;
import java.util.Locale;
import java.util.Set;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.params.ParameterizedClass;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.FieldSource;
import org.junit.jupiter.params.provider.ValueSource;

/** The rules that every version has. */
@ParameterizedClass
@FieldSource("VERSIONS")
class AnalysisTest {
  static final List<Analysis> VERSIONS =
      List.of(
          Analysis.OLDEST,
          new Analysis(2, List.of()),
          new Analysis(3, List.of()),
          new Analysis(Analysis.VERSION, List.of()));

  private final Analysis analysis;

  AnalysisTest(Analysis analysis) {
    this.analysis = analysis;
  }

  static Set<String> indexWords(Analysis analysis, String text) {
    Set<String> words = new HashSet<>();
    analysis.indexWords(text, null, word -> words.add(word.utf8ToString()));
    return words;
  }

  static List<String> queryWords(Analysis analysis, String query) {
    return analysis.parse(query, false).forms().stream().distinct().toList();
  }

  private boolean finds(String query, String listing) {
    assertThat(queryWords(analysis, query)).as(query).isNotEmpty();
    return indexWords(analysis, listing).containsAll(queryWords(analysis, query));
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "X-1234 | x1234 | x 1234 | X.1234 | X_1234 | X–1234 | Ｘ－１２３４",
        "WD-40 | wd40 | WD 40",
        "ABC123 | abc-123",
        "USB 3.0 | usb3.0",
        "NOR.0707-60 | nor 0707-60 | NOR-0707/60",
        "M8x20 | M8 x 20 | m8×20 | M8 × 20 | M8X20",
        "12x20cm | 12 x 20 cm | 12x20 cm",
        "5,5 mm | 5.5mm | 5,5mm | 5.5 mm | ５．５ｍｍ | 5.5㎜",
        "4GB | 4 gb | 4-GB",
        "2-in-1 | 2in1",
        "1,250 | 1250",
        "1,299.50 | 1.299,50 | 1299.50 | 1299,50",
        "0,125 | 0.125",
        "1½ | 1 1/2",
        "men's | men’s | men´s | men`s | mens | men | MEN'S | man",
        "children's | childrens | children | child",
        "Levi's | levis",
        "L'Oréal | loreal | l’oreal",
        "27\" | 27” | 27″ | 27'' | 27",
        "İstanbul | istanbul | ISTANBUL | ıstanbul | I\u0307stanbul",
        "Straße | strasse | STRAẞE",
        "café | cafe\u0301 | cafe | CAFÉS",
        "Łódź | lodz",
        "ΟΔΟΣ | οδός",
        "Lego™ | LEGO® | lego",
        "Wasser\u00ADkocher | wasserkocher",
        "red\u00A0kettle | red\u200Bkettle | kettle\tred | red:kettle | red.kettle | (red),kettle",
        "バッグ | ﾊﾞｯｸﾞ | ハ\u3099ック\u3099",
        "❤ | ❤\uFE0F",
        "👍 | 👍🏽"
      })
  void eachSpellingFindsTheOthers(String spellings) {
    List<String> all = List.of(spellings.split(" \\| "));
    for (String query : all) {
      for (String listing : all) {
        assertThat(finds(query, listing)).as("%s finds %s", query, listing).isTrue();
      }
    }
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      quoteCharacter = '~',
      textBlock =
          """
          nor070760     | Filter NOR.0707-60
          0707-60       | Filter NOR.0707-60
          x1234         | Part X-1234/Blue
          9783161484100 | ISBN 978-3-16-148410-0
          0601902100    | Drill 0.601.902.100
          m8            | Bolt M8x20
          m8x20         | Bolt M8x20mm
          20mm          | Bolt M8x20mm
          12x20         | Cover 12" x 20"
          27 inch       | Monitor 27"
          27in          | Monitor 27”
          27"           | Monitor 27-inch
          iphone13      | iPhone 13 case
          iphone6s      | iPhone 6S case
          wifi          | Wi-Fi router
          tshirt        | Three T-Shirts
          usa           | Made in U.S.A.
          oreal         | L'Oréal
          boss          | The boss's chair
          7             | Sizes 6,7,8
          5 pc          | Set, 5pcs
          kuechengeraete| Küchengeräte
          kuchengerate  | Küchengeräte
          zubehör       | Garten- & Teich-Zubehör
          カメラ         | 防水デジタルカメラケース
          掃除           | 業務用掃除機
          靴            | 子供用革靴
          tシャツ        | 半袖Tシャツ
          usb           | 充電用USBケーブル
          냉장고         | 소형냉장고2도어
          เสื้อ           | เสื้อผ้าเด็ก
          🔥            | hot🔥deal
          """)
  void queryFindsListing(String query, String listing) {
    assertThat(finds(query, listing)).isTrue();
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      quoteCharacter = '~',
      textBlock =
          """
          55        | 5.5
          5.5       | 55
          55mm      | 5,5 mm
          5         | 5.5
          12        | 1/2
          35mm      | 3-5mm
          v12       | v1.2
          m25x100   | M2.5x100
          m8x20     | M8x40, 20 pieces
          4gb       | Class 4, 32 GB
          800d      | D800 D801
          x1234     | X-12345
          ba        | m3ba7k0
          ma        | ma12340
          men       | women's
          new       | news
          ga        | gas
          bra       | brass
          plan      | planes
          hop       | hopes
          universal | university
          6         | iphone6s7
          パック     | バッグ
          ビル       | ビール
          京都       | 東京の都心
          """)
  void queryMissesListing(String query, String listing) {
    assertThat(finds(query, listing)).isFalse();
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "kettle kettles",
        "box boxes",
        "battery batteries",
        "glass glasses",
        "shoe shoes",
        "knife knives",
        "lens lenses",
        "watch watches",
        "brush brushes",
        "hoodie hoodies",
        "tie ties",
        "toy toys",
        "case cases",
        "bus buses",
        "canvas canvases",
        "tomato tomatoes",
        "photo photos",
        "bookshelf bookshelves",
        "glove gloves",
        "axe axes",
        "cache caches",
        "tv tvs",
        "menu menus",
        "ski skis",
        "mouse mice",
        "foot feet",
        "dress dresses"
      })
  void pluralIsItsSingular(String pair) {
    assertThat(queryWords(analysis, pair)).hasSize(1);
  }

  @ParameterizedTest
  @ValueSource(strings = {"", "   ", "!!!", "- _ . , ' \" * # /", "…・。「」", "™", "\u0301", "\uD83D"})
  void punctuationHasNoWords(String text) {
    assertThat(queryWords(analysis, text)).isEmpty();
    assertThat(indexWords(analysis, text)).isEmpty();
  }

  @Test
  void ordinaryWordsAndOpaqueCodesAddNothing() {
    assertThat(indexWords(analysis, "Red steel kettle m1x9f3k0"))
        .containsExactlyInAnyOrder("red", "steel", "kettle", "m1x9f3k0");
  }

  @Test
  void localeDoesNotMatter() {
    Locale before = Locale.getDefault();
    Locale.setDefault(Locale.forLanguageTag("tr"));
    try {
      assertThat(queryWords(analysis, "WI-FI IRON İPEK"))
          .containsExactly("wi", "fi", "iron", "ipek");
    } finally {
      Locale.setDefault(before);
    }
  }

  @ParameterizedTest
  @Timeout(60)
  @ValueSource(
      strings = {
        "a",
        "7",
        "1,",
        "1.",
        ",000",
        "1x",
        "a-",
        "_",
        "'a",
        "ア",
        "\u0301\u0316",
        "😀",
        "1 x "
      })
  void aMegabyteWithoutABreakIsFoundByItself(String unit) {
    String text = "1" + unit.repeat((1 << 20) / unit.length());
    assertThat(finds(text, text)).isTrue();
  }
}
