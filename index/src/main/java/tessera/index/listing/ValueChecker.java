package tessera.index.listing;

import static tessera.index.Refusal.Code.INVALID_REQUEST;
import static tessera.index.Refusal.Code.TOO_LARGE;

import java.util.LinkedHashMap;
import java.util.Map;
import java.util.Optional;
import org.apache.lucene.util.BytesRef;
import org.apache.lucene.util.UnicodeUtil;
import org.jspecify.annotations.Nullable;
import tessera.index.Json;
import tessera.index.Refusal;
import tessera.index.schema.Attributes;
import tessera.index.schema.Field;
import tessera.index.schema.FieldType;
import tessera.index.schema.Schema;
import tessera.index.vector.StoredVector;
import tessera.index.vector.Vectors;
import tools.jackson.core.JacksonException;
import tools.jackson.core.JsonParser;
import tools.jackson.core.JsonToken;

/**
 * Says whether a value fits its field. Each check starts at the value's first token, ends at its
 * last, and throws a {@link Refusal} that names the field.
 */
final class ValueChecker {
  /** An exponent needs ten digits to be out of range. */
  private static final int MIN_VAST_CHARS = 12;

  private final JsonText json;
  private final JsonParser parser;

  ValueChecker(JsonText json) {
    this.json = json;
    this.parser = json.parser();
  }

  /**
   * For each of a stored listing's values that does not {@linkplain #fits fit} its field, why. A
   * stored vector has been rounded, so a value that would still be is none.
   *
   * @param added a field that is not yet in force, and whose values will be rounded
   */
  static Map<String, Refusal> misfitsIn(BytesRef listing, Schema schema, @Nullable String added) {
    Map<String, Refusal> misfits = new LinkedHashMap<>();
    try (JsonText json = new JsonText(listing)) {
      JsonParser parser = json.parser();
      ValueChecker values = new ValueChecker(json);
      parser.nextToken();
      for (String name = parser.nextName(); name != null; name = parser.nextName()) {
        Optional<Field> field = schema.field(name).filter(own -> own.type() != FieldType.ID);
        try {
          boolean isChecked = parser.nextToken() != JsonToken.VALUE_NULL && field.isPresent();
          if (isChecked && field.get().type() == FieldType.VECTOR && !name.equals(added)) {
            values.checkRounded(field.get(), listing);
          } else if (isChecked) {
            values.check(field.get());
          }
        } catch (Refusal misfit) {
          misfits.put(name, misfit);
        }
        while (parser.streamReadContext().getNestingDepth() > 1) {
          parser.nextToken();
        }
      }
    }
    return misfits;
  }

  /** Whether this stored JSON, which is not null, is indexed as the field's value. */
  static boolean fits(BytesRef value, Field field) {
    try {
      requireFit(value, field);
      return true;
    } catch (Refusal | JacksonException misfit) {
      return false;
    }
  }

  /** The field may stand for one attribute. */
  static void requireFit(BytesRef value, Field field) {
    try (JsonText json = new JsonText(value)) {
      json.parser().nextToken();
      new ValueChecker(json).check(field);
    }
  }

  void check(Field field) {
    if (field.type() == FieldType.POINT) {
      checkPoint(field);
    } else if (field.type() == FieldType.VECTOR) {
      var _ = vector(field);
    } else if (field.type().isNumeric()) {
      field.requireKind(parser.currentToken());
      field.sortable(parser.getString());
    } else if (field.type() == FieldType.ATTRIBUTES && Attributes.nameIn(field).isEmpty()) {
      checkAttributes(field);
    } else {
      checkStrings(field, 0);
    }
  }

  /** What is stored for this JSON in a vector field; null if it does not fit. */
  static @Nullable BytesRef vectorOf(BytesRef value, Field field) {
    try (JsonText json = new JsonText(value)) {
      json.parser().nextToken();
      return new ValueChecker(json).vector(field);
    } catch (Refusal | JacksonException misfit) {
      return null;
    }
  }

  /** Checks the value of a vector field, and returns what is stored for it. */
  BytesRef vector(Field field) {
    try {
      return StoredVector.of(Vectors.read(parser, field.dimensions())).value();
    } catch (Refusal refusal) {
      throw refusal.at(field(field.name()));
    }
  }

  private void checkRounded(Field field, BytesRef text) {
    int start = json.tokenStart();
    BytesRef vector = vector(field);
    BytesRef given = new BytesRef(text.bytes, text.offset + start, json.valueEnd() - start);
    if (!StoredMember.isExactly(vector, given)) {
      throw Refusal.Code.INVALID_REQUEST
          .because("is kept as it was written, since a vector would round it")
          .at(field(field.name()));
    }
  }

