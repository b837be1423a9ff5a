package tessera.index.search.sort;

import java.lang.foreign.MemorySegment;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import org.jspecify.annotations.Nullable;
import tessera.index.postings.Postings;
import tessera.index.search.plan.DocBatch;
import tessera.index.search.request.Order;
import tessera.index.segment.Segment;
import tessera.index.segment.SegmentCache;

/** The {@link SortedPrefix}es of one segment: which lists get one, and their memory. Any thread. */
final class SortedPrefixes {
  /** A shorter list is scanned. A search reads that many docs anyway, to count its matches. */
  static final int MIN_LIST_SIZE = 1_024;

  private static final SegmentCache.Key<SortedPrefixes> KEY = new SegmentCache.Key<>();

  // A prefix holds a few pages of hits at least. An insertion moves half of it, so it grows with
  // the square root of its list, which keeps the insertions cheaper than reading the list.
  private static final int PAIRS_PER_ROOT = 4;
  private static final int MIN_CAPACITY = 192;
  private static final int MAX_CAPACITY = DocBatch.CAPACITY;

  /** Memory is given back only with the segment, so the lists that come later go without. */
  private static final int BYTES_PER_LISTING = 6;

  /** It is taken in pieces of about this size. */
  private static final long SLAB_BYTES = 256 << 10;

  private record Name(long list, int order) {}

  private final Map<Name, SortedPrefix> prefixes = new ConcurrentHashMap<>();

  /** The hashes of some names that have been asked for once. Threads race for it, harmlessly. */
  private final int[] asked;

  private long allowedBytes;
  private MemorySegment slab = MemorySegment.NULL;

  private SortedPrefixes(Segment segment) {
    asked = new int[Math.clamp(segment.size() / MIN_LIST_SIZE, 64, 8_192)];
    allowedBytes = (long) BYTES_PER_LISTING * segment.size();
  }

  /** The list's prefix, built or not, if it has been asked for before and there is room for one. */
  static @Nullable SortedPrefix of(Segment segment, DocList list, Order.ByValue order) {
    if (list.size() < MIN_LIST_SIZE
        || list.address() == Postings.NO_ADDRESS
        || !segment.bytes().isLasting()) {
      return null;
    }
    SortedPrefixes all = segment.cache().get(KEY, () -> new SortedPrefixes(segment));
    Name name = new Name(list.address(), order.code());
    SortedPrefix prefix = all.prefixes.get(name);
    return prefix != null || !all.isRepeat(name) ? prefix : all.add(name, segment, list, order);
  }

  private boolean isRepeat(Name name) {
    int hash = name.hashCode();
    int slot = Math.floorMod(hash, asked.length);
    boolean repeat = asked[slot] == hash;
    asked[slot] = hash;
    return repeat;
  }

  private synchronized @Nullable SortedPrefix add(
      Name name, Segment segment, DocList list, Order.ByValue order) {
    int capacity =
        Math.clamp(PAIRS_PER_ROOT * (long) Math.sqrt(list.size()), MIN_CAPACITY, MAX_CAPACITY);
    // An even capacity keeps the next prefix's keys aligned.
    MemorySegment memory =
        prefixes.containsKey(name) ? null : take(SortedPrefix.sizeBytes(capacity & -2), segment);
    if (memory != null) {
      prefixes.put(name, new SortedPrefix(order.field(), order.descending() ? -1 : 0, memory));
    }
    return prefixes.get(name);
  }

  private @Nullable MemorySegment take(long sizeBytes, Segment segment) {
    if (slab.byteSize() < sizeBytes) {
      long slabBytes = Math.min(SLAB_BYTES, allowedBytes);
      MemorySegment fresh = slabBytes < sizeBytes ? null : segment.bytes().takeMemory(slabBytes);
      if (fresh == null) {
        return null;
      }
      allowedBytes -= slabBytes;
      slab = fresh;
    }
    MemorySegment taken = slab.asSlice(0, sizeBytes);
    slab = slab.asSlice(sizeBytes);
    return taken;
  }
}
