package tessera.index.listing;

import static java.util.Objects.requireNonNullElse;

import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.function.Predicate;
import java.util.function.Supplier;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.apache.lucene.store.ByteArrayDataInput;
import org.apache.lucene.store.DataOutput;
import org.apache.lucene.store.OutputStreamDataOutput;
import org.apache.lucene.util.BytesRef;
import org.jspecify.annotations.Nullable;
import tessera.index.schema.Field;
import tessera.index.schema.FieldType;
import tessera.index.schema.Schema;

/**
 * The version of each field of one id: that of its last put or delete, and those of the fields that
 * newer patches have set. Immutable.
 *
 * <pre>
 * versions = whole origin? field* kept?       whole is zigzag, -1 if no put or delete had a version, -2 if early
 * field    = tag name? above value origin?    tag and name as in a {@link StoredMember}; its version above whole or 0
 * origin   = 254 {@link Origin}               from log format 5
 * kept     = {@link KeptOutPut}               from log format 6
 * </pre>
 *
 * A value is there only while the listing is absent: deleted, or not yet put. A put that arrives
 * then may be older than the patch, whose value it must not undo.
 *
 * <p>An {@linkplain AttributeMembers attribute} is a field named {@code FIELD.NAME}, to which a
 * patch of the whole field is what a put is to the others. Its namesake shares its version.
 */
public final class FieldVersions {
  public static final FieldVersions NONE = new FieldVersions(Stamp.NONE, new TreeMap<>());

  /** Earlier releases take it for no version, as they do any negative one. */
  private static final Stamp EARLY = new Stamp(-2, null);

  /** No field has this tag. */
  private static final byte ORIGIN = (byte) 254;

  /** The value is JSON, or empty. */
  private record Newer(Stamp stamp, BytesRef value) {}

  private final Stamp whole;

  /** By name, since a field outside the schema may come to be in it. */
  private final SortedMap<String, Newer> newer;

  /** Versions that are made from these lack it, until it is {@linkplain #keeping given} again. */
  private final @Nullable KeptOutPut keptOut;

  private FieldVersions(Stamp whole, SortedMap<String, Newer> newer) {
    this(whole, newer, null);
  }

  private FieldVersions(Stamp whole, SortedMap<String, Newer> newer, @Nullable KeptOutPut keptOut) {
    this.whole = whole;
    this.newer = newer;
    this.keptOut = keptOut;
  }

  public @Nullable KeptOutPut keptOut() {
    return keptOut;
  }

  /** With their last put, less the members for which they hold a newer value. */
  public FieldVersions keeping(@Nullable KeptOutPut put) {
    Predicate<String> isHeld = it -> newer.containsKey(it) && matters(newer.get(it).stamp, whole);
    return new FieldVersions(whole, newer, put == null ? null : put.without(isHeld));
  }

  /** Whether a patch has given a field a version in this range. */
  public boolean hasFieldBetween(long above, long atMost) {
    return ofFields().anyMatch(own -> above < own && own <= atMost);
  }

  /** As an export gives them, with no values. Names are escaped for JSON. */
  static FieldVersions of(Stamp whole, boolean isEarly, Map<String, Stamp> fields) {
    SortedMap<String, Newer> newer = new TreeMap<>();
    fields.forEach((name, stamp) -> newer.put(name, new Newer(stamp, StoredMember.NONE)));
    newer.values().removeIf(field -> !matters(field.stamp, whole));
    return new FieldVersions(isEarly ? EARLY : whole, newer);
  }

  /** For {@link FilterRows}. No version is below the whole one. */
  static FieldVersions ofNames(long whole, Map<String, Long> versions) {
    SortedMap<String, Newer> newer = new TreeMap<>();
    versions.forEach(
        (name, it) -> newer.put(name, new Newer(new Stamp(it, null), StoredMember.NONE)));
    return new FieldVersions(new Stamp(whole, null), newer);
  }

