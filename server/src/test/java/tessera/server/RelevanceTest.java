package tessera.server;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Random;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import tessera.client.Reply;
import tessera.index.Json;
import tools.jackson.databind.JsonNode;

/** Scores, boosts, pins, highlights and explanations, by example. In requests, ' stands for ". */
class RelevanceTest extends ServerFixture {
  private static final String SHORTS = "'q':'shorts','sort':'relevance'";

  @BeforeEach
  void stockClothes() {
    service.commit(
        """
        {"put":{"id":"dress","title":"Short sleeve dress","stock":1,"popularity":900}}
        {"put":{"id":"belt","title":"Belt","description":"For denim shorts and a linen shirt","popularity":800}}
        {"put":{"id":"denim","title":"Blue denim shorts for men","stock":0,"popularity":20}}
        {"put":{"id":"linen","title":"Linen shorts","brand":"Acme","stock":2,"popularity":10}}
        {"put":{"id":"odd","title":"<b>Wi-Fi</b> & \\"iPhone13\\" 防水カメラ","description":["Kettles","café"]}}
        """);
  }

  @Test
  void theWordAsTypedComesBeforeAPopularOtherForm() throws IOException {
    assertThat(hits("'q':'shorts'")).containsExactly("dress", "denim", "linen", "belt");
    assertThat(hits(SHORTS)).containsExactly("linen", "denim", "dress", "belt");
  }

  @Test
  void partOfATitleComesBeforeWordsScatteredThroughADescription() throws IOException {
    String search = "'q':'denim shorts shirt','match':'most'";
    assertThat(hits(search)).startsWith("belt", "denim");
    assertThat(hits(search + ",'sort':'relevance'")).startsWith("denim").endsWith("belt");
  }

  @Test
  void aScoreIsTheSumOfItsWeightedParts() throws IOException {
    String boost = "'boosts':[{'filter':{'stock':0},'points':-7}]";
    assertThat(
            answer("'q':'denim shorts','sort':'relevance','scores':true,'window':1," + boost)
                .get("scores"))
        .hasToString(
            """
            [{"score":164.000,"words":1.000,"headline":1.000,"whole_word":1.000,"exact_form":1.000,\
            "adjacent":1.000,"title_share":0.400,"rank":0.000,"boosts":-7},null]\
            """);
  }

  @Test
  void boostsWeightsAndPinsSteerTheOrder() throws IOException {
    assertThat(hits(SHORTS + ",'boosts':[{'filter':{'stock':0},'points':-200}]")).endsWith("denim");
    assertThat(hits(SHORTS + ",'weights':{'rank':100}")).startsWith("dress");
    String pins = SHORTS + ",'pinned':['odd','gone','belt']";
    assertThat(hits(pins)).containsExactly("odd", "belt", "linen", "denim", "dress");
    assertThat(hits(pins + ",'filter':{'stock':{'gt':0}}")).containsExactly("linen", "dress");
  }

  @Test
  void pagesCrossTheEdgeOfTheWindowExactly() throws IOException {
    String search = SHORTS + ",'window':2,'limit':1";
    List<String> ids = new ArrayList<>();
    for (JsonNode page = answer(search); page.has("next"); ) {
      ids.addAll(page.get("hits").findValuesAsString("id"));
      String after = ",'after':" + page.get("next");
      assertInvalid(send(SHORTS + after), "another request");
      page = answer(search + after);
    }
    assertThat(ids).containsExactly("denim", "dress", "linen", "belt");
  }

  @Test
  void aHighlightIsEscapedAndMarksWhatMatched() throws IOException {
    String search =
        "'q':'wifi カメラ iphone13 cafe kett','prefix':true,'highlight':['title','description','brand']";
    assertThat(answer(search).get("highlights"))
        .hasToString(
            """
            [{"title":["&lt;b&gt;<mark>Wi</mark>-<mark>Fi</mark>&lt;/b&gt; &amp; &quot;<mark>iPhone13</mark>&quot; \
            防水<mark>カメラ</mark>"],"description":["<mark>Kettles</mark>","<mark>café</mark>"],"brand":[]}]\
            """);
    assertThat(
            answer("'q':'sleave','typos':true,'highlight':['title']")
                .at("/highlights/0/title/0")
                .stringValue())
        .isEqualTo("Short <mark>sleeve</mark> dress");
  }

