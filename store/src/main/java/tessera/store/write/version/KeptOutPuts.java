package tessera.store.write.version;

import static tessera.store.write.version.VersionTable.NOT_DELETED;

import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import tessera.index.listing.FieldHistory;
import tessera.index.listing.FieldVersions;
import tessera.index.listing.HeldValues;
import tessera.index.listing.KeptOutPut;
import tessera.index.listing.Listing;
import tessera.index.listing.Operation;
import tessera.index.schema.Schema;
import tessera.store.write.Batch;
import tessera.store.write.version.VersionTable.Entry;

/**
 * Puts one batch's late lines to the remembered filters. A listing that one of those would have
 * deleted is kept out, and held in its row, since a yet later patch may take it out of that filter.
 */
final class KeptOutPuts {
  private final DeletedFilters filters;
  private final Schema schema;
  private final long floor;
  private final boolean keepsHistory;
  private final long deleteRank;
  private final DeletedFilters.LookUps lookUps = new DeletedFilters.LookUps();

  KeptOutPuts(
      DeletedFilters filters, Schema schema, long floor, boolean keepsHistory, long deleteRank) {
    this.filters = filters;
    this.schema = schema;
    this.floor = floor;
    this.keepsHistory = keepsHistory;
    this.deleteRank = deleteRank;
  }

  /** The entry with a patch in its history, if that adds anything. */
  Optional<Entry> noting(
      Operation.Patch patch,
      Operation.@Nullable Patch admitted,
      Entry now,
      @Nullable Supplier<Listing> listing) {
    if (!keepsHistory || (listing != null && now.history().isEmpty() && !filters.nameAnyField())) {
      return Optional.empty();
    }
    return now.history()
        .after(patch, admitted, now.versions(), listing, filters::newestOn, schema)
        .map(now::with);
  }

  /** The same for a put, given the versions after it. */
  Entry noting(Operation.Put put, FieldVersions next, Entry now, boolean exists) {
    return keepsHistory && next.hasNewerFields()
        ? now.with(now.history().after(put, next, exists, schema))
        : now;
  }

  /** The same for an export's line, which has no history of its own. */
  Entry noting(Operation line, FieldVersions restored, boolean applies, Entry now, boolean exists) {
    return now.with(
        keepsHistory && !exists
            ? now.history().afterRestore(line, restored, applies, now.versions(), schema)
            : FieldHistory.NONE);
  }

  /** The entry as it is stored. */
  Entry trimmed(Entry entry) {
    FieldHistory history = entry.history().within(entry.versions(), schema);
    return history.isEmpty() && entry.history().isEmpty()
        ? entry
        : entry.with(history.trimmed(entry.versions().wholeVersion(), filters::newestOn));
  }

  /**
   * The entry that holds a put, if a newer filter would have deleted it. It keeps its own version,
   * so that a put which takes it out of the filter is still newer.
   *
   * @param sent see {@link DeletedFilters#select}
   */
  Optional<Entry> keepingOut(Operation.Put admitted, @Nullable Listing sent, Entry entry) {
    return holding(admitted, select(admitted, sent, entry), entry);
  }

  /** The same for a listing that exists, if a late patch has taken it into a newer filter. */
  Optional<Entry> keepingOut(
      Operation.Patch late,
      Operation.@Nullable Patch applied,
      Supplier<Listing> listing,
      Entry before,
      Entry after) {
    Set<String> watched = after.history().since().keySet();
    watched.removeIf(field -> filters.newestOn(field) <= late.version());
    if (watched.isEmpty()) {
      return Optional.empty();
    }
    Listing old = listing.get();
    if (late.equals(applied) && FieldHistory.onlyRepeats(late, watched, old, schema)) {
      return Optional.empty();
    }
    Operation.Put put = putOf(applied == null ? old : old.patched(applied), late, after);
    List<Long> selecting = select(put, old, after);
    if (selecting.isEmpty()) {
      return Optional.empty();
    }
    // One that has met the listing as it was, and left it, has no say.
    List<Long> earlier = select(putOf(old, late, before), old, before);
    return selecting.stream().anyMatch(it -> it > late.version() && !earlier.contains(it))
        ? holding(put, selecting, after)
        : Optional.empty();
  }

  private static Operation.Put putOf(Listing listing, Operation line, Entry entry) {
    return new Operation.Put(line.line(), entry.versions().wholeVersion(), false, null, listing);
  }

  private Optional<Entry> holding(Operation.Put put, List<Long> selecting, Entry entry) {
    if (selecting.isEmpty()) {
      return Optional.empty();
    }
    FieldVersions versions = entry.versions();
    if (entry.deleteRank() == NOT_DELETED && versions.hasNewerFields()) {
      versions = versions.holding(put.listing(), schema);
    }
    KeptOutPut kept = KeptOutPut.of(put.listing(), selecting.getFirst(), schema);
    return Optional.of(
        entry
            .with(versions.keeping(kept), deleteRank)
            .with(entry.history().keptOutBy(keepsHistory ? selecting : List.of())));
  }

  /** Whether a patch of this version comes between a held put and a filter that keeps it out. */
  boolean awaits(Entry entry, Operation patch) {
    KeptOutPut kept = entry.versions().keptOut();
    return kept != null
        && kept.version() >= floor
        && entry.versions().admits(patch.stamp(), false)
        && (patch.version() < kept.version()
            || entry.history().keptOutBy().stream().anyMatch(it -> patch.version() < it));
  }

  /** Whether it comes there too, but the floor has passed that filter. */
  boolean isTooLate(Entry entry, Operation patch) {
    KeptOutPut kept = entry.versions().keptOut();
    return kept != null
        && kept.version() < floor
        && patch.version() < kept.version()
        && entry.versions().admits(patch.stamp(), false);
  }

  /**
   * Whether the filters that keep an entry's put out are all still known. After {@code forget}, or
   * the floor, nothing tells whether a patch takes the put out of them, so it stays out for good.
   */
  boolean mayComeBack(Operation late, Entry entry) {
    KeptOutPut kept = entry.versions().keptOut();
    if (kept == null || kept.version() < floor) {
      return false;
    }
    Operation.Put put = HeldValues.keptOutPut(entry.versions(), late, schema).orElseThrow();
    List<Long> selecting = select(put, put.listing(), entry);
    return !selecting.isEmpty() && selecting.containsAll(entry.history().keptOutBy());
  }

  /** The held put that a line with a filter selects, though no index has it. */
  boolean isSelected(Batch.Line line, Entry entry) {
    var where = line.where();
    return where != null
        && awaits(entry, line.operation())
        && HeldValues.keptOutPut(entry.versions(), line.operationWithId(), schema)
            .filter(put -> where.holdsFor(put.listing()))
            .isPresent();
  }

  private List<Long> select(Operation.Put put, @Nullable Listing sent, Entry entry) {
    return filters.select(put, sent, entry.versions(), entry.history(), lookUps);
  }
}
