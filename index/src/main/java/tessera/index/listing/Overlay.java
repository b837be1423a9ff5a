package tessera.index.listing;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Objects;
import java.util.OptionalLong;
import java.util.function.Function;
import java.util.function.IntPredicate;
import java.util.function.Predicate;
import org.apache.lucene.util.BitUtil;
import org.apache.lucene.util.BytesRef;
import org.apache.lucene.util.BytesRefBuilder;
import org.jspecify.annotations.Nullable;
import tessera.index.schema.Field;
import tessera.index.schema.Schema;
import tessera.index.vector.StoredVector;

/**
 * Changes to a listing that leave its terms and its rank alone, and so can be laid over it where it
 * is: numbers, times, and members outside the schema. Immutable.
 *
 * <pre>
 * overlay = u16 numbers changes   the length of the numbers comes first
 * numbers = member*               the {@linkplain Field#sortable sortable} value of each numeric field
 *                                 that changes, big-endian in the fewest bytes; empty if it has none
 * changes = member*               {@linkplain ValueCompression packed}; an empty value removes its member
 * </pre>
 *
 * With the numbers in it, a replica applies an overlay without parsing it or reading the segment.
 */
public record Overlay(byte[] bytes) {
  private static final int HEADER_BYTES = Character.BYTES;

  /** Changes nothing. */
  public static final Overlay EMPTY = new Overlay(new byte[HEADER_BYTES]);

  /** Receives the new value of a numeric field, or hears that it has none. */
  @FunctionalInterface
  public interface NumberVisitor {
    void visit(int ordinal, boolean present, long value);
  }

  /** The overlay that makes a patch's changes, or null if they touch a term or the rank. */
  public static @Nullable Overlay of(Operation.Patch patch, Schema schema) {
    return patch.namesAttribute(schema) ? null : of(new BytesRef(patch.changes()), schema);
  }

  /** As {@link #of}, for just those of the patch's changes that alter a packed listing. */
  public static @Nullable Overlay between(BytesRef packed, Operation.Patch patch, Schema schema) {
    Operation.Patch whole =
        patch.namesAttribute(schema)
            ? patch.resolvedFor(ValueCompression.unpack(BytesRef.deepCopyOf(packed).bytes), schema)
            : patch;
    return between(packed, ValueCompression.pack(whole.changes(), schema), false, schema);
  }

  /** The overlay that turns one packed listing into another, or null if there is none. */
  public static @Nullable Overlay between(BytesRef packed, byte[] replacement, Schema schema) {
    return between(packed, replacement, true, schema);
  }

  /** The overlay that sets one numeric field, other than the rank field, to this JSON. */
  public static Overlay setting(Field field, String json, Schema schema) {
    StoredMember member = new StoredMember(field.ordinal(), StoredMember.NONE, new BytesRef(json));
    return Objects.requireNonNull(of(new BytesRef(StoredMember.encode(List.of(member))), schema));
  }

  /** What gives a stored listing its vectors back. It is for reading only, and is never logged. */
  public static Overlay restoring(
      List<Field> fields, Function<Field, @Nullable StoredVector> vectors) {
    List<StoredMember> members = new ArrayList<>(fields.size());
    for (Field field : fields) {
      StoredVector vector = vectors.apply(field);
      if (vector != null) {
        members.add(new StoredMember(field.ordinal(), StoredMember.NONE, vector.value()));
      }
    }
    BytesRefBuilder out = start(0);
    endNumbers(out);
    out.append(new BytesRef(StoredMember.encode(members)));
    return finish(out);
  }

  static boolean canChange(Field field, Schema schema) {
    return field.type().isNumeric() && field.ordinal() != schema.rank().ordinal();
  }

  private static @Nullable Overlay between(
      BytesRef packed, byte[] changes, boolean replaces, Schema schema) {
    BytesRefBuilder difference = new BytesRefBuilder();
    MemberJoin.difference(packed, new BytesRef(changes), replaces, difference);
    return of(difference.get(), schema);
  }

  private static @Nullable Overlay of(BytesRef changes, Schema schema) {
    BytesRefBuilder out = start(2 * Long.BYTES);
    for (MemberCursor change = new MemberCursor(changes);
        change.next() && change.tag != StoredMember.NAMED; ) {
      Field field = schema.fields().get(change.tag);
      if (!canChange(field, schema)) {
        return null;
      }
      out.append((byte) change.tag);
      if (change.valueLength == 0 || StoredMember.isMisfit(change.bytes, change.valueOffset)) {
        out.append((byte) 0);
      } else {
        appendNumber(Listing.sortable(field, change.value()), out);
      }
    }
    endNumbers(out);
    ValueCompression.pack(changes, schema, out);
    return finish(out);
  }

