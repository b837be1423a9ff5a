package tessera.store.write.version;

import static java.nio.charset.StandardCharsets.UTF_8;
import static tessera.index.listing.Operation.UNVERSIONED;
import static tessera.store.write.version.VersionTable.NOT_DELETED;

import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.function.Supplier;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.apache.lucene.util.BytesRef;
import org.jspecify.annotations.Nullable;
import tessera.index.Json;
import tessera.index.Refusal;
import tessera.index.listing.FieldVersions;
import tessera.index.listing.HeldValues;
import tessera.index.listing.KeptOutPut;
import tessera.index.listing.Listing;
import tessera.index.listing.Operation;
import tessera.index.schema.Schema;
import tessera.index.segment.IdFinder;
import tessera.index.updates.PatchSet;
import tessera.index.write.RowSegments;
import tessera.store.config.Formats;
import tessera.store.manifest.Manifest;
import tessera.store.segment.StoredSegment;
import tessera.store.write.Batch;
import tessera.store.write.DeleteCollector;
import tessera.store.write.DiskState;
import tessera.store.write.ListingId;
import tessera.store.write.version.TombstoneLimit.Share;
import tessera.store.write.version.VersionTable.Entry;
import tessera.store.write.version.VersionTable.Found;

/**
 * The versions of one flush: what each line may still change, and the rows that result. A line
 * without a version always applies and leaves the versions as they are.
 *
 * <p>A line below the version floor may be older than a delete that has been forgotten. Only the
 * version of a put or a delete can tell, so without one the line is refused. A patch's cannot: it
 * may have made the row after the delete's had gone. Nor can any row tell of a delete by filter.
 */
public final class Versioning {
  /** An entry that has changed, and its row's bytes. */
  private record Written(Entry entry, byte[] bytes) {}

  private final VersionTable table;
  private final TombstoneLimit limit;
  private final Schema schema;
  private final int format;
  private final boolean takesOrigins;
  private final boolean hasSixthLog;
  private final boolean hasSeventhLog;

  /** The time that its deletes get. */
  private final long deleteRank;

  private final Map<ListingId, Found> inBase = new HashMap<>();
  private final Map<ListingId, Written> changes = new LinkedHashMap<>();
  private long acceptedBytes;

  /** For batches that change none. Null until one needs it, and when another has changed some. */
  private @Nullable DeletedFilters unchangedFilters;

  /** What the accepted batches add for absent listings. */
  private long acceptedAbsentBytes;

  public Versioning(Manifest base, DiskState disk) {
    limit = new TombstoneLimit(base, disk);
    table = new VersionTable(base);
    schema = base.schema();
    format = base.config().formats().segment();
    takesOrigins = base.config().formats().hasLog(Formats.FIFTH_LOG);
    hasSixthLog = base.config().formats().hasLog(Formats.SIXTH_LOG);
    hasSeventhLog = base.config().formats().hasLog(Formats.SEVENTH_LOG);
    // A lower rank would be that of a delete which 0.3.0 had forgotten.
    deleteRank = base.deletesKeptFromMillis() + base.seq();
  }

  /** Refuses a batch with a filter below the floor, whatever listings that selects. */
  public static void requireFiltersAboveFloor(Batch batch, Manifest base) {
    long floor = base.config().limits().floor().value();
    for (Batch.Line line : batch.lines) {
      long version = line.operation().version();
      if (line.where() != null && isBelow(version, floor)) {
        throw Refusal.Code.PRECONDITION_FAILED.because(
            "line %d: version %d is below the version floor, %d"
                .formatted(line.operation().line(), version, floor));
      }
    }
  }

  private static boolean isBelow(long version, long floor) {
    return version != UNVERSIONED && version < floor;
  }

  /** What the base has for those of the lines that need it. Calls may overlap. */
  public Map<ListingId, Found> lookUp(List<Batch.Line> lines) {
    return lookUpAll(lines.stream().filter(Versioning::needsEntry).map(Batch.Line::id).toList());
  }

  public Map<ListingId, Found> lookUpAll(List<ListingId> ids) {
    return table.find(ids);
  }

