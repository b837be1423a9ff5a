package tessera.index.listing;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static java.nio.charset.StandardCharsets.UTF_16LE;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.assertj.core.api.Assertions.catchThrowableOfType;
import static tessera.index.Refusal.Code.INVALID_REQUEST;
import static tessera.index.Refusal.Code.TOO_LARGE;

import java.util.Collections;
import java.util.List;
import java.util.OptionalLong;
import java.util.Random;
import java.util.function.IntFunction;
import org.apache.lucene.util.BytesRef;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;
import tessera.index.Json;
import tessera.index.Refusal;
import tessera.index.schema.Field;
import tessera.index.schema.Schema;

class OperationReaderTest {
  private static final Schema SCHEMA = Schema.listings();
  private static final String DELETE = "{\"delete\":{\"id\":\"a\"}}\n";

  private static List<Operation> parse(String batch) {
    return OperationReader.parse(batch.getBytes(UTF_8), SCHEMA);
  }

  private static Refusal refusal(byte[] batch) {
    return catchThrowableOfType(Refusal.class, () -> OperationReader.parse(batch, SCHEMA));
  }

  @Test
  void blankLinesAndLineEndingsAreForgiven() {
    List<Operation> operations =
        parse(
            "\uFEFF{\"put\":{\"id\":\"a\"}}\r\n\r\n \n {\"patch\":{\"id\":7}} \n" + DELETE.trim());
    assertThat(operations).map(Operation::line).containsExactly(1, 4, 5);
    assertThat(operations)
        .hasExactlyElementsOfTypes(
            Operation.Put.class, Operation.Patch.class, Operation.Delete.class);
    assertThat(operations.get(1).id()).isEqualTo("7".getBytes(UTF_8));
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      textBlock =
          """
          []                                        | must be an object with one member
          {}                                        | must be an object with one member
          {"upsert": {"id": "a"}}                   | unknown operation "upsert"
          {"put": null}                             | "put" must be an object
          {"put": {"id": "a"}, "delete": {}}        | unknown member "delete"
          {"put": {"id": "a"}} {"put": {"id": "b"}} | more than one JSON value
          {"restore": {"id": "a"}}                  | stand together
          {"put": {"id": "a"}, "versions": {}}      | stand together
          {"restore": {"id": "a"}, "versions": {}, "version": 1} | stand together
          {"restore": {"id": "a"}, "versions": []}  | "versions" must be an object
          {"restore": {"id": "a"}, "versions": {"whole": -1}} | "whole" must be an integer
          {"restore": {"id": "a"}, "versions": {"fields": {"x": 1.5}}} | "x" must be an integer
          {"restore": {"id": "a"}, "versions": {"fields": {"id": 1}}} | cannot give the id
          {"restore": {"id": "a"}, "versions": {"held": {}}} | only beside "deleted"
          {"restore": {"id": "a"}, "versions": {"deleted": true, "early": true}} | has "early" only
          {"restore": {"id": "a"}, "versions": {"deleted": true, "held": {"id": "b"}}} | cannot be set
          {"restore": {"id": "a"}, "versions": {"deleted": true, "held": {"price": []}}} | field "price"
          {"restore": {"id": "a"}, "versions": {"floor": 1}} | unknown member "floor"
          {"put": {"id": "a"}, "forget": true}      | takes a "forget"
          {"delete": {"id": "a"}, "forget": true, "version": 1} | takes a "forget"
          {"put": {"id": "a"}} junk                 | not valid JSON
          {"put": {"id": "a"}                       | not valid JSON
          {"put": {"title": "a"}}                   | field "id": is required
          {"put": {"id": null}}                     | field "id": is required
          {"put": {"id": ""}}                       | field "id": must be 1 to 256 bytes
          {"put": {"id": 1.0}}                      | field "id": must be a string or an integer
          {"put": {"id": "a", "id": "b"}}           | Duplicate Object property "id"
          {"put": {"id": "a", "x": {"k":1,"k":2}}}  | field "x": not valid JSON: Duplicate
          {"put": {"id": "a", "title": 5}}          | field "title": must be a string or a list
          {"put": {"id": "a", "tags": ["a", null]}} | field "tags": must be a string or a list
          {"put": {"id": "a", "tags": [["a"]]}}     | field "tags": must be a string or a list
          {"put": {"id": "a", "price": [1]}}        | field "price": must be a number
          {"put": {"id": "a", "price": 1e9999999999}} | field "price": "1e9999999999" is out of range
          {"patch": {"id": "a", "price": 0.001}}    | field "price": "0.001" has more than 2
          {"delete": {"id": "a", "price": 1}}       | field "price": a delete takes only
          {"put": {"id": "a", "popularity": 1e-9999999999}} | a number's exponent
          {"put": {"id": "a", "x": [1234e56789012345]}} | field "x": a number's exponent
          {"put": {"id": "\\ud83d"}}                | surrogate
          {"put": {"id": "a", "title": "\\ude00"}}  | field "title"
          {"put": {"id": "a", "x": [{"k": "\\ud83d"}]}} | field "x"
          {"put": {"id": "a", "\\ud83d": 1}}        | surrogate
          """)
  void invalidLineIsNamed(String line, String cause) {
    Refusal refusal = refusal((DELETE + line + "\n" + DELETE).getBytes(UTF_8));
    assertThat(refusal.code()).isEqualTo(INVALID_REQUEST);
    assertThat(refusal.detail()).startsWith("line 2: ").contains(cause).doesNotContain("`");
  }

