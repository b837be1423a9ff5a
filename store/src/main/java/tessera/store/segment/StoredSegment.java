package tessera.store.segment;

import java.io.IOException;
import java.io.OutputStream;
import java.lang.foreign.Arena;
import java.lang.foreign.MemorySegment;
import java.util.List;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;
import tessera.index.io.CheckedBytes;
import tessera.index.schema.Schema;
import tessera.index.segment.LegacyPatches;
import tessera.index.segment.LiveSegment;
import tessera.index.segment.Segment;
import tessera.index.updates.Deletes;
import tessera.index.updates.PatchSet;
import tessera.index.updates.Patches;
import tessera.index.write.RowSegments;
import tessera.store.file.Extent;
import tessera.store.part.MergeChanges;
import tessera.store.part.Part;
import tessera.store.part.PartId;
import tessera.store.part.StoredPart;

/**
 * A segment as one manifest sees it.
 *
 * <p>Its part is the index's segment, or two {@link SchemaEditions} of it, and then a {@link
 * SegmentTrailer}.
 */
public record StoredSegment(
    Part part, Extent extent, LiveSegment live, @Nullable SchemaEditions editions)
    implements StoredPart {
  @Override
  public long journalBytes() {
    return live.journalBytes();
  }

  /** Completes a part whose segment has been written. */
  public static void writeTrailer(
      OutputStream out, int listings, IntStream deleted, PatchSet patches) throws IOException {
    SegmentTrailer.write(out, listings, deleted, List.of(patches, PatchSet.EMPTY).iterator()::next);
  }

  /** Does the slow part of opening, and loads it if there is memory for that. Any thread. */
  public static SegmentJournals loadJournals(Extent extent) {
    SegmentJournals journals = readJournals(extent.file().name(), extent);
    load(journals.bytes(), journals.editions(), extent);
    return journals;
  }

  /** Starts a segment's journals from its trailer, in its file's arena. */
  private static SegmentJournals readJournals(String name, Extent extent) {
    SegmentTrailer trailer = SegmentTrailer.of(extent);
    Arena arena = extent.file().memory().journals();
    Deletes deletes = Deletes.allocate(trailer.listings(), arena);
    Patches patches = Patches.allocate(trailer.listings(), arena);
    PatchSet untranslated = trailer.readInto(deletes, patches);
    MemorySegment segment = extent.bytes().asSlice(0, trailer.offset());
    SchemaEditions editions = SchemaEditions.of(segment, edition -> checked(name, edition, extent));
    return new SegmentJournals(
        editions == null ? checked(name, segment, extent) : editions.first(),
        editions,
        deletes,
        patches,
        untranslated,
        0,
        MergeChanges.NONE,
        null);
  }

  /** Opens a part, with what {@link #loadJournals} gave if that was done ahead. */
  public static StoredSegment open(
      Part part, Extent extent, @Nullable SegmentJournals loaded, Schema ofListings) {
    Schema schema = part.id().kind() == PartId.Kind.VERSIONS ? RowSegments.SCHEMA : ofListings;
    SegmentJournals journals = loaded != null ? loaded : readJournals(part.id().name(), extent);
    SchemaEditions editions = journals.editions();
    Segment segment =
        editions != null && editions.secondIsFor(schema)
            ? Segment.open(editions.second(), schema)
            : journals.open(schema);
    extent.file().memory().cache(segment.bytes());
    LiveSegment asWritten = new LiveSegment(segment, journals.deletes(), 0, journals.patches(), 0);
    return new StoredSegment(part, extent, asWritten.newest(), editions)
        .patch(journals.untranslated());
  }

  /** See {@link CheckedBytes#load}. Any thread, while its file is leased. */
  public StoredSegment load() {
    load(bytes(), editions, extent);
    return this;
  }

  /** The edition that is in use. */
  public CheckedBytes bytes() {
    return live.segment().bytes();
  }

  /** Where the edition that is in use starts, within the part. */
  public long segmentOffset() {
    return bytes().file().address() - extent.bytes().address();
  }

  /** Whether it has been indexed for a schema that was to follow the one it was written under. */
  public boolean hasEdition(Schema next) {
    return editions != null && editions.secondIsFor(next);
  }

  /**
   * The same listings, with the same journals, as indexed for a schema that it {@link #hasEdition}
   * for.
   */
  public StoredSegment under(Schema next) {
    // Its schema is its own, whatever the listings' is.
    if (id().kind() == PartId.Kind.VERSIONS) {
      return this;
    }
    if (editions == null || !editions.secondIsFor(next)) {
      throw new IllegalStateException(id().name() + " is not indexed for the next schema");
    }
    Segment second = Segment.open(editions.second(), next);
    extent.file().memory().cache(second.bytes());
    return new StoredSegment(
        part,
        extent,
        new LiveSegment(second, live.deletes(), live.deleted(), live.patches(), live.patched()),
        editions);
  }

  /** Adds to the journal, of which this must see all. Older manifests go on seeing their prefix. */
  public StoredSegment delete(int[] positions) {
    requireNewest();
    for (int position : positions) {
      live.deletes().add(position);
    }
    return newest();
  }

  /** As {@link #delete}, for patches. */
  public StoredSegment patch(PatchSet patches) {
    requireNewest();
    LegacyPatches.upgradeInPieces(patches, live, live.patches()::apply);
    return newest();
  }

  /** As {@link #delete} and {@link #patch}, for all that a {@link CatchUpRound} holds. */
  public StoredSegment withRound(Extent file) {
    requireNewest();
    CatchUpRound.read(file, piece -> newest().delete(piece.deleted()).patch(piece.patches()));
    return newest();
  }

  public StoredSegment as(Part renamed) {
    return new StoredSegment(renamed, extent, live, editions);
  }

  /** This segment, seeing all of its journals. */
  public StoredSegment newest() {
    return new StoredSegment(part, extent, live.newest(), editions);
  }

  private static CheckedBytes checked(String name, MemorySegment segment, Extent within) {
    CheckedBytes bytes = new CheckedBytes(name, segment, within.file()::repairMarkers);
    within.file().memory().settle(bytes, segment.address() - within.file().bytes().address());
    return bytes;
  }

  /** A second edition too, since the record that brings it into use may come next. */
  private static void load(CheckedBytes inUse, @Nullable SchemaEditions editions, Extent within) {
    within.file().memory().load(inUse, /* onAllCores= */ false);
    if (editions != null && inUse.isLoaded()) {
      within.file().memory().load(editions.second(), /* onAllCores= */ false);
    }
  }

  private void requireNewest() {
    if (live.deletes().count() != live.deleted() || live.patches().stamp() != live.patched()) {
      throw new IllegalStateException(id().name() + " has changes that its manifest lacks");
    }
  }
}
