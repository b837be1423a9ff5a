package tessera.index.search.facet;

import static tessera.index.Refusal.Code.TOO_LARGE;

import java.lang.invoke.MethodHandles;
import java.lang.invoke.VarHandle;
import java.util.Arrays;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ThreadLocalRandom;
import java.util.concurrent.atomic.AtomicLong;
import java.util.concurrent.atomic.AtomicReference;
import java.util.concurrent.atomic.AtomicReferenceArray;
import org.apache.lucene.util.BytesRef;
import org.apache.lucene.util.BytesRefBuilder;
import org.apache.lucene.util.StringHelper;
import tessera.index.Json;
import tessera.index.Refusal;
import tessera.index.io.PrefetchBatch;
import tessera.index.memory.HeapBudget;
import tessera.index.schema.Field;
import tessera.index.search.request.Facet;
import tessera.index.segment.IndexView;
import tessera.index.segment.SegmentCache;
import tessera.index.terms.Term;

/**
 * Gives keyword values dense ids, in the order in which facets first meet them. A value is known by
 * its {@linkplain Term#key key}, so all fields share one range of ids. Any thread may use it, and
 * only adding takes a lock.
 *
 * <p>Nothing is ever removed. A table that is full is replaced by an empty one, which is how the
 * values that have left the catalogue are forgotten.
 */
final class ValueTable {
  static final int ID_BITS = 21;

  /** The {@link #serial} of a table that belongs to one search. */
  static final long PRIVATE = -1;

  private static final SegmentCache.Key<AtomicReference<ValueTable>> KEY = new SegmentCache.Key<>();
  private static final AtomicLong SERIALS = new AtomicLong();
  private static final VarHandle SLOT = MethodHandles.arrayElementVarHandle(long[].class);

  /** Random, so that no seller can choose values that crowd one slot. No answer depends on it. */
  private static final int SEED = ThreadLocalRandom.current().nextInt();

  // The table grows a page or a shard at a time, so that no search waits long for it.
  private static final int PAGE_SHIFT = 12;
  private static final int PAGE_SIZE = 1 << PAGE_SHIFT;
  private static final int SHARD_BITS = 7;

  /** Thrown by the addition that would pass a limit. */
  static final class Full extends RuntimeException {
    private static final long serialVersionUID = 1;

    Full() {
      super(null, null, false, false);
    }
  }

  /** No two shared tables have the same, and later ones have greater. */
  final long serial;

  private final long maxValues;
  private final long maxBytes;

  // By page and id. An entry is written before its id is given to anyone.
  private final byte[][][] keys = new byte[1 << (ID_BITS - PAGE_SHIFT)][][];
  private final long[][] heads = new long[keys.length][];

  /** Open addressing, at most half full. A slot is 0, or a hash above an id plus one. */
  private final AtomicReferenceArray<long[]> shards = new AtomicReferenceArray<>(1 << SHARD_BITS);

  private final int[] shardSizes = new int[1 << SHARD_BITS];
  private final Map<Field, ValueSets> sets = new ConcurrentHashMap<>();
  private final AtomicLong roomForSets;

  private long sizeBytes;
  private volatile int size;

  private ValueTable(long serial, HeapBudget budget) {
    this.serial = serial;
    maxValues = Math.min(budget.facetValues(), 1 << ID_BITS);
    maxBytes = budget.facetBytes();
    roomForSets = new AtomicLong(maxBytes / 2 / Integer.BYTES);
    for (int shard = 0; shard < shards.length(); shard++) {
      shards.set(shard, new long[8]);
    }
  }

  /** The table that a node's searches share now. */
  static ValueTable shared(IndexView view, HeapBudget budget) {
    return current(view, budget).get();
  }

  static ValueTable forOneSearch(HeapBudget budget) {
    return new ValueTable(PRIVATE, budget);
  }

  /** Gives later searches an empty table in place of this one. Those that have this may go on. */
  void retire(IndexView view, HeapBudget budget) {
    current(view, budget).compareAndSet(this, new ValueTable(SERIALS.getAndIncrement(), budget));
  }

  boolean isShared() {
    return serial != PRIVATE;
  }

  /** Every id that has been given out is less than this. */
  int size() {
    return size;
  }

  /**
   * Sets {@code ids[i]} to the id of the value with {@code wanted[i]} as its key, new or not. A
   * look-up is a chain of three cache misses, and it takes one link of every chain at a time.
   *
   * @param hashes room for as many
   * @throws Full if one is new and there is no room
   */
  void idsOf(BytesRefBuilder[] wanted, int count, int[] hashes, int[] ids) {
    for (int i = 0; i < count; i++) {
      hashes[i] = StringHelper.murmurhash3_x86_32(wanted[i].get(), SEED);
    }
    int sum = 0;
    for (int i = 0; i < count; i++) {
      long[] slots = shards.get(shardOf(hashes[i]));
      sum += (int) slots[hashes[i] & (slots.length - 1)];
    }
    int likely = 0;
    for (int i = 0; i < count; i++) {
      ids[likely] = likelyId(hashes[i]);
      likely += ~ids[likely] >>> (Integer.SIZE - 1);
    }
    for (int i = 0; i < likely; i++) {
      sum += key(ids[i]).length;
    }
    PrefetchBatch.keep(sum);
    for (int i = 0; i < count; i++) {
      int id = find(wanted[i].get(), hashes[i]);
      ids[i] = id >= 0 ? id : add(wanted[i].get(), hashes[i]);
    }
  }

