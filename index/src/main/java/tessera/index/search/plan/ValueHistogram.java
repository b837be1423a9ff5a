package tessera.index.search.plan;

import java.lang.foreign.MemorySegment;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import org.jspecify.annotations.Nullable;
import tessera.index.SearchContext;
import tessera.index.columns.NumericColumn;
import tessera.index.columns.ValueIndex;
import tessera.index.io.OffHeapInts;
import tessera.index.schema.Field;
import tessera.index.segment.LiveSegment;
import tessera.index.segment.SegmentCache;

/**
 * How many of a segment's live docs have a value in each of many narrow buckets. An exact count of
 * a range adds up the buckets inside it, and tests only the docs of the two at its ends. Any
 * thread.
 *
 * <p>It stands at one snapshot, and a search moves it to its own through the journals. Searches
 * take turns at that, since a turn is far shorter than the scan that it spares. Building it passes
 * yield points, which may wait, so that is done outside the lock, and other searches scan
 * meanwhile.
 */
final class ValueHistogram {
  /** A smaller segment is scanned in a tenth of a millisecond. */
  static final int MIN_SEGMENT_SIZE = 1 << 14;

  private static final SegmentCache.Key<Map<Integer, ValueHistogram>> KEY =
      new SegmentCache.Key<>();

  /** Each doubling of the distance from the least value has a bucket for every so many docs. */
  private static final int DOCS_PER_BUCKET = 1 << 9;

  /** Following one change costs about as much as scanning so many docs. */
  private static final int DOCS_PER_CHANGE = 128;

  /** Listing more than one doc in so many is slower than a scan. */
  private static final int MAX_LISTED_SHARE = 16;

  private final Field field;

  // The first bucket is for values that later patches put below these, and the last for those
  // above.
  private final long origin;
  private final long top;

  private final int fractionBits;
  private final int lastBucket;
  private final LiveSegment first;
  private final @Nullable OffHeapInts counts;

  /** The snapshot that the counts are of; null if they are of none. */
  private @Nullable LiveSegment at;

  /** While this is set, the counts belong to the search that is building them. */
  private boolean isBeingBuilt;

  private ValueHistogram(LiveSegment live, Field field) {
    NumericColumn column = live.numbers(field);
    this.field = field;
    first = live;
    origin = column.min();
    top = column.max();
    fractionBits =
        Integer.numberOfTrailingZeros(
            Integer.highestOneBit(live.segment().size() / DOCS_PER_BUCKET));
    lastBucket = grade(top - origin) + 2;
    MemorySegment memory = live.segment().bytes().takeMemory((lastBucket + 1L) * Integer.BYTES);
    counts = memory == null ? null : new OffHeapInts(memory);
  }

  /** The live docs with a value in a range, or -1 if they must be counted by a scan. */
  static long count(LiveSegment live, RangeFilter range, DocBatch batch, SearchContext context) {
    ValueIndex index = range.column().index();
    if (index == null
        || !live.segment().bytes().isLoaded()
        || !index.catchUp(live.segment().size(), context)) {
      return -1;
    }
    ValueHistogram histogram =
        live.segment()
            .cache()
            .get(KEY, ConcurrentHashMap::new)
            .computeIfAbsent(range.field().ordinal(), _ -> new ValueHistogram(live, range.field()));
    int from = histogram.bucketsWhollyFrom(range.min());
    int to = histogram.bucketsWhollyUpTo(range.max());
    if (from >= to) {
      return countListed(live, range, index, range.min(), range.max(), batch);
    }
    long below =
        from == 0
            ? 0
            : countListed(live, range, index, range.min(), histogram.least(from) - 1, batch);
    long above =
        to > histogram.lastBucket
            ? 0
            : countListed(live, range, index, histogram.least(to), range.max(), batch);
    long within = Math.min(below, above) < 0 ? -1 : histogram.sum(live, from, to, batch, context);
    return within < 0 ? -1 : below + within + above;
  }

  /** As {@link #count}, for a part of the range, by testing each of its candidates. */
  private static long countListed(
      LiveSegment live, RangeFilter range, ValueIndex index, long min, long max, DocBatch batch) {
    if (min > max) {
      return 0;
    }
    int most = Math.min(Shortcut.Values.MAX_SIZE, live.segment().size() / MAX_LISTED_SHARE);
    if (index.count(min, max) > most) {
      return -1;
    }
    int[] docs = Shortcut.Values.list(index, new long[] {min}, new long[] {max}, batch);
    return range.column().keepInRange(docs, live.keepLive(docs, docs.length), min, max);
  }

