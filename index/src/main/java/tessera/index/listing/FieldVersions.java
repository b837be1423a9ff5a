package tessera.index.listing;

import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.SortedMap;
import java.util.StringJoiner;
import java.util.TreeMap;
import java.util.stream.Stream;
import org.apache.lucene.store.ByteArrayDataInput;
import org.apache.lucene.store.DataOutput;
import org.apache.lucene.store.OutputStreamDataOutput;
import org.apache.lucene.util.BytesRef;
import tessera.index.schema.Field;
import tessera.index.schema.Schema;

/**
 * The version of each field of one id: that of its last put or delete, and those of the fields that
 * newer patches have set. Immutable.
 *
 * <pre>
 * versions = whole field*               whole is zigzag, -1 if no put or delete had a version, -2 if early
 * field    = tag name? above value     tag and name as in a {@link StoredMember}; its version above whole or 0
 * </pre>
 *
 * A value is there only while the listing is absent: deleted, or not yet put. A put that arrives
 * then may be older than the patch, whose value it must not undo.
 */
public final class FieldVersions {
  public static final FieldVersions NONE =
      new FieldVersions(Operation.UNVERSIONED, new TreeMap<>());

  /** Earlier releases take it for no version, as they do any negative one. */
  private static final long EARLY = -2;

  /** The value is JSON, or empty. */
  private record Newer(long version, BytesRef value) {}

  private final long whole;

  /** By name, since a field outside the schema may come to be in it. */
  private final SortedMap<String, Newer> newer;

  private FieldVersions(long whole, SortedMap<String, Newer> newer) {
    this.whole = whole;
    this.newer = newer;
  }

  /** As an export gives them, with no values. Names are escaped for JSON. */
  static FieldVersions of(long whole, boolean isEarly, Map<String, Long> fields) {
    SortedMap<String, Newer> newer = new TreeMap<>();
    fields.forEach((name, version) -> newer.put(name, new Newer(version, StoredMember.NONE)));
    newer.values().removeIf(field -> field.version <= whole);
    return new FieldVersions(isEarly ? EARLY : whole, newer);
  }

  /** Whether a put or a delete of this version would be newer in any field. */
  public boolean admits(long version) {
    return version > whole;
  }

  /** Whether a put or a delete had a version. */
  public boolean hasWhole() {
    return whole >= 0;
  }

  /** Whether any field has a later version than the last put or delete. */
  public boolean hasNewerFields() {
    return !newer.isEmpty();
  }

  /** Whether they began with a patch of an absent listing, and no put or delete has come since. */
  public boolean isEarly() {
    return whole == EARLY;
  }

  /** After a put or a delete without a version. */
  public FieldVersions afterUnversioned() {
    return isEarly() ? new FieldVersions(Operation.UNVERSIONED, newer) : this;
  }

  /** As a put or a delete with {@code or_equal} sees them: what has its version is older. */
  public FieldVersions yieldingTo(long version) {
    SortedMap<String, Newer> next = new TreeMap<>(newer);
    next.values().removeIf(field -> field.version == version);
    return new FieldVersions(whole == version ? version - 1 : whole, next);
  }

  /** The patch with just the fields in which it is newer, or nothing if there are none. */
  public Optional<Operation.Patch> admitted(
      Operation.Patch patch, boolean winsTies, Schema schema) {
    long newestBeaten = winsTies ? patch.version() : patch.version() - 1;
    List<StoredMember> changes = MemberCursor.decode(patch.changes());
    boolean narrowed = changes.removeIf(change -> of(change.nameIn(schema)) > newestBeaten);
    if (changes.isEmpty()) {
      return Optional.empty();
    }
    return Optional.of(
        narrowed
            ? new Operation.Patch(
                patch.line(),
                patch.version(),
                patch.orEqual(),
                patch.id(),
                StoredMember.encode(changes))
            : patch);
  }