  /** Takes in what {@link #lookUp} gave. */
  public void begin(Stream<Map<ListingId, Found>> found) {
    found.forEach(inBase::putAll);
  }

  /** The remembered filters as a batch finds and leaves them, if it comes next. */
  public DeletedFilters filtersFor(Batch batch) {
    List<Batch.Line> lines =
        batch.hasRules
            ? batch.lines.stream().filter(line -> !line.filters().isEmpty()).toList()
            : List.of();
    if (!hasSixthLog && lines.stream().anyMatch(Batch.Line::hasVersions)) {
      throw Formats.needsThisRelease("a filter that is to be remembered");
    } else if (hasSixthLog && !lines.isEmpty()) {
      return new DeletedFilters(lines, this::filterRows, table.floor(), hasSeventhLog, schema);
    } else if (unchangedFilters == null) {
      unchangedFilters =
          new DeletedFilters(List.of(), this::filterRows, table.floor(), hasSeventhLog, schema);
    }
    return unchangedFilters;
  }

  private Map<ListingId, Entry> filterRows(List<ListingId> keys) {
    Map<ListingId, Entry> rows = new HashMap<>();
    if (!table.isEmpty() && !keys.isEmpty()) {
      table.find(keys).forEach((key, found) -> rows.put(key, table.read(found)));
    }
    for (ListingId key : keys) {
      Written written = changes.get(key);
      if (written != null) {
        rows.put(key, written.entry);
      }
    }
    return rows;
  }

  /** The base's rows that are replaced. */
  public DeleteCollector removals(List<StoredSegment> segments) {
    DeleteCollector removals = new DeleteCollector(segments);
    addRemovalsTo(removals);
    return removals;
  }

  public void addRemovalsTo(DeleteCollector removals) {
    for (Written written : changes.values()) {
      Entry entry = written.entry;
      if (entry.segment() != IdFinder.NOWHERE) {
        removals.add(entry.segment(), entry.position());
      }
    }
  }

  public boolean hasRows() {
    return changes.values().stream().anyMatch(this::needsRow);
  }

  /** About how large its rows are. */
  public long sizeBytes() {
    return acceptedBytes;
  }

  /** The part that holds its rows. */
  public byte[] build() throws IOException {
    return build(rows(), format);
  }

  public static byte[] build(List<RowSegments.Row> rows, int format) throws IOException {
    ByteArrayOutputStream part = new ByteArrayOutputStream();
    part.write(RowSegments.build(rows, format));
    StoredSegment.writeTrailer(part, rows.size(), IntStream.empty(), PatchSet.EMPTY);
    return part.toByteArray();
  }

  public List<RowSegments.Row> rows() {
    return changes.entrySet().stream()
        .filter(each -> needsRow(each.getValue()))
        .map(
            each ->
                new RowSegments.Row(
                    each.getKey().bytes(),
                    each.getValue().entry.deleteRank(),
                    each.getValue().bytes))
        .toList();
  }

  private boolean needsRow(Written written) {
    return written.entry.versions().hasWhole() || written.entry.versions().hasNewerFields();
  }

  /** Whether an answer lists it as stale, given what {@link Pending#admit} made of it. */
  public static boolean isStale(Operation sent, @Nullable Operation admitted) {
    return admitted == null
        || (!(sent instanceof Operation.Delete) && admitted instanceof Operation.Delete);
  }

  public static boolean needsEntry(Batch.Line line) {
    return line.operation().version() != UNVERSIONED
        || !(line.operation() instanceof Operation.Patch);
  }

  /** One batch's changes, kept apart until all its lines have succeeded. */
  public final class Pending {
    private final Map<ListingId, Written> own = new LinkedHashMap<>();
    private long sizeBytes;
    private long rowBytes;
    private @Nullable Operation lostTie;
    private boolean broughtBack;
    private long absentBytes;
    private final DeletedFilters filters;
    private final KeptOutPuts keptOut;
    private boolean changesFilters;

