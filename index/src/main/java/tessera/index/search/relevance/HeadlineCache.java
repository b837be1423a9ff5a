package tessera.index.search.relevance;

import java.lang.foreign.Arena;
import java.lang.foreign.MemorySegment;
import java.lang.foreign.ValueLayout;
import java.util.List;
import java.util.concurrent.ThreadLocalRandom;
import java.util.concurrent.atomic.AtomicLong;
import java.util.concurrent.atomic.AtomicReference;
import org.apache.lucene.util.ArrayUtil;
import org.jspecify.annotations.Nullable;
import tessera.index.io.OffHeapLongs;
import tessera.index.io.PrefetchBatch;
import tessera.index.memory.HeapBudget;
import tessera.index.search.collect.Hit;
import tessera.index.segment.IndexView;
import tessera.index.segment.LiveSegment;
import tessera.index.segment.SearchCaches;
import tessera.index.segment.SegmentCache;

/**
 * The headlines of the listings that were scored lately, as {@link PackedTokens}. They take two or
 * three cache lines, where a stored listing takes ten and must be verified and split. Any thread.
 *
 * <pre>
 * slot    24 bits of the listing's key, u8 length, u32 place in the ring
 * entry   a checksum of the listing's identity and its tokens; the tokens
 * </pre>
 *
 * <p>New entries overwrite the oldest, and nothing is locked. A reader takes only what passes its
 * checksum, which a stale, torn or foreign entry does not. See journal/scoring-speed.md.
 */
final class HeadlineCache {
  private static final SegmentCache.Key<AtomicReference<@Nullable HeadlineCache>> KEY =
      new SegmentCache.Key<>();

  private static final int MAX_LENGTH = 0xFF;
  private static final long TAG = -1L << (Integer.SIZE + Byte.SIZE);
  private static final int LONGS_PER_SLOT = 8;
  private static final int LONGS_PER_LINE = PrefetchBatch.LINE_BYTES / Long.BYTES;
  private static final int MAX_LINES_AHEAD = 5;

  /** The entries of about a third of the listings. */
  private static final int BYTES_PER_LISTING = 48;

  private static final long MIN_BYTES = 64 << 10;

  // Random, so that no seller can write a title that passes for another's.
  private static final long SEED = ThreadLocalRandom.current().nextLong();
  private static final long MULTIPLIER = 0x9E37_79B9_7F4A_7C15L;

  private final OffHeapLongs slots;

  /** An entry may run past its end, into some spare room. */
  private final OffHeapLongs ring;

  private final int ringLongs;
  private final AtomicLong written = new AtomicLong();

  /** The size is a power of two. */
  HeadlineCache(long sizeBytes, Arena arena) {
    ringLongs = (int) (sizeBytes / Long.BYTES);
    slots = OffHeapLongs.allocateHuge(ringLongs / LONGS_PER_SLOT, arena);
    ring = OffHeapLongs.allocateHuge(ringLongs + MAX_LENGTH + 1L, arena);
  }

  /**
   * The node's. It grows with the index, up to its budget, and the collector frees the one before.
   */
  static @Nullable HeadlineCache of(IndexView view) {
    if (!SearchCaches.ARE_ON) {
      return null;
    }
    long wanted = MIN_BYTES;
    for (LiveSegment live : view.segments()) {
      wanted += (long) BYTES_PER_LISTING * live.segment().size();
    }
    long sizeBytes =
        Long.highestOneBit(Math.min(wanted, HeapBudget.OF_THIS_JVM.headlineCacheBytes()));
    AtomicReference<@Nullable HeadlineCache> holder = view.cache().get(KEY, AtomicReference::new);
    HeadlineCache cache = holder.get();
    if (cache == null || (long) cache.ringLongs * Long.BYTES < sizeBytes) {
      holder.compareAndSet(cache, new HeadlineCache(sizeBytes, view.cache().newArena()));
    }
    return holder.get();
  }

  /** Brings in their entries, so that the cache misses overlap. */
  void prefetch(List<Hit> hits) {
    long[] found = new long[hits.size()];
    for (int i = 0; i < found.length; i++) {
      found[i] = slotOf(keyOf(hits.get(i)));
    }
    for (int i = 0; i < found.length; i++) {
      found[i] = slots.get(found[i]);
    }
    long sum = 0;
    for (long slot : found) {
      for (int line = 0; line < MAX_LINES_AHEAD; line++) {
        sum += ring.get(placeOf(slot) + Math.min(lengthOf(slot), line * LONGS_PER_LINE));
      }
    }
    PrefetchBatch.keep(sum);
  }

  /** Says whether it had them. If not, what the tokens held is lost. */
  boolean get(Hit hit, PackedTokens into) {
    long key = keyOf(hit);
    long slot = slots.get(slotOf(key));
    if (((slot ^ key) & TAG) != 0) {
      return false;
    }
    long place = placeOf(slot);
    into.length = lengthOf(slot);
    into.longs = ArrayUtil.growNoCopy(into.longs, into.length);
    MemorySegment.copy(
        ring.memory(), ValueLayout.JAVA_LONG, (place + 1) * Long.BYTES, into.longs, 0, into.length);
    return ring.get(place) == checksum(key, into);
  }

  void put(Hit hit, PackedTokens tokens) {
    // Each reader of a segment that does not last has a serial of its own.
    if (tokens.length > MAX_LENGTH || !hit.segment().bytes().isLasting()) {
      return;
    }
    long key = keyOf(hit);
    long place = written.getAndAdd(tokens.length + 1L) & (ringLongs - 1);
    ring.set(place, checksum(key, tokens));
    MemorySegment.copy(
        tokens.longs,
        0,
        ring.memory(),
        ValueLayout.JAVA_LONG,
        (place + 1) * Long.BYTES,
        tokens.length);
    slots.set(slotOf(key), (key & TAG) | ((long) tokens.length << Integer.SIZE) | place);
  }

  /** No two listings have the same, unless their segments' serials are 2^33 apart. */
  private static long keyOf(Hit hit) {
    return mix(((hit.segment().serial() << (Integer.SIZE - 1)) | hit.doc()) ^ SEED);
  }

  private static long checksum(long key, PackedTokens tokens) {
    long sum = mix(key + tokens.length);
    for (int i = 0; i < tokens.length; i++) {
      sum = mix(sum ^ tokens.longs[i]);
    }
    return sum;
  }

  /** It maps no two numbers to one. */
  private static long mix(long bits) {
    long product = bits * MULTIPLIER;
    return product ^ (product >>> Integer.SIZE);
  }

  private long slotOf(long key) {
    return key & (ringLongs / LONGS_PER_SLOT - 1);
  }

  private long placeOf(long slot) {
    return slot & (ringLongs - 1);
  }

  private static int lengthOf(long slot) {
    return (int) (slot >>> Integer.SIZE) & MAX_LENGTH;
  }
}
