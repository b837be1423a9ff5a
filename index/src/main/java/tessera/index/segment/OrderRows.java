package tessera.index.segment;

import java.io.IOException;
import java.util.function.IntToLongFunction;
import java.util.stream.IntStream;
import org.apache.lucene.util.BytesRef;
import org.jspecify.annotations.Nullable;
import tessera.index.io.CheckedBytes;
import tessera.index.io.SegmentOutput;
import tessera.index.io.Varints;

/**
 * Each doc's rank beside the {@linkplain #headOf head} of its id. The read that gives a rank then
 * also breaks nearly every tie, for which the id itself takes two more. Ids with equal heads are
 * compared whole. No patch changes a row.
 *
 * <pre>
 * section   for each doc, i64 rank and u64 head; or nothing
 * contents  offset, or 0 if there is nothing
 * </pre>
 *
 * <p>A segment has them only where they pay: if it is large, many of its ranks tie, and their heads
 * differ. See journal/segment-six.md.
 */
public record OrderRows(CheckedBytes bytes, long offset) {
  /** The first format of segments that has the section. */
  public static final int FIRST_FORMAT = 6;

  /** A smaller segment is soon merged away. So the log's usual flush carries no rows. */
  static final int MIN_SEGMENT_SIZE = 8_192;

  static final int ROW_BYTES = 2 * Long.BYTES;

  /** At least one doc in so many must have a tie with the next that their heads break. */
  private static final int DOCS_PER_TIE = 8;

  static @Nullable OrderRows open(Varints.Reader contents) {
    long offset = contents.bytes().version() < FIRST_FORMAT ? 0 : contents.nextLong();
    return offset == 0 ? null : new OrderRows(contents.bytes(), offset);
  }

  public static void write(
      SegmentOutput out, int size, IntToLongFunction ranks, IntToLongFunction heads)
      throws IOException {
    boolean pay = size >= MIN_SEGMENT_SIZE && tiesBroken(size, ranks, heads) >= size / DOCS_PER_TIE;
    out.describe(pay ? out.offset() : 0);
    for (int doc = 0; pay && doc < size; doc++) {
      out.writeLowBytes(ranks.applyAsLong(doc), Long.BYTES);
      out.writeLowBytes(heads.applyAsLong(doc), Long.BYTES);
    }
  }

  /** As {@link tessera.index.io.BytesColumn#head}. */
  public static long headOf(BytesRef id) {
    long head = 0;
    for (int i = 0; i < Long.BYTES; i++) {
      head = (head << Byte.SIZE) | (i < id.length ? id.bytes[id.offset + i] & 0xFF : 0);
    }
    return head;
  }

  long rank(int doc) {
    return longAt(offsetOf(doc));
  }

  long head(int doc) {
    return longAt(offsetOf(doc) + Long.BYTES);
  }

  /** Loads a doc's row, and returns a sum to {@link tessera.index.io.PrefetchBatch#keep}. */
  int load(int doc) {
    return bytes.byteAt(offsetOf(doc)) + bytes.byteAt(offsetOf(doc) + ROW_BYTES - 1);
  }

  long offsetOf(int doc) {
    return offset + (long) doc * ROW_BYTES;
  }

  private long longAt(long at) {
    bytes.require(at, Long.BYTES);
    return bytes.longAt(at);
  }

  private static long tiesBroken(int size, IntToLongFunction ranks, IntToLongFunction heads) {
    return IntStream.range(1, size)
        .filter(doc -> ranks.applyAsLong(doc) == ranks.applyAsLong(doc - 1))
        .filter(doc -> heads.applyAsLong(doc) != heads.applyAsLong(doc - 1))
        .count();
  }
}