  private void checkPoint(Field field) {
    if (!parser.hasToken(JsonToken.START_ARRAY)) {
      throw field.wrongType();
    }
    var _ = field.point(nextDegrees(field), nextDegrees(field));
    if (parser.nextToken() != JsonToken.END_ARRAY) {
      throw field.wrongType();
    }
  }

  private String nextDegrees(Field field) {
    field.requireKind(parser.nextToken());
    requireExponentInRange(field.name());
    return parser.getString();
  }

  private void checkAttributes(Field field) {
    if (!parser.hasToken(JsonToken.START_OBJECT)) {
      throw field.wrongType();
    }
    int count = 0;
    for (String name = parser.nextName(); name != null; name = parser.nextName()) {
      if (!Attributes.isName(name)) {
        throw INVALID_REQUEST
            .because("a name must be 1 to " + Attributes.MAX_NAME_BYTES + " bytes of UTF-8")
            .at(field(field.name()));
      }
      if (parser.nextToken() != JsonToken.VALUE_NULL) {
        count = checkStrings(field, count);
      }
    }
  }

  /** Checks a string or a list of them, and returns how many values the field has with these. */
  private int checkStrings(Field field, int earlier) {
    int count = earlier;
    if (!parser.hasToken(JsonToken.START_ARRAY)) {
      checkString(field, ++count);
      return count;
    }
    while (parser.nextToken() != JsonToken.END_ARRAY) {
      checkString(field, ++count);
    }
    return count;
  }

  private void checkString(Field field, int number) {
    if (field.type().hasKeywords() && number > OperationReader.MAX_KEYWORD_VALUES) {
      String holder = field.type() == FieldType.KEYWORD ? "a list" : "an object";
      throw TOO_LARGE
          .because(holder + " may hold up to " + OperationReader.MAX_KEYWORD_VALUES + " keywords")
          .at(field(field.name()));
    }
    if (!parser.hasToken(JsonToken.VALUE_STRING)) {
      throw Attributes.nameIn(field).isEmpty()
          ? field.wrongType()
          : INVALID_REQUEST
              .because("is an attribute, so it must be a string or a list of strings")
              .at(field(field.name()));
    }
    if (passString(field.name()) > OperationReader.MAX_KEYWORD_BYTES
        && field.type().hasKeywords()) {
      throw TOO_LARGE
          .because("a keyword may hold up to " + OperationReader.MAX_KEYWORD_BYTES + " bytes")
          .at(field(field.name()));
    }
  }

  /** Walks to the end of a value of any shape. */
  void checkUnindexed(String name) {
    int depth = 0;
    for (JsonToken token = parser.currentToken(); ; token = parser.nextToken()) {
      if (token == JsonToken.VALUE_STRING) {
        passString(name);
      } else if (token == JsonToken.PROPERTY_NAME) {
        requireWholeCharacters(parser.getString(), name);
      } else if (token == JsonToken.VALUE_NUMBER_FLOAT) {
        requireExponentInRange(name);
      }
      depth += token.isStructStart() ? 1 : token.isStructEnd() ? -1 : 0;
      if (depth == 0) {
        return;
      }
    }
  }

  /** A client that reads numbers exactly could read no page that held this one. */
  void requireExponentInRange(String name) {
    if (parser.getStringLength() < MIN_VAST_CHARS) {
      return;
    }
    try {
      var _ = parser.getDecimalValue();
    } catch (NumberFormatException | JacksonException e) {
      throw INVALID_REQUEST.because("a number's exponent is out of range").at(field(name));
    }
  }

  /** Checks the present string, and returns the length of its value as UTF-8. */
  private int passString(String name) {
    int length = json.skipPlainString();
    if (length != JsonText.HAS_ESCAPES) {
      return length;
    }
    String value = parser.getString();
    requireWholeCharacters(value, name);
    return UnicodeUtil.calcUTF16toUTF8Length(value, 0, value.length());
  }

  /** Half a surrogate pair has no UTF-8 form, and strict clients would reject a page holding it. */
  static void requireWholeCharacters(String value, String name) {
    if (!UnicodeUtil.validUTF16String(value)) {
      throw INVALID_REQUEST.because("holds half of a surrogate pair").at(field(name));
    }
  }

  /** How a refusal names a member. */
  static String field(String name) {
    return "field " + Json.excerpt(name);
  }
}
