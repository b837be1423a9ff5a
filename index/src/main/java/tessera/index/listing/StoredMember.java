package tessera.index.listing;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.List;
import java.util.Optional;
import org.apache.lucene.store.ByteArrayDataOutput;
import org.apache.lucene.util.BytesRef;
import org.apache.lucene.util.BytesRefBuilder;
import tessera.index.schema.Field;
import tessera.index.schema.FieldType;
import tessera.index.schema.Schema;
import tessera.index.vector.StoredVector;
import tools.jackson.core.io.JsonStringEncoder;

/**
 * One top-level member of a listing, and the writer of the stored form:
 *
 * <pre>
 * listing = member*        in {@link #compareTo} order, so the id is first
 * member  = tag name? value
 * tag     = byte           the field's ordinal, or 255 for a field outside the schema
 * name    = vint bytes     only after 255: the name, escaped for JSON, without quotes
 * value   = vint bytes     JSON as it was sent, on one line; in a patch, empty to remove the field
 * </pre>
 *
 * A value that starts with a space was stored before its field got its type, and does not fit it. A
 * vector that fits is a {@link StoredVector} in place of JSON. The segment that holds a listing
 * {@linkplain ValueCompression packs} its long values, and supplies the version, the checksum and
 * the schema.
 */
record StoredMember(int tag, BytesRef name, BytesRef value) implements Comparable<StoredMember> {
  static final int ID = 0;
  static final int NAMED = 255;
  static final BytesRef NONE = new BytesRef();

  /** Comes before a value that is older than its field, and does not fit it. JSON ignores it. */
  private static final byte MISFIT = ' ';

  /** One that is outside the schema. */
  static StoredMember named(String name, BytesRef value) {
    return new StoredMember(NAMED, new BytesRef(escape(name).getBytes(UTF_8)), value);
  }

  /**
   * This member under a schema that may have a field of its name, or another type for its field.
   */
  StoredMember under(Schema next) {
    Optional<Field> field =
        tag == NAMED ? next.field(name.utf8ToString()) : Optional.of(next.fields().get(tag));
    if (field.isEmpty()) {
      return this;
    }
    return new StoredMember(field.get().ordinal(), NONE, valueFor(field.get()));
  }

  /**
   * The same for a re-index, which can be undone. So a field's value becomes a vector only if that
   * does not round it.
   */
  StoredMember reindexedFor(Schema next) {
    StoredMember fitted = under(next);
    if (tag == NAMED || !StoredVector.is(fitted.value)) {
      return fitted;
    }
    BytesRef json = unmarked(jsonOf(value));
    return isExactly(fitted.value, json) ? fitted : fitted.with(markedAsMisfit(json));
  }

  /** Whether a vector gives this JSON back, but for spaces. */
  static boolean isExactly(BytesRef vector, BytesRef json) {
    BytesRefBuilder compact = new BytesRefBuilder();
    for (int at = json.offset; at < json.offset + json.length; at++) {
      if (!Character.isWhitespace(json.bytes[at])) {
        compact.append(json.bytes[at]);
      }
    }
    return jsonOf(vector).bytesEquals(compact.get());
  }

  private static BytesRef unmarked(BytesRef text) {
    int mark = isMisfit(text.bytes, text.offset) ? 1 : 0;
    return new BytesRef(text.bytes, text.offset + mark, text.length - mark);
  }

  private BytesRef valueFor(Field field) {
    if (StoredVector.is(value) && new StoredVector(value).dimensions() == field.dimensions()) {
      return value;
    }
    BytesRef json = unmarked(jsonOf(value));
    if (field.type() == FieldType.VECTOR) {
      BytesRef vector = ValueChecker.vectorOf(json, field);
      return vector != null ? vector : markedAsMisfit(json);
    }
    return ValueChecker.fits(json, field) ? json : markedAsMisfit(json);
  }

  /** That of a value that is not packed. */
  static BytesRef jsonOf(BytesRef value) {
    if (!StoredVector.is(value)) {
      return value;
    }
    BytesRefBuilder json = new BytesRefBuilder();
    new StoredVector(value).appendJson(json);
    return json.get();
  }

  StoredMember with(BytesRef otherValue) {
    return new StoredMember(tag, name, otherValue);
  }

  static BytesRef markedAsMisfit(BytesRef json) {
    BytesRefBuilder marked = new BytesRefBuilder();
    marked.append(MISFIT);
    marked.append(json);
    return marked.get();
  }

  /** Whether a value is only stored, though the schema has its field. */
  static boolean isMisfit(byte[] stored, int valueOffset) {
    return stored[valueOffset] == MISFIT;
  }

  /** Its name, escaped for JSON. */
  String nameIn(Schema schema) {
    return tag == NAMED ? name.utf8ToString() : schema.fields().get(tag).name();
  }

  static String escape(String text) {
    for (int i = 0; i < text.length(); i++) {
      if (text.charAt(i) < ' ' || text.charAt(i) == '"' || text.charAt(i) == '\\') {
        StringBuilder escaped = new StringBuilder();
        JsonStringEncoder.getInstance().quoteAsString(text, escaped);
        return escaped.toString();
      }
    }
    return text;
  }

  static byte[] quote(String text) {
    return ('"' + escape(text) + '"').getBytes(UTF_8);
  }

  /** The schema's fields by ordinal, then the others by name. A patch is then one merge. */
  @Override
  public int compareTo(StoredMember other) {
    return tag != other.tag ? Integer.compare(tag, other.tag) : name.compareTo(other.name);
  }

  /** The stored form of members that are in order. */
  static byte[] encode(List<StoredMember> members) {
    int sizeBytes = 0;
    for (StoredMember member : members) {
      sizeBytes += 1 + (member.tag == NAMED ? sizeOf(member.name) : 0) + sizeOf(member.value);
    }
    byte[] stored = new byte[sizeBytes];
    ByteArrayDataOutput out = new ByteArrayDataOutput(stored);
    for (StoredMember member : members) {
      out.writeByte((byte) member.tag);
      if (member.tag == NAMED) {
        write(member.name, out);
      }
      write(member.value, out);
    }
    return stored;
  }

  private static int sizeOf(BytesRef bytes) {
    int lengthBits = Integer.SIZE - Integer.numberOfLeadingZeros(bytes.length | 1);
    return Math.ceilDiv(lengthBits, 7) + bytes.length;
  }

  private static void write(BytesRef bytes, ByteArrayDataOutput out) {
    try {
      out.writeVInt(bytes.length);
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
    out.writeBytes(bytes.bytes, bytes.offset, bytes.length);
  }
}
