package tessera.server;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Base64;
import java.util.List;
import java.util.stream.IntStream;
import java.util.zip.CRC32C;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;
import tessera.client.Export;
import tessera.client.Reply;
import tessera.index.schema.Schema;
import tessera.index.segment.IndexView;
import tessera.index.segment.LiveSegment;
import tessera.index.text.Synonyms;
import tessera.store.config.Config;
import tessera.store.config.SynonymRules;
import tessera.store.id.Token;
import tessera.store.read.Snapshot;
import tools.jackson.databind.JsonNode;

/** A cursor goes on exactly, or is refused. */
class CursorsTest extends ServerFixture {
  private static final String STAND = "'q':'tv stand'";

  /** A snapshot, as if its listings had been indexed under other settings. */
  private record Changed(Snapshot of, Schema schema, Config config) implements Snapshot {
    @Override
    public Token token() {
      return of.token();
    }

    @Override
    public IndexView index() {
      return new IndexView(
          schema, of.index().segments(), Synonyms.of(config.synonyms().json(), schema.analysis()));
    }

    @Override
    public long deletesKeptFromMillis() {
      return 0;
    }

    @Override
    public List<LiveSegment> versions() {
      return of.versions();
    }

    @Override
    public long listingsToIndex() {
      return 0;
    }

    @Override
    public boolean isRevoked() {
      return of.isRevoked();
    }

    @Override
    public void close() {
      of.close();
    }
  }

  @BeforeEach
  void stockFurniture() {
    for (int n = 0; n < 4; n++) {
      service.commit("{\"put\":{\"id\":%d,\"title\":\"tv stand linen shorts\"}}".formatted(n));
    }
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      quoteCharacter = '`',
      textBlock =
          """
          'q':'tv stand' | 'q':'stand tv'
          'q':'linen shorts','sort':'relevance' | 'q':'linen short','sort':'relevance'
          """)
  void theSameWordsInAnotherOrderOrFormAreAnotherQuery(String first, String other)
      throws IOException {
    String after = afterFirstPage(first);
    ok(send(first + after));
    assertInvalid(send(other + after), "after: is the cursor of another request");
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      textBlock =
          """
          {"description": {"type": "text", "headline": true}} | 400
          {"brand": {"type": "keyword", "searched": false}} | 400
          {"colour": {"type": "keyword"}} | 200
          """)
  void aReindexEndsItOnlyIfThatChangesWhatIsSearched(String fields, int status) throws IOException {
    String after = afterFirstPage(STAND);
    String browsing = afterFirstPage("'q':''");
    changeTo(Schema.listings().changedBy("{\"fields\":" + fields + "}"), "[]");
    assertThat(send(STAND + after + ",'newest':true").status()).isEqualTo(status);
    ok(send("'q':''" + browsing + ",'newest':true"));
  }

  @Test
  void aSortWithNoWordsOutlivesTheFirstAnalysis() throws IOException {
    String byPrice = "'sort':'price:asc'";
    changeTo(Schema.listings().changedBy("{\"analysis\":1}"), "[]");
    String after = afterFirstPage(byPrice);
    changeTo(Schema.listings(), "[]");
    assertThat(ok(send(byPrice + after + ",'newest':true")).path("hits").findValuesAsString("id"))
        .containsExactly("1", "2", "3");
  }

  @ParameterizedTest
  @CsvSource({"tv stand", "carpet"})
  void aNewestCursorOutlivesNewSynonyms(String phrase) throws IOException {
    String after = afterFirstPage(STAND);
    changeTo(Schema.listings(), "[{\"words\":[\"%s\",\"media unit\"]}]".formatted(phrase));
    assertThat(ok(send(STAND + after + ",'newest':true")).path("hits").findValuesAsString("id"))
        .containsExactly("1", "2", "3");
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      quoteCharacter = '`',
      textBlock =
          """
          'q':'sofa' | false
          'q':'sofa' | true
          'q':'sofa','sort':['stock:asc','best_match'] | false
          'q':'sofa','sort':'stock:asc','distinct':'seller' | true
          'q':'sofaa','typos':true | true
          """)
  void aNewestCursorKeepsTheSynonymsOfItsFirstPage(String search, boolean hasRuleAtFirst)
      throws IOException {
    String rule = "[{\"words\":[\"sofa\",\"couch\"]}]";
    for (int n = 0; n < 9; n++) {
      String text =
          List.of("'title':'couch'", "'title':'sofa'", "'title':'couch','description':'sofa'")
              .get(n % 3);
      service.commit(
          "{'put':{'id':'s%d','seller':'%d',%s}}".formatted(n, n / 2, text).replace('\'', '"'));
    }
    changeSynonymsTo(hasRuleAtFirst ? rule : "[]");
    List<String> all = ok(send(search)).path("hits").findValuesAsString("id");
    JsonNode page = ok(send(search + ",'limit':2"));
    changeSynonymsTo(hasRuleAtFirst ? "[]" : rule);
    assertThat(ok(send(search)).path("hits").findValuesAsString("id")).isNotEqualTo(all);

    List<String> paged = new ArrayList<>(page.path("hits").findValuesAsString("id"));
    while (page.has("next")) {
      String after = page.get("next").stringValue();
      page = ok(send(search + ",'limit':2,'newest':true,'after':'" + after + "'"));
      paged.addAll(page.path("hits").findValuesAsString("id"));
    }
    assertThat(paged).isEqualTo(all);
  }

