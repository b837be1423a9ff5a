package tessera.index.schema;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import tessera.index.Refusal;

class SchemaTest {
  @Test
  void defaultSchemaDescribesListings() {
    Schema schema = Schema.listings();
    assertThat(schema.fields().getFirst().type()).isEqualTo(FieldType.ID);
    assertThat(schema.fields().stream().filter(Field::searched).map(Field::name))
        .containsExactly("title", "brand", "description");
    assertThat(schema.fields().stream().filter(Field::headline).map(Field::name))
        .containsExactly("title", "brand");
    assertThat(schema.rank().name()).isEqualTo("popularity");
    assertThat(Schema.parse(schema.toJson()).fields()).isEqualTo(schema.fields());
  }

  @Test
  void fingerprintFollowsMeaningNotSpelling() {
    String terse =
        "{\"fields\":{\"t\":{\"type\":\"text\"},\"n\":{\"type\":\"time\"}},\"rank\":\"n\"}";
    Schema explicit =
        Schema.parse(
            """
            {"rank": "n", "fields": {
              "t": {"searched": true, "type": "text"}, "id": {"type": "id"}, "n": {"type": "time"}}}
            """);
    assertThat(Schema.parse(terse)).isEqualTo(explicit);
    assertThat(Schema.parse(terse).fingerprint()).isEqualTo(explicit.fingerprint());
    assertThat(Schema.parse(terse.replace("time", "integer")).fingerprint())
        .isNotEqualTo(explicit.fingerprint());
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      textBlock =
          """
          "a": {"type": "float"}                                | field "a": needs an object whose "type" is one of
          "a": "text"                                           | field "a": needs an object
          "a": {"type": "decimal"}                              | field "a": a decimal needs "places"
          "a": {"type": "decimal", "places": 19}                | from 0 to 18
          "a": {"type": "integer", "searched": true}            | field "a": unknown member "searched"
          "a": {"type": "text", "headline": "yes"}              | "headline" must be true or false
          "a": {"type": "text", "searched": false}              | a text field must be searched
          "a": {"type":"keyword","headline":true,"searched":false} | a headline field must be searched
          "id": {"type": "keyword"}                             | has the type "id"
          "a": {"type": "id"}                                   | has the type "id"
          "a:b": {"type": "text"}                               | field "a:b": a name is
          "r": {"type": "text"}                                 | "rank" must name
          "a": {"type": "text"}, "a": {"type": "text"}          | Duplicate
          """)
  void faultIsNamed(String fields, String message) {
    assertThatThrownBy(() -> Schema.parse("{\"rank\": \"r\", \"fields\": {" + fields + "}}"))
        .isInstanceOf(Refusal.class)
        .hasMessageContaining(message);
  }
}
