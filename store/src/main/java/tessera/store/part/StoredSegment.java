package tessera.store.part;

import static tessera.store.file.Layouts.INT;

import java.io.IOException;
import java.io.OutputStream;
import java.lang.foreign.Arena;
import java.lang.foreign.MemorySegment;
import java.lang.foreign.ValueLayout;
import java.util.PrimitiveIterator;
import java.util.stream.IntStream;
import java.util.zip.CRC32C;
import java.util.zip.CheckedOutputStream;
import org.apache.lucene.store.DataOutput;
import org.apache.lucene.store.OutputStreamDataOutput;
import org.jspecify.annotations.Nullable;
import tessera.index.io.CheckedBytes;
import tessera.index.io.CorruptDataException;
import tessera.index.schema.Schema;
import tessera.index.segment.LegacyPatches;
import tessera.index.segment.LiveSegment;
import tessera.index.segment.Segment;
import tessera.index.updates.Deletes;
import tessera.index.updates.PatchSet;
import tessera.index.updates.Patches;
import tessera.index.write.Rows;
import tessera.store.file.Checksums;
import tessera.store.file.Extent;
import tessera.store.file.Stamp;

/**
 * A segment as one manifest sees it.
 *
 * <p>Its part is the index's segment, or two {@link Editions} of it; then a trailer of what changed
 * while a merge wrote it, which is the deleted positions ({@code i32}) and a {@link PatchSet}; then
 * a {@link Stamp} of: listings, deletes, the length of the patches, the CRC32C of the trailer. With
 * the trailer in the part, a node loads it off the loop, and the merge's record stays small.
 */
public record StoredSegment(Part part, Extent extent, LiveSegment live, @Nullable Editions editions)
    implements Stored {
  private static final Stamp FOOTER = new Stamp(0x47535354, 1, 4); // "TSSG"

  /** Completes a part whose segment has been written. */
  public static void writeTrailer(
      OutputStream out, int listings, IntStream deleted, PatchSet patches) throws IOException {
    CRC32C crc = new CRC32C();
    DataOutput trailer = new OutputStreamDataOutput(new CheckedOutputStream(out, crc));
    long count = 0;
    for (PrimitiveIterator.OfInt each = deleted.iterator(); each.hasNext(); count++) {
      trailer.writeInt(each.nextInt());
    }
    trailer.writeBytes(patches.bytes(), patches.bytes().length);
    out.write(FOOTER.encode(listings, count, patches.bytes().length, crc.getValue()));
  }

  /** Does the slow part of opening, and loads it if there is memory for that. Any thread. */
  public static Journals loadJournals(Extent extent) {
    Journals journals = readJournals(extent.file().name(), extent);
    load(journals.bytes(), journals.editions(), extent);
    return journals;
  }

  /** Starts a segment's journals from its trailer, in its file's arena. */
  private static Journals readJournals(String name, Extent extent) {
    Trailer trailer = Trailer.of(extent);
    MemorySegment bytes = extent.read(trailer.offset, Math.toIntExact(trailer.lengthBytes));
    if (Checksums.of(bytes) != trailer.checksum) {
      throw new CorruptDataException(extent.file().name(), "a segment's trailer has changed");
    }
    Arena arena = extent.file().memory().journals();
    Deletes deletes = Deletes.allocate(trailer.listings, arena);
    for (int i = 0; i < trailer.deletes; i++) {
      deletes.add(bytes.getAtIndex(INT, i));
    }
    Patches patches = Patches.allocate(trailer.listings, arena);
    MemorySegment patchBytes = bytes.asSlice((long) trailer.deletes * Integer.BYTES);
    PatchSet set = new PatchSet(patchBytes.toArray(ValueLayout.JAVA_BYTE));
    if (!set.isLegacy()) {
      patches.apply(set);
    }
    MemorySegment segment = extent.bytes().asSlice(0, trailer.offset);
    Editions editions = Editions.of(segment, edition -> checked(name, edition, extent));
    return new Journals(
        editions == null ? checked(name, segment, extent) : editions.first(),
        editions,
        deletes,
        patches,
        set.isLegacy() ? set : PatchSet.EMPTY,
        Changes.NONE);
  }

  /** Opens a part, with what {@link #loadJournals} gave if that was done ahead. */
  public static StoredSegment open(
      Part part, Extent extent, @Nullable Journals loaded, Schema ofListings) {
    Schema schema = part.id().kind() == PartId.Kind.VERSIONS ? Rows.SCHEMA : ofListings;
    Journals journals = loaded != null ? loaded : readJournals(part.id().name(), extent);
    Editions editions = journals.editions();
    Segment segment =
        editions != null && editions.secondIsFor(schema)
            ? Segment.open(editions.second(), schema)
            : Segment.open(journals.bytes(), schema);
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
    live.patches().apply(LegacyPatches.upgrade(patches, live));
    return newest();
  }

  /** This segment, seeing all of its journals. */
  public StoredSegment newest() {
    return new StoredSegment(part, extent, live.newest(), editions);
  }

  private static CheckedBytes checked(String name, MemorySegment segment, Extent within) {
    CheckedBytes bytes = new CheckedBytes(name, segment, within.file()::mendings);
    within.file().memory().settle(bytes, segment.address() - within.file().bytes().address());
    return bytes;
  }

  /** A second edition too, since the record that brings it into use may come next. */
  private static void load(CheckedBytes inUse, @Nullable Editions editions, Extent within) {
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

  private record Trailer(long offset, long lengthBytes, int listings, int deletes, int checksum) {
    static Trailer of(Extent extent) {
      long[] footer =
          FOOTER
              .decodeFooter(extent)
              .orElseThrow(
                  () -> new CorruptDataException(extent.file().name(), "bad segment footer"));
      long lengthBytes = footer[1] * Integer.BYTES + footer[2];
      long offset = extent.lengthBytes() - FOOTER.sizeBytes() - lengthBytes;
      return new Trailer(offset, lengthBytes, (int) footer[0], (int) footer[1], (int) footer[3]);
    }
  }
}