  /** Only for a field that some rows hold. */
  ValueSets setsOf(Field field) {
    return sets.computeIfAbsent(field, _ -> new ValueSets(roomForSets));
  }

  byte[] key(int id) {
    return keys[id >>> PAGE_SHIFT][id & (PAGE_SIZE - 1)];
  }

  /** What follows the field in its key. */
  BytesRef value(int id) {
    byte[] key = key(id);
    return new BytesRef(key, Term.KIND_BYTES, key.length - Term.KIND_BYTES);
  }

  /** For a facet whose values do not fit in a table of its own. */
  static Refusal tooManyValues(Facet facet, HeapBudget budget) {
    return TOO_LARGE.because(
        "facets: field %s: has more than %d distinct values, or %d MiB of them; lower count_up_to"
            .formatted(
                Json.excerpt(facet.field().name()),
                budget.facetValues(),
                budget.facetBytes() >> 20));
  }

  /** A value's first bytes, as a number that sorts as they do. */
  long head(int id) {
    return heads[id >>> PAGE_SHIFT][id & (PAGE_SIZE - 1)];
  }

  private static AtomicReference<ValueTable> current(IndexView view, HeapBudget budget) {
    return view.cache()
        .get(KEY, () -> new AtomicReference<>(new ValueTable(SERIALS.getAndIncrement(), budget)));
  }

  /** That of the first value with this hash, or -1. */
  private int likelyId(int hash) {
    long[] slots = shards.get(shardOf(hash));
    for (int at = hash; ; at++) {
      long slot = (long) SLOT.getAcquire(slots, at & (slots.length - 1));
      if (slot == 0 || hashIn(slot) == hash) {
        return (int) slot - 1;
      }
    }
  }

  private int find(BytesRef key, int hash) {
    long[] slots = shards.get(shardOf(hash));
    for (int at = hash; ; at++) {
      long slot = (long) SLOT.getAcquire(slots, at & (slots.length - 1));
      int id = (int) slot - 1;
      if (slot == 0 || (hashIn(slot) == hash && key.bytesEquals(new BytesRef(key(id))))) {
        return id;
      }
    }
  }

  private synchronized int add(BytesRef key, int hash) {
    int rival = find(key, hash);
    if (rival >= 0) {
      return rival;
    }
    int id = size;
    int valueBytes = key.length - Term.KIND_BYTES;
    if (id == maxValues || sizeBytes + valueBytes > maxBytes) {
      throw new Full();
    }
    if (id % PAGE_SIZE == 0) {
      keys[id >>> PAGE_SHIFT] = new byte[PAGE_SIZE][];
      heads[id >>> PAGE_SHIFT] = new long[PAGE_SIZE];
    }
    byte[] copy = Arrays.copyOfRange(key.bytes, key.offset, key.offset + key.length);
    keys[id >>> PAGE_SHIFT][id % PAGE_SIZE] = copy;
    heads[id >>> PAGE_SHIFT][id % PAGE_SIZE] = headOf(copy);
    sizeBytes += valueBytes;
    size = id + 1;
    insert(withRoom(shardOf(hash)), ((long) hash << Integer.SIZE) | (id + 1));
    return id;
  }

  private long[] withRoom(int shard) {
    long[] slots = shards.get(shard);
    if (2 * ++shardSizes[shard] <= slots.length) {
      return slots;
    }
    long[] larger = new long[2 * slots.length];
    for (long slot : slots) {
      if (slot != 0) {
        insert(larger, slot);
      }
    }
    shards.set(shard, larger);
    return larger;
  }

  private static void insert(long[] slots, long slot) {
    int at = hashIn(slot);
    while (slots[at & (slots.length - 1)] != 0) {
      at++;
    }
    SLOT.setRelease(slots, at & (slots.length - 1), slot);
  }

  private static long headOf(byte[] key) {
    long head = 0;
    for (int i = Term.KIND_BYTES; i < Term.KIND_BYTES + Long.BYTES; i++) {
      head = (head << Byte.SIZE) | (i < key.length ? Byte.toUnsignedInt(key[i]) : 0);
    }
    return head ^ Long.MIN_VALUE;
  }

  private static int shardOf(int hash) {
    return hash >>> (Integer.SIZE - SHARD_BITS);
  }

  private static int hashIn(long slot) {
    return (int) (slot >>> Integer.SIZE);
  }
}
