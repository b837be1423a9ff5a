package tessera.index.search.plan;

import static java.lang.foreign.ValueLayout.JAVA_CHAR_UNALIGNED;

import java.lang.foreign.Arena;
import java.lang.foreign.MemorySegment;
import java.util.Arrays;
import java.util.concurrent.locks.ReentrantLock;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import tessera.index.io.OffHeapLongs;
import tessera.index.io.PrefetchBatch;
import tessera.index.memory.HeapBudget;
import tessera.index.segment.IndexView;
import tessera.index.segment.LiveSegment;
import tessera.index.segment.SegmentCache;

/**
 * Records of what queries were found to match, each under a key and a segment's serial. A record is
 * true for every snapshot, and is only ever evicted. Any thread.
 *
 * <pre>
 * slot     16 bits of the hash, 48 of the record's position; both in longs
 * record   the serial, the number of chars, the key's chars and then its own
 * </pre>
 *
 * <p>They lie off the heap, in rings where the newest overwrite the oldest. A key belongs to one
 * stripe, which is locked while records are copied. Nobody waits for it. See
 * journal/query-cache.md.
 */
public final class QueryCache {
  /**
   * A record that was found.
   *
   * @param isOld whether it should be put again, since it will otherwise soon be gone
   */
  public record Found(RecordReader record, boolean isOld) {}

  private static final SegmentCache.Key<QueryCache> KEY = new SegmentCache.Key<>();

  private static final int STRIPES = 16;
  private static final int BYTES_PER_LISTING = 64;
  private static final int BYTES_PER_SEEN_KEY = 256;
  private static final int MIN_RING_LONGS = 1 << 13;
  private static final int LONGS_PER_SLOT = 16;
  private static final int SLOTS_PER_BUCKET = 8;
  private static final int HEADER_LONGS = 2;
  private static final int CHARS_PER_LONG = Long.SIZE / Character.SIZE;
  private static final long POSITION_MASK = -1L >>> Character.SIZE;

  private final Stripe[] stripes = new Stripe[STRIPES];
  private final Supplier<Arena> arenas;

  /** For each slot, the hash of the key that was last seen. Threads race for it. */
  private volatile int[] seen = new int[256];

  QueryCache(Supplier<Arena> arenas) {
    this.arenas = arenas;
    Arrays.setAll(stripes, _ -> new Stripe());
  }

  public static QueryCache of(IndexView view) {
    SegmentCache shared = view.cache();
    return shared.get(KEY, () -> new QueryCache(shared::newArena));
  }

  /** What the cache may take for an index. */
  public static long budgetBytes(IndexView view) {
    long wanted = 0;
    for (LiveSegment live : view.segments()) {
      wanted += (long) BYTES_PER_LISTING * live.segment().size();
    }
    return Math.min(wanted, HeapBudget.OF_THIS_JVM.queryCacheBytes());
  }

  /** Whether a key has been put to it lately, and so is worth records. It may err either way. */
  public boolean admits(RecordWriter key, long budgetBytes) {
    int[] hashes = seen;
    if (budgetBytes / BYTES_PER_SEEN_KEY >= 2L * hashes.length) {
      hashes = new int[Integer.highestOneBit((int) (budgetBytes / BYTES_PER_SEEN_KEY))];
      seen = hashes;
    }
    long hash = hash(key);
    int slot = (int) (hash >>> Integer.SIZE) & (hashes.length - 1);
    if (hashes[slot] == (int) hash) {
      return true;
    }
    hashes[slot] = (int) hash;
    return false;
  }

  /** The record for each of some serials, of which 0 stands for none. */
  public @Nullable Found[] get(RecordWriter key, long[] serials) {
    @Nullable Found[] found = new Found[serials.length];
    long hash = hash(key);
    Stripe stripe = stripes[(int) hash & (STRIPES - 1)];
    if (stripe.lock.tryLock()) {
      try {
        if (stripe.ring != null) {
          stripe.ring.get(hash, key, serials, found);
        }
      } finally {
        stripe.lock.unlock();
      }
    }
    return found;
  }

  /** Replaces any record that is there, unless this one is too large or the stripe is busy. */
  public void put(RecordWriter key, long serial, RecordWriter record, long budgetBytes) {
    long hash = hash(key);
    Stripe stripe = stripes[(int) hash & (STRIPES - 1)];
    long longs = budgetBytes / STRIPES / Long.BYTES * LONGS_PER_SLOT / (LONGS_PER_SLOT + 1);
    if (stripe.lock.tryLock()) {
      try {
        // It starts afresh whenever the index has grown by half. The collector frees the one
        // before.
        if (stripe.ring == null || longs > stripe.ring.length + stripe.ring.length / 2) {
          stripe.ring = new Ring(Math.max(MIN_RING_LONGS, longs), arenas.get());
        }
        stripe.ring.put(mix(hash + serial), key, serial, record);
      } finally {
        stripe.lock.unlock();
      }
    }
  }

