package tessera.index.search.plan;

import java.util.Arrays;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.atomic.AtomicLong;
import java.util.concurrent.atomic.AtomicReferenceArray;
import org.jspecify.annotations.Nullable;
import tessera.index.memory.HeapBudget;
import tessera.index.segment.IndexView;
import tessera.index.segment.SegmentCache;

/**
 * What some lists of a segment have in common, as far as searches have read them, and the near
 * matches of some queries. That comes before deletes, patches and ranges, so an entry is true for
 * every snapshot, and is only ever evicted. Any thread.
 *
 * <p>A key has one slot. It is admitted when it is seen again, so searches that never repeat store
 * nothing. Past the budget, a clock's hand evicts what has not been used since it last came by.
 */
public final class MatchCache {
  private static final SegmentCache.Key<MatchCache> KEY = new SegmentCache.Key<>();

  private static final int ENTRY_BYTES = 112;

  /** Most entries have few docs, so this is about what the budget has for each slot. */
  private static final int BYTES_PER_SLOT = 512;

  /** The first so many of the docs are all those before the frontier, and never change. */
  static final class Entry {
    final long[] key;
    final int[] docs;
    final int count;
    final int frontier;

    /** Threads race for it. */
    private boolean used = true;

    Entry(long[] key, int[] docs, int count, int frontier) {
      this.key = key;
      this.docs = docs;
      this.count = count;
      this.frontier = frontier;
    }

    private long sizeBytes() {
      return ENTRY_BYTES + (long) key.length * Long.BYTES + (long) docs.length * Integer.BYTES;
    }
  }

  private final long budgetBytes;
  private final AtomicReferenceArray<@Nullable Entry> entries;

  /** For each slot, the hash of the key that was last asked for. Threads race for it. */
  private final int[] asked;

  private final AtomicLong sizeBytes = new AtomicLong();
  private final AtomicInteger hand = new AtomicInteger();

  MatchCache(long budgetBytes) {
    this.budgetBytes = budgetBytes;
    asked = new int[(int) Long.highestOneBit(Math.max(1, budgetBytes / BYTES_PER_SLOT))];
    entries = new AtomicReferenceArray<>(asked.length);
  }

  public static MatchCache of(IndexView view) {
    return view.cache().get(KEY, () -> new MatchCache(HeapBudget.OF_THIS_JVM.matchCacheBytes()));
  }

  /** Null if the key is not worth an entry yet; an empty entry if it is, but has none. */
  @Nullable Entry get(long[] key) {
    long hash = hash(key);
    int slot = slotOf(hash);
    Entry entry = entries.getAcquire(slot);
    if (entry != null && Arrays.equals(entry.key, key)) {
      if (!entry.used) {
        entry.used = true;
      }
      return entry;
    }
    if (asked[slot] == (int) hash) {
      return new Entry(key, new int[0], 0, 0);
    }
    asked[slot] = (int) hash;
    return null;
  }

  /** As {@link #get}, for any numbers that follow from the key, which starts with a serial. */
  public int @Nullable [] numbersOf(long[] key) {
    Entry entry = get(key);
    return entry == null ? null : entry.docs;
  }

  public void put(long[] key, int[] numbers) {
    put(new Entry(key, numbers, numbers.length, 0));
  }

  void put(Entry entry) {
    Entry old = entries.getAndSet(slotOf(hash(entry.key)), entry);
    long size = sizeBytes.addAndGet(entry.sizeBytes() - (old == null ? 0 : old.sizeBytes()));
    // Two turns evict whatever is not in constant use, and a third takes even that.
    for (int step = 0; size > budgetBytes && step < 3 * asked.length; step++) {
      int slot = hand.getAndIncrement() & (asked.length - 1);
      Entry victim = entries.getAcquire(slot);
      if (victim != null && victim.used && step < 2 * asked.length) {
        victim.used = false;
      } else if (victim != null && entries.compareAndSet(slot, victim, null)) {
        size = sizeBytes.addAndGet(-victim.sizeBytes());
      }
    }
  }

  long sizeBytes() {
    return sizeBytes.get();
  }

  private int slotOf(long hash) {
    return (int) (hash >>> Integer.SIZE) & (asked.length - 1);
  }

  private static long hash(long[] key) {
    long hash = 0;
    for (long word : key) {
      hash = (hash + word) * 0x9E37_79B9_7F4A_7C15L;
      hash ^= hash >>> 29;
    }
    return hash;
  }
}
