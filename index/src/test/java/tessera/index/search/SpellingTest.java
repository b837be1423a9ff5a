package tessera.index.search;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.apache.lucene.util.BytesRefBuilder;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.aggregator.ArgumentsAccessor;
import org.junit.jupiter.params.provider.CsvFileSource;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;
import tessera.index.Json;
import tessera.index.schema.Schema;
import tessera.index.search.request.SearchRequest;
import tessera.index.segment.IndexView;
import tessera.index.text.Synonyms;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.node.ObjectNode;

/** What the analyses find, by example. */
class SpellingTest {
  private static final JsonNode SYNONYMS =
      Json.MAPPER.readTree(
          """
          [{"words": ["sofa", "couch"]}, {"words": ["tv stand", "media unit"]},
           {"words": ["hi-fi", "stereo"]}, {"words": ["jumper", "sweater"]},
           {"words": ["carpet", "rug"]}, {"words": ["sports car", "roadster"]},
           {"words": ["slip on", "loafer"]}, {"words": ["all in one", "combo"]},
           {"words": ["hoodie", "pullover"]}, {"words": ["airfryer", "oven"]},
           {"words": ["ps5", "console"]}, {"words": ["t-shirt", "tee"]}]
          """);

  @ParameterizedTest
  @CsvFileSource(resources = "spellings.txt", delimiter = '|', quoteCharacter = '`')
  void findsWhatAShopperMeans(ArgumentsAccessor row) {
    check(2, row);
    check(3, row);
    check(5, row);
    check(6, row);
    check(7, row);
  }

  @ParameterizedTest
  @CsvFileSource(resources = "spellings-3.txt", delimiter = '|', quoteCharacter = '`')
  void findsMoreOfItByTheWordsThatAnalysis3Stores(ArgumentsAccessor row) {
    check(3, row);
    check(5, row);
    check(6, row);
    check(7, row);
  }

  @ParameterizedTest
  @CsvFileSource(resources = "spellings-6.txt", delimiter = '|', quoteCharacter = '`')
  void andMoreByThoseOfAnalysis6(ArgumentsAccessor row) {
    check(6, row);
    check(7, row);
  }

  /** The words are a model's. Each finds the other, unless a ! parts them. */
  @ParameterizedTest
  @CsvFileSource(resources = "pairs-7.txt", delimiter = '|', quoteCharacter = '`')
  void andPairsByThoseOfAnalysis7(String language, String pairs) {
    Schema schema = schema(7, language.equals("none") ? null : language);
    for (String pair : pairs.split(" ", -1)) {
      List<String> both = List.of(pair.split("[/!]", -1));
      for (String word : both) {
        assertThat(search(schema, both, word, "")).as(pair).hasSize(pair.contains("!") ? 1 : 2);
      }
    }
  }

