package tessera.index.listing;

import static java.nio.charset.StandardCharsets.UTF_8;
import static tessera.index.Refusal.Code.TOO_LARGE;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.List;
import java.util.OptionalLong;
import org.apache.lucene.util.BytesRef;
import org.apache.lucene.util.BytesRefBuilder;
import org.jspecify.annotations.Nullable;
import tessera.index.ByteSearch;
import tessera.index.Json;
import tessera.index.schema.Attributes;
import tessera.index.schema.Field;
import tessera.index.schema.FieldType;
import tessera.index.schema.Schema;
import tessera.index.vector.StoredVector;
import tools.jackson.core.JsonParser;
import tools.jackson.core.JsonToken;
import tools.jackson.core.ObjectReadContext;

/**
 * A valid listing: its stored form, which gives back every value as written, and its typed values.
 * Those are decoded at each call, so a patch pays only for the fields that are then read. Callers
 * must not change the arrays that they pass in or get back.
 */
public final class Listing {
  /** Receives a listing's values, in the order of the schema. */
  public interface Visitor {
    /** One value of a text or keyword field, as UTF-8, or a keyword of some {@link Attributes}. */
    void string(Field field, BytesRef value);

    void number(Field field, long sortable);
  }

  /** As JSON this is at most half the limit. */
  private static final int LARGE_BYTES = OperationReader.MAX_LISTING_BYTES / 8;

  private final byte[] stored;
  private final Schema schema;
  private final byte[] id;

  /** The stored form with those values packed that a segment held so, which stay as they are. */
  private final byte[] partlyPacked;

  Listing(byte[] stored, Schema schema, byte[] id) {
    this(stored, stored, schema, id);
  }

  private Listing(byte[] stored, byte[] partlyPacked, Schema schema, byte[] id) {
    this.partlyPacked = partlyPacked;
    this.stored = stored;
    this.schema = schema;
    this.id = id;
  }

  /** Reads back what {@link #stored()} or {@link #packed()} gave. */
  public static Listing fromStored(byte[] stored, Schema schema) {
    BytesRef id = find(stored, StoredMember.ID);
    if (id == null) {
      throw new IllegalArgumentException("not a stored listing: it has no id");
    }
    return new Listing(
        ValueCompression.unpack(stored), stored, schema, decode(id).getFirst().getBytes(UTF_8));
  }

  /** The id as UTF-8. */
  public byte[] id() {
    return id;
  }

  public byte[] stored() {
    return stored;
  }

  /** The stored form with its long values compressed, as a segment holds it. */
  public byte[] packed() {
    return ValueCompression.pack(partlyPacked, schema);
  }

  /** The values of a text or keyword field; empty if absent. */
  public List<String> strings(Field field) {
    BytesRef json = find(stored, field.ordinal());
    return json == null ? List.of() : decode(json);
  }

  /** The keywords by which a field of keywords or of {@link Attributes} is indexed. */
  public List<BytesRef> keywords(Field field) {
    if (field.type() != FieldType.ATTRIBUTES) {
      return strings(field).stream().map(BytesRef::new).toList();
    }
    BytesRef json = find(stored, field.ordinal());
    return json == null ? List.of() : attributeKeywords(json);
  }

  /**
   * The {@linkplain Field#sortable sortable} value of a numeric field. The rank field always has
   * one.
   */
  public OptionalLong number(Field field) {
    BytesRef json = find(stored, field.ordinal());
    if (json == null) {
      return field.ordinal() == schema.rank().ordinal() ? OptionalLong.of(0) : OptionalLong.empty();
    }
    return OptionalLong.of(sortable(field, json));
  }

  /** Null if it has none in that vector field. */
  public @Nullable StoredVector vector(Field field) {
    BytesRef value = find(stored, field.ordinal());
    return value == null ? null : new StoredVector(value);
  }

  /** A packed listing less its vectors, which a segment keeps in columns. */
  public static BytesRef withoutVectors(byte[] packed) {
    BytesRefBuilder rest = new BytesRefBuilder();
    for (MemberCursor member = new MemberCursor(packed, 0, packed.length); member.next(); ) {
      if (!member.isVector()) {
        member.appendTo(rest);
      }
    }
    return rest.get();
  }

  /** Whether it stores a value for the field that does not fit it, and so is not indexed. */
  boolean hasMisfit(Field field) {
    return new MisfitFinder(field).isIn(new BytesRef(stored));
  }

  /** Decodes, in one pass, every field of the schema that it has but the id and vectors. */
  public void visit(Visitor visitor) {
    MemberCursor members = new MemberCursor(stored, 0, stored.length);
    members.next(); // The id.
    while (members.next() && members.tag != StoredMember.NAMED) {
      Field field = schema.fields().get(members.tag);
      BytesRef json = members.value();
      if (StoredMember.isMisfit(stored, json.offset) || members.isVector()) {
        continue;
      }
      if (field.type().isNumeric()) {
        visitor.number(field, sortable(field, json));

      } else if (field.type() == FieldType.ATTRIBUTES) {
        attributeKeywords(json).forEach(keyword -> visitor.string(field, keyword));
      } else if (!hasEscapes(json)) {
        visitQuoted(field, json, visitor);
      } else {
        decode(json).forEach(value -> visitor.string(field, new BytesRef(value)));
      }
    }
  }

