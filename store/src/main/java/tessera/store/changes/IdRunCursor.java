package tessera.store.changes;

import static java.lang.foreign.ValueLayout.JAVA_BYTE;
import static tessera.store.changes.IdRunWriter.BLOCK_BYTES;

import org.apache.lucene.store.ByteArrayDataInput;
import org.apache.lucene.util.BitUtil;
import org.apache.lucene.util.BytesRef;
import org.apache.lucene.util.BytesRefBuilder;
import tessera.index.io.CorruptDataException;

/**
 * Reads an {@link IdRun} in order. It holds one block, and checks each before it uses any of it.
 */
final class IdRunCursor {
  private final IdRun run;
  private final int blocks;
  private final ByteArrayDataInput in = new ByteArrayDataInput();
  private final BytesRefBuilder id = new BytesRefBuilder();
  private int block = -1;
  private int leftInBlock;
  private long seq;

  IdRunCursor(IdRun run) {
    this.run = run;
    this.blocks = Math.toIntExact(Math.ceilDiv(run.extent().lengthBytes(), BLOCK_BYTES));
  }

  /** Moves to the first greater id, if there is one. */
  boolean seekAfter(BytesRef after) {
    int low = 0;
    for (int high = after.length == 0 ? 0 : blocks - 1; low < high; ) {
      int middle = (low + high + 1) >>> 1;
      load(middle);
      if (next() && id().compareTo(after) <= 0) {
        low = middle;
      } else {
        high = middle - 1;
      }
    }
    load(low);
    while (next()) {
      if (id().compareTo(after) > 0) {
        return true;
      }
    }
    return false;
  }

  boolean next() {
    while (leftInBlock == 0) {
      if (block + 1 == blocks) {
        return false;
      }
      load(block + 1);
    }
    leftInBlock--;
    int shared = in.readVInt();
    int suffix = in.readVInt();
    id.grow(shared + suffix);
    in.readBytes(id.bytes(), shared, suffix);
    id.setLength(shared + suffix);
    seq = run.lastSeq() - in.readVLong();
    return true;
  }

  BytesRef id() {
    return id.get();
  }

  long seq() {
    return seq;
  }

  private void load(int number) {
    long offset = (long) number * BLOCK_BYTES;
    int length = (int) Math.min(BLOCK_BYTES, run.extent().lengthBytes() - offset);
    byte[] bytes = run.extent().read(offset, length).toArray(JAVA_BYTE);
    int checked = length - Integer.BYTES;
    if (checked < Short.BYTES
        || (int) BitUtil.VH_LE_INT.get(bytes, checked)
            != IdRunWriter.checkOf(bytes, checked, number)) {
      throw new CorruptDataException(run.id().name(), "block " + number + " has changed");
    }
    block = number;
    in.reset(bytes);
    leftInBlock = in.readShort();
  }
}
