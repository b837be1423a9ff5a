package tessera.index.io;

import java.io.IOException;
import java.lang.foreign.Arena;
import java.lang.foreign.MemorySegment;
import java.lang.foreign.ValueLayout;
import org.apache.lucene.util.BytesRef;

/**
 * A buffer off the heap that grows by appending. It holds either longs or bytes.
 *
 * <p>An arena frees nothing until it closes, so the buffer never moves: each page is as large as
 * all before it.
 */
public final class OffHeapBuffer {
  private static final int FIRST_PAGE_SHIFT = 10;
  private static final long FIRST_PAGE_BYTES = 1L << FIRST_PAGE_SHIFT;

  private final Arena arena;
  private final MemorySegment[] pages = new MemorySegment[Long.SIZE - FIRST_PAGE_SHIFT];
  private int pageCount;
  private long sizeBytes;

  public OffHeapBuffer(Arena arena) {
    this.arena = arena;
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
  }

  public void addLong(long value) {
    lastPage().set(ValueLayout.JAVA_LONG_UNALIGNED, offsetInPage(sizeBytes), value);
    sizeBytes += Long.BYTES;
  }

  public long longAt(long index) {
    long offset = index * Long.BYTES;
    return pages[pageOf(offset)].get(ValueLayout.JAVA_LONG_UNALIGNED, offsetInPage(offset));
  }

  public void addBytes(BytesRef bytes) {
    for (int done = 0; done < bytes.length; ) {
      MemorySegment page = lastPage();
      long at = offsetInPage(sizeBytes);
      int step = (int) Math.min(bytes.length - done, page.byteSize() - at);
      MemorySegment.copy(bytes.bytes, bytes.offset + done, page, ValueLayout.JAVA_BYTE, at, step);
      sizeBytes += step;
      done += step;
    }
  }

  public void writeBytesTo(SegmentOutput out) throws IOException {
    for (long done = 0; done < sizeBytes; ) {
      MemorySegment page = pages[pageOf(done)];
      out.writeBytes(page.asSlice(0, Math.min(page.byteSize(), sizeBytes - done)));
      done += page.byteSize();
    }
  }

  public void copyTo(MemorySegment target, long offset) {
    for (long done = 0; done < sizeBytes; ) {
      MemorySegment page = pages[pageOf(done)];
      MemorySegment.copy(
          page, 0, target, offset + done, Math.min(page.byteSize(), sizeBytes - done));
      done += page.byteSize();
    }
  }

  private MemorySegment lastPage() {
    int page = pageOf(sizeBytes);
    if (page == pageCount) {
      pages[pageCount++] = arena.allocate(FIRST_PAGE_BYTES << page, Long.BYTES);
    }
    return pages[page];
  }

  private static int pageOf(long offset) {
    return Long.SIZE - 1 - Long.numberOfLeadingZeros(offset + FIRST_PAGE_BYTES) - FIRST_PAGE_SHIFT;
  }

  private static long offsetInPage(long offset) {
    return offset + FIRST_PAGE_BYTES - Long.highestOneBit(offset + FIRST_PAGE_BYTES);
  }
}
