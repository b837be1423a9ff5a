package tessera.verify.search;

import static org.assertj.core.api.Assertions.assertThat;

import java.nio.file.Path;
import java.util.stream.Stream;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import tessera.index.schema.Schema;
import tessera.verify.oracle.Json;
import tools.jackson.databind.node.ObjectNode;

/** A guess may show or spare a listing, but never hides or changes one. */
class GuessesTest extends ShopFixture {
  enum Has {
    YES,
    /** Certain for a search, but not as it was typed, so a write spares it. */
    RESPELT,
    /** A guess that a search for a phrase takes. */
    LIKELY,
    GUESS,
    NO
  }

  @Override
  Schema schema() {
    return Schema.listings()
        .with(
            json("'de':{'type':'text','language':'de'},'en':{'type':'text','language':'en'},"
                    + "'tr':{'type':'text','language':'tr'}")
                .toString());
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      quoteCharacter = '`',
      textBlock =
          """
          title | wallpaper     | Wall art, printed on paper | NO
          title | wallpaper     | Wall papers                | RESPELT
          title | wall paper    | Wallpaper                  | RESPELT
          title | barstool      | Bar stool                  | GUESS
          title | barstool red  | Bar stools, red            | GUESS
          title | red bar stool | Red barstools              | GUESS
          title | slip on shoe  | Slipon shoes               | GUESS
          title | barstool      | Stool for the bar          | NO
          title | red bar stool | Barstool, red              | NO
          de    | sofas         | Ecksofa                    | GUESS
          de    | body          | Babybodies                 | GUESS
          de    | kopfhoerer    | Funkkopfhörer              | GUESS
          de    | kopfhörer     | Funkkopfhoerer             | GUESS
          de    | sofa grau     | Ecksofas, grau             | GUESS
          de    | sofas grau    | Ecksofa in Grau            | NO
          title | backpack      | Zip at the back. Pack of 2 | NO
          title | wifi router   | Wi-Fi router               | RESPELT
          title | usb-c         | USB-A cable, up to 80 °C   | NO
          title | usb-c         | USBC cable                 | RESPELT
          title | t-shirt       | Shirt, T-shaped cufflinks  | NO
          title | model-s       | Model X                    | NO
          en    | used          | Easy to use                | NO
          en    | organ         | Desk organizer             | NO
          de    | sand          | Kostenloser Versand        | GUESS
          de    | jacke rot     | Damenlederjacke, rot       | GUESS
          title | 1/2 inch      | Pipe 1 1/2 inch            | LIKELY
          title | 1/2 inch      | 1½ inch                    | LIKELY
          title | 1/2 inch      | 1-½ inch                   | LIKELY
          title | size 10       | Size 10½                   | LIKELY
          title | 1 1/2 inch    | 1½ inch                    | RESPELT
          title | 500 W         | 1\u202f500 W               | LIKELY
          title | 500 W         | 1&nbsp;500 W               | LIKELY
          title | 500 W         | 1'500 W                    | LIKELY
          title | lot de 2      | Lot de 2\u2009000          | LIKELY
          title | 1 500 W       | 1\u00a0500 W               | YES
          title | 1’500 W       | 1’500 W                    | YES
          title | 128 GB        | iPhone 13 128 GB           | YES
          de    | kopfhoerer    | Kopfhörer                  | RESPELT
          title | 5 mm          | 2.5 mm, 5 pack             | NO
          title | 5 mm          | 2,5 mm, 5 pack             | NO
          title | 5 mm bit      | 5mm bits                   | RESPELT
          title | size 5        | size 5.5, 5 pairs          | NO
          title | 2 inch        | 1/2 inch, 2 pack           | NO
          title | 2 inch        | ½ inch, 2 pack             | NO
          title | 10 oz         | 1/10 oz coin               | GUESS
          title | 1/2 inch      | 1-1/2 inch                 | GUESS
          title | iphone 7      | iPhone 7/8 case            | GUESS
          title | iphone 6      | iPhone 6s                  | GUESS
          title | iphone        | iPhone13                   | RESPELT
          title | 4 paper       | A4 paper                   | GUESS
          title | t554          | WW90T554DAW                | GUESS
          title | 9783161484100 | 978-3-16-148410-0          | RESPELT
          title | s24+ case     | S24 case, S24+ film        | NO
          title | s24 case      | S24+ case                  | GUESS
          title | c             | C++ primer                 | GUESS
          title | 6' cable      | 6" cable                   | NO
          title | 6" cable      | 6” cable                   | YES
          title | 27 monitor    | 27" monitor                | RESPELT
          title | "Apollo 13"   | Apollo 13 poster           | YES
          title | ソニー           | ソニーWH-1000XM5              | YES
          title | iPhone 15     | 手帳型カバーiPhone 15用           | YES
          title | ข้าว           | เสื้อสีขาว กระเป๋าด้านข้าง         | NO
          title | ข้าว           | ข้าวหอมมะลิ                  | YES
          title | olive vierge  | Huile d'olive vierge       | RESPELT
          title | loreal paris  | L’Oréal Paris              | RESPELT
          title | adore         | J'adore                    | RESPELT
          title | vitamine d    | Vitamine d'origine         | GUESS
          title | men shoe      | Men's shoes                | RESPELT
          title | i 🍕 you       | I 🍺 you 🍕                  | NO
          title | -2.50         | Lens -2.50                 | YES
          title | -2.50         | Lens (−2,50)               | RESPELT
          title | –2.50         | SPH:－２.５０                  | YES
          title | -2.50         | +1.00/-2.50                | RESPELT
          title | -2.50         | 度数-2.50                    | YES
          title | -2.50         | Lens +2.50                 | GUESS
          title | −2.50         | Lens ＋2.50                 | GUESS
          title | -2.50         | Lens ±2.50                 | GUESS
          title | -2.50         | Lens +/-2.50               | GUESS
          title | -2.50         | Lens 2.50                  | GUESS
          title | -2.50         | Lens ➕2.50                 | GUESS
          title | -2.50         | Lens - 2.50                | LIKELY
          title | -20           | Ages 10-20                 | LIKELY
          title | -20           | 10°-20°                    | LIKELY
          title | -10°C         | Bag +10°C                  | GUESS
          title | -10°C         | From -10°C to +10°C        | YES
          title | -5            | -10...-5                   | RESPELT
          title | -.50          | Lens +.50                  | GUESS
          title | -1/2          | Offset +1/2                | GUESS
          title | -$5           | Voucher +$5                | GUESS
          title | +2.50         | Lens -2.50                 | GUESS
          title | +2.50         | Cable 2.50 m               | LIKELY
          title | ±2.50         | Lens +/-2.50               | RESPELT
          title | 2.50          | Lens +2.50                 | RESPELT
          title | 2.50          | Lens -2.50                 | LIKELY
          title | 2.50          | Lens ➖2.50                 | LIKELY
          title | 2.50          | Lens ˗2.50                 | LIKELY
          title | 2.50          | Lens ⁻2.50                 | LIKELY
          title | 2.50          | Lens <sup>-</sup>2.50      | LIKELY
          title | ⁻2.50         | Lens ⁺2.50                 | GUESS
          title | ﹣2.50         | Lens ﹢2.50                 | GUESS
          title | -2.50         | Lens &minus;2.50           | YES
          title | -2.50         | Lens <b>-</b>2.50          | YES
          title | 2 pack        | Socks - 2 pack             | YES
          title | 2 pack        | Socks--2 pack              | LIKELY
          title | 2.50          | SPH-2.50                   | LIKELY
          title | 2.50          | Lens (R)-2.50              | LIKELY
          title | 2.50          | Lens_-2.50                 | LIKELY
          title | 2.50          | Lens 〜-2.50                | LIKELY
          title | 2             | SPH-2                      | LIKELY
          title | 5             | From 10〜-5                 | LIKELY
          title | sph 2.50      | SPH-2.50                   | LIKELY
          title | sph-2.50      | SPH 2.50                   | LIKELY
          title | sph-2.50      | SPH-2.50                   | YES
          title | bis 10°C      | Schlafsack bis-10°C        | LIKELY
          title | x-1234        | X 1234                     | RESPELT
          title | 2.5 m         | Pole 1.5-2.5 m             | RESPELT
          title | -2.50         | Lens -02.50                | GUESS
          title | -02.50        | Lens -2.50                 | GUESS
          title | -2.50         | Lens -02.75                | NO
          title | table         | Shirt &lt;table&gt;        | LIKELY
          title | table         | Shirt <table border=0>     | LIKELY
          title | table         | Oak table &lt;table&gt;    | YES
          title | xl            | Shirt &lt;XL&gt;           | RESPELT
          title | s             | Shirt <S>                  | RESPELT
          title | xl            | Shirt <XL> Tom &amp; Jerry | GUESS
          title | xl            | <p>Shirt <XL></p>          | GUESS
          title | xl            | Shirt <M> Tom &amp; Jerry  | NO
          title | lens -2.50    | Lens +2.50                 | GUESS
          title | sph-2.50      | SPH+2.50                   | GUESS
          title | sph-2.50      | SPH -2.50                  | RESPELT
          title | - 2.50        | Lens + 2.50                | GUESS
          title | 3+1           | Set 3-1                    | GUESS
          title | 10-20         | Ages 10 – 20               | RESPELT
          title | x 1234        | X-1234                     | RESPELT
          title | 2.50          | Lens •-2.50                | LIKELY
          title | 2.50          | Lens **-2.50**             | LIKELY
          title | -2.50         | レンズ『-2.50』                 | YES
          title | 20            | 10%-20%                    | RESPELT
          title | 1/2           | Offset -½                  | LIKELY
          title | -½            | Offset -1/2                | RESPELT
          title | >5kg          | Collar, dogs <5kg          | GUESS
          title | ≤ 10 kg       | Collar, dogs ≥ 10 kg       | GUESS
          title | <5kg          | Collar, dogs &lt; 5 kg     | RESPELT
          title | >5kg          | Food 5kg                   | LIKELY
          title | 3 years       | Toys > 3 years             | YES
          title | $50           | Gift card €50              | GUESS
          title | $50           | Envelopes, 50 pack         | LIKELY
          title | €50           | Gutschein 50 €             | RESPELT
          title | 50€           | Gift card € 50             | RESPELT
          title | 50            | Gift card $50              | RESPELT
          title | 5%            | Bend 5°                    | GUESS
          title | 70%           | Cocoa 70 g                 | LIKELY
          title | 70% cocoa     | 70 % cocoa                 | RESPELT
          title | AB-           | Patch, blood type AB+      | LIKELY
          title | Rh+ patch     | Rh- patch                  | NO
          title | type AB-      | Patch (type AB-)           | YES
          title | A-            | Grade A                    | LIKELY
          title | 2.50-         | Lens 2.50+                 | LIKELY
          title | Tee- und Kaffee | Tee und Kaffee             | RESPELT
          title | 1/2"          | Valve G1 1/2"              | LIKELY
          title | 1/2"          | Valve Rp1 1/2"             | LIKELY
          title | 1/2           | Vanne 1"1/2                | LIKELY
          title | 1"            | Vanne 1"1/2                | LIKELY
          title | 1/2"          | Valve 1 - 1/2"             | LIKELY
          title | 1/2"          | Valve 1 & 1/2"             | LIKELY
          title | 1/2"          | Valve - 1/2"               | YES
          title | 1-½ inch      | 1 1/2 inch                 | RESPELT
          """)
  void aPhraseNeedsTheWordsThemselves(String field, String phrase, String text, Has has) {
    ObjectNode filter = filter(field, "phrase", phrase);
    ObjectNode listing = json("'id':'a'").put(field, text);
    assertWrites(filter, listing, has);
    boolean hides = has == Has.YES || has == Has.RESPELT;
    boolean shows = hides || has == Has.LIKELY;
    assertSearches(filter, shows, hides);
    if (!phrase.contains("\"")) {
      assertThat(isFoundBy('"' + phrase + '"')).isEqualTo(shows);
      assertThat(isFoundBy("-\"" + phrase + '"')).isEqualTo(!hides);
    }
    if (phrase.matches("\\p{L}\\S*")) {
      assertThat(isFoundBy("-" + phrase)).isEqualTo(!hides);
    }
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      quoteCharacter = '`',
      textBlock =
          """
          title | for parts     | All original parts         | NO
          title | for parts     | Parts for bikes            | YES
          de    | mit Deckel    | Topf ohne Deckel           | NO
          title | wallpaper     | Wall art, printed on paper | GUESS
          title | red wallpaper | Wall paper, red            | RESPELT
          title | fryer, air    | Air fryers                 | YES
          title | red air fryer | Airfryer, red              | RESPELT
          title | cable usb-c   | USB-A cable, up to 80 °C   | GUESS
          title | cable usb-c   | USB C cable                | RESPELT
          title | model-s       | Model X                    | GUESS
          title | t554          | WW90T554DAW                | GUESS
          title | 4             | A4 paper                   | GUESS
          title | 2,50 m rope   | Rope, 2.5 metres           | RESPELT
          title | 30x40cm       | 30 cm * 40 cm              | RESPELT
          title | 55-inch tv    | TV, 55in                   | RESPELT
          title | 6' cable      | Cable, 6 ft                | RESPELT
          title | 6' cable      | 6" cable                   | GUESS
          title | case s24+     | S24 Plus case              | RESPELT
          title | 東京都           | 東京と京都                      | GUESS
          title | ケース カメラ       | 防水カメラケース                   | YES
          en    | used          | Easy to use                | RESPELT
          de    | sand          | Kostenloser Versand        | GUESS
          de    | jacke         | Damenlederjacke            | GUESS
          de    | Handtücher    | Handtuch                   | RESPELT
          de    | LED-Lampen    | LED-Lampe                  | RESPELT
          de    | Hemd Größe M  | H&M Hemd Größe XL          | GUESS
          de    | Klasse A      | Klasse A+++                | GUESS
          en    | C             | C++ primer                 | GUESS
          tr    | L'Oréal       | Beden L                    | GUESS
          title | valve 1/2 inch | 1½ inch valve             | GUESS
          title | valve 1/2 inch | 2-1/2" valve              | GUESS
          title | valve 1/2"    | 2 1/2" valve               | GUESS
          title | valve 1/2"    | ½ inch valve               | RESPELT
          title | valve 1/2 in  | 1/2" valve                 | RESPELT
          title | 1 inch        | 1" pipe, 2-1/2" long       | RESPELT
          title | 30x40         | 30*40 1/2                  | GUESS
          title | 2x3m          | 2m x 3m                    | RESPELT
          title | 500 watt      | 1\u00a0500 W               | GUESS
          title | 1500 watt     | 1\u00a0500 W               | RESPELT
          title | 1.5           | Kettle 1.500 W             | GUESS
          title | 1.5           | Kettle ca.1.500 W          | GUESS
          title | 1.5           | Kettle <b>1</b>.500 W      | GUESS
          title | 1.5           | Kettle １．５００ W             | GUESS
          title | 1.5           | Kettle 1.500,2.500 W       | GUESS
          title | 1.5 l         | 1.5 l kettle, 1.500 W      | YES
          title | 1500          | Kettle 1.500W              | RESPELT
          title | 1,25 kg       | Flour 1.250kg              | GUESS
          title | 1.500         | Kettle 1.5 l               | GUESS
          title | 1500 watt     | Kettle 1.500 W             | RESPELT
          title | 1.500 watt    | Kettle 1.500 W             | RESPELT
          title | 0.5 kg        | Flour 0.500 kg             | RESPELT
          title | A &amp; B pan | A &amp; B pan              | YES
          title | Men&#39;s hat | Men's hat                  | YES
          title | <b>red</b> pan | Pan, red                  | YES
          title | &amp;lt; pan  | &amp;lt; pan               | YES
          title | -2.50 lens    | Lens -2.50                 | YES
          title | -2.50 lens    | Lens +2.50                 | GUESS
          title | lens -2.50    | +2.50 lens                 | GUESS
          title | lens -2.50    | 2.50 lens                  | GUESS
          title | lens ˗2.50    | +2.50 lens                 | GUESS
          title | lens ➖2.50    | +2.50 lens ➖               | GUESS
          title | lens 2.50     | -2.50 lens                 | GUESS
          title | lens -2.5     | -2.50 lens                 | RESPELT
          title | lens -2.50    | -2,5 lens                  | RESPELT
          title | lens -2.5     | +2.50 lens                 | GUESS
          title | lens 2.5      | -2.50 lens                 | GUESS
          title | lens 2.5      | +2.50 lens                 | RESPELT
          title | -1.00 +2.50   | +1.00 -2.50                | GUESS
          title | -1.00 +2.50   | +2.50 -1.00                | YES
          title | -5 volt       | Regulator -5V              | RESPELT
          title | -5 volt       | Regulator +5V              | GUESS
          title | -5 volt       | Regulator +5V, -5 °C       | GUESS
          title | -5"           | Offset +5 inch             | GUESS
          title | -12500        | Balance +12 500            | GUESS
          title | sph-2.50      | SPH+2.50                   | GUESS
          title | socks - 2 pk  | 2 pack of socks            | RESPELT
          title | 2.50          | SPH-2.50                   | GUESS
          title | lens 2.5      | Lens_-2.50                 | GUESS
          title | 2.50 sph      | SPH-2.50                   | GUESS
          title | sph 2.50      | SPH-2.50                   | GUESS
          title | lens sph-2.50 | SPH-2.50 lens              | YES
          title | part x-1234   | X1234 part                 | RESPELT
          title | table shirt   | Shirt &lt;table&gt;        | GUESS
          title | shirt         | Shirt &lt;table&gt;        | YES
          title | >5kg collar   | Collar, dogs <5kg          | GUESS
          title | >5 kilograms  | Collar, dogs <5kg          | GUESS
          title | >5kg collar   | Collar, dogs > 5 kg        | RESPELT
          title | $50 card      | Card €50                   | GUESS
          title | $2.5 card     | Card €2.50                 | GUESS
          title | $2.5 card     | Card $2.50                 | RESPELT
          title | 1000 € card   | Card €1,000                | RESPELT
          title | 70% bar       | Bar 70 g                   | GUESS
          title | 70% bar       | Bar, 70 % cocoa            | RESPELT
          title | AB- patch     | Patch AB+                  | GUESS
          title | AB- patch     | Patch AB-                  | YES
          title | 1/2 offset    | Offset -½                  | GUESS
          title | 1/2" valve    | Valve G1 1/2"              | GUESS
          title | 1 inch vanne  | Vanne 1"1/2                | GUESS
          """)
  void wordsTakeAGuessOnlyToShowOrSpare(String field, String words, String text, Has has) {
    ObjectNode filter = filter(field, "words", words);
    assertWrites(filter, json("'id':'a'").put(field, text), has);
    assertSearches(filter, has != Has.NO, has == Has.YES || has == Has.RESPELT);
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      textBlock =
          """
          title | barstool      | Bar stool         | GUESS
          title | barstools     | Stool for the bar | GUESS
          title | red bar stool | Barstools, red    | GUESS
          title | slip on       | Slipon shoes      | GUESS
          title | ps5controller | Controller, PS5   | GUESS
          title | 革財布           | 革の財布              | GUESS
          en    | popup         | Pop up tent       | GUESS
          de    | Gartenstühle  | Garten Stuhl      | GUESS
          title | lens -2.50    | -02.50 lens       | GUESS
          title | xl shirt      | Shirt <XL> &amp;  | GUESS
          title | s shirt       | Shirt <S> &amp;   | GUESS
          title | barstool      | Bar table         | NO
          title | red bar stool | Barstool, blue    | NO
          """)
  void aJoinedOrSplitWordOnlySpares(String field, String words, String text, Has has) {
    ObjectNode filter = filter(field, "words", words);
    assertWrites(filter, json("'id':'a'").put(field, text), has);
    assertSearches(filter, false, false);
  }

