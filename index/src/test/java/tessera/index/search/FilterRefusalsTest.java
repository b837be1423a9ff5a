package tessera.index.search;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static tessera.index.Refusal.Code.INVALID_REQUEST;
import static tessera.index.Refusal.Code.TOO_LARGE;

import java.util.Collections;
import java.util.List;
import java.util.stream.Stream;
import org.assertj.core.api.ThrowableAssert.ThrowingCallable;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import tessera.index.Json;
import tessera.index.Refusal;
import tessera.index.listing.OperationReader;
import tessera.index.schema.Schema;
import tessera.index.search.request.SearchRequest;

/** What is refused in nested filters, booleans and attributes, and how it is explained. */
class FilterRefusalsTest {
  private static final Schema SCHEMA =
      Schema.listings()
          .with(json("{'gift': {'type': 'boolean'}, 'specs': {'type': 'attributes'}}"));

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      quoteCharacter = '`',
      textBlock =
          """
          {'filter': {'$or': {'brand': 'a'}}}            | filter: $or: must be a list of filters
          {'filter': {'$not': [{'brand': 'a'}]}}         | filter: $not: must be an object
          {'filter': {'$not': null}}                     | filter: $not: must be an object
          {'filter': {'$nor': []}}                       | filter: unknown operator "$nor"
          {'exclude': {'$or': [{}, {'prise': 1}]}}       | exclude: $or[1]: field "prise": is not in the schema
          {'filter': {'tags': {'all': 'a'}}}             | field "tags": all must be a list
          {'filter': {'tags': {'all': [null]}}}          | field "tags": must not be null
          {'filter': {'tags': {'exists': 1}}}            | field "tags": exists must be true or false
          {'filter': {'stock': {'exists': true, 'gt': 1}}} | all and exists each stand alone
          {'filter': {'title': {'all': ['a']}}}          | field "title": is text
          {'filter': {'gift': 1}}                        | field "gift": must be true or false
          {'filter': {'gift': {'gt': false}}}            | field "gift": must be true or false
          {'filter': {'specs': {'colour': 'red'}}}       | name one as specs.NAME
          {'filter': {'specs.size': 42}}                 | field "specs.size": must be a string
          {'filter': {'specs.': 'a'}}                    | is not in the schema
          {'filter': {'brand.name': 'a'}}                | is not in the schema
          {'facets': [{'field': 'gift', 'ranges': [true]}]} | is not a number or a time
          """)
  void ofASearch(String body, String detail) {
    assertRefused(() -> search(body), INVALID_REQUEST, detail);
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      quoteCharacter = '`',
      textBlock =
          """
          'gift': 'true'               | field "gift": must be true or false
          'gift': 1                    | field "gift": must be true or false
          'specs': ['a']               | field "specs": must be an object
          'specs': {'size': 42}        | field "specs": must be an object whose members are strings
          'specs': {'a': {'b': 'c'}}   | field "specs": must be an object whose members are strings
          'specs': {'': 'a'}           | field "specs": a name must be 1 to 256 bytes
          """)
  void ofAListing(String member, String detail) {
    assertRefused(() -> put(member), INVALID_REQUEST, detail);
  }

  @Test
  void aFilterMayReachItsLimitsAndNotPassThem() {
    search(negated(16));
    assertRefused(() -> search(negated(17)), TOO_LARGE, "up to 16 deep");
    for (String part : List.of("{'brand': 'a'}", "{}", "{'$and': []}")) {
      search(anyOf(500, part));
      assertRefused(() -> search(anyOf(501, part)), TOO_LARGE, "up to 500 conditions");
    }
    String hundred = "{'stock': " + Collections.nCopies(100, 1) + "}";
    search(anyOf(100, hundred));
    assertRefused(() -> search(anyOf(101, hundred)), TOO_LARGE, "up to 10000 values");
  }

  @Test
  void attributesShareTheLimitOnValues() {
    String most = "'specs': {'a': " + Collections.nCopies(999, "'v'") + ", 'b': 'v'";
    put(most + "}");
    assertRefused(() -> put(most + ", 'c': 'v'}"), TOO_LARGE, "up to 1000 keywords");
  }

  @Test
  void aCursorIsTiedToTheNesting() {
    assertThat(
            Stream.of(
                    "{'$or': [{'brand': 'a'}, {'tags': 'b'}]}",
                    "{'$and': [{'brand': 'a'}, {'tags': 'b'}]}",
                    "{'$not': {'brand': 'a', 'tags': 'b'}}",
                    "{'$or': [{'brand': 'a'}, {'$not': {'tags': 'b'}}]}",
                    "{'specs.a': 'x'}",
                    "{'specs.b': 'x'}",
                    "{'brand': {'exists': true}}",
                    "{'brand': {'exists': false}}")
                .map(filter -> search("{'filter': " + filter + "}").fingerprint()))
        .doesNotHaveDuplicates();
  }

  private static String negated(int depth) {
    return "{'filter': " + "{'$not': ".repeat(depth) + "{'brand': 'a'}" + "}".repeat(depth + 1);
  }

  private static String anyOf(int count, String part) {
    return "{'filter': {'$or': " + Collections.nCopies(count, part) + "}}";
  }

  private static SearchRequest search(String body) {
    return SearchRequest.parse(Json.read(json(body).getBytes(UTF_8)), SCHEMA);
  }

  private static void put(String member) {
    OperationReader.parse(json("{'put': {'id': 'a', " + member + "}}").getBytes(UTF_8), SCHEMA);
  }

  private static String json(String text) {
    return text.replace('\'', '"');
  }

  private static void assertRefused(ThrowingCallable call, Refusal.Code code, String detail) {
    assertThatThrownBy(call)
        .isInstanceOfSatisfying(
            Refusal.class, refusal -> assertThat(refusal.code()).isEqualTo(code))
        .hasMessageContaining(detail);
  }
}