  /** For {@link FilterRows}. Empty if the name has that version or a newer one. */
  Optional<FieldVersions> raised(String name, long version) {
    Newer own = newer.get(name);
    if (own != null && own.stamp.version() >= version) {
      return Optional.empty();
    }
    SortedMap<String, Newer> next = new TreeMap<>(newer);
    next.put(name, new Newer(new Stamp(version, null), StoredMember.NONE));
    return Optional.of(new FieldVersions(whole, next));
  }

  Map<String, Long> versionsByName() {
    Map<String, Long> versions = new TreeMap<>();
    newer.forEach((name, field) -> versions.put(name, field.stamp.version()));
    return versions;
  }

  /** That of the last put or delete. It is negative if none had one. */
  public long wholeVersion() {
    return whole.version();
  }

  /** That of a field or an attribute. */
  public long versionOf(String name, Schema schema) {
    return of(StoredMember.escape(name), schema).version();
  }

  /** Whether a put or a delete would be newer in any field. */
  public boolean admits(Stamp stamp, boolean winsTies) {
    return wins(stamp, whole, winsTies);
  }

  /** Whether a put or a delete had a version. */
  public boolean hasWhole() {
    return whole.version() >= 0;
  }

  /** Whether any field has a later version than the last put or delete. */
  public boolean hasNewerFields() {
    return !newer.isEmpty();
  }

  /** Whether they began with a patch of an absent listing, and no put or delete has come since. */
  public boolean isEarly() {
    return whole.equals(EARLY);
  }

  /** After a put or a delete without a version. */
  public FieldVersions afterUnversioned() {
    return isEarly() ? new FieldVersions(Stamp.NONE, newer) : this;
  }

  /**
   * With the operation's stamp wherever it {@linkplain Stamp#passing changes nothing}, so that it
   * is stale there, and so are the records before it. Empty if that is nowhere.
   */
  public Optional<FieldVersions> passedBy(Operation operation, boolean exists, Schema schema) {
    if (operation.origin() == null) {
      return Optional.empty();
    }
    Stamp stamp = operation.stamp();
    if (operation instanceof Operation.Patch patch) {
      SortedMap<String, Newer> next = new TreeMap<>(newer);
      for (StoredMember change : MemberCursor.decode(patch.changes())) {
        next.computeIfPresent(
            change.nameIn(schema),
            (_, field) -> {
              Stamp passed = stamp.passing(field.stamp, exists);
              return allOutlast(attributesUnder(change, schema), passed)
                  ? new Newer(passed, field.value)
                  : field;
            });
      }
      return next.equals(newer) ? Optional.empty() : Optional.of(new FieldVersions(whole, next));
    }
    Stamp next = stamp.passing(whole, exists);
    return next.equals(whole) || !allOutlast(newer, next)
        ? Optional.empty()
        : Optional.of(replacedBy(next, true));
  }

  /** If not, a record in between has changed a part of it, and so it is no repeat. */
  private static boolean allOutlast(Map<String, Newer> parts, Stamp whole) {
    return parts.values().stream().allMatch(it -> outlasts(it, whole, true));
  }

  /** The patch with just the fields in which it is newer, or nothing if there are none. */
  public Optional<Operation.Patch> admitted(
      Operation.Patch patch, boolean winsTies, Schema schema) {
    Stamp stamp = patch.stamp();
    List<StoredMember> changes = MemberCursor.decode(patch.changes());
    boolean narrowed =
        changes.removeIf(change -> !wins(stamp, of(change.nameIn(schema), schema), winsTies));
    if (changes.isEmpty()) {
      return Optional.empty();
    }
    return Optional.of(narrowed ? patch.with(changes) : patch);
  }

  /** After a patch that was {@linkplain #admitted admitted}. */
  public FieldVersions after(Operation.Patch patch, Schema schema) {
    return new FieldVersions(whole, fieldsAfter(patch, /* exists= */ true, schema));
  }