  /** After a patch that was {@linkplain #admitted admitted}. */
  public FieldVersions after(Operation.Patch patch, Schema schema) {
    SortedMap<String, Newer> next = new TreeMap<>(newer);
    for (StoredMember change : MemberCursor.decode(patch.changes())) {
      next.put(change.nameIn(schema), new Newer(patch.version(), StoredMember.NONE));
    }
    return new FieldVersions(whole, next);
  }

  /** The same, if there is no listing to take the patch's values, which are then held here. */
  public FieldVersions holdingAlso(Operation.Patch patch, Schema schema) {
    SortedMap<String, Newer> next = new TreeMap<>(newer);
    for (StoredMember change : MemberCursor.decode(patch.changes())) {
      next.put(change.nameIn(schema), new Newer(patch.version(), change.value()));
    }
    return awaitingPut(next);
  }

  /** The same, for fields that are {@linkplain #newerThan newer}, each with its own version. */
  public FieldVersions holdingAlso(FieldVersions fields) {
    SortedMap<String, Newer> next = new TreeMap<>(newer);
    next.putAll(fields.newer);
    return awaitingPut(next);
  }

  private FieldVersions awaitingPut(SortedMap<String, Newer> next) {
    return new FieldVersions(whole < 0 && newer.isEmpty() ? EARLY : whole, next);
  }

  /** With just the fields whose patches the others would admit. */
  public FieldVersions newerThan(FieldVersions others) {
    SortedMap<String, Newer> next = new TreeMap<>(newer);
    next.entrySet().removeIf(field -> field.getValue().version <= others.of(field.getKey()));
    return new FieldVersions(whole, next);
  }

  /** The size of the values that it holds. */
  public long heldBytes() {
    return newer.values().stream().mapToLong(field -> field.value.length).sum();
  }

  /** The size of the JSON of a listing that has just those values and an id of this length. */
  public long heldAsListingBytes(int idBytes) {
    long bytes = "{\"id\":\"\"}".length() + (long) idBytes;
    for (Map.Entry<String, Newer> field : newer.entrySet()) {
      int valueBytes = field.getValue().value.length;
      if (valueBytes > 0) {
        bytes += ",\"\":".length() + new BytesRef(field.getKey()).length + valueBytes;
      }
    }
    return bytes;
  }

  /**
   * After a put that was admitted. A field of just that version still counts as newer, since the
   * put leaves it as it is.
   */
  public FieldVersions afterPut(long version) {
    SortedMap<String, Newer> next = new TreeMap<>(newer);
    next.values().removeIf(field -> field.version < version);
    return new FieldVersions(version, next);
  }

  /** After a delete that was admitted. No put can come that needs a field of just that version. */
  public FieldVersions afterDelete(long version) {
    SortedMap<String, Newer> next = new TreeMap<>(newer);
    next.values().removeIf(field -> field.version <= version);
    return new FieldVersions(version, next);
  }

  /** The least of its versions, or {@link Operation#UNVERSIONED} if it has none. */
  public long oldest() {
    return hasWhole()
        ? whole
        : newer.values().stream().mapToLong(Newer::version).min().orElse(Operation.UNVERSIONED);
  }

  /** The greatest version of any field. */
  public long newest() {
    return newer.values().stream().mapToLong(Newer::version).reduce(whole, Math::max);
  }

  /** With the newer fields' values, from the listing that is about to be replaced or deleted. */
  public FieldVersions holding(Listing listing, Schema schema) {
    return holding(MemberCursor.decode(listing.stored()), schema);
  }

  FieldVersions holding(List<StoredMember> members, Schema schema) {
    SortedMap<String, Newer> next = withoutValues().newer;
    for (StoredMember member : members) {
      next.computeIfPresent(
          member.nameIn(schema), (_, field) -> new Newer(field.version, member.value()));
    }
    return new FieldVersions(whole, next);
  }

  /** For when the listing has the values. */
  public FieldVersions withoutValues() {
    SortedMap<String, Newer> next = new TreeMap<>(newer);
    next.replaceAll((_, field) -> new Newer(field.version, StoredMember.NONE));
    return new FieldVersions(whole, next);
  }

