package tessera.store.segment;

import java.io.IOException;
import java.io.OutputStream;
import java.io.UncheckedIOException;
import java.util.PrimitiveIterator;
import java.util.function.Supplier;
import java.util.stream.IntStream;
import java.util.zip.CRC32C;
import java.util.zip.CheckedOutputStream;
import org.apache.lucene.store.DataOutput;
import org.apache.lucene.store.OutputStreamDataOutput;
import tessera.index.io.BackgroundWork;
import tessera.index.io.CorruptDataException;
import tessera.index.updates.Deletes;
import tessera.index.updates.PatchSet;
import tessera.index.updates.Patches;
import tessera.store.file.Extent;
import tessera.store.file.ExtentInput;
import tessera.store.file.HeaderFormat;

/**
 * How a segment's part ends: with what changed while a merge wrote it. That may be gigabytes, so it
 * is written and read in pieces.
 *
 * <pre>
 * trailer = deleted:i32... {@link PatchSet} stamp(listings, deletes, length of the patches, crc32c of both)
 * </pre>
 *
 * @param offset where it starts in the part
 * @param changes all of it but the stamp
 */
public record SegmentTrailer(long offset, int listings, int deletes, Extent changes) {
  private static final HeaderFormat FOOTER = new HeaderFormat(0x47535354, 1, 4); // "TSSG"

  /** Writes the patches up to the first piece that is empty, as one set. */
  public static void write(
      OutputStream out, int listings, IntStream deleted, Supplier<PatchSet> patches)
      throws IOException {
    CRC32C crc = new CRC32C();
    DataOutput trailer = new OutputStreamDataOutput(new CheckedOutputStream(out, crc));
    long count = 0;
    for (PrimitiveIterator.OfInt each = deleted.iterator(); each.hasNext(); count++) {
      trailer.writeInt(each.nextInt());
    }
    long patchBytes = PatchSet.writeJoined(trailer, patches);
    out.write(FOOTER.encode(listings, count, patchBytes, crc.getValue()));
  }

  static SegmentTrailer of(Extent part) {
    long[] footer =
        FOOTER
            .decodeFooter(part)
            .orElseThrow(() -> new CorruptDataException(part.file().name(), "bad segment footer"));
    long lengthBytes = footer[1] * Integer.BYTES + footer[2];
    long offset = part.lengthBytes() - FOOTER.sizeBytes() - lengthBytes;
    if (offset < 0 || lengthBytes < 0) {
      throw new CorruptDataException(part.file().name(), "its trailer does not fit it");
    }
    Extent changes = new Extent(part.file(), part.offset() + offset, lengthBytes, (int) footer[3]);
    return new SegmentTrailer(offset, (int) footer[0], (int) footer[1], changes);
  }

  /** Fills new journals. Patches of log format 1 are returned, since they need the segment. */
  PatchSet readInto(Deletes deleted, Patches patches) {
    try {
      ExtentInput in = new ExtentInput(changes);
      for (int i = 0; i < deletes; i++) {
        deleted.add(in.readInt());
      }
      if (in.remainingBytes() > 0 && PatchSet.isLegacy(in.peek())) {
        byte[] legacy = new byte[Math.toIntExact(in.remainingBytes())];
        in.readBytes(legacy, 0, legacy.length);
        return new PatchSet(legacy);
      }
      PatchSet.readInPieces(
          in,
          in::remainingBytes,
          piece -> {
            patches.apply(piece);
            BackgroundWork.giveWay();
          });
      return PatchSet.EMPTY;
    } catch (IOException malformed) {
      throw new UncheckedIOException(malformed);
    }
  }
}
