package tessera.index.listing;

import static java.util.Comparator.comparing;
import static java.util.Comparator.comparingLong;
import static java.util.stream.Collectors.toSet;

import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.Consumer;
import java.util.function.Supplier;
import java.util.function.ToLongFunction;
import java.util.stream.Stream;
import org.apache.lucene.store.ByteArrayDataInput;
import org.apache.lucene.store.DataOutput;
import org.apache.lucene.store.OutputStreamDataOutput;
import org.apache.lucene.util.BytesRef;
import org.jspecify.annotations.Nullable;
import tessera.index.schema.Field;
import tessera.index.schema.Schema;

/**
 * The values that one id has had since its last put, in the fields that a {@linkplain FilterRows
 * remembered filter} can name. They tell what such a filter would have met at its version. See
 * journal/order-of-versions.md. Immutable.
 *
 * <pre>
 * history = 252 count version* (version name value)*    from log format 7, after a row's versions
 * </pre>
 *
 * Of an absent listing it has each such field that was set twice. Reading a listing for every patch
 * would be dear, so of one that exists it has only those that a newer filter was known to name.
 */
public final class FieldHistory {
  public static final FieldHistory NONE = new FieldHistory(List.of(), List.of());

  /** No field has this tag. */
  static final int TAG = 252;

  private static final int MOST_FOR_ONE_NAME = 16;
  private static final int MOST_BYTES = 64 << 10;

  /** A field's or an attribute's name, escaped for JSON, and its JSON, which is empty for none. */
  record Change(long version, String name, BytesRef value) {
    String field() {
      return ExactValue.fieldOf(name);
    }
  }

  /** A whole field comes before its attributes. */
  private static final Comparator<Change> ORDER =
      comparingLong(Change::version).thenComparing(comparing(Change::name));

  /** The values that a field, or one attribute, was given at a version. */
  public record Setting(long version, String name, Set<ExactValue> values) {
    public boolean covers(ExactValue value) {
      return name.indexOf('.') < 0 || name.equals(StoredMember.escape(value.name()));
    }
  }

  private final List<Change> changes;
  private final List<Long> keptOutBy;

  private FieldHistory(List<Change> changes, List<Long> keptOutBy) {
    this.changes = changes;
    this.keptOutBy = keptOutBy;
  }

  public boolean isEmpty() {
    return changes.isEmpty() && keptOutBy.isEmpty();
  }

  /** The versions of all the filters that keep its put out, if those are known. */
  public List<Long> keptOutBy() {
    return keptOutBy;
  }

  public FieldHistory keptOutBy(List<Long> versions) {
    return new FieldHistory(changes, versions);
  }

  /** The fields that a patch sets, wholly or by an attribute. */
  public static List<String> fieldsOf(Operation.Patch patch, Schema schema) {
    return MemberCursor.decode(patch.changes()).stream()
        .map(member -> ExactValue.fieldOf(member.nameIn(schema)))
        .toList();
  }

  /**
   * Whether a patch surely leaves some fields as they are, as one that repeats its product does.
   */
  public static boolean onlyRepeats(
      Operation.Patch patch, Set<String> fields, Listing listing, Schema schema) {
    List<StoredMember> own = MemberCursor.decode(listing.stored());
    for (StoredMember member : MemberCursor.decode(patch.changes())) {
      if (fields.contains(ExactValue.fieldOf(member.nameIn(schema)))
          && (member.tag() == StoredMember.NAMED || !own.contains(member))) {
        return false;
      }
    }
    return true;
  }

  /** Those of a field, oldest first. */
  public List<Setting> settingsOf(Field field, Schema schema) {
    List<Setting> settings = new ArrayList<>(0);
    for (Change change : changes) {
      if (change.field().equals(field.name())) {
        Listing alone = HeldValues.listingOf(List.of(change), schema);
        Set<ExactValue> values = ExactValue.allOf(alone, field).collect(toSet());
        settings.add(new Setting(change.version, change.name, values));
      }
    }
    return settings;
  }