  private static long hash(RecordWriter key) {
    long hash = 0;
    for (int i = 0; i < key.length; i++) {
      hash = mix(hash + key.chars[i]);
    }
    return hash;
  }

  private static long mix(long bits) {
    long product = bits * 0x9E37_79B9_7F4A_7C15L;
    return product ^ (product >>> 29);
  }

  private static final class Stripe {
    final ReentrantLock lock = new ReentrantLock();
    @Nullable Ring ring;
  }

  /** A position counts all the longs that were ever written, so it tells a record's age. */
  private static final class Ring {
    final long length;
    private final OffHeapLongs memory;
    private final long bucketCount;

    /** An empty slot's position, 0, is thus out of date from the start. */
    private long written;

    Ring(long length, Arena arena) {
      this.length = length;
      bucketCount = length / LONGS_PER_SLOT / SLOTS_PER_BUCKET;
      memory = OffHeapLongs.allocateHuge(bucketCount * SLOTS_PER_BUCKET + length, arena);
      written = 2 * length;
    }

    void get(long keyHash, RecordWriter key, long[] serials, @Nullable Found[] found) {
      long sum = 0;
      for (long serial : serials) {
        sum += serial == 0 ? 0 : memory.get(bucketOf(mix(keyHash + serial)));
      }
      long[] positions = new long[serials.length];
      for (int i = 0; i < serials.length; i++) {
        long hash = mix(keyHash + serials[i]);
        long slot = serials[i] == 0 ? 0 : memory.get(slotFor(hash));
        if (hasTagOf(hash, slot) && written - (slot & POSITION_MASK) <= length) {
          positions[i] = slot & POSITION_MASK;
          sum += memory.get(placeOf(positions[i]));
        }
      }
      PrefetchBatch.keep(sum);
      for (int i = 0; i < serials.length; i++) {
        found[i] = positions[i] == 0 ? null : read(positions[i], key, serials[i]);
      }
    }

    void put(long hash, RecordWriter key, long serial, RecordWriter record) {
      int charCount = key.length + record.length;
      long longs = HEADER_LONGS + Math.ceilDiv((long) charCount, CHARS_PER_LONG);
      if (longs > length / 2) {
        return;
      }
      long left = length - written % length;
      long position = written + (longs > left ? left : 0);
      written = position + longs;
      long place = placeOf(position);
      memory.set(place, serial);
      memory.set(place + 1, charCount);
      long start = (place + HEADER_LONGS) * Long.BYTES;
      copy(key, start);
      copy(record, start + (long) key.length * Character.BYTES);
      memory.set(slotFor(hash), (hash & ~POSITION_MASK) | position);
    }

    private void copy(RecordWriter from, long offset) {
      MemorySegment.copy(from.chars, 0, memory.memory(), JAVA_CHAR_UNALIGNED, offset, from.length);
    }

    private @Nullable Found read(long position, RecordWriter key, long serial) {
      long place = placeOf(position);
      if (memory.get(place) != serial || memory.get(place + 1) < key.length) {
        return null;
      }
      char[] chars = new char[(int) memory.get(place + 1)];
      long start = (place + HEADER_LONGS) * Long.BYTES;
      MemorySegment.copy(memory.memory(), JAVA_CHAR_UNALIGNED, start, chars, 0, chars.length);
      return Arrays.equals(chars, 0, key.length, key.chars, 0, key.length)
          ? new Found(new RecordReader(chars, key.length), written - position > length / 3)
          : null;
    }

    /** The one of its bucket that has its tag, or else the oldest. */
    private long slotFor(long hash) {
      long first = bucketOf(hash);
      long oldest = first;
      for (long at = first; at < first + SLOTS_PER_BUCKET; at++) {
        long slot = memory.get(at);
        if (hasTagOf(hash, slot)) {
          return at;
        }
        oldest = (slot & POSITION_MASK) < (memory.get(oldest) & POSITION_MASK) ? at : oldest;
      }
      return oldest;
    }

    private long bucketOf(long hash) {
      return ((Integer.toUnsignedLong((int) hash) * bucketCount) >>> Integer.SIZE)
          * SLOTS_PER_BUCKET;
    }

    private long placeOf(long position) {
      return bucketCount * SLOTS_PER_BUCKET + position % length;
    }

    private static boolean hasTagOf(long hash, long slot) {
      return ((hash ^ slot) & ~POSITION_MASK) == 0;
    }
  }
}