  @ParameterizedTest
  @CsvSource({"1", "2", "3"})
  void listingsOfAnEarlierAnalysisNeedNoReindex(int version, @TempDir Path directory) {
    Schema schema = Schema.listings().changedBy("{\"analysis\":" + version + "}");
    catalogue.close();
    catalogue = new Catalogue(directory, schema, schema, Long.MAX_VALUE);
    assertOfTitle("phrase", "5 mm", "2.5 mm, 5 pack", Has.NO);
    assertOfTitle("phrase", "2 inch", "1/2 inch, 2 pack", Has.NO);
    assertOfTitle("phrase", "wallpaper", "Wall art on paper", Has.NO);
    assertOfTitle("phrase", "ข้าว", "เสื้อสีขาว", Has.NO);
    assertOfTitle("words", "ข้าว", "เสื้อสีขาว", version < 3 ? Has.GUESS : Has.NO);
    assertOfTitle("words", "มะลิ ข้าว", "ข้าวหอมมะลิ", Has.YES);
    assertOfTitle("phrase", "ソニー", "ソニーWH-1000XM5", Has.YES);
    assertOfTitle("phrase", "olive vierge", "Huile d'olive vierge", Has.RESPELT);
    assertOfTitle("words", "for parts", "All original parts", Has.NO);
  }