    /** Takes what {@link #filtersFor} gave for the batch, on the same base. */
    public Pending(DeletedFilters filters) {
      this.filters = filters;
      keptOut = new KeptOutPuts(filters, schema, table.floor(), hasSeventhLog, deleteRank);
    }

    /** Adds the rows of the filters that the batch changes. Just one job does this for a batch. */
    public void keepFilters() {
      filters
          .rows()
          .forEach(
              (key, change) -> {
                Entry place = filters.placeOf(key);
                Entry entry =
                    place.with(change.row(), filters.lasts(key) ? NOT_DELETED : deleteRank);
                byte[] bytes = change.row().encode(schema);
                own.put(key, new Written(entry, bytes));
                sizeBytes += bytes.length;
                changesFilters = true;
                if (change.row().hasNewerFields() && !place.versions().hasNewerFields()) {
                  absentBytes += bytes.length + key.bytes().length;
                  limit.admit(change.line(), acceptedAbsentBytes + absentBytes, Share.OF_REMOVAL);
                }
              });
    }

    /**
     * What the operation comes to, or null if it changes no listing for being too old. A put or a
     * patch comes to a delete if a newer one by filter would have selected its listing, and a patch
     * to that put if it takes the listing out of the filter.
     *
     * @param listing gives the listing as it is, or is null if there is none
     */
    public @Nullable Operation admit(Batch.Line line, @Nullable Supplier<Listing> listing) {
      Operation operation = line.operation();
      Entry now = needsEntry(line) ? entryOf(line.id()) : Entry.NONE;
      if (listing != null && now.deleteRank() != NOT_DELETED) {
        // The first two releases did not log that they had forgotten this delete.
        now = now.forgotten();
      }
      byte[] restored = line.restored();
      long bytesBefore = sizeBytes;
      Share share = listing == null ? Share.OF_ABSENT_ID : Share.OF_REMOVAL;
      broughtBack = false;
      Operation admitted =
          restored == null
              ? judge(line, now, listing)
              : restore(line, FieldVersions.decode(new BytesRef(restored), schema), now, listing);
      if (broughtBack) {
        return admitted;
      } else if (admitted instanceof Operation.Put put && isKeptOut(line, put, now)) {
        boolean isKnown = listing == null && now.deleteRank() != NOT_DELETED;
        countIfRemembered(line, bytesBefore, isKnown ? Share.OF_LATE_PUT_OF_KNOWN_ID : share);
        return listing == null ? null : deleteFor(line);
      } else if (operation instanceof Operation.Patch) {
        if (admitted instanceof Operation.Delete || (listing == null && sizeBytes > bytesBefore)) {
          countIfRemembered(line, bytesBefore, share);
        }
      } else if (admitted == null || restored != null) {
        return admitted;
      } else if (operation instanceof Operation.Put put) {
        if (isBelow(put.version(), Math.min(table.floor(), filters.newestEver()))
            && !isBackfill(put, now)) {
          throw belowFloor(line, put.version());
        } else if (listing == null) {
          limit.admitNewListing(operation.line());
        }
      } else if (operation instanceof Operation.Delete && now.deleteRank() == NOT_DELETED) {
        countIfRemembered(line, bytesBefore, share);
      }
      return admitted;
    }

    private static Operation deleteFor(Batch.Line line) {
      Operation late = line.operation();
      return new Operation.Delete(late.line(), late.version(), false, late.origin(), late.id());
    }

    /** Whether a line's filter selects the put that is held for its id. */
    public boolean selectsHeldPut(Batch.Line line) {
      return hasSeventhLog
          && line.selectsHeldPuts()
          && keptOut.isSelected(line, entryOf(line.id()));
    }

    /** The filters have met its listing at that version, and left it. */
    private static boolean isBackfill(Operation.Put put, Entry before) {
      return put.orEqual() && put.version() == before.versions().wholeVersion();
    }

    private boolean isKeptOut(Batch.Line line, Operation.Put admitted, Entry before) {
      Listing sent = line.restored() == null ? ((Operation.Put) line.operation()).listing() : null;
      return admitted.version() != UNVERSIONED
          && !isBackfill(admitted, before)
          && holdIfAny(line, keptOut.keepingOut(admitted, sent, entryOf(line.id())));
    }