  @Test
  void aLongTextComesWholeWithMarksOnlyNearItsStart() throws IOException {
    String filler = " and".repeat(2_498) + " teapot tea";
    service.commit("{\"put\":{\"id\":\"long\",\"title\":\"Tea" + filler + "\"}}");
    assertThat(answer("'q':'tea','highlight':['title']").at("/highlights/0/title/0").stringValue())
        .isEqualTo("<mark>Tea</mark>" + filler);
  }

  @Test
  void aPageWithTooMuchToHighlightIsToldHowManyHitsFit() throws IOException {
    Random random = new Random(1);
    StringBuilder table = new StringBuilder("412 873 190.000' x 655 321 x 12 cm ");
    while (table.length() < 10_000) {
      table.append("%d %d %d.000' x ".formatted(random.ints(3, 100, 999).boxed().toArray()));
    }
    StringBuilder batch = new StringBuilder();
    for (int i = 0; i < 100; i++) {
      batch.append("{\"put\":{\"id\":\"t%d\",\"title\":\"%s\"}}\n".formatted(i, table));
    }
    service.commit(batch.toString());
    String search = "'q':'412873190x655321x12cm','highlight':['title'],'limit':";
    Reply refused = send(search + 1000);
    assertProblem(refused, 413, "too_large", "highlight");
    int fitting = Integer.parseInt(refused.detail().replaceAll(".*first (\\d+) fit.*", "$1"));
    assertThat(answer(search + fitting).get("highlights")).hasSize(fitting);
    assertProblem(send(search + (fitting + 1)), 413, "too_large", "first " + fitting + " fit");
  }

  @Test
  void anExplanationNamesEveryReason() throws IOException {
    String search =
        "'q':'Linen shorts','filter':{'stock':{'gt':0}},'exclude':{'popularity':20},"
            + "'explain':['denim','linen','gone']";
    assertThat(answer(search).get("explanations"))
        .hasToString(
            """
            [{"id":"denim","exists":true,"matches":false,"missing_words":["linen"],\
            "failed_filters":["stock"],"excluded_by":["popularity"]},\
            {"id":"linen","exists":true,"matches":true,"missing_words":[],\
            "failed_filters":[],"excluded_by":[]},{"id":"gone","exists":false,"matches":false}]\
            """);
  }

  @Test
  void aUrlTakesThem() throws IOException {
    String url =
        "/v1/search?q=shorts&sort=relevance&window=3&scores=true&pinned=odd,belt&highlight=title&explain=odd";
    assertThat(ok(client.send("GET", url, "")).propertyNames())
        .contains("scores", "highlights", "explanations");
  }

  @Test
  void refusalsNameTheMember() throws IOException {
    assertInvalid(send("'boosts':[]"), "boosts: needs \"sort\": \"relevance\"");
    assertInvalid(send("'sort':['relevance','price:asc']"), "sort: relevance must be the only key");
    assertInvalid(send(SHORTS + ",'window':1001"), "window: must be an integer from 1 to 1000");
    assertInvalid(send(SHORTS + ",'weights':{'colour':1}"), "weights: unknown member");
    assertInvalid(send(SHORTS + ",'boosts':[7]"), "boosts: boost 1: must be an object");
    assertInvalid(send(SHORTS + ",'boosts':[{'filter':{'a':1},'points':1}]"), "boost 1: filter");
    assertInvalid(send("'highlight':['seller']"), "highlight: field \"seller\": is not searched");
    assertProblem(send("'pinned':[" + "1,".repeat(100) + "1]"), 413, "too_large", "pinned");
    assertProblem(send("'explain':[" + "1,".repeat(20) + "1]"), 413, "too_large", "explain");
  }

