package tessera.index.segment;

import java.io.IOException;
import java.lang.foreign.MemorySegment;
import java.lang.foreign.ValueLayout;
import java.util.List;
import java.util.function.IntFunction;
import java.util.zip.CRC32C;
import org.apache.lucene.util.BitUtil;
import org.apache.lucene.util.BytesRef;
import org.apache.lucene.util.BytesRefBuilder;
import org.jspecify.annotations.Nullable;
import tessera.index.io.CheckedBytes;
import tessera.index.io.CorruptDataException;
import tessera.index.io.MappedReads;
import tessera.index.io.NativeMemory;
import tessera.index.io.OffHeapLongs;
import tessera.index.io.Packed;
import tessera.index.io.Paging;
import tessera.index.io.PrefetchBatch;
import tessera.index.io.SegmentOutput;
import tessera.index.io.Varints;

/**
 * The stored listings. They are most of a segment and a search reads few, so they stay in the file
 * when the rest is {@linkplain CheckedBytes#load loaded}, and each is verified as it is copied out.
 * If memory is short even for that, those in use are kept in a {@link
 * tessera.index.io.ListingCache}.
 *
 * <pre>
 * section   each listing and its u32 CRC32C; {@link Packed} offset of each, and the end of the last
 * </pre>
 */
public final class StoredListings {
  private final CheckedBytes bytes;
  private final MemorySegment file;
  private final Paging paging;
  private final Packed starts;

  StoredListings(Varints.Reader contents) {
    bytes = contents.bytes();
    file = bytes.file();
    paging = bytes.paging();
    starts = Packed.open(contents);
  }

  public static void write(
      SegmentOutput out, int size, IntFunction<BytesRef> listings, OffHeapLongs starts)
      throws IOException {
    starts.set(0, out.offset());
    for (int doc = 0; doc < size; doc++) {
      BytesRef listing = listings.apply(doc);
      out.writeBytes(listing);
      out.writeLowBytes(checksum(listing.bytes, listing.offset, listing.length), Integer.BYTES);
      starts.set(doc + 1L, out.offset());
    }
    out.beginIndex();
    Packed.write(out, size + 1, starts.get(size), starts::get);
  }

  /** It waits for the disk if the listing is {@linkplain #cold cold}, as suits a scan. */
  void get(int doc, BytesRefBuilder into) {
    try {
      if (!paging.hasMissedLately() || !paging.cache().get(paging.keyOf(doc), into)) {
        copyFromFile(doc, into);
      }
      verify(bytes.name(), doc, into.bytes(), into.length());
    } catch (InternalError fault) {
      throw MappedReads.damage(bytes.name(), fault);
    }
    into.setLength(into.length() - Integer.BYTES);
  }

  private void copyFromFile(int doc, BytesRefBuilder into) {
    long start = starts.get(doc);
    int length = lengthOf(doc, start);
    into.growNoCopy(length + Integer.BYTES);
    into.setLength(length + Integer.BYTES);
    // A copy that faults writes nothing, and the last listing must not pass for this one.
    BitUtil.VH_LE_INT.set(into.bytes(), length, 0);
    MemorySegment.copy(
        NativeMemory.of(file), ValueLayout.JAVA_BYTE, start, into.bytes(), 0, into.length());
  }

  /** Throws unless the bytes before an end are a listing and its checksum. */
  static void verify(String segmentName, int doc, byte[] listing, int end) {
    int length = end - Integer.BYTES;
    if (checksum(listing, 0, length) != (int) BitUtil.VH_LE_INT.get(listing, length)) {
      throw new CorruptDataException(segmentName, "listing " + doc + " fails its checksum");
    }
  }

  /** Where a listing starts in the segment, which is where the checksum of the one before ends. */
  long offsetOf(int doc) {
    return starts.get(doc);
  }

  /** What reads the listing from the disk, or null if it is in memory. */
  @Nullable ColdListing cold(int doc) {
    if (!paging.mayBeOnDisk() || isCached(doc)) {
      return null;
    }
    long start = starts.get(doc);
    int sizeBytes = lengthOf(doc, start) + Integer.BYTES;
    if (!bytes.isVerified()) {
      // A damaged start could name another listing, which must not be cached as this one.
      paging.expect(start, sizeBytes);
      return null;
    }
    return paging.isCold(start, sizeBytes)
        ? new ColdListing(bytes.name(), paging, doc, start, sizeBytes)
        : null;
  }

  void expect(int doc) {
    ColdListing cold = cold(doc);
    if (cold != null) {
      ColdListing.readAll(List.of(cold));
    }
  }

  private boolean isCached(int doc) {
    return paging.hasMissedLately() && paging.cache().contains(paging.keyOf(doc));
  }

  void addStart(int doc, PrefetchBatch prefetch) {
    starts.addTo(prefetch, doc);
  }

  /** Adds some of a listing's cache lines, numbered from 0, unless they may be on the disk. */
  void addLines(int doc, int from, int to, PrefetchBatch prefetch) {
    if (paging.hasMissedLately()) {
      return;
    }
    long start = starts.get(doc);
    long end = start + lengthOf(doc, start) + Integer.BYTES;
    long firstLine = start & -PrefetchBatch.LINE_BYTES;
    end = Math.min(end, firstLine + (long) to * PrefetchBatch.LINE_BYTES);
    for (long at = firstLine + (long) from * PrefetchBatch.LINE_BYTES;
        at < end;
        at += PrefetchBatch.LINE_BYTES) {
      prefetch.add(file, at);
    }
  }

  private int lengthOf(int doc, long start) {
    long end = starts.get(doc + 1);
    int length = (int) (end - start) - Integer.BYTES;
    // A reader in place learns only afterwards that the starts were damaged.
    if (start < 0 || length < 0 || end > file.byteSize()) {
      throw new CorruptDataException(bytes.name(), "listing " + doc + " is out of bounds");
    }
    return length;
  }

  private static int checksum(byte[] bytes, int from, int length) {
    CRC32C crc = new CRC32C();
    crc.update(bytes, from, length);
    return (int) crc.getValue();
  }
}
