package tessera.index.segment;

import java.lang.foreign.MemorySegment;
import java.lang.foreign.ValueLayout;
import java.lang.invoke.VarHandle;
import java.util.List;
import org.jspecify.annotations.Nullable;
import tessera.index.io.HugePages;
import tessera.index.io.PrefetchBatch;
import tessera.index.memory.HeapBudget;
import tessera.index.terms.Term;
import tessera.index.terms.TermLocation;

/**
 * Where the terms of recent searches are in each of the largest segments. One row has a term's
 * {@link TermLocation} in all of them, so it takes one cache miss in place of five for each. Any
 * thread.
 *
 * <pre>
 * row   u32 generation, 24 bits of version, u8 length of the key; the key; a location for each column
 * </pre>
 *
 * <p>A segment has a column for as long as it is among the largest. Each change of columns starts a
 * generation, and a location counts only if its row was written since its column was given out. A
 * row's version is odd while it is being written, and a reader that sees it change takes nothing.
 */
final class TermCache {
  static final int COLUMNS = 12;
  static final int NO_COLUMN = -1;

  /** A smaller segment's dictionary is quick to read, and it is soon merged away. */
  private static final int MIN_SEGMENT_SIZE = 8_192;

  /**
   * So many searches in a row must agree on the largest segments, as those of old snapshots do not.
   */
  private static final int VOTES = 8;

  private static final int KEY_WORDS = 3;
  private static final int ROW_BYTES = (1 + KEY_WORDS + COLUMNS) * Long.BYTES;
  private static final int LISTINGS_PER_ROW = 8;
  private static final long VERSION_UNIT = 1 << Byte.SIZE;
  private static final long VERSION_MASK = 0xFFFF_FF00L;
  private static final VarHandle HEADER = ValueLayout.JAVA_LONG.varHandle();
  private static final SegmentCache.Key<Holder> KEY = new SegmentCache.Key<>();

  private static final class Holder {
    volatile @Nullable TermCache current;

    /** Threads race for it. */
    int votes;
  }

  private final MemorySegment rows;
  private final int rowMask;
  private final int generation;

  // For each column: its segment's serial, or 0; the generation in which it was given out; and the
  // last in which that segment was among the largest.
  private final long[] serials;
  private final int[] since;
  private final int[] wanted;

  private TermCache(MemorySegment rows, int generation, @Nullable TermCache old) {
    this.rows = rows;
    this.rowMask = (int) (rows.byteSize() / ROW_BYTES) - 1;
    this.generation = generation;
    serials = old == null ? new long[COLUMNS] : old.serials.clone();
    since = old == null ? new int[COLUMNS] : old.since.clone();
    wanted = old == null ? new int[COLUMNS] : old.wanted.clone();
  }

  /**
   * Null if there is none yet.
   *
   * @param columns is given the column of each of the view's first segments
   */
  static @Nullable TermCache of(IndexView view, int[] columns) {
    if (!SearchCaches.ARE_ON) {
      return null;
    }
    Holder holder = view.cache().get(KEY, Holder::new);
    TermCache cache = holder.current;
    boolean isComplete = true;
    for (int i = 0; i < columns.length; i++) {
      Segment segment = view.segments().get(i).segment();
      columns[i] = cache == null ? NO_COLUMN : cache.columnOf(segment.serial());
      isComplete &= columns[i] != NO_COLUMN || !deservesColumn(segment);
    }
    if (!isComplete && ++holder.votes >= VOTES) {
      advance(holder, view.segments().subList(0, columns.length), view.cache());
    } else if (isComplete && holder.votes != 0) {
      holder.votes = 0;
    }
    return cache;
  }

  /** Returns a sum to {@link PrefetchBatch#keep}. */
  int load(Term term) {
    long row = rowOf(term);
    return (int) (word(row, 0) + word(row, PrefetchBatch.LINE_BYTES / Long.BYTES));
  }

  /** Sets {@code locations[first + i * stride]} for the segment with {@code columns[i]}. */
  void read(Term term, int[] columns, long[] locations, int first, int stride) {
    long row = rowOf(term);
    long header = (long) HEADER.getAcquire(rows, row);
    int written = (int) (header >>> Integer.SIZE);
    if ((header & VERSION_UNIT) != 0 || written > generation || !holds(row, header, term)) {
      return;
    }
    for (int i = 0; i < columns.length; i++) {
      if (columns[i] != NO_COLUMN && since[columns[i]] <= written) {
        locations[first + i * stride] = word(row, 1 + KEY_WORDS + columns[i]);
      }
    }
    VarHandle.acquireFence();
    if ((long) HEADER.getOpaque(rows, row) != header) {
      for (int i = 0; i < columns.length; i++) {
        locations[first + i * stride] = TermLocation.UNKNOWN;
      }
    }
  }

