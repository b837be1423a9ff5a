package tessera.index.search.plan;

import java.lang.foreign.Arena;
import java.util.List;
import java.util.concurrent.atomic.AtomicLong;
import java.util.concurrent.atomic.AtomicReference;
import org.jspecify.annotations.Nullable;
import tessera.index.io.PrefetchBatch;
import tessera.index.memory.HeapBudget;
import tessera.index.segment.IndexView;
import tessera.index.segment.LiveSegment;
import tessera.index.segment.SearchCaches;
import tessera.index.segment.Segment;
import tessera.index.segment.SegmentCache;

/**
 * What searches have found in a segment's lists: a word's holders, a query's matches, or what some
 * lists have in common. That comes before deletes, patches and filters, so an entry is true for
 * every snapshot, and is only ever evicted. Any thread.
 *
 * <p>A key's entries go into one {@link MatchRing} when it is first asked for, and into another
 * when it comes again. So queries that come once, however many, push out only each other. See
 * journal/match-cache-at-size.md.
 */
public final class MatchCache {
  private static final SegmentCache.Key<AtomicReference<@Nullable MatchCache>> OF_QUERIES =
      new SegmentCache.Key<>();
  private static final SegmentCache.Key<AtomicReference<@Nullable MatchCache>> OF_WORDS =
      new SegmentCache.Key<>();

  /** A smaller one is quickly read, and soon merged away. */
  private static final int MIN_SEGMENT_SIZE = 4_096;

  private static final int BYTES_PER_LISTING = 72;
  private static final int QUERY_BYTES_PER_WORD_BYTE = 2;
  private static final long NO_SEGMENT = -1;

  /**
   * The entries of one key in each segment. They have a number in its place, which no other gets.
   */
  public final class Shelf {
    private final MatchKey key;
    private final boolean isNew;
    private final MatchRing ring;

    private Shelf(MatchKey key, boolean isNew, MatchRing ring) {
      this.key = key;
      this.isNew = isNew;
      this.ring = ring;
    }

    public MatchKey key() {
      return key;
    }

    /** A positive number that no other key gets in this one's cache. */
    public long numberOf(MatchKey other) {
      return shelf(other, List.of()).key.number();
    }

    /** Whether the cache has nothing of it. */
    public boolean isNew() {
      return isNew;
    }

    public int @Nullable [] get(Segment segment) {
      return get(segment.serial());
    }

    public void put(Segment segment, int[] numbers, int length) {
      put(segment.serial(), numbers, length);
    }

    int @Nullable [] get(long serial) {
      int[] numbers = isNew ? null : seenAgain.get(key, serial);
      if (numbers == null && !isNew && (numbers = seenOnce.get(key, serial)) != null) {
        put(serial, numbers, numbers.length);
      }
      return numbers;
    }

    void put(long serial, int[] numbers, int length) {
      ring.put(key, serial, numbers, length);
    }
  }

  private final AtomicLong lastNumber = new AtomicLong();
  private final MatchRing seenOnce;
  private final MatchRing seenAgain;

  /** The size is a power of two. */
  MatchCache(long sizeBytes, Arena arena) {
    seenOnce = new MatchRing(sizeBytes / 2, arena);
    seenAgain = new MatchRing(sizeBytes / 2, arena);
  }

  /** Whether anything of a segment is to be kept. */
  public static boolean serves(Segment segment) {
    return segment.size() >= MIN_SEGMENT_SIZE && SearchCaches.ARE_ON && segment.bytes().isLasting();
  }

  /** For a view with a segment that it {@link #serves}. */
  public static MatchCache ofQueries(IndexView view) {
    return of(view, OF_QUERIES, 1);
  }

  /** A word's entries are small and dear, so those of queries must not push them out. */
  public static MatchCache ofWords(IndexView view) {
    return of(view, OF_WORDS, QUERY_BYTES_PER_WORD_BYTE);
  }

  /** An index that has doubled gets a new one, and the collector frees the one before. */
  private static MatchCache of(
      IndexView view, SegmentCache.Key<AtomicReference<@Nullable MatchCache>> key, int divisor) {
    long listings = 0;
    for (int i = 0; i < view.segments().size(); i++) {
      listings += view.segments().get(i).segment().size();
    }
    long sizeBytes =
        Long.highestOneBit(
            Math.min(listings * BYTES_PER_LISTING, HeapBudget.OF_THIS_JVM.matchCacheBytes())
                / divisor);
    AtomicReference<@Nullable MatchCache> holder = view.cache().get(key, AtomicReference::new);
    MatchCache cache = holder.get();
    if (cache != null && cache.sizeBytes() >= sizeBytes) {
      return cache;
    }
    synchronized (holder) {
      cache = holder.get();
      if (cache == null || cache.sizeBytes() < sizeBytes) {
        cache = new MatchCache(sizeBytes, view.cache().newArena());
        holder.set(cache);
      }
      return cache;
    }
  }

  /** A key's entries. It brings in the lines of those of some segments, all at once. */
  public Shelf shelf(MatchKey key, List<LiveSegment> largestFirst) {
    PrefetchBatch.keep(seenAgain.load(key, NO_SEGMENT, 0) + seenOnce.load(key, NO_SEGMENT, 0));
    MatchRing from = seenAgain;
    int[] number = from.get(key, NO_SEGMENT);
    if (number == null) {
      from = seenOnce;
      number = from.get(key, NO_SEGMENT);
    }
    MatchRing to = number != null || seenOnce.hasHad(key, NO_SEGMENT) ? seenAgain : seenOnce;
    if (number == null) {
      long next = lastNumber.incrementAndGet();
      number = new int[] {(int) next, (int) (next >>> Integer.SIZE)};
      from = null;
    }
    if (!to.equals(from)) {
      to.put(key, NO_SEGMENT, number, number.length);
    }
    Shelf shelf = new Shelf(MatchKey.ofNumber(number[0], number[1]), from == null, to);
    if (from != null) {
      load(from, shelf.key, largestFirst);
    }
    return shelf;
  }

  /** Whether {@link #note} has lately heard of a key that needs no shelf. */
  boolean isNoted(MatchKey key, long serial) {
    return seenOnce.hasHad(key, serial);
  }

  void note(MatchKey key, long serial) {
    seenOnce.put(key, serial, new int[0], 0);
  }

  /** What was last {@link #put} for such a key, if it is still here. */
  int @Nullable [] get(MatchKey key, long serial) {
    return seenAgain.get(key, serial);
  }

  void put(MatchKey key, long serial, int[] value, int length) {
    seenAgain.put(key, serial, value, length);
  }

  private long sizeBytes() {
    return seenOnce.sizeBytes() + seenAgain.sizeBytes();
  }

  private static void load(MatchRing ring, MatchKey key, List<LiveSegment> segments) {
    long sum = 0;
    for (int link = 0; link < 2; link++) {
      for (int i = 0; i < segments.size() && serves(segments.get(i).segment()); i++) {
        sum += ring.load(key, segments.get(i).segment().serial(), link);
      }
    }
    PrefetchBatch.keep(sum);
  }
}
