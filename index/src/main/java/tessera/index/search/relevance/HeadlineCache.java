package tessera.index.search.relevance;

import java.lang.foreign.Arena;
import java.lang.foreign.MemorySegment;
import java.lang.foreign.ValueLayout;
import java.util.List;
import java.util.concurrent.ThreadLocalRandom;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicLong;
import java.util.concurrent.atomic.AtomicReference;
import org.apache.lucene.util.ArrayUtil;
import org.apache.lucene.util.BitUtil;
import org.jspecify.annotations.Nullable;
import tessera.index.io.HugePages;
import tessera.index.io.OffHeapInts;
import tessera.index.io.OffHeapLongs;
import tessera.index.io.PrefetchBatch;
import tessera.index.memory.HeapBudget;
import tessera.index.search.collect.Hit;
import tessera.index.segment.IndexView;
import tessera.index.segment.LiveSegment;
import tessera.index.segment.SearchCaches;
import tessera.index.segment.SegmentCache;

/**
 * The headlines of the listings that were scored lately, as {@link TokenCodes}. They take about one
 * cache line, where a stored listing takes ten and must be verified and split. Any thread.
 *
 * <pre>
 * slot    26 bits of place in the ring, 6 of length; both in longs
 * entry   a checksum of the listing's identity and its codes; the codes, filled out with zeros
 * </pre>
 *
 * <p>New entries overwrite the oldest, and nothing is locked. A reader takes only what passes its
 * checksum, which a stale, torn or foreign entry does not. See journal/scoring-speed.md and
 * journal/results-page-cost.md.
 */
final class HeadlineCache {
  private static final SegmentCache.Key<AtomicReference<@Nullable HeadlineCache>> KEY =
      new SegmentCache.Key<>();

  private static final int LENGTH_BITS = 6;
  private static final int MAX_LENGTH = (1 << LENGTH_BITS) - 1;
  private static final int CODE_MASK = (1 << (Byte.SIZE * TokenCodes.BYTES)) - 1;
  private static final int LONGS_PER_SLOT = 4;
  private static final int LONGS_PER_TOKEN = 8;

  /** Of the array that a caller lends for an entry. */
  static final int ENTRY_ROOM_BYTES = (MAX_LENGTH + 1) * Long.BYTES;

  /** At least half of this is taken, which is the entry of a title of a dozen words. */
  private static final int BYTES_PER_LISTING = 112;

  /** A full one serves a search for every so many longs, so that starting afresh stays rare. */
  private static final int LONGS_PER_SEARCH_WHILE_FULL = 64;

  private static final long MIN_BYTES = 64 << 10;

  // Random, so that no seller can write a title that passes for another's.
  private static final long SEED = ThreadLocalRandom.current().nextLong();
  private static final long MULTIPLIER = 0x9E37_79B9_7F4A_7C15L;

  final TokenCodes codes;

  private final OffHeapInts slots;

  /** An entry may run past its end, into some spare room. */
  private final OffHeapLongs ring;

  private final int ringLongs;
  private final AtomicLong written = new AtomicLong();
  private final AtomicLong searchesWhileFull = new AtomicLong();
  private final AtomicBoolean isRetired = new AtomicBoolean();

  /** The size is a power of two. */
  HeadlineCache(long sizeBytes, Arena arena) {

    ringLongs = (int) (sizeBytes / Long.BYTES);
    codes = new TokenCodes(Math.min(TokenCodes.MAX_SLOTS, ringLongs / LONGS_PER_TOKEN), arena);
    slots =
        new OffHeapInts(
            HugePages.allocate((long) ringLongs / LONGS_PER_SLOT * Integer.BYTES, arena));
    ring = OffHeapLongs.allocateHuge(ringLongs + MAX_LENGTH + 1L, arena);
  }