  /** The put, with the newer fields as they are {@linkplain #holding held} here. */
  public Operation.Put amended(Operation.Put put, Schema schema) {
    return new Operation.Put(
        put.line(), put.version(), put.orEqual(), put.listing().patched(asPatch(put, schema)));
  }

  /** A patch in an operation's place, which sets the newer fields as they are held here. */
  public Operation.Patch asPatch(Operation instead, Schema schema) {
    List<StoredMember> changes = new ArrayList<>();
    newer.forEach((name, field) -> changes.add(member(name, field.value, schema)));
    Collections.sort(changes);
    return new Operation.Patch(
        instead.line(),
        instead.version(),
        instead.orEqual(),
        instead.id(),
        StoredMember.encode(changes));
  }

  /** As an export gives them. A field that is no newer than the whole makes no difference. */
  public String toJson(boolean deleted) {
    var members = new StringJoiner(",", "{", "}");
    var fields = new StringJoiner(",", "\"fields\":{", "}").setEmptyValue("");
    var held = new StringJoiner(",", "\"held\":{", "}").setEmptyValue("");
    newer.forEach(
        (name, field) -> {
          if (field.version > whole) {
            fields.add("\"" + name + "\":" + field.version);
            if (field.value.length > 0) {
              held.add("\"" + name + "\":" + field.value.utf8ToString());
            }
          }
        });
    Stream.of(
            deleted ? "\"deleted\":true" : "",
            deleted && isEarly() ? "\"early\":true" : "",
            whole < 0 ? "" : "\"whole\":" + whole,
            fields.toString(),
            held.toString())
        .filter(member -> !member.isEmpty())
        .forEach(members::add);
    return members.toString();
  }

  public byte[] encode(Schema schema) {
    var bytes = new ByteArrayOutputStream();
    DataOutput out = new OutputStreamDataOutput(bytes);
    try {
      out.writeZLong(whole);
      for (Map.Entry<String, Newer> each : newer.entrySet()) {
        int tag = schema.field(each.getKey()).map(Field::ordinal).orElse(StoredMember.NAMED);
        out.writeByte((byte) tag);
        if (tag == StoredMember.NAMED) {
          out.writeString(each.getKey());
        }
        out.writeVLong(each.getValue().version - Math.max(whole, 0));
        BytesRef value = each.getValue().value;
        out.writeVInt(value.length);
        out.writeBytes(value.bytes, value.offset, value.length);
      }
    } catch (IOException impossible) {
      throw new UncheckedIOException(impossible);
    }
    return bytes.toByteArray();
  }

  /** Reads what {@link #encode} gave, under the same schema or a later one. */
  public static FieldVersions decode(BytesRef bytes, Schema schema) {
    var in = new ByteArrayDataInput(bytes.bytes, bytes.offset, bytes.length);
    SortedMap<String, Newer> newer = new TreeMap<>();
    try {
      long whole = in.readZLong();
      while (!in.eof()) {
        int tag = Byte.toUnsignedInt(in.readByte());
        String name = tag == StoredMember.NAMED ? in.readString() : schema.fields().get(tag).name();
        long version = Math.max(whole, 0) + in.readVLong();
        byte[] value = new byte[in.readVInt()];
        in.readBytes(value, 0, value.length);
        newer.put(name, new Newer(version, new BytesRef(value)));
      }
      return new FieldVersions(whole, newer);
    } catch (IOException impossible) {
      throw new UncheckedIOException(impossible);
    }
  }

  private long of(String name) {
    Newer field = newer.get(name);
    return field == null ? whole : field.version;
  }

  /** A held value may be older than its field, and so is fitted to the schema afresh. */
  private static StoredMember member(String name, BytesRef value, Schema schema) {
    Optional<Field> field = schema.field(name);
    return field.isPresent() && value.length == 0
        ? new StoredMember(field.get().ordinal(), StoredMember.NONE, value)
        : new StoredMember(StoredMember.NAMED, new BytesRef(name), value).under(schema);
  }
}