  @SuppressWarnings("ReferenceEquality") // Places mean nothing in other journals.
  private long sum(LiveSegment live, int from, int to, DocBatch batch, SearchContext context) {
    if (counts == null || first.deletes() != live.deletes() || first.patches() != live.patches()) {
      return -1;
    }
    synchronized (this) {
      LiveSegment before = at;
      boolean isNear = before != null && isNear(before, live);
      if (isBeingBuilt || (before != null && !isNear && live.stamp() < before.stamp())) {
        return -1;
      }
      at = null; // Either way may fail halfway.
      if (before != null && isNear) {
        move(counts, before, live);
        at = live;
        return sum(counts, from, to);
      }
      isBeingBuilt = true;
    }
    LiveSegment built = null;
    try {
      build(counts, live, batch, context);
      built = live;
      return sum(counts, from, to);
    } finally {
      publish(built);
    }
  }

  private synchronized void publish(@Nullable LiveSegment built) {
    at = built;
    isBeingBuilt = false;
  }

  private static long sum(OffHeapInts buckets, int from, int to) {
    long sum = 0;
    for (int bucket = from; bucket < to; bucket++) {
      sum += buckets.get(bucket);
    }
    return sum;
  }

  private static boolean isNear(LiveSegment a, LiveSegment b) {
    int most = a.segment().size() / DOCS_PER_CHANGE - Math.abs(a.deleted() - b.deleted());
    int last = Math.max(a.patched(), b.patched());
    return most >= 0
        && a.patches().forSomeDocs(Math.min(a.patched(), b.patched()), last, most, _ -> {}) >= last;
  }

  /** Takes the patches first, with the deletes as they were, and then the deletes. */
  private void move(OffHeapInts buckets, LiveSegment from, LiveSegment to) {
    NumericColumn then = from.numbers(field);
    NumericColumn now = to.numbers(field);
    from.patches()
        .forEachDoc(
            Math.min(from.patched(), to.patched()),
            Math.max(from.patched(), to.patched()),
            doc -> {
              if (from.isLive(doc)) {
                add(buckets, then, doc, -1);
                add(buckets, now, doc, 1);
              }
            });
    int weight = Integer.signum(from.deleted() - to.deleted());
    int end = Math.max(from.deleted(), to.deleted());
    for (int entry = Math.min(from.deleted(), to.deleted()); entry < end; entry++) {
      add(buckets, now, to.deletes().get(entry), weight);
    }
  }

  private void add(OffHeapInts buckets, NumericColumn column, int doc, int weight) {
    column.value(doc).ifPresent(value -> buckets.getAndAdd(bucketOf(value), weight));
  }

  private void build(OffHeapInts buckets, LiveSegment live, DocBatch batch, SearchContext context) {
    buckets.memory().fill((byte) 0);
    NumericColumn column = live.numbers(field);
    int size = live.segment().size();
    for (int start = 0; start < size; start += DocBatch.CAPACITY) {
      context.check();
      int count = Math.min(DocBatch.CAPACITY, size - start);
      for (int i = 0; i < count; i++) {
        batch.docs[i] = start + i;
      }
      count = live.keepLive(batch.docs, count);
      column.gather(batch.docs, count, batch.places, Long.MIN_VALUE);
      for (int i = 0; i < count; i++) {
        if (batch.places[i] != Long.MIN_VALUE || column.has(batch.docs[i])) {
          buckets.getAndAdd(bucketOf(batch.places[i]), 1);
        }
      }
    }
  }

  /** The first bucket that has no value below this one. */
  private int bucketsWhollyFrom(long min) {
    return min == Long.MIN_VALUE ? 0 : bucketOf(min - 1) + 1;
  }

  /** The first bucket that may have a value above this one. */
  private int bucketsWhollyUpTo(long max) {
    return max == Long.MAX_VALUE ? lastBucket + 1 : bucketOf(max + 1);
  }

  private int bucketOf(long value) {
    return value < origin ? 0 : value > top ? lastBucket : 1 + grade(value - origin);
  }

  /** An unsigned distance as a floating-point number, which suits prices as well as times. */
  private int grade(long distance) {
    int dropped = Math.max(0, Long.SIZE - 1 - Long.numberOfLeadingZeros(distance) - fractionBits);
    return (dropped << fractionBits) + (int) (distance >>> dropped);
  }

  /** The least value of any bucket but the first. */
  private long least(int bucket) {
    int grade = bucket - 1;
    int dropped = Math.max(0, (grade >>> fractionBits) - 1);
    return bucket == lastBucket
        ? top + 1
        : origin + ((long) (grade - (dropped << fractionBits)) << dropped);
  }
}