  /** The same, if there is no listing to take the patch's values, which are then held here. */
  public FieldVersions holdingAlso(Operation.Patch patch, Schema schema) {
    return awaitingPut(fieldsAfter(patch, /* exists= */ false, schema));
  }

  /** The same, for fields that are {@linkplain #newerThan newer}, each with its own version. */
  public FieldVersions holdingAlso(FieldVersions fields, Schema schema) {
    SortedMap<String, Newer> next = new TreeMap<>(newer);
    next.putAll(fields.newer);
    FieldVersions all = awaitingPut(next);
    return new FieldVersions(all.whole, all.fieldsThatCount(schema));
  }

  private SortedMap<String, Newer> fieldsAfter(
      Operation.Patch patch, boolean exists, Schema schema) {
    SortedMap<String, Newer> next = new TreeMap<>(newer);
    for (StoredMember change : MemberCursor.decode(patch.changes())) {
      String name = change.nameIn(schema);
      Stamp stamp = newerOf(patch.stamp(), of(name, schema));
      SortedMap<String, Newer> attributes = attributesUnder(change, schema);
      if (!attributes.isEmpty()) {
        FieldVersions field =
            new FieldVersions(of(name, schema), attributes)
                .afterPut(patch.stamp(), exists && patch.orEqual());
        next.keySet().removeAll(attributes.keySet());
        next.putAll(field.newer);
        stamp = field.whole;
      }
      next.put(name, new Newer(stamp, exists ? StoredMember.NONE : change.value()));
    }
    return next;
  }

  /** The attributes with versions of their own, if the change sets a whole field of them. */
  private SortedMap<String, Newer> attributesUnder(StoredMember change, Schema schema) {
    if (change.tag() == StoredMember.NAMED
        || schema.fields().get(change.tag()).type() != FieldType.ATTRIBUTES) {
      return Collections.emptySortedMap();
    }
    String field = change.nameIn(schema);
    SortedMap<String, Newer> attributes =
        new TreeMap<>(newer.subMap(field + '.', field + (char) ('.' + 1)));
    attributes.keySet().removeIf(name -> AttributeMembers.attributeOf(name, schema).isEmpty());
    return attributes;
  }

  /** Without the attributes that are older than a patch of their whole field. */
  private SortedMap<String, Newer> fieldsThatCount(Schema schema) {
    SortedMap<String, Newer> counting = new TreeMap<>(newer);
    counting
        .entrySet()
        .removeIf(
            field -> {
              Newer parent = parentOf(field.getKey(), schema);
              return parent != null && parent.stamp.isAbove(field.getValue().stamp);
            });
    return counting;
  }

  private FieldVersions awaitingPut(SortedMap<String, Newer> next) {
    return new FieldVersions(!hasWhole() && newer.isEmpty() ? EARLY : whole, next);
  }

  /** With just the fields whose patches the others would admit. */
  public FieldVersions newerThan(FieldVersions others, Schema schema) {
    SortedMap<String, Newer> next = new TreeMap<>(newer);
    next.entrySet()
        .removeIf(field -> !others.wouldTake(field.getKey(), field.getValue().stamp, schema));
    return new FieldVersions(whole, next);
  }

  private boolean wouldTake(String name, Stamp stamp, Schema schema) {
    Newer own = lastPatchOf(name, schema);
    return own == null ? matters(stamp, whole) : stamp.isAbove(own.stamp);
  }

  /** A field that ties with a feed's put does, since it outlasts the next one of that version. */
  private static boolean matters(Stamp field, Stamp whole) {
    return field.isAbove(whole) || (whole.origin() != null && whole.equalsStored(field));
  }

  /** The size of the values that it holds. */
  public long heldBytes() {
    return newer.values().stream().mapToLong(field -> field.value.length).sum()
        + (keptOut == null ? 0 : keptOut.sizeBytes());
  }