  @Test
  void aCursorThatCannotKeepItsSynonymsIsRefusedWhereTheyOrderTheHits() throws IOException {
    String byPrice = STAND + ",'sort':'price:asc'";
    changeSynonymsTo(tooManyFor("stand"));
    String after = afterFirstPage(STAND) + ",'newest':true";
    String afterByPrice = afterFirstPage(byPrice) + ",'newest':true";
    assertThat(after).hasSizeLessThan(200);
    ok(send(STAND + after));

    changeSynonymsTo("[{\"words\":[\"tv\",\"telly\"]}]");
    assertInvalid(send(STAND + after), "synonyms have changed");
    ok(send(byPrice + afterByPrice));
  }

  @ParameterizedTest
  @ValueSource(strings = {"[]", "[{'words':['couch','sofa']},{'words':['kettle','boiler']}]"})
  void aLaterPageThatFirstNeedsTyposHasTheSynonymsOfTheFirst(String laterRules) throws IOException {
    String search = "'q':'cuoch','typos':true";
    changeSynonymsTo("[{\"words\":[\"couch\",\"sofa\"]}]");
    String after = afterTheMisspeltHaveGone(search);

    changeSynonymsTo(laterRules.replace('\'', '"'));

    assertThat(ok(send(search + after)).path("hits").findValuesAsString("id"))
        .containsExactly("sofa");
  }

  @Test
  void ifThoseWereTooManyToKeepOnlyAPageThatNeedsThemIsRefused() throws IOException {
    String search = "'q':'cuoch','typos':true";
    changeSynonymsTo(tooManyFor("couch"));
    String after = afterTheMisspeltHaveGone(search);
    ok(send(search + after));

    changeSynonymsTo("[]");

    assertInvalid(send(search + after), "synonyms have changed");
    IntStream.range(0, 12).forEach(n -> put("c" + n, "cuoch"));
    ok(send(search + after));
  }

  @Test
  void aCursorAmongDeletesSuitsOnlyItsOwnExport() throws IOException {
    String own = "{\"deleted\":true,\"part\":[0,2]";
    stock(3_000, 0);
    // The header of a true cursor, then the place of a delete: its mark, its time and its id.
    byte[] header = Arrays.copyOf(Base64.getUrlDecoder().decode(firstCursor(own + "}")), 35);
    ByteBuffer bytes =
        ByteBuffer.allocate(49).put(header).put((byte) 'D').putLong(1).put((byte) 'a');
    String after = ",\"after\":\"" + sealed(bytes.array()) + "\"}";
    assertThat(statusOfExport(own + after)).isEqualTo(200);
    assertThat(statusOfExport(own.replace("[0,", "[1,") + after)).isEqualTo(400);
  }

  @Test
  void anExportForMisfitsIsAnotherExport() throws IOException {
    stock(1_500, 0);
    String after = "\"after\":\"" + firstCursor("{}") + "\"}";
    assertThat(statusOfExport("{" + after)).isEqualTo(200);
    assertThat(statusOfExport("{\"misfits\":\"price\"," + after)).isEqualTo(400);
  }

  private void put(String id, String title) {
    service.commit("{\"put\":{\"id\":\"%s\",\"title\":\"%s\"}}".formatted(id, title));
  }

  /** A cursor from when so many listings had the typo that it was none. */
  private String afterTheMisspeltHaveGone(String search) throws IOException {
    put("sofa", "sofa");
    IntStream.range(0, 12).forEach(n -> put("c" + n, "cuoch"));
    String after = afterFirstPage(search) + ",'newest':true";
    IntStream.range(0, 12).forEach(n -> service.commit("{\"delete\":{\"id\":\"c" + n + "\"}}"));
    return after;
  }

  private static String tooManyFor(String word) {
    List<String> many =
        IntStream.range(0, 99).mapToObj(n -> "\"sideboardwithdrawers" + n + "\"").toList();
    return "[{\"from\":\"" + word + "\",\"to\":" + many + "}]";
  }

  private static String sealed(byte[] cursor) {
    var checksum = new CRC32C();
    checksum.update(cursor, 0, cursor.length - 4);
    ByteBuffer.wrap(cursor).putInt(cursor.length - 4, (int) checksum.getValue());
    return Base64.getUrlEncoder().withoutPadding().encodeToString(cursor);
  }

  private String firstCursor(String request) throws IOException {
    try (Export export = client.export(request)) {
      JsonNode line = export.next();
      while (!line.has("cursor")) {
        line = export.next();
      }
      return line.get("cursor").stringValue();
    }
  }

  private int statusOfExport(String request) throws IOException {
    try (Wire wire = connect().send(Wire.request("POST /v1/export", request))) {
      return wire.head().status();
    }
  }

  private void changeTo(Schema schema, String synonyms) {
    service.commit("{\"delete\":{\"id\":\"nobody\"}}");
    long seq = service.newestSeq();
    Config config =
        service
            .config
            .withNextSchema(schema.toJson())
            .underNextSchema(seq)
            .withSynonyms(new SynonymRules(synonyms, seq));
    readAs(schema, config);
  }

  private void changeSynonymsTo(String synonyms) {
    service.commit("{\"delete\":{\"id\":\"nobody\"}}");
    readAs(
        Schema.listings(),
        service.config.withSynonyms(new SynonymRules(synonyms, service.newestSeq())));
  }

  private void readAs(Schema schema, Config config) {
    var usual = service.onRead;
    service.onRead = terms -> usual.apply(terms).thenApply(pin -> new Changed(pin, schema, config));
  }

  private String afterFirstPage(String members) throws IOException {
    return ",'after':'" + ok(send(members + ",'limit':1")).get("next").stringValue() + "'";
  }

  private Reply send(String members) throws IOException {
    return client.search("{" + members.replace('\'', '"') + "}");
  }
}