  private void assertOfTitle(String operator, String wanted, String title, Has has) {
    assertWrites(filter("title", operator, wanted), json("'id':'a'").put("title", title), has);
  }

  private void assertSearches(ObjectNode filter, boolean shows, boolean hides) {
    assertThat(finds("filter", filter)).as("filter").isEqualTo(shows);
    assertThat(finds("exclude", not(filter))).as("exclude of $not").isEqualTo(shows);
    assertThat(finds("exclude", filter)).as("exclude").isEqualTo(!hides);
    assertThat(finds("scope", not(filter))).as("$not").isEqualTo(!hides);
  }

  /** Leaves the listing in the catalogue. */
  private void assertWrites(ObjectNode filter, ObjectNode listing, Has has) {
    ObjectNode put = Json.object().set("put", listing);
    assertSelects(filter, put, has == Has.YES);
    assertSelects(not(filter), put, has == Has.NO);
    assertSelects(not(not(filter)), put, has == Has.YES);
    catalogue.apply(Stream.of(put));
  }

  private void assertSelects(ObjectNode filter, ObjectNode put, boolean selects) {
    ObjectNode byFilter = Json.object().set("delete_where", filter);
    catalogue.apply(Stream.of(put, byFilter));
    assertThat(isGone()).as("in one batch: %s", byFilter).isEqualTo(selects);
    for (ObjectNode line :
        Stream.of(byFilter, json("'delete':{'id':'a'}").set("if", filter)).toList()) {
      catalogue.apply(Stream.of(put));
      catalogue.apply(Stream.of(line));
      assertThat(isGone()).as("%s", line).isEqualTo(selects);
    }
  }

  private boolean isGone() {
    return Json.parse(new Reader().search(catalogue.snapshot(), json(""), null).json())
        .path("hits")
        .isEmpty();
  }

  private boolean finds(String member, ObjectNode filter) {
    return !answer(json("'explain':['a']").set(member, filter)).path("hits").isEmpty();
  }

  private boolean isFoundBy(String q) {
    return !answer(json("'preset':'shopper'").put("q", q)).path("hits").isEmpty();
  }

  private static ObjectNode filter(String field, String operator, String text) {
    return Json.object().set(field, Json.object().put(operator, text));
  }

  private static ObjectNode not(ObjectNode filter) {
    return Json.object().set("$not", filter);
  }
}
