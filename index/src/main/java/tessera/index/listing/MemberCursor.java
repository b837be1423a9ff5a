package tessera.index.listing;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import org.apache.lucene.util.BytesRef;
import org.apache.lucene.util.BytesRefBuilder;
import tessera.index.vector.StoredVector;

/** A cursor over the stored form that {@link StoredMember} describes. It copies nothing. */
final class MemberCursor {
  final byte[] bytes;
  private final int end;
  private int start;
  private int position;

  int tag;
  int nameOffset;
  int nameLength;
  int valueOffset;
  int valueLength;

  MemberCursor(byte[] bytes, int offset, int length) {
    this.bytes = bytes;
    this.position = offset;
    this.end = offset + length;
  }

  MemberCursor(BytesRef members) {
    this(members.bytes, members.offset, members.length);
  }

  static List<StoredMember> decode(byte[] stored) {
    List<StoredMember> members = new ArrayList<>();
    MemberCursor cursor = new MemberCursor(stored, 0, stored.length);
    while (cursor.next()) {
      members.add(new StoredMember(cursor.tag, cursor.name(), cursor.value()));
    }
    return members;
  }

  boolean next() {
    if (position >= end) {
      return false;
    }
    start = position;
    tag = bytes[position++] & 0xFF;
    nameLength = tag == StoredMember.NAMED ? readLength() : 0;
    nameOffset = position;
    position += nameLength;
    valueLength = readLength();
    valueOffset = position;
    position += valueLength;
    return true;
  }

  BytesRef name() {
    return tag == StoredMember.NAMED
        ? new BytesRef(bytes, nameOffset, nameLength)
        : StoredMember.NONE;
  }

  BytesRef value() {
    return new BytesRef(bytes, valueOffset, valueLength);
  }

  /** Orders the two cursors' members as {@link StoredMember#compareTo} does. */
  int compareTo(MemberCursor other) {
    return tag != other.tag || tag != StoredMember.NAMED
        ? Integer.compare(tag, other.tag)
        : Arrays.compareUnsigned(
            bytes,
            nameOffset,
            nameOffset + nameLength,
            other.bytes,
            other.nameOffset,
            other.nameOffset + other.nameLength);
  }

  /** The offset of the member's first byte. */
  int start() {
    return start;
  }

  /** How many bytes at the start of the two cursors' members are the same. */
  int commonPrefix(MemberCursor other) {
    int first = Arrays.mismatch(bytes, start, position, other.bytes, other.start, other.position);
    return first < 0 ? position - start : first;
  }

  boolean hasSameValueAs(MemberCursor other) {
    return Arrays.equals(
        bytes, valueOffset, position, other.bytes, other.valueOffset, other.position);
  }

  /**
   * The same, wherever a vector is placed. Not for an overlay's numbers, which may be any bytes.
   */
  boolean hasSameListingValueAs(MemberCursor other) {
    return hasSameValueAs(other)
        || (isVector() && other.isVector() && vector().hasSameCodeAs(other.vector()));
  }

  boolean isVector() {
    return StoredVector.isAt(bytes, valueOffset, valueLength);
  }

  StoredVector vector() {
    return new StoredVector(value());
  }

  /** Appends the member as it is encoded. */
  void appendTo(BytesRefBuilder to) {
    to.append(bytes, start, position - start);
  }

  /** Appends a member that removes this one. */
  void appendRemovalTo(BytesRefBuilder to) {
    to.append(bytes, start, nameOffset + nameLength - start);
    to.append((byte) 0);
  }

  private int readLength() {
    int length = 0;
    for (int shift = 0; shift < Integer.SIZE; shift += 7) {
      byte next = bytes[position++];
      length |= (next & 0x7F) << shift;
      if (next >= 0) {
        break;
      }
    }
    if (length < 0 || length > end - position) {
      throw new IllegalStateException("a stored listing's member runs past its end");
    }
    return length;
  }
}