  /**
   * After a patch, whether or not newer ones have made it stale. Empty if it adds nothing.
   *
   * @param admitted the part of it that is newer, if any
   * @param versions those from before it
   * @param listing gives the listing from before it, or is null if there is none
   * @param newestFilterOn gives the version of the newest filter that names a field
   */
  public Optional<FieldHistory> after(
      Operation.Patch patch,
      Operation.@Nullable Patch admitted,
      FieldVersions versions,
      @Nullable Supplier<Listing> listing,
      ToLongFunction<String> newestFilterOn,
      Schema schema) {
    Set<String> won = new HashSet<>();
    if (admitted != null) {
      MemberCursor.decode(admitted.changes()).forEach(it -> won.add(it.nameIn(schema)));
    }
    Map<String, Long> since = since();
    Set<String> begun = new HashSet<>();
    List<Change> added = new ArrayList<>(0);
    for (StoredMember member : MemberCursor.decode(patch.changes())) {
      Change change = new Change(patch.version(), member.nameIn(schema), member.value());
      long own = versions.of(change.name, schema).version();
      boolean wins = won.contains(change.name);
      if (!canBeFiltered(change.name, schema)
          || (!wins && (change.version <= versions.wholeVersion() || change.version == own))) {
        continue;
      }
      Long oldest = since.get(change.field());
      if (oldest != null) {
        if (wins || listing == null || change.version > oldest) {
          added.add(change);
        }
      } else if (listing == null
          ? versions.keptOut() != null || patchedFields(versions, schema).contains(change.field())
          : wins && versions.hasWhole() && newestFilterOn.applyAsLong(change.field()) > own) {
        begun.add(change.field());
        added.add(change);
      }
    }
    if (added.isEmpty()) {
      return Optional.empty();
    }
    Map<Change, Change> all = byPlace(changes);
    if (!begun.isEmpty()) {
      present(begun, versions, listing, patch, schema).forEach(it -> all.put(it, it));
    }
    added.forEach(it -> all.merge(it, it, (old, _) -> won.contains(it.name) ? it : old));
    List<Change> next = List.copyOf(all.values());
    return next.equals(changes) ? Optional.empty() : Optional.of(new FieldHistory(next, keptOutBy));
  }

  /**
   * After a put that is older than some patches.
   *
   * @param versions those after it, with the patches' values
   */
  public FieldHistory after(
      Operation.Put put, FieldVersions versions, boolean existed, Schema schema) {
    FieldHistory rest = within(versions, schema);
    Set<String> fields = patchedFields(versions, schema);
    Set<String> known = rest.since().keySet();
    if (existed) {
      fields.retainAll(known);
    }
    if (fields.isEmpty()) {
      return rest;
    }
    Map<Change, Change> all = byPlace(rest.changes);
    newerIn(versions)
        .filter(it -> fields.contains(it.field()) && !known.contains(it.field()))
        .filter(it -> canBeFiltered(it.name, schema))
        .forEach(it -> all.put(it, it));
    fieldsOf(put.listing(), fields, versions.wholeVersion(), schema)
        .forEach(it -> all.merge(it, it, (old, _) -> put.orEqual() && existed ? it : old));
    return new FieldHistory(List.copyOf(all.values()), List.of());
  }

  /**
   * After an export's line has met the row of an absent listing.
   *
   * @param own the row's versions from before
   * @param applies whether the line's put or delete is the newer
   */
  public FieldHistory afterRestore(
      Operation line, FieldVersions restored, boolean applies, FieldVersions own, Schema schema) {
    Set<String> fields = patchedFields(own, schema);
    if (fields.isEmpty() && own.keptOut() == null) {
      return NONE;
    }
    fields.addAll(patchedFields(restored, schema));
    Map<Change, Change> all = byPlace(changes);
    Consumer<Change> add = change -> all.putIfAbsent(change, change);
    Set<String> unknown = new HashSet<>(fields);
    unknown.removeAll(since().keySet());
    present(unknown, own, null, line, schema).forEach(add);
    if (applies && restored.hasWhole()) {
      Supplier<Listing> sent = line instanceof Operation.Put put ? put::listing : null;
      present(fields, restored, sent, line, schema).forEach(add);
    } else {
      newerIn(restored).filter(it -> canBeFiltered(it.name, schema)).forEach(add);
    }
    return new FieldHistory(List.copyOf(all.values()), List.of());
  }

  /** What still matters beside these versions. */
  public FieldHistory within(FieldVersions versions, Schema schema) {
    if (isEmpty()) {
      return NONE;
    }
    Set<String> fields = patchedFields(versions, schema);
    return new FieldHistory(
        changes.stream()
            .filter(it -> it.version >= versions.wholeVersion() && fields.contains(it.field()))
            .toList(),
        versions.keptOut() == null ? List.of() : keptOutBy);
  }

  /**
   * Within its limits. The put's values go last. Before the oldest of the others go those that no
   * filter so far could have met, but for the newest.
   */
  public FieldHistory trimmed(long wholeVersion, ToLongFunction<String> newestFilterOn) {
    if (changes.size() <= MOST_FOR_ONE_NAME && sizeOf(changes) <= MOST_BYTES) {
      return this;
    }
    Map<String, Long> newest = new HashMap<>();
    Map<String, Integer> counts = new HashMap<>();
    for (Change change : changes) {
      newest.put(change.name, change.version);
      counts.merge(change.name, 1, Integer::sum);
    }
    Comparator<Change> byUse =
        comparing((Change it) -> it.version == wholeVersion)
            .thenComparing(it -> it.version == newest.getOrDefault(it.name, 0L))
            .thenComparing(it -> it.version < newestFilterOn.applyAsLong(it.field()));
    List<Change> left = new ArrayList<>();
    for (Change change : changes.stream().sorted(byUse).toList()) {
      if (counts.merge(change.name, -1, Integer::sum) < MOST_FOR_ONE_NAME) {
        left.add(change);
      }
    }
    int from = 0;
    for (long bytes = sizeOf(left); bytes > MOST_BYTES; from++) {
      bytes -= sizeOf(List.of(left.get(from)));
    }
    return new FieldHistory(left.stream().skip(from).sorted(ORDER).toList(), keptOutBy);
  }