  /** The size of the JSON of a listing that has just those values and an id of this length. */
  public long heldAsListingBytes(int idBytes) {
    long bytes = "{\"id\":\"\"}".length() + (long) idBytes;
    for (Map.Entry<String, BytesRef> held : heldValues(_ -> true).entrySet()) {
      bytes += ",\"\":".length() + new BytesRef(held.getKey()).length + held.getValue().length;
    }
    return bytes;
  }

  private Map<String, BytesRef> heldValues(Predicate<Newer> counts) {
    Map<String, BytesRef> values = new TreeMap<>();
    if (keptOut != null) {
      keptOut.forEach(values::put);
    }
    newer.forEach(
        (name, field) -> {
          if (field.value.length > 0 && counts.test(field)) {
            values.put(name, field.value);
          }
        });
    return values;
  }

  /**
   * After a put that was admitted. Unless it wins ties, a field of just that version still counts
   * as newer, since the put leaves it as it is.
   */
  public FieldVersions afterPut(Stamp stamp, boolean winsTies) {
    return replacedBy(stamp, !winsTies);
  }

  /** After a delete that was admitted. No put can come that needs a field of just that version. */
  public FieldVersions afterDelete(Stamp stamp) {
    // But a record whose stamp had gone would be applied again.
    return replacedBy(stamp, stamp.origin() == null && hasOrigins());
  }

  private FieldVersions replacedBy(Stamp stamp, boolean keepsTies) {
    Stamp raised = newerOf(stamp, whole);
    for (Newer field : newer.values()) {
      raised = requireNonNullElse(raised.over(field.stamp), raised);
    }
    Stamp last = raised;
    SortedMap<String, Newer> next = new TreeMap<>(newer);
    next.values().removeIf(field -> !outlasts(field, last, keepsTies));
    next.replaceAll((_, field) -> new Newer(field.stamp.raisedAbove(last), field.value));
    return new FieldVersions(last, next);
  }

  private static boolean outlasts(Newer field, Stamp whole, boolean keepsTies) {
    return whole.equalsStored(field.stamp) ? keepsTies : whole.over(field.stamp) == null;
  }

  private static boolean wins(Stamp stamp, Stamp stored, boolean winsTies) {
    return stamp.over(stored) != null || (winsTies && stamp.equalsStored(stored));
  }

  /** For a stamp that wins, perhaps only as a tie. */
  private static Stamp newerOf(Stamp stamp, Stamp stored) {
    return requireNonNullElse(stamp.over(stored), stamp.isAbove(stored) ? stamp : stored);
  }

  /** Why a feed's record cannot be ordered against them, if it cannot. */
  public Optional<String> conflictWith(Operation operation, Schema schema) {
    if (operation.origin() == null) {
      return Optional.empty();
    }
    Stamp stamp = operation.stamp();
    return evidenceFor(operation, schema)
        .flatMap(stored -> stamp.conflictWith(stored).stream())
        .findFirst();
  }

  /**
   * A patch that may have come before says nothing of the fields that it does not name. Their later
   * records were not raised above its time.
   */
  private Stream<Stamp> evidenceFor(Operation operation, Schema schema) {
    if (operation instanceof Operation.Patch patch) {
      Stamp stamp = patch.stamp();
      List<Stamp> named =
          MemberCursor.decode(patch.changes()).stream()
              .map(it -> of(it.nameIn(schema), schema))
              .toList();
      if (named.isEmpty()
          || named.stream().anyMatch(it -> stamp.over(it) == null || stamp.equalsStored(it))) {
        return named.stream();
      }
    }
    return Stream.concat(Stream.of(whole), newer.values().stream().map(Newer::stamp));
  }

  /** Whether the last put or delete came from a feed. */
  public boolean wholeHasOrigin() {
    return whole.origin() != null;
  }

  /** Whether the previous release could not read them. */
  public boolean hasOrigins() {
    return wholeHasOrigin()
        || newer.values().stream().anyMatch(field -> field.stamp.origin() != null);
  }

  /** The least of its versions, or {@link Operation#UNVERSIONED} if it has none. */
  public long oldest() {
    return hasWhole() ? whole.version() : ofFields().min().orElse(Operation.UNVERSIONED);
  }

