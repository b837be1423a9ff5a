package tessera.index.io;

import java.io.IOException;
import java.io.OutputStream;
import java.lang.foreign.Arena;
import java.lang.foreign.MemorySegment;
import java.lang.foreign.ValueLayout;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.util.zip.CRC32C;
import org.apache.lucene.util.BitUtil;
import org.apache.lucene.util.BytesRef;
import org.apache.lucene.util.BytesRefBuilder;

/**
 * Streams a segment's bytes, and frames them with contents and checksums. Little-endian throughout.
 *
 * <pre>
 * header     u32 magic, u32 format version
 * sections   see {@link tessera.index.write.SegmentWriter}
 * contents   varints: what each section {@linkplain #describe says of itself}, in order
 * padding    64 zero bytes, so that no word or vector read of a section leaves the segment
 * checksums  u32 CRC32C of each 16 KiB block of all the above; the last block may be shorter
 * trailer    u64 offsets of the {@linkplain #beginIndex index}, the contents and the checksums;
 *            u32 CRC32C of those three
 * </pre>
 */
public final class SegmentOutput {
  static final int MAGIC = 0x47455354; // "TSEG"
  public static final int OLDEST_VERSION = 4;
  public static final int VERSION = 7;
  public static final int HEADER_BYTES = 2 * Integer.BYTES;
  public static final int PADDING_BYTES = 64;
  static final int TRAILER_BYTES = 3 * Long.BYTES + Integer.BYTES;
  static final int BLOCK_SHIFT = 14;
  public static final int BLOCK_BYTES = 1 << BLOCK_SHIFT;

  private final OutputStream out;
  private final int version;
  private final OffHeapBuffer checksums;
  private final BytesRefBuilder contents = new BytesRefBuilder();
  private final CRC32C crc = new CRC32C();

  /** Has a word of slack, so that a word is stored whole and what overflows is carried over. */
  private final byte[] block = new byte[BLOCK_BYTES + Long.BYTES];

  private int used;
  private long flushedBytes;
  private long indexOffset = HEADER_BYTES;
  private long pendingBits;
  private int pendingBitCount;

  public SegmentOutput(OutputStream out, int version, Arena scratch) throws IOException {
    this.out = out;
    this.checksums = new OffHeapBuffer(scratch);
    writeLowBytes(MAGIC, Integer.BYTES);
    this.version = version;
    writeLowBytes(version, Integer.BYTES);
  }

  /** The version of the format that is being written. */
  public int version() {
    return version;
  }

  /** The offset of the next byte. */
  public long offset() {
    return flushedBytes + used;
  }

  /** Marks the end of the stored listings. What follows is what a node keeps in memory. */
  public void beginIndex() {
    indexOffset = offset();
  }

  /** Adds a number to the contents. */
  public void describe(long value) {
    Varints.append(contents, value);
  }

  /** Writes the low 0 to 8 bytes of a value. */
  public void writeLowBytes(long value, int byteCount) throws IOException {
    BitUtil.VH_LE_LONG.set(block, used, value);
    advance(byteCount);
  }

  public void writeBytes(BytesRef bytes) throws IOException {
    for (int done = 0; done < bytes.length; ) {
      int step = Math.min(bytes.length - done, BLOCK_BYTES - used);
      System.arraycopy(bytes.bytes, bytes.offset + done, block, used, step);
      advance(step);
      done += step;
    }
  }

  public void writeBytes(MemorySegment bytes) throws IOException {
    for (long done = 0; done < bytes.byteSize(); ) {
      int step = (int) Math.min(bytes.byteSize() - done, BLOCK_BYTES - used);
      MemorySegment.copy(bytes, ValueLayout.JAVA_BYTE, done, block, used, step);
      advance(step);
      done += step;
    }
  }

  /** Writes a value that fits in 0 to 64 bits. A run of these ends with {@link #endBits}. */
  public void writeBits(long value, int bitCount) throws IOException {
    pendingBits |= value << pendingBitCount;
    int room = Long.SIZE - pendingBitCount;
    if (bitCount >= room) {
      writeLowBytes(pendingBits, Long.BYTES);
      pendingBits = room == Long.SIZE ? 0 : value >>> room;
    }
    pendingBitCount = (pendingBitCount + bitCount) & (Long.SIZE - 1);
  }

  /** Fills the last byte of a run of bits with zeros. */
  public void endBits() throws IOException {
    writeLowBytes(pendingBits, Math.ceilDiv(pendingBitCount, Byte.SIZE));
    pendingBits = 0;
    pendingBitCount = 0;
  }

  /** Writes all that follows the sections. */
  public void finish() throws IOException {
    long contentsOffset = offset();
    writeBytes(contents.get());
    writeBytes(new BytesRef(new byte[PADDING_BYTES]));
    long checksumsOffset = offset();
    if (used > 0) {
      flush(used);
    }
    ByteBuffer tail = ByteBuffer.wrap(block).order(ByteOrder.LITTLE_ENDIAN);
    for (long i = 0; i < checksums.longCount(); i++) {
      tail.putInt((int) checksums.longAt(i));
      if (tail.remaining() < TRAILER_BYTES + Integer.BYTES) {
        out.write(block, 0, tail.position());
        tail.clear();
      }
    }
    int trailer = tail.position();
    tail.putLong(indexOffset).putLong(contentsOffset).putLong(checksumsOffset);
    tail.putInt(checksum(trailer, 3 * Long.BYTES));
    out.write(block, 0, tail.position());
  }

  private void advance(int byteCount) throws IOException {
    used += byteCount;
    if (used >= BLOCK_BYTES) {
      flush(BLOCK_BYTES);
      System.arraycopy(block, BLOCK_BYTES, block, 0, used);
    }
  }

  private void flush(int byteCount) throws IOException {
    checksums.addLong(checksum(0, byteCount));
    out.write(block, 0, byteCount);
    flushedBytes += byteCount;
    used -= byteCount;
  }

  private int checksum(int from, int length) {
    crc.reset();
    crc.update(block, from, length);
    return (int) crc.getValue();
  }
}
