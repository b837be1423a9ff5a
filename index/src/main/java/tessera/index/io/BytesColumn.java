package tessera.index.io;

import java.io.IOException;
import java.lang.foreign.Arena;
import java.lang.foreign.MemorySegment;
import java.lang.foreign.ValueLayout;
import java.util.function.IntFunction;
import org.apache.lucene.util.BytesRef;
import org.apache.lucene.util.BytesRefBuilder;
import org.jspecify.annotations.Nullable;

/**
 * A string of bytes for each doc.
 *
 * <pre>
 * section   the strings, end to end; {@link Packed} start of each, and the end of the last
 * contents  offset of the strings, then the starts' own
 * </pre>
 */
public final class BytesColumn {
  private static final int MOST_FETCHED_BYTES = 3 * PrefetchBatch.LINE_BYTES;

  /** No budget counts the strings while they are gathered. */
  private static final int MOST_DERIVED_BYTES = 64 << 20;

  private final CheckedBytes bytes;
  private final long offset;
  private final Packed starts;

  public BytesColumn(Varints.Reader contents) {
    this(contents.bytes(), contents.nextLong(), Packed.open(contents));
  }

  private BytesColumn(CheckedBytes bytes, long offset, Packed starts) {
    this.bytes = bytes;
    this.offset = offset;
    this.starts = starts;
  }

  /**
   * A column in {@linkplain CheckedBytes#takeMemory a segment's memory}, or null if it has too
   * little.
   */
  public static @Nullable BytesColumn derive(
      CheckedBytes segment, int size, IntFunction<BytesRef> strings, Arena scratch) {
    OffHeapBuffer all = new OffHeapBuffer(scratch);
    OffHeapInts starts = OffHeapInts.allocate(size + 1L, scratch);
    for (int doc = 0; doc < size; doc++) {
      all.addBytes(strings.apply(doc));
      if (all.sizeBytes() > MOST_DERIVED_BYTES) {
        return null;
      }
      starts.set(doc + 1L, (int) all.sizeBytes());
    }
    long offset = starts.memory().byteSize();
    MemorySegment memory = segment.takeMemory(offset + all.sizeBytes() + Long.BYTES);
    if (memory == null) {
      return null;
    }
    MemorySegment.copy(
        starts.memory(), ValueLayout.JAVA_INT, 0, memory, CheckedBytes.U32, 0, size + 1L);
    all.copyTo(memory, offset);
    CheckedBytes derived = segment.over(memory);
    return new BytesColumn(derived, offset, new Packed(derived, 0, Integer.SIZE));
  }

  public static void write(
      SegmentOutput out, int size, IntFunction<BytesRef> strings, OffHeapLongs starts)
      throws IOException {
    long offset = out.offset();
    out.describe(offset);
    starts.set(0, 0);
    for (int doc = 0; doc < size; doc++) {
      out.writeBytes(strings.apply(doc));
      starts.set(doc + 1L, out.offset() - offset);
    }
    Packed.write(out, size + 1, starts.get(size), starts::get);
  }

  public void get(int doc, BytesRefBuilder into) {
    long start = starts.get(doc);
    into.clear();
    bytes.appendTo(into, offset + start, requireFrom(start, doc));
  }

  /**
   * A string's first eight bytes, with the first highest and zeros after its end. Two heads that
   * differ compare, as unsigned, as their strings do.
   */
  public long head(int doc) {
    long start = starts.get(doc);
    int length = Math.min(Long.BYTES, requireFrom(start, doc));
    long word = Long.reverseBytes(bytes.longAt(offset + start));
    return length == 0 ? 0 : word & (-1L << (Byte.SIZE * (Long.BYTES - length)));
  }

  /** Where a doc's string starts in the segment, which is where the one before ends. */
  public long offsetOf(int doc) {
    return offset + starts.get(doc);
  }

  /** Returns a sum to {@link PrefetchBatch#keep}. */
  public int loadStart(int doc) {
    return starts.load(doc);
  }

  /** Returns a sum to {@link PrefetchBatch#keep}. */
  public int loadString(int doc) {
    return bytes.byteAt(offset + starts.get(doc));
  }

  public void addStart(int doc, PrefetchBatch prefetch) {
    starts.addTo(prefetch, doc);
  }

  public void addString(int doc, PrefetchBatch prefetch) {
    prefetch.add(bytes, offset + starts.get(doc));
  }

  /** As {@link #addString}, for one of up to three lines. The processor fetches any more. */
  public void addWholeString(int doc, PrefetchBatch prefetch) {
    long start = starts.get(doc);
    long end = Math.min(starts.get(doc + 1), start + MOST_FETCHED_BYTES);
    for (long at = start; at < end; at += PrefetchBatch.LINE_BYTES) {
      prefetch.add(bytes, offset + at);
    }
    if (start < end) {
      prefetch.add(bytes, offset + end - 1);
    }
  }

  /** Compares a doc's string with a key, by unsigned bytes. */
  public int compare(int doc, byte[] key, int keyFrom, int keyLength) {
    long start = starts.get(doc);
    int length = requireFrom(start, doc);
    int limit = Math.min(length, keyLength);
    int same = bytes.commonPrefix(offset + start, key, keyFrom, limit);
    return same == limit
        ? length - keyLength
        : bytes.byteAt(offset + start + same) - Byte.toUnsignedInt(key[keyFrom + same]);
  }

  /** Compares a doc's string with one of another column, by unsigned bytes. */
  public int compare(int doc, BytesColumn other, int otherDoc) {
    long start = starts.get(doc);
    long otherStart = other.starts.get(otherDoc);
    int length = requireFrom(start, doc);
    int otherLength = other.requireFrom(otherStart, otherDoc);
    int limit = Math.min(length, otherLength);
    // A word may reach past the strings, into bytes that are there but count for nothing.
    for (int i = 0; i < limit; i += Long.BYTES) {
      long word = bytes.longAt(offset + start + i);
      long otherWord = other.bytes.longAt(other.offset + otherStart + i);
      int shift = Long.numberOfTrailingZeros(word ^ otherWord) & -Byte.SIZE;
      if (word != otherWord && i + shift / Byte.SIZE < limit) {
        return (int) ((word >>> shift) & 0xFF) - (int) ((otherWord >>> shift) & 0xFF);
      }
    }
    return length - otherLength;
  }

  /** Verifies a doc's string and returns its length. */
  private int requireFrom(long start, int doc) {
    long end = starts.get(doc + 1);
    // A reader in place learns only afterwards that the starts were damaged.
    if (end < start || offset + end > bytes.memory().byteSize()) {
      throw new CorruptDataException(bytes.name(), "string " + doc + " is out of bounds");
    }
    bytes.require(offset + start, end - start);
    return (int) (end - start);
  }
}
