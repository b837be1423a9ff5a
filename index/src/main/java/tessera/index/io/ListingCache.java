package tessera.index.io;

import static java.lang.foreign.ValueLayout.JAVA_BYTE;
import static java.lang.foreign.ValueLayout.JAVA_LONG;

import java.lang.foreign.Arena;
import java.lang.foreign.MemorySegment;
import java.lang.invoke.VarHandle;
import java.util.concurrent.locks.ReentrantLock;
import java.util.function.LongSupplier;
import org.apache.lucene.util.BytesRef;
import org.apache.lucene.util.BytesRefBuilder;
import org.jspecify.annotations.Nullable;

/**
 * The stored listings that have lately been read from the disk, each by itself: a page of the file
 * would bring a dozen cold ones along. Any thread, and readers take no lock.
 *
 * <p>It is a log that wraps around. Entries are appended at the head and forgotten at the tail, and
 * one that is used when it is old is appended again. Positions only grow, so a reader knows that it
 * has copied a whole entry if the tail has still not passed it afterwards.
 *
 * <pre>
 * entry = i64 key, i64 length, bytes, padding to 8
 * slot  = the entry's position in longs, and below that 16 bits of its key's hash; 0 if empty
 * </pre>
 */
public final class ListingCache {
  private static final VarHandle SLOT = JAVA_LONG.varHandle();

  /** Memory is taken and given back in steps of a huge page. No entry lies in two. */
  private static final long STEP_BYTES = 2 << 20;

  private static final long MIN_BYTES = 2 * STEP_BYTES;
  private static final long HEADER_BYTES = 2 * Long.BYTES;
  private static final int SLOTS_PER_BUCKET = PrefetchBatch.LINE_BYTES / Long.BYTES;
  private static final int TAG_BITS = 16;
  private static final long TAG_MASK = (1 << TAG_BITS) - 1;
  private static final long LOG_BYTES_PER_SLOT = 128;
  private static final long ABSENT = -1;

  /** The collector frees it. */
  private record Memory(MemorySegment log, MemorySegment slots) {}

  private final long mostBytes;
  private final LongSupplier limitBytes;
  private final ReentrantLock writing = new ReentrantLock();

  /** Null until something is cached, which a node with memory enough never comes to. */
  private volatile @Nullable Memory memory;

  private volatile long head = STEP_BYTES;
  private volatile long tail = STEP_BYTES;

  /** The limit may change. It holds a few MiB however low that is, and never more than the most. */
  public ListingCache(long mostBytes, LongSupplier limitBytes) {
    this.mostBytes = Math.max(MIN_BYTES, mostBytes - mostBytes % STEP_BYTES);
    this.limitBytes = limitBytes;
  }

  public long usedBytes() {
    Memory own = memory;
    return own == null ? 0 : own.slots.byteSize() + head - tail;
  }

  public boolean contains(long key) {
    Memory own = memory;
    return own != null && find(own, key) != ABSENT;
  }

  /** Replaces the builder's content with an entry's, or returns false and leaves it undefined. */
  public boolean get(long key, BytesRefBuilder into) {
    Memory own = memory;
    long position = own == null ? ABSENT : find(own, key);
    if (own == null || position == ABSENT) {
      return false;
    }
    long at = position % mostBytes;
    long length = own.log.get(JAVA_LONG, at + Long.BYTES);
    if (!isIntact(position)) {
      return false;
    }
    into.growNoCopy((int) length);
    into.setLength((int) length);
    MemorySegment.copy(
        NativeMemory.of(own.log), JAVA_BYTE, at + HEADER_BYTES, into.bytes(), 0, (int) length);
    if (!isIntact(position)) {
      return false;
    }
    if (isOld(position) && writing.tryLock()) {
      try {
        append(own, key, into.get());
      } finally {
        writing.unlock();
      }
    }
    return true;
  }

  /** Keeps an entry, and forgets older ones to make room. */
  public void put(long key, BytesRef bytes) {
    if (HEADER_BYTES + bytes.length > STEP_BYTES || !HugePages.canBeSparse(mostBytes, STEP_BYTES)) {
      return;
    }
    writing.lock();
    try {
      append(withEnoughSlots(), key, bytes);
    } finally {
      writing.unlock();
    }
    trim();
  }

  public boolean needsTrimming() {
    Memory own = memory;
    return own != null && isOverLimit(own);
  }

