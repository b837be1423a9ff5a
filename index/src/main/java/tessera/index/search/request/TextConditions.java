package tessera.index.search.request;

import static tessera.index.Refusal.Code.TOO_LARGE;

import java.util.List;
import tessera.index.schema.Field;
import tessera.index.schema.Schema;
import tessera.index.schema.SearchedFields;
import tessera.index.text.TextPattern;
import tools.jackson.databind.JsonNode;

/** Makes the conditions on words of one member of a request, and holds them to the limits. */
final class TextConditions {
  static final int MAX_COUNT = 16;
  static final int MAX_CHARS = 200;

  private final Schema schema;
  private int count;

  TextConditions(Schema schema) {
    this.schema = schema;
  }

  /** Reads the operand of {@code words} or {@code phrase}. */
  Condition read(Field field, String operator, JsonNode text) {
    if (!field.searched()) {
      throw RequestBody.badField(
          field.name(), "is not searched, so it has no words; give its whole value");
    }
    if (!text.isString()) {
      throw RequestBody.badField(field.name(), operator + " must be a string");
    }
    return of(List.of(field), text.stringValue(), operator.equals("phrase"));
  }

  /** The fields are searched ones, in the schema's order. */
  Condition.Text of(List<Field> fields, String text, boolean isPhrase) {
    if (++count > MAX_COUNT || text.codePointCount(0, text.length()) > MAX_CHARS) {
      throw TOO_LARGE.because(
          "may hold up to %d entries of words or phrase, of up to %d characters each"
              .formatted(MAX_COUNT, MAX_CHARS));
    }
    SearchedFields searched = schema.searched(fields);
    TextPattern pattern = TextPattern.of(text, isPhrase, searched.analysis());
    StringBuilder meaning = new StringBuilder().append(schema.analysis().version());
    fields.forEach(field -> meaning.append(',').append(field.ordinal()).append(field.language()));
    meaning.append(isPhrase ? '"' : ' ').append(text);
    return new Condition.Text(
        searched,
        pattern,
        TextTerms.of(pattern, searched, schema),
        meaning.toString(),
        LocalDigest.of(meaning.toString()));
  }
}