    private boolean holdIfAny(Batch.Line line, Optional<Entry> holder) {
      holder.ifPresent(entry -> hold(line, entry, entry.versions()));
      return holder.isPresent();
    }

    /** Judges a held put again, after a late patch. Gives the put if no filter selects it now. */
    private Optional<Operation> bringBack(Batch.Line line) {
      Operation late = line.operationWithId();
      Entry entry = entryOf(line.id());
      Operation.Put put = HeldValues.keptOutPut(entry.versions(), late, schema).orElseThrow();
      // Even where a newer patch has made it stale, it tells what the filter would have met.
      Listing then = late instanceof Operation.Patch it ? put.listing().patched(it) : put.listing();
      if (holdIfAny(line, keptOut.keepingOut(put, then, entry))) {
        return Optional.empty();
      }
      limit.admitNewListing(late.line());
      write(line, entry.with(entry.versions().withoutValues(), NOT_DELETED));
      broughtBack = true;
      return Optional.of(put);
    }

    private void countIfRemembered(Batch.Line line, long bytesBefore, Share share) {
      Written row = own.get(line.id());
      if (row == null || row.entry.deleteRank() == NOT_DELETED) {
        return;
      }
      absentBytes += sizeBytes - bytesBefore + line.id().bytes().length;
      limit.admit(line.operation().line(), acceptedAbsentBytes + absentBytes, share);
    }

    private @Nullable Operation judge(
        Batch.Line line, Entry now, @Nullable Supplier<Listing> listing) {
      Operation operation = line.operation();
      if (operation.version() == UNVERSIONED) {
        if (!now.versions().equals(FieldVersions.NONE)) {
          noteUnversioned(line, now, listing);
        }
        return operation;
      }
      if (!canJudge(operation.version(), now)) {
        throw belowFloor(line, operation.version());
      }
      Optional<String> conflict = now.versions().conflictWith(operation, schema);
      if (conflict.isPresent()) {
        throw Refusal.Code.INVALID_REQUEST.because(
            "line " + operation.line() + ": " + conflict.get());
      }
      KeptOutPut kept = now.versions().keptOut();
      Optional<FieldVersions> passed = now.versions().passedBy(operation, listing != null, schema);
      if (passed.isPresent()) {
        lostTie = now.versions().wholeHasOrigin() ? null : operation;
        now = now.with(passed.get().keeping(kept), now.deleteRank());
        write(line, now);
      }
      boolean winsTies = operation.orEqual() && listing != null;
      if (operation instanceof Operation.Patch patch) {
        if (!hasSixthLog && patch.namesAttribute(schema)) {
          throw Formats.needsThisRelease("a version for one attribute");
        }
        Operation.Patch admitted = now.versions().admitted(patch, winsTies, schema).orElse(null);
        if (listing != null) {
          return patch(line, admitted, now, listing);
        }
        // One with an "if" is not held: that has not seen the listing for which it is meant.
        return line.rule() == null || line.selectsHeldPuts()
            ? holdPatch(line, admitted, now)
            : admitted;
      }
      FieldVersions known = now.versions();
      if (!known.admits(operation.stamp(), winsTies)) {
        return null;
      }
      if (operation instanceof Operation.Put put) {
        FieldVersions next = holding(known.afterPut(put.stamp(), winsTies), listing);
        Entry noted = keptOut.noting(put, next, now, listing != null);
        write(line, noted.with(next.withoutValues(), NOT_DELETED));
        return next.hasNewerFields() ? HeldValues.amended(put, next, schema) : put;
      }
      FieldVersions next = holding(known.afterDelete(operation.stamp()), listing);
      write(line, now.with(next, deleteRank));
      return operation;
    }

