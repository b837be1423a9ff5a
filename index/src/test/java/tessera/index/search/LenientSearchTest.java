package tessera.index.search;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.stream.Collectors.joining;
import static org.assertj.core.api.Assertions.assertThat;
import static tessera.index.Refusal.Code.INVALID_REQUEST;
import static tessera.index.Refusal.Code.TOO_LARGE;
import static tessera.index.search.RequestsTest.assertRefused;
import static tessera.index.search.RequestsTest.search;

import java.util.List;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.apache.lucene.util.BytesRefBuilder;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import tessera.index.Json;
import tessera.index.schema.Schema;
import tessera.index.search.request.SearchRequest;
import tessera.index.segment.IndexView;
import tessera.index.text.Synonyms;
import tools.jackson.databind.JsonNode;

/** Prefixes, typos, most words, synonyms and sidebars, by example. Each id is its title. */
class LenientSearchTest {
  private static final String TITLES =
      """
          AA batteries, Batten, Wine glasses, Glassware, Knives, Women's hoodie, Mouse, Microphone,
          Cats, Catalog, Settle, Kettle, Red kettle, Refrigerator, iPhone 13, iPhone5, Children,
          Sofa, Couch, TV stand, Media unit, Television, Чайник, 東京タワー\
          """;
  private static final String SYNONYMS =
      """
          [{"words": ["sofa", "couch"]}, {"words": ["tv stand", "media unit"]},
           {"from": "apple phone", "to": "iphone"}, {"from": "tv", "to": ["television"]},
           {"from": "settee", "to": "sofa"}]\
          """;
  private static final IndexView SHOP = shop(TITLES, SYNONYMS);

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      quoteCharacter = '"',
      textBlock =
          """
          batte | AA batteries, Batten
          batteri | AA batteries
          batterie | AA batteries
          glasse | Wine glasses
          glass | Wine glasses, Glassware
          kniv | Knives
          wome | Women's hoodie
          women's hoodi | Women's hoodie
          childr | Children
          mic | Microphone
          cats | Cats
          cat | Cats, Catalog
          "cat " | Cats
          re ket | ""
          red k | Red kettle
          iphone 1 | iPhone 13
          ЧАЙ | Чайник
          東京 | 東京タワー
          """)
  void theLastWordMayBeUnfinished(String q, String titles) {
    assertThat(hits(q, "'prefix':true")).isEqualTo(titles);
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      textBlock =
          """
          settle | Settle, Kettle, Red kettle, Sofa
          ketle | Kettle, Red kettle
          ekttle | Kettle, Red kettle
          ketlte red | Red kettle
          ketel | ''
          rad kettle | ''
          sofs | Couch, Sofa
          batteriez | AA batteries
          glasess | Wine glasses
          knivse | Knives
          wommen | Women's hoodie
          childern | Children
          refirgerater | Refrigerator
          rafirgerater | ''
          iphone6 | ''
          iphonne | iPhone 13, iPhone5
          чайнек | Чайник
          """)
  void longerWordsMayHaveTyposAndExactMatchesComeFirst(String q, String titles) {
    assertThat(hits(q, "'typos':true")).isEqualTo(titles);
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      textBlock =
          """
          sofas | Couch, Sofa
          couch | Couch, Sofa
          settee | Sofa
          tv | TV stand, Television
          television | Television
          tv stands | Media unit, TV stand
          stand tv | TV stand
          apple phone 13 | iPhone 13
          """)
  void synonymsWidenWordsAndPhrases(String q, String titles) {
    assertThat(hits(q, "'limit':20")).isEqualTo(titles);
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      textBlock =
          """
          glass | prefix | Glassware, Wine glasses
          cat | prefix | Catalog, Cats
          sofs | typos | ''
          iphonne | typos | iPhone 13
          """)
  void theOldestAnalysisAnswersAsItsReleaseDid(String q, String member, String titles) {
    Schema oldest =
        Schema.parse(Schema.listings().toJson().replace("\"analysis\":7", "\"analysis\":1"));

    assertThat(hits(shop(oldest, TITLES, SYNONYMS), q, "'%s':true".formatted(member)))
        .isEqualTo(titles);
  }

  @Test
  void aSearchMayGoWithoutSynonyms() {
    assertThat(hits("sofa", "'synonyms':false")).isEqualTo("Sofa");
  }

  @Test
  void mostFallsBackByWordsHeldAndThenByTheirLength() {
    assertThat(hits("red kettle refrigerator sale", "'match':'most'"))
        .isEqualTo("Red kettle, Refrigerator, Kettle");
    assertThat(answer(SHOP, "'q':'red kettle','match':'most'").path("fallback").asBoolean())
        .isTrue();
  }

  @Test
  void mostChangesNothingWhenTenListingsHaveEveryWord() {
    String mugs = IntStream.range(0, 10).mapToObj(n -> "red mug " + n).collect(joining(","));
    JsonNode answer = answer(shop(mugs + ",red,mug", "[]"), "'q':'red mug','match':'most'");

    assertThat(answer.path("hits")).hasSize(10);
    assertThat(answer.path("fallback").booleanValue()).isFalse();
  }

  @Test
  void aFacetMayCountRangesAndIgnoreItsOwnFilter() {
    IndexView view =
        SearcherTest.view(
            Stream.of(
                    "{'id':1,'brand':'A','price':5}",
                    "{'id':2,'brand':'A','price':10}",
                    "{'id':3,'brand':'B','price':20}",
                    "{'id':4,'brand':'A'}")
                .map(LenientSearchTest::quoted));
    JsonNode answer =
        answer(
            view,
            "'filter':{'brand':'A','price':{'gte':10}},'facets':[{'field':'brand','ignore_own_filter':true},"
                + "{'field':'price','ignore_own_filter':true,'ranges':[{'lt':10},{'gte':10},{'gt':99}]}]");

    assertThat(answer.path("facets").toString())
        .isEqualTo(
            quoted(
                "{'brand':[{'value':'A','count':1},{'value':'B','count':1}],'price':[{'value':{'lt':10},'count':1},"
                    + "{'value':{'gte':10},'count':1},{'value':{'gt':99},'count':0}]}"));
    assertThat(answer.at("/facet_totals/price/value").intValue()).isEqualTo(3);
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      textBlock =
          """
          {"prefix": "yes"} | prefix: must be true or false
          {"match": "any"} | match: must be "all" or "most"
          {"facets": [{}]} | facets: an object must name a field
          {"facets": [{"field": "price"}]} | facets: field "price": is not a keyword field, so it needs
          {"facets": [{"field": "brand", "ranges": [{}]}]} | facets: ranges: field "brand": is not a number
          {"facets": [{"field": "price", "ranges": []}]} | facets: ranges: must be a list
          {"facets": [{"field": "price", "ranges": [null]}]} | facets: ranges: field "price": must be a number
          {"facets": [{"field": "price", "ranges": [{"to": 1}]}]} | facets: ranges: field "price": unknown
          {"facets": ["brand", {"field": "brand", "ignore_own_filter": true}]} | facets: field "brand": is asked
          """)
  void refusesABadSearch(String body, String detail) {
    assertRefused(() -> search(body), INVALID_REQUEST, detail);
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      textBlock =
          """
          {} | must be a list of rules
          ["sofa"] | rule 1: must have words, or from and to
          [{"words": ["a", "b"]}, {"from": "a"}] | rule 2: must have words, or from and to
          [{"words": ["sofa"]}] | rule 1: words: must hold at least two
          [{"words": ["sofa", 1]}] | rule 1: words: must be a string or a list
          [{"from": "?!", "to": "a"}] | rule 1: from: "?!" must hold from 1 to 8 words
          [{"from": "a", "to": []}] | rule 1: to: must not be empty
          """)
  void refusesBadSynonyms(String rules, String detail) {
    assertRefused(() -> Synonyms.check(Json.read(rules.getBytes(UTF_8))), INVALID_REQUEST, detail);
  }

  @Test
  void refusesTooManyWords() {
    assertRefused(
        () -> search(body(words("w", 65), "'match':'most'")), TOO_LARGE, "q: may hold up to 64");
    assertRefused(
        () -> search(body(words("somewhere", 17), "'typos':true")),
        TOO_LARGE,
        "q: may hold up to 16");
  }

  @Test
  void aCursorIsTiedToHowTheWordsAreMatched() {
    SearchRequest first = search(body("cats", "'prefix':true,'limit':1"));
    byte[] next =
        new Searcher()
            .search(SHOP, first, null, () -> {}, new BytesRefBuilder())
            .orElseThrow()
            .encode();

    for (String other :
        List.of(
            body("cats", "'limit':1"),
            body("cat", "'prefix':true"),
            body("cats ", "'prefix':true"),
            body("cats", "'prefix':true,'typos':true"),
            body("cats", "'prefix':true,'match':'most'"))) {
      assertRefused(
          () -> search(other).place(next), INVALID_REQUEST, "after: is the cursor of another");
    }
  }

  private static String words(String start, int count) {
    return IntStream.range(0, count)
        .mapToObj(n -> start + (char) ('a' + n / 10) + (char) ('a' + n % 10))
        .collect(joining(" "));
  }

  private static String hits(String q, String members) {
    return hits(SHOP, q, members);
  }

  private static String hits(IndexView view, String q, String members) {
    return answer(
            view, SearchRequest.parse(Json.read(body(q, members).getBytes(UTF_8)), view.schema()))
        .path("hits")
        .valueStream()
        .map(hit -> hit.path("id").stringValue())
        .collect(joining(", "));
  }

  private static String body(String q, String members) {
    return "{\"q\":\"" + q + "\"," + quoted(members) + "}";
  }

  private static JsonNode answer(IndexView view, String members) {
    return answer(view, search("{" + quoted(members) + "}"));
  }

  private static JsonNode answer(IndexView view, SearchRequest request) {
    BytesRefBuilder json = new BytesRefBuilder();
    new Searcher().search(view, request, null, () -> {}, json);
    return Json.read(("{" + json.get().utf8ToString() + "}").getBytes(UTF_8));
  }

  private static IndexView shop(String titles, String synonyms) {
    return shop(Schema.listings(), titles, synonyms);
  }

  private static IndexView shop(Schema schema, String titles, String synonyms) {
    IndexView view =
        SearcherTest.view(
            schema,
            Stream.of(titles.split(",\\s*"))
                .map(title -> "{\"id\":\"%1$s\",\"title\":\"%1$s\"}".formatted(title)));
    return new IndexView(
        view.schema(), view.segments(), Synonyms.of(synonyms, view.schema().analysis()));
  }

  private static String quoted(String json) {
    return json.replace('\'', '"');
  }
}