  /**
   * The node's. It grows with the index, up to its budget, and starts afresh when it has no code
   * left or an upgrade has changed the tokens. The collector frees the one before.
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

    if (cache == null || (cache.isOutgrown(sizeBytes) && !cache.isRetired.getAndSet(true))) {
      holder.compareAndSet(cache, new HeadlineCache(sizeBytes, view.cache().newArena()));
    }
    return holder.get();
  }

  private boolean isOutgrown(long wantedBytes) {
    return (long) ringLongs * Long.BYTES < wantedBytes
        || (codes.isFull()
            && searchesWhileFull.incrementAndGet() > ringLongs / LONGS_PER_SEARCH_WHILE_FULL);
  }

  /** Brings in their entries, so that the cache misses overlap. */
  void prefetch(List<Hit> hits) {
    int[] found = new int[hits.size()];
    for (int i = 0; i < found.length; i++) {
      found[i] = slotOf(hits.get(i));
    }
    for (int i = 0; i < found.length; i++) {
      found[i] = slots.get(found[i]);
    }
    long sum = 0;
    for (int slot : found) {
      sum += ring.get(placeOf(slot)) + ring.get(placeOf(slot) + (slot & MAX_LENGTH));
    }
    PrefetchBatch.keep(sum);
  }

  /** Says whether it had them. */
  boolean get(Hit hit, byte[] entry, PackedTokens coded) {
    int slot = slots.get(slotOf(hit));
    long place = placeOf(slot);
    int sizeBytes = (slot & MAX_LENGTH) * Long.BYTES;
    MemorySegment.copy(
        ring.memory(), ValueLayout.JAVA_BYTE, (place + 1) * Long.BYTES, entry, 0, sizeBytes);
    if (ring.get(place) != checksum(keyOf(hit), entry, sizeBytes)) {
      return false;
    }
    int most = sizeBytes / TokenCodes.BYTES;
    long[] parts = ArrayUtil.growNoCopy(coded.longs, most);
    int count = 0;
    for (int i = 0; i < most; i++) {
      int code = (int) BitUtil.VH_LE_INT.get(entry, i * TokenCodes.BYTES) & CODE_MASK;
      parts[i] = TokenCodes.asPart(code);
      count += Integer.signum(code);
    }
    coded.longs = parts;
    coded.length = count;
    return true;
  }

  void put(Hit hit, byte[] entry, PackedTokens coded) {
    int length = Math.ceilDiv(coded.length * TokenCodes.BYTES, Long.BYTES);
    if (length > MAX_LENGTH) {
      return;
    }
    for (int i = 0; i < coded.length; i++) {
      BitUtil.VH_LE_INT.set(entry, i * TokenCodes.BYTES, (int) coded.longs[i]);
    }
    BitUtil.VH_LE_LONG.set(entry, coded.length * TokenCodes.BYTES, 0L);
    long place = written.getAndAdd(length + 1L) & (ringLongs - 1);
    ring.set(place, checksum(keyOf(hit), entry, length * Long.BYTES));
    MemorySegment.copy(
        entry,
        0,
        ring.memory(),
        ValueLayout.JAVA_BYTE,
        (place + 1) * Long.BYTES,
        length * Long.BYTES);
    slots.set(slotOf(hit), ((int) place << LENGTH_BITS) | length);
  }

  /** No two listings have the same, unless their segments' serials are 2^33 apart. */
  private static long keyOf(Hit hit) {
    return mix(((hit.segment().serial() << (Integer.SIZE - 1)) | hit.doc()) ^ SEED);
  }

  private static long checksum(long key, byte[] entry, int sizeBytes) {
    long sum = mix(key + sizeBytes);
    for (int at = 0; at < sizeBytes; at += Long.BYTES) {
      sum = mix(sum ^ (long) BitUtil.VH_LE_LONG.get(entry, at));
    }
    return sum;
  }

  /** It maps no two numbers to one. */
  private static long mix(long bits) {
    long product = bits * MULTIPLIER;
    return product ^ (product >>> Integer.SIZE);
  }

  /** A segment's docs have neighbouring slots, so none takes another's until all are in use. */
  private int slotOf(Hit hit) {
    return ((int) mix(hit.segment().serial()) + hit.doc()) & (ringLongs / LONGS_PER_SLOT - 1);
  }

  private static int placeOf(int slot) {
    return slot >>> LENGTH_BITS;
  }
}
