package tessera.index.search.plan;

import java.lang.foreign.MemorySegment;
import java.util.Arrays;
import java.util.concurrent.locks.ReentrantLock;
import org.jspecify.annotations.Nullable;
import tessera.index.search.plan.FrequentRanges.Range;
import tessera.index.segment.LiveSegment;
import tessera.index.segment.SegmentCache;
import tessera.index.updates.StampedBits;

/**
 * Which docs of a segment are live and have a value in one range. Searches build it, and bring it
 * up to their snapshots from the journals, a bounded step at a time. None waits for another: one
 * that finds it behind reads the column.
 *
 * <p>A segment's snapshots follow one another in both journals, so the sum of the two places is a
 * stamp that orders them. A search sees only committed entries, which are never undone.
 */
final class RangeBitmap {
  private static final SegmentCache.Key<Shelf> KEY = new SegmentCache.Key<>();

  /** A smaller segment's columns stay in the cache for the moment that it lasts. */
  private static final int MIN_SEGMENT_SIZE = 1024;

  /** Memory is given back only with the segment, so the ranges that come later go without. */
  private static final int MAX_PER_SEGMENT = FrequentRanges.MAX_COUNT + 1;

  // One step takes up to about a fifth of a millisecond.
  static final int STEP_DOCS = 512 * Long.SIZE;
  private static final int STEP_DELETES = 4096;
  private static final int STEP_PATCHES = 2048;

  /** The bitmaps of one segment. */
  private static final class Shelf {
    volatile RangeBitmap[] bitmaps = {};

    @Nullable RangeBitmap find(Range range) {
      for (RangeBitmap bitmap : bitmaps) {
        if (bitmap.range.equals(range)) {
          return bitmap;
        }
      }
      return null;
    }

    synchronized @Nullable RangeBitmap add(Range range, LiveSegment live) {
      RangeBitmap bitmap = find(range);
      if (bitmap == null && bitmaps.length < MAX_PER_SEGMENT) {
        long sizeBytes = StampedBits.sizeBytes(live.segment().size());
        MemorySegment memory = live.segment().bytes().takeMemory(sizeBytes);
        if (memory != null) {
          bitmap = new RangeBitmap(range, new StampedBits(memory), live);
          RangeBitmap[] more = Arrays.copyOf(bitmaps, bitmaps.length + 1);
          more[bitmaps.length] = bitmap;
          bitmaps = more;
        }
      }
      return bitmap;
    }
  }

  final StampedBits bits;

  private final Range range;
  private final LiveSegment first;
  private final ReentrantLock lock = new ReentrantLock();

  /** The bits of docs before this one reflect every snapshot up to {@link #reached}. */
  private volatile int builtEnd;

  private volatile int reached;

  // Under the lock: the journals' entries that have been read, and the latest stamp that was used.
  private int deleted;
  private int patched;
  private int latest;

  private RangeBitmap(Range range, StampedBits bits, LiveSegment live) {
    this.range = range;
    this.bits = bits;
    first = live;
    deleted = live.deleted();
    patched = live.patched();
    latest = live.stamp();
    reached = latest;
  }

  /** Null if the segment is tiny or its reader does not last, or if no memory can be had. */
  @SuppressWarnings("ReferenceEquality") // Stamps mean nothing in other journals.
  static @Nullable RangeBitmap of(LiveSegment live, Range range) {
    if (live.segment().size() < MIN_SEGMENT_SIZE) {
      return null;
    }
    Shelf shelf = live.segment().cache().get(KEY, Shelf::new);
    RangeBitmap bitmap = shelf.find(range);
    if (bitmap == null && shelf.bitmaps.length < MAX_PER_SEGMENT) {
      bitmap = shelf.add(range, live);
    }
    return bitmap != null
            && bitmap.first.deletes() == live.deletes()
            && bitmap.first.patches() == live.patches()
        ? bitmap
        : null;
  }

  /** Whether a snapshot may read the bits of the docs before an end. */
  boolean covers(LiveSegment live, int end) {
    return end <= builtEnd && live.stamp() <= reached;
  }

  /** Takes one step towards covering a snapshot, given the test that the bits stand for. */
  void advance(LiveSegment live, StampedBits.Exact test) {
    if (lock.tryLock()) {
      try {
        if (live.stamp() >= latest) {
          latest = live.stamp();
          readJournals(live, test);
          if (deleted == live.deleted() && patched == live.patched()) {
            reached = latest;
            build(live.segment().size(), test);
          }
        }
      } finally {
        lock.unlock();
      }
    }
  }

  private void readJournals(LiveSegment live, StampedBits.Exact test) {
    int built = builtEnd;
    for (int end = Math.min(live.deleted(), deleted + STEP_DELETES); deleted < end; deleted++) {
      int doc = live.deletes().get(deleted);
      if (doc < built) {
        bits.set(doc, 0, latest);
      }
    }
    if (patched < live.patched()) {
      int[] docs = new int[Math.min(STEP_PATCHES, live.patched() - patched)];
      int[] count = {0};
      int reachedEntry =
          live.patches()
              .forSomeDocs(
                  patched,
                  live.patched(),
                  docs.length,
                  doc -> {
                    docs[count[0]] = doc;
                    count[0] += doc < built ? 1 : 0;
                  });
      refresh(docs, count[0], test);
      patched = reachedEntry;
    }
  }

  /** The docs are distinct. Each bit is written once, since readers must see no passing value. */
  private void refresh(int[] docs, int count, StampedBits.Exact test) {
    int[] passed = Arrays.copyOf(docs, count + 1);
    passed[test.keep(passed, count)] = -1;
    for (int i = 0, next = 0; i < count; i++) {
      int bit = docs[i] == passed[next] ? 1 : 0;
      bits.set(docs[i], bit, latest);
      next += bit;
    }
  }

  private void build(int size, StampedBits.Exact test) {
    if (builtEnd == size) {
      return;
    }
    int end = (int) Math.min(size, builtEnd + (long) STEP_DOCS);
    int[] batch = new int[Long.SIZE];
    for (int start = builtEnd; start < end; start += Long.SIZE) {
      long docs = end - start < Long.SIZE ? (1L << (end - start)) - 1 : -1;
      bits.setWord(start >>> 6, StampedBits.filterWord(start >>> 6, docs, test, batch), latest);
    }
    builtEnd = end;
  }
}
