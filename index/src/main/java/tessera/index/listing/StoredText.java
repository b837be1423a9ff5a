package tessera.index.listing;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.util.Arrays;
import java.util.List;
import org.apache.lucene.util.ArrayUtil;
import org.apache.lucene.util.BytesRef;
import org.apache.lucene.util.BytesRefBuilder;
import tessera.index.Json;
import tessera.index.schema.Field;
import tessera.index.text.PhraseSieve;
import tools.jackson.databind.JsonNode;

/** Reads the strings of a stored listing's text and keyword fields. One thread reuses it. */
public final class StoredText {
  private static final int USUAL_TITLE_BYTES = 256;

  private final BytesRefBuilder json = new BytesRefBuilder();

  /** By a field's ordinal, where its JSON starts and ends. */
  private int[] bounds = {};

  public StoredText() {
    json.grow(USUAL_TITLE_BYTES);
  }

  /** None if the listing lacks the field, or its value does not fit. No overlay changes these. */
  public List<String> of(BytesRef stored, Field field) {
    read(stored, List.of(field));
    return of(field);
  }

  /**
   * Unpacks some fields. Returns the JSON of one after another, with slack for a {@link
   * PhraseSieve}, which lasts until the next listing is read.
   */
  public BytesRef read(BytesRef stored, List<Field> fields) {
    json.clear();
    for (int i = 0; i < fields.size(); i++) {
      int ordinal = fields.get(i).ordinal();
      bounds = ArrayUtil.grow(bounds, 2 * ordinal + 2);
      bounds[2 * ordinal] = json.length();
      append(stored, ordinal);
      bounds[2 * ordinal + 1] = json.length();
    }
    json.grow(json.length() + PhraseSieve.SLACK_BYTES);
    return json.get();
  }

  private void append(BytesRef stored, int ordinal) {
    MemberCursor member = new MemberCursor(stored);
    while (member.next() && member.tag <= ordinal) {
      if (member.tag == ordinal) {
        int start = json.length();
        ValueCompression.appendJson(member.bytes, member.valueOffset, member.valueLength, json);
        json.setLength(StoredMember.isMisfit(json.bytes(), start) ? start : json.length());
        break;
      }
    }
  }

  /** The strings of one of the fields that were last {@linkplain #read read}. */
  public List<String> of(Field field) {
    int start = bounds[2 * field.ordinal()];
    int end = bounds[2 * field.ordinal() + 1];
    if (start == end) {
      return List.of();
    }
    if (json.byteAt(start) == '"') {
      String quoted = new String(json.bytes(), start + 1, end - start - 2, UTF_8);
      if (quoted.indexOf('\\') < 0) {
        // Parsing would take longer than all else that is done with a title.
        return List.of(quoted);
      }
    }
    JsonNode value = Json.read(Arrays.copyOfRange(json.bytes(), start, end));
    return value.isString()
        ? List.of(value.stringValue())
        : value.valueStream().filter(JsonNode::isString).map(JsonNode::stringValue).toList();
  }
}
