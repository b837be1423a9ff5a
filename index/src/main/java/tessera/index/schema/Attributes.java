package tessera.index.schema;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.util.Arrays;
import java.util.Map;
import java.util.Optional;
import org.apache.lucene.util.BytesRef;
import org.apache.lucene.util.UnicodeUtil;

/**
 * How a field of type {@code attributes} is indexed: as one keyword field, whatever names it has.
 *
 * <pre>
 * keyword = name 0xF9 value     for each value of each attribute
 *         | 0xF9 name           for each attribute that has a value
 * </pre>
 *
 * UTF-8 has no such byte, so the values of one attribute lie together in the dictionary. So do the
 * names, which are filtered and faceted as the values of the field itself.
 */
public final class Attributes {
  public static final int MAX_NAME_BYTES = 256;

  private static final byte SEPARATOR = (byte) 0xF9;
  private static final byte[] NO_PREFIX = {};

  private Attributes() {}

  /** The field that {@code FIELD.NAME} stands for. It has the ordinal of the whole. */
  public static Optional<Field> resolve(String path, Schema schema) {
    int dot = path.indexOf('.');
    Optional<Field> whole = dot < 0 ? Optional.empty() : schema.field(path.substring(0, dot));
    return whole
        .filter(field -> field.type() == FieldType.ATTRIBUTES && isName(path.substring(dot + 1)))
        .map(field -> field.named(path));
  }

  public static boolean isName(String name) {
    return !name.isEmpty()
        && UnicodeUtil.validUTF16String(name)
        && UnicodeUtil.calcUTF16toUTF8Length(name, 0, name.length()) <= MAX_NAME_BYTES;
  }

  /** The attribute that a field stands for; empty for a field of the schema itself. */
  public static String nameIn(Field field) {
    int dot = field.name().indexOf('.');
    return dot < 0 ? "" : field.name().substring(dot + 1);
  }

  /** What comes before the value in each of a field's keywords. For other types that is nothing. */
  public static byte[] prefix(Field field) {
    return field.type() == FieldType.ATTRIBUTES ? keyword(nameIn(field), "").bytes : NO_PREFIX;
  }

  /** The keyword for one value of an attribute. */
  public static BytesRef keyword(String name, String value) {
    byte[] before = name.getBytes(UTF_8);
    byte[] after = value.getBytes(UTF_8);
    byte[] both = Arrays.copyOf(before, before.length + 1 + after.length);
    both[before.length] = SEPARATOR;
    System.arraycopy(after, 0, both, before.length + 1, after.length);
    return new BytesRef(both);
  }

  /** What a {@link #keyword} was made of. Empty for that of a {@link #presence}. */
  public static Optional<Map.Entry<String, String>> nameAndValueIn(BytesRef keyword) {
    int end = keyword.offset + keyword.length;
    int at = keyword.offset;
    while (keyword.bytes[at] != SEPARATOR) {
      at++;
    }
    return at == keyword.offset
        ? Optional.empty()
        : Optional.of(
            Map.entry(
                new String(keyword.bytes, keyword.offset, at - keyword.offset, UTF_8),
                new String(keyword.bytes, at + 1, end - at - 1, UTF_8)));
  }

  /** The keyword that a listing has if the attribute has any value. */
  public static BytesRef presence(String name) {
    return keyword("", name);
  }
}
