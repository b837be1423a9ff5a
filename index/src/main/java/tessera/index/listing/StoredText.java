package tessera.index.listing;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.util.List;
import org.apache.lucene.util.BytesRef;
import org.apache.lucene.util.BytesRefBuilder;
import tessera.index.Json;
import tessera.index.schema.Field;
import tools.jackson.databind.JsonNode;

/** Reads the strings of a stored listing's text and keyword fields. One thread reuses it. */
public final class StoredText {
  private static final int USUAL_TITLE_BYTES = 256;

  private final BytesRefBuilder json = new BytesRefBuilder();

  public StoredText() {
    json.grow(USUAL_TITLE_BYTES);
  }

  /** None if the listing lacks the field, or its value does not fit. No overlay changes these. */
  public List<String> of(BytesRef stored, Field field) {
    return jsonOf(stored, field).length == 0 ? List.of() : strings();
  }

  /** The same as one JSON value, or else empty, until the next call. */
  private BytesRef jsonOf(BytesRef stored, Field field) {
    json.clear();
    MemberCursor member = new MemberCursor(stored);
    while (member.next() && member.tag <= field.ordinal()) {
      if (member.tag == field.ordinal()) {
        ValueCompression.appendJson(member.bytes, member.valueOffset, member.valueLength, json);
        json.setLength(StoredMember.isMisfit(json.bytes(), 0) ? 0 : json.length());
        break;
      }
    }
    return json.get();
  }

  private List<String> strings() {
    if (json.byteAt(0) == '"') {
      String quoted = new String(json.bytes(), 1, json.length() - 2, UTF_8);
      if (quoted.indexOf('\\') < 0) {
        // Parsing would take longer than all else that is done with a title.
        return List.of(quoted);
      }
    }
    JsonNode value = Json.read(json.toBytesRef().bytes);
    return value.isString()
        ? List.of(value.stringValue())
        : value.valueStream().filter(JsonNode::isString).map(JsonNode::stringValue).toList();
  }
}
