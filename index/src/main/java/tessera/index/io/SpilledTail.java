package tessera.index.io;

import static java.lang.foreign.ValueLayout.JAVA_BYTE;

import java.io.IOException;
import java.lang.foreign.Arena;
import java.lang.foreign.MemorySegment;
import java.util.ArrayList;
import java.util.List;
import org.apache.lucene.util.BitUtil;
import org.apache.lucene.util.BytesRef;
import tessera.index.io.Scratch.Spilled;

/** The part of an {@link OffHeapBuffer} for which there was no memory. Read it in order. */
final class SpilledTail {
  private static final int CHUNK_BYTES = 128 << 10;

  private final Scratch scratch;
  private final Arena arena;
  private final List<Spilled> chunks = new ArrayList<>();
  private final byte[] last = new byte[CHUNK_BYTES];
  private int lastBytes;
  private byte[] cached = {};
  private int cachedIndex = -1;

  /** The arena takes what the disk has no room for. */
  SpilledTail(Scratch scratch, Arena arena) {
    this.scratch = scratch;
    this.arena = arena;
  }

  void addLong(long value) {
    BitUtil.VH_NATIVE_LONG.set(last, lastBytes, value);
    advance(Long.BYTES);
  }

  long longAt(long offset) {
    byte[] chunk = chunk((int) (offset / CHUNK_BYTES));
    return (long) BitUtil.VH_NATIVE_LONG.get(chunk, (int) (offset % CHUNK_BYTES));
  }

  /** Returns how many it has taken, which is at least one. */
  int addSome(byte[] bytes, int offset, int length) {
    int step = Math.min(length, CHUNK_BYTES - lastBytes);
    System.arraycopy(bytes, offset, last, lastBytes, step);
    advance(step);
    return step;
  }

  void writeBytesTo(SegmentOutput out) throws IOException {
    for (int i = 0; i < chunks.size(); i++) {
      out.writeBytes(new BytesRef(chunk(i)));
    }
    out.writeBytes(new BytesRef(last, 0, lastBytes));
  }

  private byte[] chunk(int index) {
    if (index == chunks.size()) {
      return last;
    }
    if (index != cachedIndex) {
      cached = chunks.get(index).read();
      cachedIndex = index;
    }
    return cached;
  }

  private void advance(int bytes) {
    lastBytes += bytes;
    if (lastBytes == CHUNK_BYTES) {
      chunks.add(scratch.spill(last).orElseGet(this::keepLast));
      lastBytes = 0;
    }
  }

  private Spilled keepLast() {
    MemorySegment copy = arena.allocateFrom(JAVA_BYTE, last);
    return () -> copy.toArray(JAVA_BYTE);
  }
}