  /**
   * This listing under a schema with further fields, or other types for some. A value that does not
   * fit its new field stays stored, and the listing is indexed as if it lacked the field.
   */
  public Listing under(Schema next) {
    List<StoredMember> members = MemberCursor.decode(stored);
    members.replaceAll(member -> isAlike(member.tag(), next) ? member : member.reindexedFor(next));
    Collections.sort(members);
    return new Listing(StoredMember.encode(members), next, id);
  }

  private boolean isAlike(int tag, Schema next) {
    return tag != StoredMember.NAMED
        && schema.fields().get(tag).takesValuesAs(next.fields().get(tag));
  }

  /**
   * This listing with the patch's fields set or removed.
   *
   * @throws tessera.index.Refusal if the result is too large, or a field cannot take its attributes
   */
  public Listing patched(Operation.Patch sent) {
    Operation.Patch patch = sent.namesAttribute(schema) ? sent.resolvedFor(stored, schema) : sent;
    Listing result = new Listing(apply(patch, stored), apply(patch, partlyPacked), schema, id);
    if (result.isTooLarge()) {
      throw TOO_LARGE
          .because("the patched listing would pass " + OperationReader.MAX_LISTING_BYTES + " bytes")
          .at("line " + patch.line());
    }
    return result;
  }

  /** Whether it is anywhere near the size limit. If not, no {@link Overlay} can take it there. */
  public boolean isLarge() {
    return stored.length > LARGE_BYTES;
  }

  /** As {@link #isLarge()}, given the packed form. */
  public static boolean isLarge(BytesRef packed) {
    return ValueCompression.unpackedBound(packed.length) > LARGE_BYTES
        && ValueCompression.unpack(BytesRef.deepCopyOf(packed).bytes).length > LARGE_BYTES;
  }

  @Override
  public boolean equals(@Nullable Object other) {
    return other instanceof Listing listing && Arrays.equals(stored, listing.stored);
  }

  @Override
  public int hashCode() {
    return Arrays.hashCode(stored);
  }

  /** The listing as JSON. */
  @Override
  public String toString() {
    return json().get().utf8ToString();
  }

  private static byte[] apply(Operation.Patch patch, byte[] members) {
    BytesRefBuilder merged = new BytesRefBuilder();
    merged.grow(members.length + patch.changes().length);
    MemberJoin.apply(new BytesRef(members), new BytesRef(patch.changes()), merged);
    return Arrays.copyOf(merged.bytes(), merged.length());
  }

  boolean isTooLarge() {
    // JSON adds only names and punctuation, so it cannot be four times a stored form of this size.
    return stored.length > OperationReader.MAX_LISTING_BYTES / 4
        && json().length() > OperationReader.MAX_LISTING_BYTES;
  }

  private BytesRefBuilder json() {
    BytesRefBuilder json = new BytesRefBuilder();
    Projection.all(schema).write(new BytesRef(stored), json);
    return json;
  }

  private static @Nullable BytesRef find(byte[] stored, int ordinal) {
    MemberCursor members = new MemberCursor(stored, 0, stored.length);
    while (members.next() && members.tag <= ordinal) {
      if (members.tag == ordinal) {
        return StoredMember.isMisfit(stored, members.valueOffset) ? null : members.value();
      }
    }
    return null;
  }

  static long sortable(Field field, BytesRef json) {
    return field.sortable(
        field.type() == FieldType.TIME
            ? decode(json).getFirst()
            : new String(json.bytes, json.offset, json.length, UTF_8));
  }

  /** Without escapes, the values of a string or a list of them are what lies between quotes. */
  private static void visitQuoted(Field field, BytesRef json, Visitor visitor) {
    int end = json.offset + json.length;
    for (int open = ByteSearch.indexOf(json.bytes, json.offset, end, '"'); open < end; ) {
      int close = ByteSearch.indexOf(json.bytes, open + 1, end, '"');
      visitor.string(field, new BytesRef(json.bytes, open + 1, close - open - 1));
      open = ByteSearch.indexOf(json.bytes, close + 1, end, '"');
    }
  }

  private static List<BytesRef> attributeKeywords(BytesRef json) {
    List<BytesRef> keywords = new ArrayList<>();
    try (JsonParser parser = parserOf(json)) {
      String name = "";
      boolean isPresent = false;
      for (JsonToken token = parser.nextToken(); token != null; token = parser.nextToken()) {
        if (token == JsonToken.PROPERTY_NAME) {
          name = parser.getString();
          isPresent = false;
        } else if (token == JsonToken.VALUE_STRING) {
          if (!isPresent) {
            keywords.add(Attributes.presence(name));
            isPresent = true;
          }
          keywords.add(Attributes.keyword(name, parser.getString()));
        }
      }
    }
    return keywords;
  }

  private static JsonParser parserOf(BytesRef json) {
    return Json.FACTORY.createParser(
        ObjectReadContext.empty(), json.bytes, json.offset, json.length);
  }

  private static boolean hasEscapes(BytesRef json) {
    int end = json.offset + json.length;
    return ByteSearch.indexOf(json.bytes, json.offset, end, '\\') < end;
  }

  /** Decodes a JSON string, or a list of them. */
  private static List<String> decode(BytesRef json) {
    if (json.bytes[json.offset] == '"' && !hasEscapes(json)) {
      return List.of(new String(json.bytes, json.offset + 1, json.length - 2, UTF_8));
    }
    List<String> strings = new ArrayList<>();
    try (JsonParser parser = parserOf(json)) {
      for (JsonToken token = parser.nextToken(); token != null; token = parser.nextToken()) {
        if (token == JsonToken.VALUE_STRING) {
          strings.add(parser.getString());
        }
      }
    }
    return strings;
  }
}