  @Test
  void onlyTheStartOfAVastHeadlineIsScored() throws IOException {
    String title = "🩳 " + "lamp ".repeat(2_000);
    service.commit(
        """
        {"put":{"id":"late","title":"%1$s zebra"}}
        {"put":{"id":"list","title":["%1$s","zebra"]}}
        {"put":{"id":"soon","title":"zebra %1$s"}}
        """
            .formatted(title));
    JsonNode answer = answer("'q':'zebra','sort':'relevance','scores':true");
    assertThat(answer.get("hits").findValuesAsString("id")).containsExactly("soon", "late", "list");
    assertThat(answer.get("scores").findValues("whole_word"))
        .extracting(JsonNode::intValue)
        .containsExactly(1, 0, 0);
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      textBlock =
          """
          Leather case | case for the ipad | words | 0.500
          Oven door | WW90T554DAW door | words | 0.500
          👍 sticker | 👍 | words | 1.000
          👍 sticker | 👍 | headline | 1.000
          Red hat | red 👍 | words | 0.500
          Caf&eacute; <b>table</b> | cafe table | whole_word | 1.000
          Caf&eacute; <b>table</b> | cafe table | title_share | 1.000
          Teapoy | teapot | headline | 1.000
          Kettle | teapot | headline | 0.000
          """)
  void aPartOfAScoreIsWhatTheManualSays(String title, String q, String part, String share)
      throws IOException {
    put(title, "teapot");
    String search = "'q':'" + q + "','sort':'relevance','scores':true,'match':'most','typos':true";
    assertThat(answer(search + ",'filter':{'id':'it'}").at("/scores/0/" + part)).hasToString(share);
  }

  /** Brackets stand for the marks. */
  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      quoteCharacter = '`',
      textBlock =
          """
          .177 | [.177] pellets |
          27 inch | Monitor [27"] |
          27in | [27"] monitor, (27 kg) |
          c# | Learn [C#]. |
          6ft | Pole [6'] |
          cafe | Table [Caf&eacute;] |
          стол | Oak [&#1089;&#1090;&#1086;&#1083;] |
          табуретка | A [&#1090;&#1072;&#1073;&#1091;&#1088;&#1077;&#1090;&#1082;&#1072;] of oak |
          watermelon | <p>A [Water]<span><i><u>[melon]</u></i></span></p> |
          5 | 5.5 mm drill, [5] pack |
          2 | Pipe 1/2 inch, [2] pack |
          s24+ | S24 and [S24+] or [S24 Plus] case | Not for the S24
          camera a+ | [Camera], class [A+] |
          table | <table><tr><td>Oak [table]</td></tr></table> | <p hidden>table</p>
          red | <a href="/red-kettle">[Red]</a> kettle | <p>&#60;[red]&#62; &amp[red]</p>
          16gb | [16 GB] RAM, [16GB] disk |
          waterproof | [Waterproof]¹ case | [waterproof]<sup>2</sup>
          rainjacket | Light [jacket] | Keeps out the [rain]
          airfryer | [Fryer] | Hot [air]
          airfryer | [Airfryer] | Hot air
          """)
  void whateverMadeTheMatchIsMarked(String q, String title, @Nullable String description)
      throws IOException {
    String other = description == null ? "" : description;
    put(title.replaceAll("[\\[\\]]", ""), other.replaceAll("[\\[\\]]", ""));
    assertThat(marked(q, "title")).isEqualTo(title);
    assertThat(marked(q, "description")).isEqualTo(other);
  }

  @Test
  void marksReachTheTenThousandthCharacterOfAnyText() throws IOException {
    put("新品 " + "防水カメラ。".repeat(2_000), "Big kettle\n" + "steel\n".repeat(2_000));
    assertThat(marked("カメラ", "title"))
        .isEqualTo("新品 " + "防水[カメラ]。".repeat(1_666) + "防水カメラ。".repeat(334));
    assertThat(marked("steel", "description"))
        .isEqualTo("Big kettle\n" + "[steel]\n".repeat(1_665) + "steel\n".repeat(335));
    put("😀 ".repeat(4_997) + "kettle kettle", "");
    assertThat(marked("kettle", "title")).endsWith("😀 [kettle] kettle");
  }

  private void put(String title, String description) {
    var listing = Map.of("id", "it", "title", title, "description", description);
    service.commit(Json.MAPPER.writeValueAsString(Map.of("put", listing)));
  }

  private String marked(String q, String field) throws IOException {
    return answer("'q':'%s','filter':{'id':'it'},'highlight':['%s']".formatted(q, field))
        .at("/highlights/0/" + field + "/0")
        .stringValue()
        .replace("<mark>", "[")
        .replace("</mark>", "]")
        .replace("&lt;", "<")
        .replace("&gt;", ">")
        .replace("&quot;", "\"")
        .replace("&#39;", "'")
        .replace("&amp;", "&");
  }

  private List<String> hits(String members) throws IOException {
    return answer(members).get("hits").findValuesAsString("id");
  }

  private JsonNode answer(String members) throws IOException {
    return ok(send(members));
  }

  private Reply send(String members) throws IOException {
    return client.search("{" + members.replace('\'', '"') + "}");
  }
}