  /** The greatest version of any field, or of the filter that keeps their put out. */
  public long newest() {
    return ofFields().reduce(keptOut == null ? whole.version() : keptOut.version(), Math::max);
  }

  private LongStream ofFields() {
    return newer.values().stream().mapToLong(field -> field.stamp.version());
  }

  /** With the newer fields' values, from the listing that is about to be replaced or deleted. */
  public FieldVersions holding(Listing listing, Schema schema) {
    return holding(MemberCursor.decode(listing.stored()), schema);
  }

  /** The same, given the listing's members in order. */
  FieldVersions holding(List<StoredMember> members, Schema schema) {
    SortedMap<String, Newer> next = holdingByName(members, schema).newer;
    var listing = new AttributeMembers(members, schema);
    next.replaceAll(
        (name, field) ->
            AttributeMembers.attributeOf(name, schema)
                .map(
                    attribute ->
                        field.value.length > 0
                            ? AttributeMembers.forNamesake(field.value)
                            : listing.valueOf(attribute))
                .map(value -> new Newer(field.stamp, value))
                .orElse(field));
    return new FieldVersions(whole, next);
  }

  /** With the values of patches, in which an attribute is a member of its own. */
  FieldVersions holdingByName(List<StoredMember> members, Schema schema) {
    SortedMap<String, Newer> next = withoutValues().newer;
    for (StoredMember member : members) {
      next.computeIfPresent(
          member.nameIn(schema), (_, field) -> new Newer(field.stamp, member.value()));
    }
    return new FieldVersions(whole, next);
  }

  /** For when the listing has the values. */
  public FieldVersions withoutValues() {
    SortedMap<String, Newer> next = new TreeMap<>(newer);
    next.replaceAll((_, field) -> new Newer(field.stamp, StoredMember.NONE));
    return new FieldVersions(whole, next);
  }

  /**
   * The patch that these versions are after, with the attributes that are newer than it as the
   * listing has them, if it sets their whole field.
   */
  public Operation.Patch amended(Operation.Patch patch, Supplier<Listing> listing, Schema schema) {
    if (newer.keySet().stream().allMatch(name -> name.indexOf('.') < 0)) {
      return patch;
    }
    List<StoredMember> changes = MemberCursor.decode(patch.changes());
    SortedMap<String, Newer> kept = new TreeMap<>();
    changes.forEach(change -> kept.putAll(attributesUnder(change, schema)));
    changes.forEach(change -> kept.remove(change.nameIn(schema)));
    if (kept.isEmpty()) {
      return patch;
    }
    FieldVersions held = new FieldVersions(whole, kept).holding(listing.get(), schema);
    changes.addAll(MemberCursor.decode(held.asPatch(patch, schema).changes()));
    Collections.sort(changes);
    return patch.with(changes);
  }

  /** A patch in an operation's place, which sets the newer fields as they are held here. */
  public Operation.Patch asPatch(Operation instead, Schema schema) {
    return HeldValues.patchOf(changesThatCount(schema), instead, schema);
  }

  /** The newer fields, as they are held here. */
  Stream<FieldHistory.Change> changes() {
    return newer.entrySet().stream()
        .map(
            it ->
                new FieldHistory.Change(
                    it.getValue().stamp.version(), it.getKey(), it.getValue().value));
  }

  Stream<FieldHistory.Change> changesThatCount(Schema schema) {
    return new FieldVersions(whole, fieldsThatCount(schema)).changes();
  }

  /** As an export gives them. */
  public String toJson(boolean deleted) {
    Predicate<Newer> isGiven = field -> matters(field.stamp, whole);
    Map<String, Stamp> stamps = new TreeMap<>();
    newer.forEach((name, field) -> stamps.put(name, field.stamp));
    stamps.values().removeIf(stamp -> !matters(stamp, whole));
    if (keptOut != null) {
      stamps.put(KeptOutPut.EXPORTED_AS, new Stamp(keptOut.version(), null));
    }
    return ExportedVersions.toJson(deleted, isEarly(), whole, stamps, heldValues(isGiven));
  }