  public boolean isEmpty() {
    return bytes.length == HEADER_BYTES;
  }

  /** The overlay that does what this one does, and then what a later one does. */
  public Overlay then(Overlay later) {
    if (isEmpty()) {
      return later;
    }
    BytesRefBuilder out = start(bytes.length + later.bytes.length);
    MemberJoin.combine(numbers(), later.numbers(), out);
    endNumbers(out);
    MemberJoin.combine(changes(), later.changes(), out);
    return finish(out);
  }

  /** What this overlay adds to an earlier one of the same listing. */
  public Overlay since(Overlay earlier) {
    if (earlier.isEmpty()) {
      return this;
    }
    BytesRefBuilder out = start(bytes.length);
    MemberJoin.subtract(earlier.numbers(), numbers(), out);
    endNumbers(out);
    MemberJoin.subtract(earlier.changes(), changes(), out);
    return finish(out);
  }

  /** Replaces a stored listing with what the overlay makes of it. */
  public void applyTo(BytesRefBuilder stored) {
    if (!isEmpty()) {
      BytesRef before = stored.toBytesRef();
      stored.clear();
      MemberJoin.apply(before, changes(), stored);
    }
  }

  /** Visits the numeric fields that it changes, by ordinal. */
  public void forEachNumber(NumberVisitor visitor) {
    for (MemberCursor number = new MemberCursor(numbers()); number.next(); ) {
      visitor.visit(number.tag, number.valueLength > 0, numberAt(number));
    }
  }

  /** What it makes of a numeric field that had this value. */
  public OptionalLong number(int ordinal, OptionalLong before) {
    for (MemberCursor number = new MemberCursor(numbers()); number.next(); ) {
      if (number.tag == ordinal) {
        return number.valueLength > 0 ? OptionalLong.of(numberAt(number)) : OptionalLong.empty();
      }
    }
    return before;
  }

  /** The JSON to which it sets a numeric field, or null if it leaves the field alone. */
  public @Nullable String json(Field field) {
    for (MemberCursor change = new MemberCursor(changes()); change.next(); ) {
      if (change.tag == field.ordinal()) {
        return change.value().utf8ToString();
      }
    }
    return null;
  }

  /** Whether it changes a numeric field whose ordinal passes a test. */
  public boolean changesNumber(IntPredicate ordinal) {
    for (MemberCursor number = new MemberCursor(numbers()); number.next(); ) {
      if (ordinal.test(number.tag)) {
        return true;
      }
    }
    return false;
  }

  /** Whether it changes a member outside the schema whose name, escaped for JSON, passes a test. */
  public boolean changesUnindexed(Predicate<String> name) {
    for (MemberCursor change = new MemberCursor(changes()); change.next(); ) {
      if (change.tag == StoredMember.NAMED && name.test(change.name().utf8ToString())) {
        return true;
      }
    }
    return false;
  }

  private BytesRef numbers() {
    return new BytesRef(bytes, HEADER_BYTES, numbersEnd() - HEADER_BYTES);
  }

  BytesRef changes() {
    return new BytesRef(bytes, numbersEnd(), bytes.length - numbersEnd());
  }

  private int numbersEnd() {
    return HEADER_BYTES + Short.toUnsignedInt((short) BitUtil.VH_LE_SHORT.get(bytes, 0));
  }

  private static BytesRefBuilder start(int expectedBytes) {
    BytesRefBuilder out = new BytesRefBuilder();
    out.grow(HEADER_BYTES + expectedBytes);
    out.setLength(HEADER_BYTES);
    return out;
  }

  private static void endNumbers(BytesRefBuilder out) {
    BitUtil.VH_LE_SHORT.set(out.bytes(), 0, (short) (out.length() - HEADER_BYTES));
  }

  private static Overlay finish(BytesRefBuilder out) {
    return new Overlay(Arrays.copyOf(out.bytes(), out.length()));
  }

  private static void appendNumber(long value, BytesRefBuilder out) {
    int bitsWithSign = Long.SIZE + 1 - Long.numberOfLeadingZeros(value < 0 ? ~value : value);
    int length = Math.ceilDiv(bitsWithSign, Byte.SIZE);
    out.append((byte) length);
    for (int index = length - 1; index >= 0; index--) {
      out.append((byte) (value >> (index * Byte.SIZE)));
    }
  }

  private static long numberAt(MemberCursor number) {
    long value = number.valueLength == 0 ? 0 : number.bytes[number.valueOffset];
    for (int index = 1; index < number.valueLength; index++) {
      value = (value << Byte.SIZE) | Byte.toUnsignedLong(number.bytes[number.valueOffset + index]);
    }
    return value;
  }
}
