package tessera.index.segment;

import java.io.IOException;
import java.lang.foreign.Arena;
import java.util.Arrays;
import java.util.List;
import java.util.Objects;
import java.util.function.IntFunction;
import org.apache.lucene.util.BytesRef;
import org.apache.lucene.util.BytesRefBuilder;
import org.jspecify.annotations.Nullable;
import tessera.index.io.BackgroundWork;
import tessera.index.io.BytesColumn;
import tessera.index.io.CheckedBytes;
import tessera.index.io.OffHeapLongs;
import tessera.index.io.PrefetchBatch;
import tessera.index.io.SegmentOutput;
import tessera.index.io.Varints;
import tessera.index.text.HeadlineTokens;

/**
 * The {@link HeadlineTokens} of each of a segment's docs. No patch changes them. Any thread.
 *
 * <pre>
 * section   a {@link BytesColumn}
 * contents  {@link HeadlineTokens#VERSION}, then the column's own
 * </pre>
 *
 * <p>A segment that was written without them, or with another version, can {@linkplain #deriveMore
 * derive} them once it is loaded. Until then {@link StoredHeadline} gives the same bytes.
 */
public final class Headlines {
  /** The first format of segments that has the section. */
  public static final int FIRST_FORMAT = 6;

  private static final int PIECE_SHIFT = 15;

  /** So many are derived at a time. A smaller segment gets none, since it is soon merged away. */
  public static final int PIECE_DOCS = 1 << PIECE_SHIFT;

  private static final int DOCS_PER_PAUSE = 256;
  private static final BytesColumn[] NO_PIECES = {};

  private final int size;
  private final @Nullable BytesColumn written;

  /** From the first doc on, which are those that searches most often score. */
  private volatile BytesColumn[] derived = NO_PIECES;

  private volatile boolean lackedMemory;

  Headlines(Varints.Reader contents, int size) {
    this.size = size;
    written = contents.bytes().version() < FIRST_FORMAT ? null : openIfCurrent(contents);
  }

  public static void write(
      SegmentOutput out, int size, IntFunction<BytesRef> headlines, OffHeapLongs starts)
      throws IOException {
    out.describe(HeadlineTokens.VERSION);
    BytesColumn.write(out, size, headlines, starts);
  }

  /** Whether a doc's can be had without its stored listing. Once true, it stays so. */
  public boolean has(int doc) {
    return written != null || doc >>> PIECE_SHIFT < derived.length;
  }

  /** Replaces the builder's content with those of a doc that it {@link #has}. */
  public void get(int doc, BytesRefBuilder into) {
    columnOf(Objects.checkIndex(doc, size)).get(indexOf(doc), into);
  }

  /** The first step towards having such a doc's in the cache. */
  public void addStart(int doc, PrefetchBatch prefetch) {
    columnOf(doc).addStart(indexOf(doc), prefetch);
  }

  /** The second, once the first has been fetched. */
  public void addTokens(int doc, PrefetchBatch prefetch) {
    columnOf(doc).addWholeString(indexOf(doc), prefetch);
  }

  /** Whether {@link #deriveMore} has work to do, given that the segment is loaded. */
  public boolean wantsDeriving() {
    return size >= PIECE_DOCS && !has(size - 1) && !lackedMemory;
  }

  /**
   * Derives the next piece of a loaded segment's, in memory that the node's budget counts and that
   * goes with the loaded copy. If the budget has none, it gives up for good.
   */
  public static void deriveMore(LiveSegment live) {
    SegmentAccess.of(
        List.of(live),
        readers -> {
          Segment segment = readers.getFirst().segment();
          return !segment.bytes().isReader() && segment.headlines().derivePiece(segment);
        });
  }

  /** Null unless the segment's file has them. */
  @Nullable BytesColumn written() {
    return written;
  }

  private synchronized boolean derivePiece(Segment segment) {
    if (!wantsDeriving()) {
      return false;
    }
    int first = derived.length << PIECE_SHIFT;
    StoredHeadline stored = new StoredHeadline(segment.schema());
    IntFunction<BytesRef> headlines =
        index -> {
          if (index % DOCS_PER_PAUSE == 0) {
            BackgroundWork.giveWay();
          }
          return stored.read(segment, first + index).get();
        };
    CheckedBytes bytes = segment.bytes();
    try (Arena scratch = Arena.ofConfined()) {
      BytesColumn piece =
          BytesColumn.derive(bytes, Math.min(PIECE_DOCS, size - first), headlines, scratch);
      if (piece == null) {
        lackedMemory = true;
        return false;
      }
      BytesColumn[] longer = Arrays.copyOf(derived, derived.length + 1);
      longer[derived.length] = piece;
      derived = longer;
      return true;
    }
  }

  private BytesColumn columnOf(int doc) {
    return written != null ? written : derived[doc >>> PIECE_SHIFT];
  }

  private int indexOf(int doc) {
    return written != null ? doc : doc & (PIECE_DOCS - 1);
  }

  private static @Nullable BytesColumn openIfCurrent(Varints.Reader contents) {
    int version = contents.nextInt();
    BytesColumn column = new BytesColumn(contents);
    return version == HeadlineTokens.VERSION ? column : null;
  }
}