  /** Forgets the oldest entries, down to the limit. */
  public void trim() {
    for (Memory own = memory; own != null && isOverLimit(own); ) {
      writing.lock();
      try {
        if (isOverLimit(own)) {
          long at = tail % mostBytes;
          advanceTail();
          HugePages.discard(own.log.asSlice(at, STEP_BYTES));
        }
      } finally {
        writing.unlock();
      }
    }
  }

  private boolean isOverLimit(Memory own) {
    return head - tail > Math.max(MIN_BYTES, limitBytes.getAsLong() - own.slots.byteSize());
  }

  /** The table follows the limit upwards in large steps, since a new one starts empty. */
  private Memory withEnoughSlots() {
    Memory own = memory;
    long logBytes = Math.clamp(limitBytes.getAsLong(), MIN_BYTES, mostBytes);
    long tableBytes = Long.highestOneBit(logBytes / LOG_BYTES_PER_SLOT) * Long.BYTES;
    if (own == null || tableBytes > 2 * own.slots.byteSize()) {
      MemorySegment log = own != null ? own.log : HugePages.allocate(mostBytes, Arena.ofAuto());
      own = new Memory(log, HugePages.allocate(tableBytes, Arena.ofAuto()));
      memory = own;
    }
    return own;
  }

  private long find(Memory own, long key) {
    long hash = hash(key);
    long bucket = bucketOf(own, hash);
    for (int i = 0; i < SLOTS_PER_BUCKET; i++) {
      long slot = (long) SLOT.getAcquire(own.slots, bucket + (long) i * Long.BYTES);
      long position = positionOf(slot);
      if (((slot ^ hash) & TAG_MASK) == 0
          && position >= tail
          && own.log.get(JAVA_LONG, position % mostBytes) == key) {
        return position;
      }
    }
    return ABSENT;
  }

  private void append(Memory own, long key, BytesRef bytes) {
    long sizeBytes = HEADER_BYTES + (long) Math.ceilDiv(bytes.length, Long.BYTES) * Long.BYTES;
    long leftInStep = STEP_BYTES - head % STEP_BYTES;
    long position = sizeBytes <= leftInStep ? head : head + leftInStep;
    if (position + sizeBytes - tail > mostBytes) {
      advanceTail();
    }
    long at = position % mostBytes;
    own.log.set(JAVA_LONG, at, key);
    own.log.set(JAVA_LONG, at + Long.BYTES, bytes.length);
    MemorySegment.copy(
        bytes.bytes, bytes.offset, own.log, JAVA_BYTE, at + HEADER_BYTES, bytes.length);
    head = position + sizeBytes;
    long hash = hash(key);
    long slot = ((position / Long.BYTES) << TAG_BITS) | (hash & TAG_MASK);
    SLOT.setRelease(own.slots, slotToReplace(own, hash), slot);
  }

  /** The key's own, or else that of the oldest entry. */
  private static long slotToReplace(Memory own, long hash) {
    long bucket = bucketOf(own, hash);
    long oldest = bucket;
    for (long at = bucket; at < bucket + PrefetchBatch.LINE_BYTES; at += Long.BYTES) {
      long slot = own.slots.get(JAVA_LONG, at);
      if (((slot ^ hash) & TAG_MASK) == 0) {
        return at;
      }
      oldest = positionOf(slot) < positionOf(own.slots.get(JAVA_LONG, oldest)) ? at : oldest;
    }
    return oldest;
  }

  private void advanceTail() {
    tail = Math.addExact(tail, STEP_BYTES);
    VarHandle.storeStoreFence(); // Readers must see that the step has gone before it changes.
  }

  private boolean isIntact(long position) {
    VarHandle.acquireFence();
    return position >= tail;
  }

  private boolean isOld(long position) {
    long start = tail;
    return head - start > STEP_BYTES && position - start < (head - start) / 2;
  }

  private static long positionOf(long slot) {
    return (slot >>> TAG_BITS) * Long.BYTES;
  }

  private static long bucketOf(Memory own, long hash) {
    return ((hash >>> TAG_BITS) * PrefetchBatch.LINE_BYTES) & (own.slots.byteSize() - 1);
  }

  private static long hash(long key) {
    long mixed = (key ^ (key >>> 32)) * 0x9E37_79B9_7F4A_7C15L;
    return mixed ^ (mixed >>> 29);
  }
}
