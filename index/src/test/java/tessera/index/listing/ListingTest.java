package tessera.index.listing;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.util.HashMap;
import java.util.List;
import java.util.Map;
import net.jqwik.api.Arbitraries;
import net.jqwik.api.Arbitrary;
import net.jqwik.api.ForAll;
import net.jqwik.api.From;
import net.jqwik.api.Property;
import net.jqwik.api.Provide;
import org.apache.lucene.util.BytesRef;
import org.apache.lucene.util.BytesRefBuilder;
import org.junit.jupiter.api.Test;
import tessera.index.Json;
import tessera.index.Refusal;
import tessera.index.schema.Field;
import tessera.index.schema.Schema;
import tools.jackson.databind.node.ObjectNode;

class ListingTest {
  private static final Schema SCHEMA = Schema.listings();

  private static Operation parse(String verb, Object json) {
    return OperationReader.parse(("{\"" + verb + "\": " + json + "}").getBytes(UTF_8), SCHEMA)
        .getFirst();
  }

  private static Listing put(Object json) {
    return ((Operation.Put) parse("put", json)).listing();
  }

  private static Operation.Patch patch(Object json) {
    return (Operation.Patch) parse("patch", json);
  }

  private static Field field(String name) {
    return SCHEMA.field(name).orElseThrow();
  }

  @Test
  void valuesComeBackAsGiven() {
    String json =
        """
        {"id":"é\\"","title":"a\\nb \\u00e9","tags":[],"price":17.50,"popularity":1E2,\
        "":false,"big":123456789012345678901234567890,"q\\"":{"k": [1e5, null, -0.0]}}\
        """;
    assertThat(put(json)).hasToString(json);
  }

  @Test
  void aPatchedListingPacksAlikeWhereverItCameFrom() {
    String text = "A sturdy oak table, which seats six and folds flat. ";
    Listing sent =
        put(Json.MAPPER.valueToTree(Map.of("id", "a", "description", text, "note", text)));
    Listing read = Listing.fromStored(sent.packed(), SCHEMA);
    for (String change :
        List.of("\"popularity\":3", "\"note\":null", "\"description\":\"New. " + text + '"')) {
      Operation.Patch patch = patch("{\"id\":\"a\"," + change + "}");
      assertThat(read.patched(patch).packed()).isEqualTo(sent.patched(patch).packed());
    }
  }

  @Test
  void longValuesShrinkAndHeadlinesStayPlain() {
    String text = "A sturdy oak table, which seats six and folds flat for storage. ".repeat(4);
    Listing described = put("{\"id\":\"a\",\"description\":\"" + text + "\"}");
    assertThat(described.packed().length).isLessThan(described.stored().length * 2 / 3);
    Listing titled = put("{\"id\":\"a\",\"title\":\"" + text + "\"}");
    assertThat(titled.packed()).isEqualTo(titled.stored());
  }

  @Property
  void packingLosesNothingAndNeverGrows(
      @ForAll @From("prose") String description, @ForAll @From("prose") String note) {
    ObjectNode json = Json.MAPPER.createObjectNode().put("id", "a");
    Listing listing = put(json.put("description", description).put("stock", 3).put("note", note));
    byte[] packed = listing.packed();
    assertThat(packed.length).isLessThanOrEqualTo(listing.stored().length);
    assertThat(Listing.fromStored(packed, SCHEMA)).isEqualTo(listing);
    BytesRefBuilder projected = new BytesRefBuilder();
    Projection.all(SCHEMA).write(new BytesRef(packed), projected);
    assertThat(projected.get().utf8ToString()).isEqualTo(json.toString());
  }

  /** Mostly common letters, so that it is packed, with any other character among them. */
  @Provide
  Arbitrary<String> prose() {
    Arbitrary<String> letters = Arbitraries.strings().withChars("etao in").ofMaxLength(80);
    Arbitrary<String> others = Arbitraries.strings().withCharRange('\0', '\ud7ff').ofMaxLength(9);
    return Arbitraries.oneOf(letters, others).list().map(pieces -> String.join("", pieces));
  }

  @Property
  void theTextCodeGivesBackAnyBytes(@ForAll byte[] text) {
    BytesRefBuilder code = new BytesRefBuilder();
    HuffmanCode.encode(text, 0, text.length, code);
    BytesRefBuilder decoded = new BytesRefBuilder();
    HuffmanCode.decode(code.toBytesRef().bytes, 0, text.length, decoded);
    assertThat(decoded.get()).isEqualTo(new BytesRef(text));
  }

