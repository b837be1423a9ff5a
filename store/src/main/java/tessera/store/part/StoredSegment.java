package tessera.store.part;

import static tessera.store.file.Layouts.INT;

import java.io.IOException;
import java.io.OutputStream;
import java.lang.foreign.MemorySegment;
import java.util.PrimitiveIterator;
import java.util.stream.IntStream;
import java.util.zip.CRC32C;
import java.util.zip.CheckedOutputStream;
import org.apache.lucene.store.DataOutput;
import org.apache.lucene.store.OutputStreamDataOutput;
import org.jspecify.annotations.Nullable;
import tessera.index.schema.Schema;
import tessera.index.segment.CorruptDataException;
import tessera.index.segment.Deletes;
import tessera.index.segment.LiveSegment;
import tessera.index.segment.Segment;
import tessera.store.file.Checksums;
import tessera.store.file.Extent;
import tessera.store.file.Stamp;

/**
 * A segment as one manifest sees it.
 *
 * <p>Its part is the index's segment, then the positions ({@code i32}) that were deleted while a
 * merge wrote it, then a {@link Stamp} of: listings, deletes, the CRC32C of the deletes. With the
 * deletes in the part, a node loads them off the loop, and the merge's record stays small.
 */
public record StoredSegment(Part part, Extent extent, LiveSegment live) implements Stored {
  private static final Stamp FOOTER = new Stamp(0x47535354, 1, 3); // "TSSG"

  /** Completes a part whose segment has been written. */
  public static void writeTrailer(OutputStream out, int listings, IntStream deleted)
      throws IOException {
    CRC32C crc = new CRC32C();
    DataOutput positions = new OutputStreamDataOutput(new CheckedOutputStream(out, crc));
    long count = 0;
    for (PrimitiveIterator.OfInt each = deleted.iterator(); each.hasNext(); count++) {
      positions.writeInt(each.nextInt());
    }
    out.write(FOOTER.encode(listings, count, crc.getValue()));
  }

  /** Starts a segment's journal of deletes, in its file's arena. Any thread. */
  public static Deletes loadDeletes(Extent extent) {
    Trailer trailer = Trailer.of(extent);
    MemorySegment positions =
        extent.bytes().asSlice(trailer.offset, (long) trailer.deletes * Integer.BYTES);
    if (Checksums.of(positions) != trailer.checksum) {
      throw new CorruptDataException(extent.file().name(), "a segment's deletes have changed");
    }
    Deletes deletes = Deletes.allocate(trailer.listings, extent.file().arena());
    for (int i = 0; i < trailer.deletes; i++) {
      deletes.add(positions.getAtIndex(INT, i));
    }
    return deletes;
  }

  /** Opens a part, with what {@link #loadDeletes} gave if that was done ahead. */
  public static StoredSegment open(
      Part part, Extent extent, @Nullable Deletes loaded, Schema schema) {
    MemorySegment bytes = extent.bytes().asSlice(0, Trailer.of(extent).offset);
    Segment segment = Segment.open(part.id().name(), bytes, schema);
    Deletes deletes = loaded != null ? loaded : loadDeletes(extent);
    return new StoredSegment(part, extent, new LiveSegment(segment, deletes, deletes.count()));
  }

  /** Adds to the journal, of which this must see all. Older manifests go on seeing their prefix. */
  public StoredSegment delete(int[] positions) {
    Deletes deletes = live.deletes();
    if (deletes.count() != live.deleted()) {
      throw new IllegalStateException(id().name() + " has deletes that its manifest lacks");
    }
    for (int position : positions) {
      deletes.add(position);
    }
    return withAllDeletes();
  }

  /** This segment, seeing all of its journal. */
  public StoredSegment withAllDeletes() {
    Deletes deletes = live.deletes();
    return new StoredSegment(
        part, extent, new LiveSegment(live.segment(), deletes, deletes.count()));
  }

  private record Trailer(long offset, int listings, int deletes, int checksum) {
    static Trailer of(Extent extent) {
      long[] footer =
          FOOTER
              .decodeFooter(extent.bytes())
              .orElseThrow(
                  () -> new CorruptDataException(extent.file().name(), "bad segment footer"));
      long offset = extent.lengthBytes() - FOOTER.sizeBytes() - footer[1] * Integer.BYTES;
      return new Trailer(offset, (int) footer[0], (int) footer[1], (int) footer[2]);
    }
  }
}
