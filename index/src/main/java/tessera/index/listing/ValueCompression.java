package tessera.index.listing;

import java.util.Arrays;
import java.util.List;
import org.apache.lucene.store.ByteArrayDataInput;
import org.apache.lucene.util.BytesRef;
import org.apache.lucene.util.BytesRefBuilder;
import tessera.index.schema.Field;
import tessera.index.schema.Schema;
import tessera.index.vector.StoredVector;

/**
 * Compresses a stored listing's long values, each by itself. What a page of hits usually shows (the
 * id, headlines, numbers and short values) stays as it is, and so costs a search nothing.
 *
 * <pre>
 * packed value = 0x00 vint code      the length of the JSON, then its {@link HuffmanCode}
 * </pre>
 *
 * No JSON starts with a zero byte. A value that would not shrink is left as it is.
 */
final class ValueCompression {
  private static final byte MARK = 0;
  private static final int MIN_VALUE_BYTES = 32;

  private ValueCompression() {}

  static byte[] pack(byte[] stored, Schema schema) {
    BytesRefBuilder packed = new BytesRefBuilder();
    pack(new BytesRef(stored), schema, packed);
    return Arrays.copyOf(packed.bytes(), packed.length());
  }

  /** Appends some members, packed. Those that are packed already stay as they are. */
  static void pack(BytesRef stored, Schema schema, BytesRefBuilder to) {
    to.grow(to.length() + stored.length);
    BytesRefBuilder value = new BytesRefBuilder();
    int copied = stored.offset;
    for (MemberCursor members = new MemberCursor(stored); members.next(); ) {
      if (suits(members, schema) && shrinks(members.value(), value)) {
        to.append(stored.bytes, copied, members.nameOffset + members.nameLength - copied);
        appendLength(value.length(), to);
        to.append(value);
        copied = members.valueOffset + members.valueLength;
      }
    }
    to.append(stored.bytes, copied, stored.offset + stored.length - copied);
  }

  /** No fewer than the bytes that so many packed ones stand for. */
  static long unpackedBound(int packedBytes) {
    return Math.ceilDiv((long) packedBytes * Byte.SIZE, HuffmanCode.MIN_BITS);
  }

  static byte[] unpack(byte[] stored) {
    List<StoredMember> members = MemberCursor.decode(stored);
    members.replaceAll(ValueCompression::unpacked);
    return StoredMember.encode(members);
  }

  /** Appends the JSON of a value, packed or not. */
  static void appendJson(byte[] stored, int offset, int length, BytesRefBuilder json) {
    appendStart(stored, offset, length, Integer.MAX_VALUE, json);
  }

  /** The same, up to so many bytes. */
  static void appendStart(byte[] stored, int offset, int length, int most, BytesRefBuilder json) {
    if (stored[offset] == MARK) {
      ByteArrayDataInput in = new ByteArrayDataInput(stored, offset + 1, length - 1);
      int jsonLength = in.readVInt();
      HuffmanCode.decode(stored, in.getPosition(), Math.min(most, jsonLength), json);
    } else if (StoredVector.isAt(stored, offset, length)) {
      new StoredVector(new BytesRef(stored, offset, length)).appendJson(json);
    } else {
      json.append(stored, offset, Math.min(most, length));
    }
  }

  private static boolean suits(MemberCursor member, Schema schema) {
    if (member.tag == StoredMember.ID
        || member.valueLength < MIN_VALUE_BYTES
        || member.bytes[member.valueOffset] == MARK
        || member.isVector()) {
      return false;
    }
    if (member.tag == StoredMember.NAMED) {
      return true;
    }
    Field field = schema.fields().get(member.tag);
    return !field.headline() && !field.type().isNumeric();
  }

  /** Replaces the builder's content with the packed value, and says whether that is shorter. */
  private static boolean shrinks(BytesRef json, BytesRefBuilder value) {
    value.clear();
    value.append(MARK);
    appendLength(json.length, value);
    HuffmanCode.encode(json.bytes, json.offset, json.length, value);
    return value.length() < json.length;
  }

  private static void appendLength(int length, BytesRefBuilder to) {
    int rest = length;
    for (; rest > 0x7F; rest >>>= 7) {
      to.append((byte) (rest | 0x80));
    }
    to.append((byte) rest);
  }

  private static StoredMember unpacked(StoredMember member) {
    BytesRef value = member.value();
    if (value.bytes[value.offset] != MARK) {
      return member;
    }
    BytesRefBuilder json = new BytesRefBuilder();
    appendJson(value.bytes, value.offset, value.length, json);
    return new StoredMember(member.tag(), member.name(), json.get());
  }
}
