package tessera.index.io;

import java.io.IOException;
import java.lang.foreign.Arena;
import java.lang.foreign.MemorySegment;
import java.lang.foreign.ValueLayout;
import org.apache.lucene.util.BytesRef;
import org.jspecify.annotations.Nullable;

/**
 * A buffer off the heap that grows by appending. It holds either longs or bytes.
 *
 * <p>An arena frees nothing until it closes, so the buffer never moves: each page is as large as
 * all before it. Once its {@link Scratch} has no memory for the next, the rest goes to the disk,
 * and should then be read in order.
 */
public final class OffHeapBuffer {
  private static final int FIRST_PAGE_SHIFT = 10;
  private static final long FIRST_PAGE_BYTES = 1L << FIRST_PAGE_SHIFT;

  private final Arena arena;
  private final Scratch scratch;
  private final MemorySegment[] pages = new MemorySegment[Long.SIZE - FIRST_PAGE_SHIFT];
  private int pageCount;
  private long sizeBytes;

  /** All that follows the pages. */
  private @Nullable SpilledTail tail;

  public OffHeapBuffer(Arena arena) {
    this(arena, Scratch.IN_MEMORY);
  }

  public OffHeapBuffer(Arena arena, Scratch scratch) {
    this.arena = arena;
    this.scratch = scratch;
  }

  public long sizeBytes() {
    return sizeBytes;
  }

  public long longCount() {
    return sizeBytes / Long.BYTES;
  }

  /** Empties the buffer and keeps its pages. */
  public void clear() {
    sizeBytes = 0;
    tail = null;
  }

  public void addLong(long value) {
    SpilledTail spilled = makeRoom();
    if (spilled != null) {
      spilled.addLong(value);
    } else {
      pages[pageOf(sizeBytes)].set(ValueLayout.JAVA_LONG_UNALIGNED, offsetInPage(sizeBytes), value);
    }
    sizeBytes += Long.BYTES;
  }

  public long longAt(long index) {
    long offset = index * Long.BYTES;
    return tail != null && offset >= pagedBytes()
        ? tail.longAt(offset - pagedBytes())
        : pages[pageOf(offset)].get(ValueLayout.JAVA_LONG_UNALIGNED, offsetInPage(offset));
  }

  public void addBytes(BytesRef bytes) {
    for (int done = 0; done < bytes.length; ) {
      SpilledTail spilled = makeRoom();
      int step =
          spilled != null
              ? spilled.addSome(bytes.bytes, bytes.offset + done, bytes.length - done)
              : addSome(bytes.bytes, bytes.offset + done, bytes.length - done);
      sizeBytes += step;
      done += step;
    }
  }

  public void writeBytesTo(SegmentOutput out) throws IOException {
    for (long done = 0; done < Math.min(sizeBytes, pagedBytes()); ) {
      MemorySegment page = pages[pageOf(done)];
      out.writeBytes(page.asSlice(0, Math.min(page.byteSize(), sizeBytes - done)));
      done += page.byteSize();
    }
    if (tail != null) {
      tail.writeBytesTo(out);
    }
  }

  /** For a buffer that cannot spill. */
  void copyTo(MemorySegment target, long offset) {
    for (long done = 0; done < sizeBytes; ) {
      MemorySegment page = pages[pageOf(done)];
      MemorySegment.copy(
          page, 0, target, offset + done, Math.min(page.byteSize(), sizeBytes - done));
      done += page.byteSize();
    }
  }

  private int addSome(byte[] bytes, int offset, int length) {
    MemorySegment page = pages[pageOf(sizeBytes)];
    long at = offsetInPage(sizeBytes);
    int step = (int) Math.min(length, page.byteSize() - at);
    MemorySegment.copy(bytes, offset, page, ValueLayout.JAVA_BYTE, at, step);
    return step;
  }

  /** Returns the tail if the next byte goes there, and else sees that it has a page. */
  private @Nullable SpilledTail makeRoom() {
    if (tail == null && sizeBytes == pagedBytes()) {
      long pageBytes = FIRST_PAGE_BYTES << pageCount;
      if (scratch.mayKeep(pageBytes)) {
        pages[pageCount++] = arena.allocate(pageBytes, Long.BYTES);
      } else {
        tail = new SpilledTail(scratch, arena);
      }
    }
    return tail;
  }

  private long pagedBytes() {
    return (FIRST_PAGE_BYTES << pageCount) - FIRST_PAGE_BYTES;
  }

  private static int pageOf(long offset) {
    return Long.SIZE - 1 - Long.numberOfLeadingZeros(offset + FIRST_PAGE_BYTES) - FIRST_PAGE_SHIFT;
  }

  private static long offsetInPage(long offset) {
    return offset + FIRST_PAGE_BYTES - Long.highestOneBit(offset + FIRST_PAGE_BYTES);
  }
}