  @Test
  void layoutAndNullsAreDropped() {
    assertThat(
            put(
                "{ \"x\" : [1,\r2] , \"brand\" : null, \"stock\" :\t3 , \"y\": null, \"id\" : 12 }"))
        .hasToString("{\"id\":\"12\",\"stock\":3,\"x\":[1, 2]}");
  }

  @Test
  void typedValuesSurviveStorage() {
    byte[] stored =
        put("""
            {"id": "\\u00e9", "title": "a\\"b", "tags": ["x", "\\ud83d\\ude00"], "price": 1.5, \
            "created": "1970-01-01T00:00:01\\u005a"}\
            """)
            .stored();
    Listing listing = Listing.fromStored(stored, SCHEMA);
    assertThat(listing.id()).isEqualTo("é".getBytes(UTF_8));
    assertThat(listing.strings(field("title"))).containsExactly("a\"b");
    assertThat(listing.strings(field("tags"))).containsExactly("x", "😀");
    assertThat(listing.strings(field("brand"))).isEmpty();
    assertThat(listing.number(field("price"))).hasValue(150);
    assertThat(listing.number(field("created"))).hasValue(1_000_000);
    assertThat(listing.number(field("stock"))).isEmpty();
    assertThat(listing.number(SCHEMA.rank())).hasValue(0);
  }

  @Test
  void patchKnowsANameHoweverItIsEscaped() {
    Listing listing = put("{\"id\": \"a\", \"é\": 1}");
    assertThat(listing.patched(patch("{\"id\": \"a\", \"\\u00e9\": 2}")))
        .hasToString("{\"id\":\"a\",\"é\":2}");
  }

  @Test
  void patchMayFillAListingButNotOverfillIt() {
    Listing listing = put("{\"id\":\"a\",\"x\":\"" + "x".repeat(600_000) + "\"}");
    int room =
        OperationReader.MAX_LISTING_BYTES - listing.toString().length() - ",\"y\":\"\"".length();
    String change = "{\"id\":\"a\",\"y\":\"%s\"}";
    assertThat(listing.patched(patch(change.formatted("y".repeat(room)))).toString())
        .hasSize(OperationReader.MAX_LISTING_BYTES);
    Operation.Patch tooMuch = patch(change.formatted("y".repeat(room + 1)));
    assertThatThrownBy(() -> listing.patched(tooMuch))
        .isInstanceOfSatisfying(
            Refusal.class, e -> assertThat(e.code()).isEqualTo(Refusal.Code.TOO_LARGE))
        .hasMessageStartingWith("line 1");
  }

  @Provide
  Arbitrary<String> names() {
    return Arbitraries.of(
        "title", "brand", "tags", "", "a", "ab", "é", "\"", "\n", "n".repeat(200));
  }

  /** An empty value stands for null. */
  @Provide
  Arbitrary<Map<String, String>> members() {
    return Arbitraries.maps(names(), Arbitraries.of("", "v", "\\\"\n", "😀", "w".repeat(128)))
        .ofMaxSize(8);
  }

  private static ObjectNode object(Map<String, String> members) {
    ObjectNode object = Json.MAPPER.createObjectNode().put("id", "a");
    members.forEach((name, value) -> object.put(name, value.isEmpty() ? null : value));
    return object;
  }

  @Property
  void patchingEqualsPuttingTheResult(
      @ForAll("members") Map<String, String> before,
      @ForAll("members") Map<String, String> changes) {
    Map<String, String> after = new HashMap<>(before);
    after.putAll(changes);
    assertThat(put(object(before)).patched(patch(object(changes)))).isEqualTo(put(object(after)));
  }

  @Property
  void projectionKeepsTheIdAndTheChosenFields(
      @ForAll("members") Map<String, String> members, @ForAll List<@From("names") String> chosen) {
    BytesRefBuilder padded = new BytesRefBuilder();
    padded.append((byte) 7);
    padded.append(new BytesRef(put(object(members)).stored()));
    BytesRefBuilder json = new BytesRefBuilder();
    Projection.of(chosen, SCHEMA).write(new BytesRef(padded.bytes(), 1, padded.length() - 1), json);

    Map<String, String> expected = new HashMap<>(members);
    expected.keySet().retainAll(chosen);
    expected.values().removeIf(String::isEmpty);
    assertThat(Json.MAPPER.readTree(json.get().utf8ToString())).isEqualTo(object(expected));
  }
}