  private static long sizeOf(List<Change> changes) {
    return changes.stream().mapToLong(it -> Long.BYTES + it.name.length() + it.value.length).sum();
  }

  /** The fields that it has, each with its oldest version. */
  public Map<String, Long> since() {
    Map<String, Long> since = new HashMap<>();
    changes.forEach(change -> since.putIfAbsent(change.field(), change.version));
    return since;
  }

  private static Map<Change, Change> byPlace(List<Change> changes) {
    Map<Change, Change> all = new TreeMap<>(ORDER);
    changes.forEach(change -> all.put(change, change));
    return all;
  }

  /** The values that some fields have now, each at its version. */
  private static Stream<Change> present(
      Set<String> fields,
      FieldVersions versions,
      @Nullable Supplier<Listing> live,
      Operation line,
      Schema schema) {
    Listing listing =
        live != null
            ? live.get()
            : HeldValues.keptOutPut(versions, line, schema)
                .map(Operation.Put::listing)
                .orElse(null);
    List<Change> patched =
        newerIn(live == null || listing == null ? versions : versions.holding(listing, schema))
            .filter(it -> fields.contains(it.field()) && canBeFiltered(it.name, schema))
            .toList();
    Set<String> ofPut = new HashSet<>(fields);
    patched.forEach(change -> ofPut.remove(change.name));
    return listing == null
        ? patched.stream()
        : Stream.concat(
            patched.stream(), fieldsOf(listing, ofPut, versions.wholeVersion(), schema));
  }

  private static Stream<Change> fieldsOf(
      Listing listing, Set<String> fields, long version, Schema schema) {
    Map<String, BytesRef> values = new HashMap<>();
    MemberCursor.decode(listing.stored()).forEach(it -> values.put(it.nameIn(schema), it.value()));
    return fields.stream()
        .map(name -> new Change(version, name, values.getOrDefault(name, StoredMember.NONE)));
  }

  private static Stream<Change> newerIn(FieldVersions versions) {
    return versions.changes().filter(change -> change.version > versions.wholeVersion());
  }

  private static Set<String> patchedFields(FieldVersions versions, Schema schema) {
    Set<String> fields = new HashSet<>();
    newerIn(versions)
        .filter(change -> canBeFiltered(change.name, schema))
        .forEach(change -> fields.add(change.field()));
    return fields;
  }

  private static boolean canBeFiltered(String name, Schema schema) {
    return schema
        .field(name)
        .or(() -> AttributeMembers.attributeOf(name, schema))
        .filter(
            field ->
                switch (field.type()) {
                  case KEYWORD, ATTRIBUTES, INTEGER, BOOLEAN -> true;
                  case ID, TEXT, DECIMAL, NUMBER, TIME, POINT, VECTOR -> false;
                })
        .isPresent();
  }

  /** A whole row, given its {@linkplain FieldVersions#encode versions}. */
  public byte[] encodeAfter(byte[] versions) {
    if (isEmpty()) {
      return versions;
    }
    var bytes = new ByteArrayOutputStream();
    bytes.writeBytes(versions);
    DataOutput out = new OutputStreamDataOutput(bytes);
    try {
      out.writeByte((byte) TAG);
      out.writeVInt(keptOutBy.size());
      for (long version : keptOutBy) {
        out.writeVLong(version);
      }
      for (Change change : changes) {
        out.writeVLong(change.version);
        out.writeString(change.name);
        out.writeVInt(change.value.length);
        out.writeBytes(change.value.bytes, change.value.offset, change.value.length);
      }
    } catch (IOException impossible) {
      throw new UncheckedIOException(impossible);
    }
    return bytes.toByteArray();
  }

  /** Reads what {@link FieldVersions#decode(ByteArrayDataInput, BytesRef, Schema)} has left. */
  public static FieldHistory decode(ByteArrayDataInput in) {
    if (in.eof()) {
      return NONE;
    }
    in.skipBytes(1);
    List<Long> keptOutBy = new ArrayList<>();
    for (int left = in.readVInt(); left > 0; left--) {
      keptOutBy.add(in.readVLong());
    }
    List<Change> changes = new ArrayList<>();
    try {
      while (!in.eof()) {
        long version = in.readVLong();
        String name = in.readString();
        byte[] value = new byte[in.readVInt()];
        in.readBytes(value, 0, value.length);
        changes.add(new Change(version, name, new BytesRef(value)));
      }
    } catch (IOException impossible) {
      throw new UncheckedIOException(impossible);
    }
    return new FieldHistory(changes, keptOutBy);
  }
}