  @ParameterizedTest
  @ValueSource(
      strings = {"\u00e9", "\u00c0\u0080", "\u00ed\u00a0\u0080", "\u00f4\u0090\u0080\u0080"})
  void malformedUtf8IsRefused(String bytes) {
    String batch = DELETE.repeat(500) + "{\"put\":{\"id\":\"" + bytes + "\"}}";
    assertThat(refusal(batch.getBytes(ISO_8859_1)))
        .hasMessage("line 501: byte 15 is not valid UTF-8");
  }

  /** Strings are scanned eight bytes at a time, and only some are then decoded. */
  @ParameterizedTest
  @ValueSource(strings = {"\t", "\u001f", "\\ud800", "\\x"})
  void aFaultAnywhereInAStringNamesItsField(String fault) {
    for (String field : List.of("title", "note")) {
      for (int at = 0; at < 20; at++) {
        String value = "é".repeat(at % 2) + "a".repeat(at) + fault;
        byte[] line = "{\"put\":{\"id\":1,\"%s\":\"%s\"}}".formatted(field, value).getBytes(UTF_8);
        assertThatThrownBy(() -> OperationReader.parse(line, Schema.listings()))
            .isInstanceOf(Refusal.class)
            .hasMessageContaining("field \"" + field + '"');
      }
    }
  }

  @Test
  void emptyAndUtf16BatchesAreRefused() {
    assertThat(refusal(new byte[0]).code()).isEqualTo(INVALID_REQUEST);
    assertThat(refusal("\n \n".getBytes(UTF_8)).code()).isEqualTo(INVALID_REQUEST);
    assertThat(refusal(DELETE.getBytes(UTF_16LE)).code()).isEqualTo(INVALID_REQUEST);
  }

  @Test
  void eachLimitIsExact() {
    assertLimit(OperationReader.MAX_LINES, TOO_LARGE, DELETE::repeat);
    assertLimit(
        OperationReader.MAX_BATCH_BYTES, TOO_LARGE, n -> DELETE + "\n".repeat(n - DELETE.length()));
    assertLimit(
        OperationReader.MAX_LISTING_BYTES, TOO_LARGE, n -> putWith("x", quoted("x", n - 17)));
    assertLimit(
        OperationReader.MAX_KEYWORD_BYTES / 2, TOO_LARGE, n -> putWith("tags", quoted("é", n)));
    assertLimit(
        OperationReader.MAX_KEYWORD_VALUES,
        TOO_LARGE,
        n -> putWith("tags", Collections.nCopies(n, "\"t\"").toString()));
    assertLimit(Json.MAX_NUMBER_DIGITS, TOO_LARGE, n -> putWith("x", "9".repeat(n)));
    assertLimit(Json.MAX_DEPTH - 2, TOO_LARGE, n -> putWith("x", "[".repeat(n) + "]".repeat(n)));
    assertLimit(
        OperationReader.MAX_ID_BYTES / 2,
        INVALID_REQUEST,
        n -> "{\"put\":{\"id\":" + quoted("é", n) + "}}");
  }

