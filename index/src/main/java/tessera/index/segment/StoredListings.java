package tessera.index.segment;

import java.io.IOException;
import java.lang.foreign.MemorySegment;
import java.lang.foreign.ValueLayout;
import java.util.function.IntFunction;
import java.util.zip.CRC32C;
import org.apache.lucene.util.BitUtil;
import org.apache.lucene.util.BytesRef;
import org.apache.lucene.util.BytesRefBuilder;
import tessera.index.io.CheckedBytes;
import tessera.index.io.CorruptDataException;
import tessera.index.io.Loads;
import tessera.index.io.Longs;
import tessera.index.io.MappedReads;
import tessera.index.io.Packed;
import tessera.index.io.SegmentOutput;
import tessera.index.io.Varints;

/**
 * The stored listings. They are most of a segment and a search reads few, so they stay in the file
 * when the rest is {@linkplain CheckedBytes#load loaded}, and each is verified as it is copied out.
 *
 * <pre>
 * section   each listing and its u32 CRC32C; {@link Packed} offset of each, and the end of the last
 * </pre>
 */
public final class StoredListings {
  private final CheckedBytes bytes;
  private final MemorySegment file;
  private final Packed starts;

  StoredListings(Varints.Reader contents) {
    bytes = contents.bytes();
    file = bytes.file();
    starts = Packed.open(contents);
  }

  public static void write(
      SegmentOutput out, int size, IntFunction<BytesRef> listings, Longs starts)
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

  void get(int doc, BytesRefBuilder into) {
    long start = starts.get(doc);
    int length = lengthOf(doc, start);
    into.growNoCopy(length + Integer.BYTES);
    // A copy that faults writes nothing, and the last listing must not pass for this one.
    BitUtil.VH_LE_INT.set(into.bytes(), length, 0);
    try {
      MemorySegment.copy(
          file, ValueLayout.JAVA_BYTE, start, into.bytes(), 0, length + Integer.BYTES);
      if (checksum(into.bytes(), 0, length) != (int) BitUtil.VH_LE_INT.get(into.bytes(), length)) {
        throw new CorruptDataException(bytes.name(), "listing " + doc + " fails its checksum");
      }
    } catch (InternalError fault) {
      throw MappedReads.damage(bytes.name(), fault);
    }
    into.setLength(length);
  }

  /** Where a listing starts in the segment, which is where the checksum of the one before ends. */
  long offsetOf(int doc) {
    return starts.get(doc);
  }

  void expect(int doc) {
    if (bytes.paging().isDue()) {
      long start = starts.get(doc);
      bytes.paging().fetch(start, lengthOf(doc, start) + Integer.BYTES);
    }
  }

  void addStart(int doc, Loads loads) {
    starts.addTo(loads, doc);
  }

  /** Adds some of a listing's cache lines, numbered from 0. With the first it gets the pages in. */
  void addLines(int doc, int from, int to, Loads loads) {
    if (from == 0) {
      expect(doc);
    }
    long start = starts.get(doc);
    long end = start + lengthOf(doc, start) + Integer.BYTES;
    long firstLine = start & -Loads.LINE_BYTES;
    end = Math.min(end, firstLine + (long) to * Loads.LINE_BYTES);
    for (long at = firstLine + (long) from * Loads.LINE_BYTES; at < end; at += Loads.LINE_BYTES) {
      loads.add(file, at);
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