  public byte[] encode(Schema schema) {
    var bytes = new ByteArrayOutputStream();
    DataOutput out = new OutputStreamDataOutput(bytes);
    try {
      out.writeZLong(whole.version());
      encodeOrigin(whole, out);
      for (Map.Entry<String, Newer> each : newer.entrySet()) {
        int tag = schema.field(each.getKey()).map(Field::ordinal).orElse(StoredMember.NAMED);
        out.writeByte((byte) tag);
        if (tag == StoredMember.NAMED) {
          out.writeString(each.getKey());
        }
        out.writeVLong(each.getValue().stamp.version() - Math.max(whole.version(), 0));
        BytesRef value = each.getValue().value;
        out.writeVInt(value.length);
        out.writeBytes(value.bytes, value.offset, value.length);
        encodeOrigin(each.getValue().stamp, out);
      }
      if (keptOut != null) {
        keptOut.encode(out);
      }
    } catch (IOException impossible) {
      throw new UncheckedIOException(impossible);
    }
    return bytes.toByteArray();
  }

  /** Reads what {@link #encode} gave, under the same schema or a later one. */
  public static FieldVersions decode(BytesRef bytes, Schema schema) {
    return decode(new ByteArrayDataInput(bytes.bytes, bytes.offset, bytes.length), bytes, schema);
  }

  /** The same, from an input over those bytes. It stops before a {@link FieldHistory}. */
  public static FieldVersions decode(ByteArrayDataInput in, BytesRef bytes, Schema schema) {
    SortedMap<String, Newer> newer = new TreeMap<>();
    try {
      Stamp whole = new Stamp(in.readZLong(), decodeOrigin(in, bytes));
      while (!in.eof() && bytes.bytes[in.getPosition()] != (byte) FieldHistory.TAG) {
        int tag = Byte.toUnsignedInt(in.readByte());
        if (tag == KeptOutPut.TAG) {
          return new FieldVersions(whole, newer, KeptOutPut.decode(in));
        }
        String name = tag == StoredMember.NAMED ? in.readString() : schema.fields().get(tag).name();
        long version = Math.max(whole.version(), 0) + in.readVLong();
        byte[] value = new byte[in.readVInt()];
        in.readBytes(value, 0, value.length);
        newer.put(
            name, new Newer(new Stamp(version, decodeOrigin(in, bytes)), new BytesRef(value)));
      }
      return new FieldVersions(whole, newer);
    } catch (IOException impossible) {
      throw new UncheckedIOException(impossible);
    }
  }

  private static void encodeOrigin(Stamp stamp, DataOutput out) throws IOException {
    Origin origin = stamp.origin();
    if (origin != null) {
      out.writeByte(ORIGIN);
      origin.encode(out);
    }
  }

  private static @Nullable Origin decodeOrigin(ByteArrayDataInput in, BytesRef source)
      throws IOException {
    if (in.eof() || source.bytes[in.getPosition()] != ORIGIN) {
      return null;
    }
    in.skipBytes(1);
    return Origin.decode(in);
  }

  Stamp of(String name, Schema schema) {
    Newer field = lastPatchOf(name, schema);
    return field == null ? whole : field.stamp;
  }

  private @Nullable Newer lastPatchOf(String name, Schema schema) {
    Newer own = newer.get(name);
    Newer parent = parentOf(name, schema);
    return parent != null && (own == null || parent.stamp.isAbove(own.stamp)) ? parent : own;
  }

  /** Of an attribute, the last patch of its whole field. */
  private @Nullable Newer parentOf(String name, Schema schema) {
    return AttributeMembers.attributeOf(name, schema)
        .map(attribute -> newer.get(schema.fields().get(attribute.ordinal()).name()))
        .orElse(null);
  }
}