  /** Takes what {@link #read} gave, with more filled in. It gives way to any other writer. */
  void write(Term term, int[] columns, long[] locations, int first, int stride) {
    long row = rowOf(term);
    long header = (long) HEADER.getAcquire(rows, row);
    int written = (int) (header >>> Integer.SIZE);
    if (term.key().length > KEY_WORDS * Long.BYTES
        || (header & VERSION_UNIT) != 0
        || written > generation
        || !HEADER.compareAndSet(rows, row, header, header | VERSION_UNIT)) {
      return;
    }
    for (int i = 0; i < KEY_WORDS; i++) {
      setWord(row, 1 + i, term.wordAt(i * Long.BYTES));
    }
    for (int column = 0; column < COLUMNS; column++) {
      setWord(row, 1 + KEY_WORDS + column, TermLocation.UNKNOWN);
    }
    for (int i = 0; i < columns.length; i++) {
      if (columns[i] != NO_COLUMN) {
        setWord(row, 1 + KEY_WORDS + columns[i], locations[first + i * stride]);
      }
    }
    long version = (header + 2 * VERSION_UNIT) & VERSION_MASK;
    HEADER.setRelease(rows, row, ((long) generation << Integer.SIZE) | version | term.key().length);
  }

  private boolean holds(long row, long header, Term term) {
    long differs = (header & 0xFF) ^ term.key().length;
    for (int i = 0; i < KEY_WORDS; i++) {
      differs |= word(row, 1 + i) ^ term.wordAt(i * Long.BYTES);
    }
    return differs == 0;
  }

  private int columnOf(long serial) {
    for (int column = 0; column < COLUMNS; column++) {
      if (serials[column] == serial) {
        return column;
      }
    }
    return NO_COLUMN;
  }

  private static boolean deservesColumn(Segment segment) {
    return segment.size() >= MIN_SEGMENT_SIZE && segment.bytes().isLasting();
  }

  /**
   * Starts a generation in which these segments have columns. Others keep theirs while there is
   * room, since a segment that is being warmed is searched alone.
   */
  private static void advance(Holder holder, List<LiveSegment> largest, SegmentCache segmentCache) {
    synchronized (holder) {
      TermCache old = holder.current;
      int generation = old == null ? 1 : Math.incrementExact(old.generation);
      TermCache next = new TermCache(rowsFor(largest, old, segmentCache), generation, old);
      for (LiveSegment live : largest) {
        int column = next.columnOf(live.segment().serial());
        if (column != NO_COLUMN) {
          next.wanted[column] = generation;
        }
      }
      for (LiveSegment live : largest) {
        if (deservesColumn(live.segment()) && next.columnOf(live.segment().serial()) == NO_COLUMN) {
          next.giveColumnTo(live.segment());
        }
      }
      holder.current = next;
      holder.votes = 0;
    }
  }

  private void giveColumnTo(Segment segment) {
    int stalest = 0;
    for (int column = 1; column < COLUMNS; column++) {
      stalest = wanted[column] < wanted[stalest] ? column : stalest;
    }
    serials[stalest] = segment.serial();
    since[stalest] = generation;
    wanted[stalest] = generation;
  }

  /** The table grows with the index, up to its budget. The collector frees the one before. */
  private static MemorySegment rowsFor(
      List<LiveSegment> largest, @Nullable TermCache old, SegmentCache segmentCache) {
    long listings = largest.stream().mapToLong(live -> live.segment().size()).sum();
    long wanted = listings / LISTINGS_PER_ROW * ROW_BYTES;
    long sizeBytes = Long.highestOneBit(Math.min(wanted, HeapBudget.OF_THIS_JVM.termCacheBytes()));
    return old != null && old.rows.byteSize() >= sizeBytes
        ? old.rows
        : HugePages.allocate(sizeBytes, segmentCache.newArena());
  }

  private long rowOf(Term term) {
    return (long) (term.hash() & rowMask) * ROW_BYTES;
  }

  private long word(long row, int index) {
    return rows.get(ValueLayout.JAVA_LONG, row + (long) index * Long.BYTES);
  }

  private void setWord(long row, int index, long value) {
    rows.set(ValueLayout.JAVA_LONG, row + (long) index * Long.BYTES, value);
  }
}