    private @Nullable Operation patch(
        Batch.Line line, Operation.@Nullable Patch admitted, Entry now, Supplier<Listing> listing) {
      Operation.Patch sent = (Operation.Patch) line.operation();
      Optional<Entry> noted = keptOut.noting(sent, admitted, now, listing);
      if (admitted == null && noted.isEmpty()) {
        return null;
      }
      FieldVersions next =
          admitted == null ? now.versions() : now.versions().after(admitted, schema);
      write(line, noted.orElse(now).with(next, NOT_DELETED));
      Operation.Patch applied = admitted == null ? null : next.amended(admitted, listing, schema);
      return noted.isPresent()
              && holdIfAny(
                  line, keptOut.keepingOut(sent, applied, listing, now, entryOf(line.id())))
          ? deleteFor(line)
          : applied;
    }

    private @Nullable Operation holdPatch(
        Batch.Line line, Operation.@Nullable Patch admitted, Entry now) {
      Operation.Patch sent = (Operation.Patch) line.operationWithId();
      if (keptOut.isTooLate(now, sent)) {
        throw belowFloor(line, sent.version());
      }
      Optional<Entry> noted = keptOut.noting(sent, admitted, now, null);
      if (admitted != null) {
        FieldVersions next = now.versions().holdingAlso(admitted, schema);
        hold(line, noted.orElse(now), next.keeping(now.versions().keptOut()));
        if (admitted.namesAttribute(schema)) {
          HeldValues.requireFit(next, sent, schema);
        }
      } else {
        noted.ifPresent(entry -> write(line, entry));
      }
      return keptOut.awaits(now, sent) && keptOut.mayComeBack(sent, now)
          ? bringBack(line).orElse(admitted)
          : admitted;
    }

    public long sizeBytes() {
      return sizeBytes;
    }

    /** Whether the last operation needed a listing. A put does if it tied with another writer. */
    public boolean neededListing(Operation operation) {
      return operation instanceof Operation.Put ? operation.equals(lostTie) : !broughtBack;
    }

    /** How many bytes of rows it has read or made since the last call. */
    public long takeRowBytes() {
      long taken = rowBytes;
      rowBytes = 0;
      return taken;
    }

    public void accept() {
      changes.putAll(own);
      unchangedFilters = changesFilters ? null : unchangedFilters;
      acceptedBytes += sizeBytes;
      acceptedAbsentBytes += absentBytes;
    }

    /** Does at once what its put or delete, and then a patch for each of its fields, would do. */
    private @Nullable Operation restore(
        Batch.Line line, FieldVersions restored, Entry now, @Nullable Supplier<Listing> listing) {
      Operation whole = line.operation();
      boolean isPut = whole instanceof Operation.Put;
      if (!hasSixthLog && restored.keptOut() != null) {
        throw Formats.needsThisRelease("a put that a filter keeps out");
      }
      boolean applies = restored.hasWhole() ? now.versions().admits(whole.stamp(), false) : isPut;
      if (!restored.hasWhole() && !isPut && !restored.isEarly() && listing != null) {
        throw refusal(
            line,
            "exists, and nothing tells whether it came before or after a delete with no version");
      }
      if (!canJudge(restored.oldest(), now)) {
        if (isPut || listing != null || restored.newest() >= table.floor()) {
          throw belowFloor(line, restored.oldest());
        }
        return null; // It would be forgotten at once.
      }
      FieldVersions own = now.versions();
      if (applies && restored.hasWhole()) {
        own =
            holding(
                isPut ? own.afterPut(whole.stamp(), false) : own.afterDelete(whole.stamp()),
                listing);
      }
      FieldVersions newer = restored.newerThan(own, schema);
      boolean isStale = !applies && !newer.hasNewerFields();
      if (isStale && (restored.isEarly() || !own.isEarly())) {
        return null;
      }
      Entry before = now;
      now = isStale ? now : keptOut.noting(whole, restored, applies, now, listing != null);
      FieldVersions next = own.holdingAlso(newer, schema);
      if (applies ? !isPut : listing == null) {
        next = restored.isEarly() ? next : next.afterUnversioned();
        KeptOutPut kept = (applies ? restored : own).keptOut();
        if (kept != null || (own.hasNewerFields() && newer.hasNewerFields())) {
          hold(line, now, next.keeping(kept));
        } else {
          write(line, now.with(next, deleteRank));
        }
        Operation result = isPut || isStale ? null : whole;
        // The put and a late patch may meet here, one from the export and one from the cluster.
        Entry holder = applies ? Entry.NONE.with(restored, deleteRank) : before;
        FieldVersions other = applies ? now.versions() : restored;
        return other.hasFieldBetween(holder.versions().wholeVersion(), Long.MAX_VALUE)
                && keptOut.mayComeBack(whole, holder)
            ? bringBack(line).orElse(result)
            : result;
      }
      write(line, now.with(next.afterUnversioned().withoutValues(), NOT_DELETED));
      if (!applies) {
        Operation.Patch patch = newer.asPatch(whole, schema);
        return next.amended(patch, Objects.requireNonNull(listing), schema);
      }
      return restored.hasWhole() && own.hasNewerFields()
          ? HeldValues.amended((Operation.Put) whole, next, schema)
          : whole;
    }

