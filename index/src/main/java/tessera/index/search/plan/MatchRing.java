package tessera.index.search.plan;

import static java.lang.foreign.ValueLayout.JAVA_INT;
import static java.lang.foreign.ValueLayout.JAVA_LONG;

import java.lang.foreign.Arena;
import java.lang.foreign.MemorySegment;
import java.lang.invoke.VarHandle;
import java.util.concurrent.locks.ReentrantLock;
import org.jspecify.annotations.Nullable;
import tessera.index.io.HugePages;
import tessera.index.io.NativeMemory;

/**
 * The newest entries of a {@link MatchCache} that fit in a fixed space. Any thread.
 *
 * <pre>
 * entry  u32 length of the key, u32 length of the value, the segment's serial; key; value
 * slot   16 bits of the hash; the low 48 bits of the entry's position
 * </pre>
 *
 * <p>Entries follow one another round a ring off the heap, and one that is used when it is old is
 * written again. A writer moves the head before it overwrites anything, so a reader knows from the
 * head that what it has copied was whole.
 */
final class MatchRing {
  private static final VarHandle SLOT = JAVA_LONG.varHandle();
  private static final int BYTES_PER_SLOT = 128;
  private static final int WAYS = 4;
  private static final int HEADER_INTS = 4;
  private static final long POSITION_MASK = (1L << 48) - 1;

  /** No entry takes more than this share of the ring. */
  private static final int MIN_ENTRIES = 16;

  private final MemorySegment ring;
  private final MemorySegment slots;
  private final long capacityInts;
  private final int bucketMask;

  /** Nobody waits for it. */
  private final ReentrantLock writing = new ReentrantLock();

  /** In ints, and never back to 0. It starts a lap on, so that an empty slot is too old. */
  private volatile long head;

  /** The size is a power of two. */
  MatchRing(long sizeBytes, Arena arena) {
    ring = HugePages.allocate(sizeBytes, arena);
    capacityInts = sizeBytes / Integer.BYTES;
    int buckets = (int) Long.highestOneBit(2 * sizeBytes / BYTES_PER_SLOT / WAYS);
    slots = HugePages.allocate((long) buckets * WAYS * Long.BYTES, arena);
    bucketMask = buckets - 1;
    head = 2 * capacityInts;
  }

  long sizeBytes() {
    return ring.byteSize();
  }

  /** Brings in an entry's slot, and with link 1 its first lines. Returns some of their bits. */
  long load(MatchKey key, long serial, int link) {
    long hash = hash(key, serial);
    return link == 0 ? slot(hash, 0) : loadEntry(hash, key.ints.length);
  }

  /** A guess. A slot outlasts its entry by several laps. */
  boolean hasHad(MatchKey key, long serial) {
    long hash = hash(key, serial);
    return ((slot(hash, wayFor(hash)) ^ hash) & ~POSITION_MASK) == 0;
  }

  /** A copy of the numbers that were last put, if they are still here. */
  int @Nullable [] get(MatchKey key, long serial) {
    long position = find(hash(key, serial));
    if (position < 0) {
      return null;
    }
    long offset = offsetOf(position);
    int keyLength = ring.get(JAVA_INT, offset);
    int length = ring.get(JAVA_INT, offset + Integer.BYTES);
    boolean isOfSegment = ring.get(JAVA_LONG, offset + Long.BYTES) == serial;
    if (!isWhole(position) || !isOfSegment || keyLength != key.ints.length) {
      return null;
    }
    offset += HEADER_INTS * Integer.BYTES;
    int differs = 0;
    for (int i = 0; i < keyLength; i++) {
      differs |= ring.get(JAVA_INT, offset + (long) i * Integer.BYTES) ^ key.ints[i];
    }
    int[] value = new int[length];
    offset += (long) keyLength * Integer.BYTES;
    MemorySegment.copy(NativeMemory.of(ring), JAVA_INT, offset, value, 0, length);
    if (differs != 0 || !isWhole(position)) {
      return null;
    }
    if (head - position > capacityInts / 4 * 3) {
      put(key, serial, value, length);
    }
    return value;
  }

  /** Keeps a copy of the first so many numbers, unless another thread is writing. */
  void put(MatchKey key, long serial, int[] value, int length) {
    // An even number, so that each header is aligned.
    long size = (HEADER_INTS + key.ints.length + length + 1L) & -2;
    if (size > capacityInts / MIN_ENTRIES || !writing.tryLock()) {
      return;
    }
    try {
      long left = -head & (capacityInts - 1);
      long position = size <= left ? head : head + left;
      head = position + size;
      VarHandle.storeStoreFence();
      long offset = offsetOf(position);
      ring.set(JAVA_INT, offset, key.ints.length);
      ring.set(JAVA_INT, offset + Integer.BYTES, length);
      ring.set(JAVA_LONG, offset + Long.BYTES, serial);
      offset += HEADER_INTS * Integer.BYTES;
      MemorySegment.copy(key.ints, 0, NativeMemory.of(ring), JAVA_INT, offset, key.ints.length);
      offset += (long) key.ints.length * Integer.BYTES;
      MemorySegment.copy(value, 0, NativeMemory.of(ring), JAVA_INT, offset, length);
      long hash = hash(key, serial);
      SLOT.setRelease(
          NativeMemory.of(slots),
          slotOffset(hash, wayFor(hash)),
          (hash & ~POSITION_MASK) | (position & POSITION_MASK));
    } finally {
      writing.unlock();
    }
  }

  /** The position of the entry that may be a hash's, or -1. */
  private long find(long hash) {
    for (int way = 0; way < WAYS; way++) {
      long slot = slot(hash, way);
      if (((slot ^ hash) & ~POSITION_MASK) == 0) {
        long newest = head;
        long age = (newest - slot) & POSITION_MASK;
        return age <= capacityInts ? newest - age : -1;
      }
    }
    return -1;
  }

  /** The one that has this hash, or else the oldest. */
  private int wayFor(long hash) {
    int oldest = 0;
    long greatestAge = 0;
    for (int way = 0; way < WAYS; way++) {
      long slot = slot(hash, way);
      long age = (head - slot) & POSITION_MASK;
      if (((slot ^ hash) & ~POSITION_MASK) == 0) {
        return way;
      }
      oldest = age > greatestAge ? way : oldest;
      greatestAge = Math.max(age, greatestAge);
    }
    return oldest;
  }

  private int loadEntry(long hash, int keyLength) {
    long position = find(hash);
    return position < 0
        ? 0
        : ring.get(JAVA_INT, offsetOf(position))
            + ring.get(JAVA_INT, offsetOf(position + HEADER_INTS + keyLength));
  }

  /** Whether nothing that has been read so far of an entry had been overwritten. */
  private boolean isWhole(long position) {
    VarHandle.acquireFence();
    return head - position <= capacityInts;
  }

  private long slot(long hash, int way) {
    return (long) SLOT.getAcquire(NativeMemory.of(slots), slotOffset(hash, way));
  }

  private long slotOffset(long hash, int way) {
    return ((long) ((int) hash & bucketMask) * WAYS + way) * Long.BYTES;
  }

  private long offsetOf(long position) {
    return (position & (capacityInts - 1)) * Integer.BYTES;
  }

  private static long hash(MatchKey key, long serial) {
    long hash = (key.hash + serial) * 0x9E37_79B9_7F4A_7C15L;
    return hash ^ (hash >>> 29);
  }
}