  @Test
  void analysis6KeepsItsStoredWordsAndFindsACodeThatIsTypedWithPoints() {
    assertThat(search(schema(6, "pl"), List.of("zapach"), "zapachy", "")).isEmpty();
    assertThat(search(schema(6, null), List.of("1234.5678"), "12345678", "")).isEmpty();
    assertThat(search(schema(6, null), List.of("80360704"), "803.607.04", "")).hasSize(1);
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "Klapp stuhl",
        "Stopp uhr",
        "Rutsch matte",
        "Kubb spiel",
        "Stretch hose",
        "Design lampe",
        "Kiosk regal",
        "Clown kostüm",
        "Light box",
        "Signal splitter",
        "Unkraut vlies",
        "Garten whirlpool",
        "Kinder xylophon",
        "Segel yacht",
        "Herren chronograph",
        "Quietsch ente",
        "Markt ecke",
        "Massage tisch",
        "Laptop tisch",
        "Tennis tisch",
        "Dirndl bluse",
        "Kastl griff",
        "Plössl fassung",
        "DSLR tasche",
        "RDKS ventil",
        "GNSS modul",
        "Café tisch",
        "Elektro crêpepfanne",
        "Holz urnen"
      })
  void analysis5CutsWhereverASyllableMayEnd(String parts) {
    List<String> shop = List.of(parts.replace(" ", ""));
    String last = parts.split(" ", -1)[1];
    assertThat(search(schema(5, "de"), shop, last, "")).isEqualTo(shop);
    assertThat(search(schema(5, "de"), shop, parts.split(" ", -1)[0], "")).isEqualTo(shop);
    assertThat(search(schema(4, "de"), shop, last, "")).as("as it was stored").isEmpty();
  }

  @Test
  void anAdjectiveHasNoTisch() {
    String adjectives =
        """
        praktisch elastisch fantastisch realistisch akustisch automatisch quadratisch demokratisch \
        magnetisch synthetisch ästhetisch energetisch kosmetisch hermetisch athletisch optisch \
        elliptisch kritisch romantisch gigantisch authentisch exotisch probiotisch kinetisch \
        faseroptisch impressionistisch\
        """;
    assertThat(search(schema(5, "de"), List.of(adjectives.split(" ", -1)), "tisch", "")).isEmpty();
  }

  private static void check(int analysis, ArgumentsAccessor row) {
    Schema schema = schema(analysis, row.size() > 4 ? row.getString(4) : null);
    String members = row.size() > 3 && row.getString(3) != null ? row.getString(3) : "";

    List<String> found = search(schema, List.of(row.getString(0)), row.getString(1), members);

    assertThat(found)
        .as("%s under analysis %d", row.toList(), analysis)
        .hasSize(row.getString(2).equals("+") ? 1 : 0);
  }

  @Test
  void plentyOfExactMatchesRuleOutTyposWhateverTheSortAndTheFilter() {
    String sorted = "\"typos\": true, \"sort\": \"stock:desc\"";
    String narrow = "\"typos\": true, \"filter\": {\"stock\": {\"gte\": 9}}";

    assertThat(search(schema(2, null), tablets(10), "tablet", sorted)).containsOnly("Tablet");
    assertThat(search(schema(2, null), tablets(10), "tablet", narrow)).containsOnly("Tablet");
    assertThat(search(schema(2, null), tablets(9), "tablet", sorted)).startsWith("Table");
    assertThat(search(schema(1, null), tablets(10), "tablet", sorted)).startsWith("Table");
  }

  @Test
  void aWordThatAListingHasComesBeforeWhatItMayBeTakenFor() {
    List<String> shop =
        List.of("Pet seat for the car", "Carpet", "Lamp", "Lamb", "Heating", "Heated");

    assertThat(search(schema(2, null), shop, "carpet", ""))
        .containsExactly("Carpet", "Pet seat for the car");
    assertThat(search(schema(2, null), shop, "car pet", ""))
        .containsExactly("Pet seat for the car", "Carpet");
    assertThat(search(schema(2, null), shop, "lamp", "\"typos\": true")).containsExactly("Lamp");
    assertThat(search(schema(2, null), shop, "heated", "")).containsExactly("Heated", "Heating");
  }

  @Test
  void aCommonCompoundFindsBothItsSpellings() {
    List<String> shop = List.of("Airfryer", "Air Fryer");

    assertThat(search(schema(2, null), shop, "airfryer", "")).hasSize(2);
    assertThat(search(schema(2, null), shop, "air fryers", "")).hasSize(2);
    assertThat(search(schema(1, null), shop, "airfryer", "")).hasSize(1);
  }

  @Test
  void stopWordsDoNotCountAmongMostOfTheWords() {
    List<String> shop = List.of("Rack for the roof", "Bike rack");

    assertThat(search(schema(2, null), shop, "rack for the bike", "\"match\": \"most\""))
        .startsWith("Bike rack");
  }

  @Test
  void aWholeCodeOrWordComesBeforeItsPartsOrCompletions() {
    List<String> filters = List.of("Filter HF-20, 35 mm", "Filter HF-35", "Filter HF35");
    List<String> mats = List.of("Mattress", "Yoga mats");

    assertThat(search(schema(2, null), filters, "hf-35 filter", ""))
        .containsExactly("Filter HF-35", "Filter HF35", "Filter HF-20, 35 mm");
    assertThat(search(schema(2, null), mats, "mat", "\"prefix\": true")).startsWith("Yoga mats");
    assertThat(search(schema(1, null), mats, "mat", "\"prefix\": true")).startsWith("Mattress");
  }

  /** The first title has the words too, and wins a tie. The second wins one with the third. */
  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      textBlock =
          """
          dress 10-12 | Dress hangers, 10 pack, 12 inch | Dress size 10/12 | Dress 10-12 |
          hf-35 1-2 | HF 1 35 2 | HF-35 1-2 | HF35 1-2 |
          10-12cm | Rod 10 of 12cm | Rod 10-12 cm | Rod 10-12cm |
          5/8-11 | Nut 5/8, 11 pack | Nut 5/8-11 | Bolt 5/8-11 |
          tn-450 a-b-c-d-e-f-g-h-i | TN 9 450 a-b-c-d-e-f-g-h-i | TN450 a-b-c-d-e-f-g-h-i | TN-450 a-b-c-d-e-f-g-h-i |
          sku-88121 | SKU 7, 88121 | Toner | Refill for SKU-88121 |
          t-shirt | T Rex shirt | Tee | T-shirt |
          couch | Couchette | Sofa | Couch |
          hood | Pullover | Hood | Hoods |
          airfryer | Airfryerliner | Air fryer | Airfryer |
          chevaux | Chevauxlegers | Cheval | Chevaux | fr
          """)
  void whateverCountsAsAWholeCodeOrWordComesFirst(
      String q, String part, String other, String same, @Nullable String language) {
    assertThat(search(schema(3, language), List.of(part, other, same), q, "\"prefix\": true"))
        .containsExactly(other, same, part);
  }

  @ParameterizedTest
  @ValueSource(strings = {"ＡＢ１２３", "١٢٣٤٥", "-----", "1,250,5"})
  void anIdFindsItsListingWhateverItHolds(String id) {
    Schema schema = Schema.listings();
    String listing = "{\"id\": \"%s\", \"title\": \"Plain\"}".formatted(id);

    for (String members : List.of("", "\"prefix\": true, \"typos\": true")) {
      assertThat(search(schema, Stream.of(listing), id, members)).containsExactly("Plain");
      assertThat(search(schema, Stream.of(listing), "_____", members)).isEmpty();
    }
  }

  private static List<String> tablets(int count) {
    return Stream.concat(Stream.generate(() -> "Tablet").limit(count), Stream.of("Table")).toList();
  }

  private static Schema schema(int analysis, @Nullable String language) {
    ObjectNode file = (ObjectNode) Json.MAPPER.readTree(Schema.listings().toJson());
    if (language != null) {
      file.withObject("/fields/title").put("language", language);
    }
    return Schema.parse(file.put("analysis", analysis).toString());
  }

  /** The titles that are found. A listing's stock is its place among them all. */
  private static List<String> search(Schema schema, List<String> titles, String q, String members) {
    Stream<String> listings =
        IntStream.range(0, titles.size())
            .mapToObj(
                i ->
                    Json.MAPPER
                        .createObjectNode()
                        .put("id", "SKU-" + (88_120 + i))
                        .put("title", titles.get(i))
                        .put("stock", i)
                        .toString());
    return search(schema, listings, q, members);
  }

  private static List<String> search(
      Schema schema, Stream<String> listings, String q, String members) {
    IndexView view =
        new IndexView(
            schema,
            SearcherTest.view(schema, listings).segments(),
            Synonyms.of(SYNONYMS.toString(), schema.analysis()));
    JsonNode body = ((ObjectNode) Json.read(("{" + members + "}").getBytes(UTF_8))).put("q", q);
    BytesRefBuilder json = new BytesRefBuilder();
    new Searcher().search(view, SearchRequest.parse(body, schema), null, () -> {}, json);
    return Json.MAPPER
        .readTree("{" + json.get().utf8ToString() + "}")
        .path("hits")
        .findValuesAsString("title");
  }
}