    private boolean canJudge(long version, Entry now) {
      return !isBelow(version, table.floor()) || now.versions().hasWhole();
    }

    private Refusal belowFloor(Batch.Line line, long version) {
      return refusal(
          line,
          "version %d is below the version floor, %d, so a newer delete may have been forgotten; drop the line if it is late, or else give it a newer version or none"
              .formatted(version, table.floor()));
    }

    private static Refusal refusal(Batch.Line line, String detail) {
      String id = Json.excerpt(new String(line.id().bytes(), UTF_8));
      return Refusal.Code.PRECONDITION_FAILED
          .because(detail)
          .at("line " + line.operation().line() + ": listing " + id);
    }

    /** Keeps a patch that may have overtaken its put, or a put that a patch may bring back. */
    private void hold(Batch.Line line, Entry now, FieldVersions next) {
      RowLimits.requireRoomToHold(line, next);
      write(line, now.with(next, deleteRank));
    }

    private void noteUnversioned(Batch.Line line, Entry now, @Nullable Supplier<Listing> listing) {
      boolean isPut = line.operation() instanceof Operation.Put;
      FieldVersions versions = now.versions().afterUnversioned();
      if (line.rule() != null && line.rule().forgets()) {
        write(line, now.forgotten());
      } else if (isPut && listing == null) {
        write(line, now.with(versions.withoutValues(), NOT_DELETED));
      } else if (!isPut && listing != null) {
        write(line, now.with(holding(versions, listing), deleteRank));
      } else if (!isPut && (now.versions().isEarly() || versions.keptOut() != null)) {
        write(line, now.with(versions.keeping(null), now.deleteRank()));
      }
    }

    /** Those of a deleted listing hold their values already. */
    private FieldVersions holding(FieldVersions versions, @Nullable Supplier<Listing> listing) {
      return listing != null && versions.hasNewerFields()
          ? versions.holding(listing.get(), schema)
          : versions;
    }

    private Entry entryOf(ListingId id) {
      if (own.isEmpty() && changes.isEmpty() && inBase.isEmpty()) {
        return Entry.NONE;
      }
      Written written = own.getOrDefault(id, changes.get(id));
      if (written != null) {
        return written.entry;
      }
      Found found = inBase.get(id);
      rowBytes += found == null ? 0 : found.unreadBytes();
      return found == null ? Entry.NONE : table.read(found);
    }

    private void write(Batch.Line line, Entry next) {
      if (!takesOrigins && next.versions().hasOrigins()) {
        throw Formats.needsThisRelease("an origin");
      }
      Entry entry = keptOut.trimmed(table.remembered(next));
      byte[] bytes = entry.versions().encode(schema);
      RowLimits.requireRoomForNames(line, entry.versions(), bytes.length);
      bytes = entry.history().encodeAfter(bytes);
      rowBytes += bytes.length;
      Written before = own.put(line.id(), new Written(entry, bytes));
      sizeBytes += bytes.length - (before == null ? 0 : before.bytes.length);
    }
  }
}