  private static void assertLimit(int limit, Refusal.Code code, IntFunction<String> batchOfSize) {
    assertThat(parse(batchOfSize.apply(limit))).isNotEmpty();
    assertThat(refusal(batchOfSize.apply(limit + 1).getBytes(UTF_8)).code()).isEqualTo(code);
  }

  private static String putWith(String name, String value) {
    return "{\"put\":{\"id\":\"a\",\"" + name + "\":" + value + "}}";
  }

  private static String quoted(String character, int times) {
    return '"' + character.repeat(times) + '"';
  }

  /** Nothing that is accepted may fail later, when it is indexed or returned. */
  @Test
  void damagedLineIsRefusedOrWhollyUsable() {
    byte[] valid =
        """
        {"put":{"id":"a\\u00e9","tags":["é", "b"],"price":17.50,"stock":3,"popularity":1e3,\
        "created":"2026-01-31T09:30:00.5+01:00","x":{"k":[true,null,-1]},"y":false}}\
        """
            .getBytes(UTF_8);
    byte[] telling = "\"\\{}[],: \r-0e.".getBytes(UTF_8);
    Random random = new Random(1);
    int accepted = 0;
    for (int round = 0; round < 50_000; round++) {
      byte[] line = valid.clone();
      for (int edits = 1 + random.nextInt(2); edits > 0; edits--) {
        line[random.nextInt(line.length)] =
            random.nextBoolean()
                ? (byte) random.nextInt()
                : telling[random.nextInt(telling.length)];
      }
      if (refusal(line) == null) {
        accepted++;
        assertUsable(line);
      }
    }
    assertThat(accepted).isBetween(1000, 40_000);
  }

  private static void assertUsable(byte[] line) {
    Listing put = ((Operation.Put) OperationReader.parse(line, SCHEMA).getFirst()).listing();
    Listing listing = Listing.fromStored(put.stored(), SCHEMA);
    assertThat(listing.id()).isEqualTo(put.id());
    var sent = Json.read(line).get("put");
    assertThat(listing.toString()).doesNotContain("\r", "\n");
    assertThat(Json.read(listing.toString().getBytes(UTF_8))).isEqualTo(sent);
    for (Field field : SCHEMA.fields()) {
      if (field.type().isNumeric() && sent.has(field.name())) {
        assertThat(listing.number(field)).hasValue(field.sortable(sent.get(field.name())));
      }
    }
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      textBlock =
          """
          a"b | { }                                | {"id":"a\\"b"}
          a   | ~{~  "price": 1.50,~ "x": [~1]~}~  | {"id":"a","price":1.50,"x":[ 1]}
          12  | {"stock": 1, "id": 12}             | {"id":"12","stock":1}
          """)
  void singleListingBecomesABatch(String id, String body, String listing) {
    byte[] batch =
        OperationReader.batchOfOne(
            "put", id, OptionalLong.empty(), body.replace('~', '\n').getBytes(UTF_8));
    assertThat(((Operation.Put) OperationReader.parse(batch, SCHEMA).getFirst()).listing())
        .hasToString(listing);
  }

  @ParameterizedTest
  @ValueSource(
      strings = {"", "[]", "{\"id\":\"b\"}", "{\"t\":\"a\nb\"}", "{}}\n{\"delete\":{\"id\":\"b\"}"})
  void singleListingMustBeOneObjectWithTheSameId(String body) {
    assertThatThrownBy(
            () ->
                OperationReader.batchOfOne("put", "a", OptionalLong.empty(), body.getBytes(UTF_8)))
        .isInstanceOf(Refusal.class);
  }

  @Test
  void singleDeleteNeedsNoBody() {
    assertThat(
            OperationReader.parse(
                    OperationReader.batchOfOne("delete", "a", OptionalLong.of(7), new byte[0]),
                    SCHEMA)
                .getFirst()
                .version())
        .isEqualTo(7);
    assertThat(
            OperationReader.batchOfOne("delete", "a", OptionalLong.empty(), " \n".getBytes(UTF_8)))
        .isEqualTo(DELETE.getBytes(UTF_8));
  }

