package tessera.store.changes;

import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.io.OutputStream;
import java.util.Arrays;
import java.util.List;
import org.apache.lucene.store.ByteArrayDataOutput;
import org.apache.lucene.util.BitUtil;
import org.apache.lucene.util.BytesRef;
import org.apache.lucene.util.BytesRefArray;
import org.apache.lucene.util.BytesRefBuilder;
import org.apache.lucene.util.BytesRefComparator;
import org.apache.lucene.util.BytesRefIterator;
import org.apache.lucene.util.StringHelper;
import tessera.store.file.Checksums;

/**
 * Writes an {@link IdRun}.
 *
 * <pre>
 * run   = block...                                 at least one
 * block = count:i16 entry... zeros check:i32       4 KiB, but for the last, which has no zeros
 * entry = shared length suffix:byte... age         shared: bytes of the id before, in the block
 * check = the CRC32C of the rest of the block, plus the block's number
 * </pre>
 */
public final class IdRunWriter {
  static final int BLOCK_BYTES = 4096;

  /** The most that an entry's three numbers take. */
  private static final int NUMBERS_BYTES = 2 + 2 + 9;

  private final OutputStream out;
  private final byte[] block = new byte[BLOCK_BYTES];
  private final ByteArrayDataOutput entries = new ByteArrayDataOutput();
  private final BytesRefBuilder last = new BytesRefBuilder();
  private int count;
  private int blocks;

  private IdRunWriter(OutputStream out) {
    this.out = out;
    beginBlock();
  }

  /** The run of one commit. The ids come in any order, perhaps with repeats. */
  public static byte[] build(BytesRefArray ids) throws IOException {
    var bytes = new ByteArrayOutputStream();
    var writer = new IdRunWriter(bytes);
    BytesRefIterator sorted = ids.iterator(BytesRefComparator.NATURAL);
    for (BytesRef id; (id = sorted.next()) != null; ) {
      if (!id.equals(writer.last.get())) {
        writer.add(id, 0);
      }
    }
    writer.finish();
    return bytes.toByteArray();
  }

  public static void merge(List<IdRun> runs, OutputStream out) throws IOException {
    long lastSeq = IdRun.lastSeqOf(runs);
    var writer = new IdRunWriter(out);
    for (var ids = new MergedIds(runs, new BytesRef()); ids.next(); ) {
      writer.add(ids.id(), lastSeq - ids.seq());
    }
    writer.finish();
  }

  static int checkOf(byte[] block, int length, int number) {
    return Checksums.of(block, length) + number;
  }

  private void add(BytesRef id, long age) throws IOException {
    if (entries.getPosition() + id.length + NUMBERS_BYTES > BLOCK_BYTES - Integer.BYTES) {
      Arrays.fill(block, entries.getPosition(), BLOCK_BYTES, (byte) 0);
      endBlock(BLOCK_BYTES - Integer.BYTES);
      beginBlock();
    }
    int shared = count++ == 0 ? 0 : StringHelper.bytesDifference(last.get(), id);
    entries.writeVInt(shared);
    entries.writeVInt(id.length - shared);
    entries.writeBytes(id.bytes, id.offset + shared, id.length - shared);
    entries.writeVLong(age);
    last.copyBytes(id);
  }

  private void finish() throws IOException {
    endBlock(entries.getPosition());
  }

  private void beginBlock() {
    entries.reset(block, Short.BYTES, BLOCK_BYTES - Short.BYTES);
    count = 0;
  }

  private void endBlock(int length) throws IOException {
    BitUtil.VH_LE_SHORT.set(block, 0, (short) count);
    BitUtil.VH_LE_INT.set(block, length, checkOf(block, length, blocks++));
    out.write(block, 0, length + Integer.BYTES);
  }
}