  @ParameterizedTest
  @ValueSource(
      strings = {"junk", "{\"version\":2}", "{\"if\":{\"seller\":\"s8\"}}", "{\"id\":\"b\"}"})
  void singleDeleteRefusesABodyThatItWouldNotHonour(String body) {
    assertThatThrownBy(
            () ->
                OperationReader.parse(
                    OperationReader.batchOfOne(
                        "delete", "a", OptionalLong.empty(), body.getBytes(UTF_8)),
                    SCHEMA))
        .isInstanceOf(Refusal.class);
  }

  @Test
  void minusZeroIsNotTheIdZero() {
    byte[] body = "{\"x\":{\"id\":0},\"id\":-0}".getBytes(UTF_8);

    assertThatThrownBy(() -> OperationReader.batchOfOne("put", "0", OptionalLong.empty(), body))
        .hasMessageContaining("must agree");
    assertThat(
            OperationReader.parse(
                    OperationReader.batchOfOne("put", "-0", OptionalLong.empty(), body), SCHEMA)
                .getFirst()
                .id())
        .isEqualTo("-0".getBytes(UTF_8));
  }

  @Test
  void aMisfitHasNoTextToScoreOrMark() {
    var put = (Operation.Put) parse("{\"put\":{\"id\":\"a\",\"note\":[\"oak\",{}]}}").getFirst();
    Schema schema = SCHEMA.with("{\"note\":{\"type\":\"text\"}}");
    BytesRef stored = new BytesRef(put.listing().under(schema).packed());

    assertThat(new StoredText().of(stored, schema.field("note").orElseThrow())).isEmpty();
  }

  @ParameterizedTest
  @ValueSource(strings = {"\"300\"", "\"\"", "1.5", "[1, {\"é\": null}]", "300"})
  void aNamedMisfitIsStoredAsIfItWereOlderThanItsField(String value) {
    Schema next = SCHEMA.with("{\"sold\":{\"type\":\"integer\"}}");
    String put = "\"put\":{\"id\":\"a\",\"sold\":" + value + ",\"price\":2}";
    Listing older = ((Operation.Put) parse("{" + put + "}").getFirst()).listing().under(next);

    for (String line : List.of("{%s,\"misfits\":[\"sold\"]}", "{\"misfits\":[\"sold\"],%s}")) {
      var read = OperationReader.parse(line.formatted(put).getBytes(UTF_8), next).getFirst();
      assertThat(((Operation.Put) read).listing()).isEqualTo(older);
    }
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "{'put':{'id':'a','price':'x','stock':'x'},'misfits':['price']}",
        "{'put':{'id':[],'price':'x'},'misfits':['id','price']}",
        "{'put':{'id':'a','price':1e99999999999},'misfits':['price']}",
        "{'put':{'id':'a'},'misfits':'price'}",
        "{'put':{'id':'a'},'misfits':[1]}",
        "{'patch':{'id':'a','price':'x'},'add':{'price':1},'misfits':['price']}",
        "{'patch_where':{'id':'a'},'set':{'price':'x'},'misfits':['price']}",
        "{'delete':{'id':'a'},'misfits':[]}"
      })
  void namingMisfitsExcusesNothingElse(String line) {
    assertThatThrownBy(() -> parse(line.replace('\'', '"'))).isInstanceOf(Refusal.class);
  }

  @Test
  void aMisfitComesBackAsItWasWritten() {
    String json = "{\"id\":\"a\",\"sold\":\"300\"}";
    var put = (Operation.Put) parse("{\"put\":" + json + "}").getFirst();

    assertThat(put.listing().under(SCHEMA.with("{\"sold\":{\"type\":\"integer\"}}")))
        .hasToString(json);
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "-1",
        "1.0",
        "1e3",
        "\"7\"",
        "true",
        "[1]",
        "9223372036854775808",
        "1,\"version\":2"
      })
  void aVersionIsOneWholeNumber(String version) {
    byte[] line = ("{\"delete\":{\"id\":\"a\"},\"version\":" + version + "}").getBytes(UTF_8);

    assertThatThrownBy(() -> OperationReader.parse(line, SCHEMA))
        .isInstanceOf(Refusal.class)
        .hasMessageContainingAll("line 1", "version");
  }
}
