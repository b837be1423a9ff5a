package tessera.index.io;

import java.lang.foreign.Arena;
import java.lang.foreign.MemorySegment;
import java.lang.invoke.MethodHandles;
import java.lang.invoke.VarHandle;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.List;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.atomic.AtomicLong;
import java.util.concurrent.locks.ReentrantLock;
import java.util.function.LongSupplier;
import java.util.stream.Stream;

/**
 * Verified copies of the blocks in use, for segments that there is no room to load whole. Any
 * thread.
 *
 * <p>Readers pin nothing: finding a block <i>hot</i> is one load. To evict, the cache marks every
 * block <i>cool</i>, waits until each {@link Visit} that began before then has ended, and frees
 * blocks that are still cool. A reader that finds a block cool makes it hot again. So no block goes
 * while a visit that has required it lasts, and those that go are the ones not used of late.
 */
public final class BlockCache {
  private static final VarHandle STATE = MethodHandles.arrayElementVarHandle(byte[].class);
  private static final byte ABSENT = 0;
  private static final byte COOL = 1;
  private static final byte HOT = 2;

  /** A reader that has to make room frees no more than this, and goes on with its own work. */
  private static final int BATCH_BLOCKS = 64;

  private final LongSupplier limitBytes;
  private final AtomicLong usedBytes = new AtomicLong();

  /** A block changes its state under one of these, except from hot to cool. */
  private final List<Object> blockLocks = Stream.generate(Object::new).limit(256).toList();

  /** Counts the visits that began since the blocks were last cooled. */
  private volatile AtomicInteger visitors = new AtomicInteger();

  private final List<Copy> copies = new CopyOnWriteArrayList<>();

  // The rest is guarded by this lock.
  private final ReentrantLock evicting = new ReentrantLock(/* fair= */ true);
  private final Deque<Copy> unswept = new ArrayDeque<>();
  private AtomicInteger earlierVisitors = new AtomicInteger();

  /** The limit may change. Visits under way can take it past that, by about a quarter. */
  public BlockCache(LongSupplier limitBytes) {
    this.limitBytes = limitBytes;
  }

  public long usedBytes() {
    return usedBytes.get();
  }

  /** Evicts down to the limit, unless a visit is in the way. It can take a while. */
  public void trim() {
    for (boolean more = true; more; ) {
      more = makeRoom();
    }
  }

  /** Lets go of all that lies in an arena, which nobody reads and which is about to close. */
  public void forget(Arena arena) {
    evicting.lock();
    try {
      List<Copy> gone = copies.stream().filter(copy -> copy.arena.equals(arena)).toList();
      copies.removeAll(gone);
      unswept.removeAll(gone);
      gone.forEach(copy -> usedBytes.addAndGet(-copy.usedBytes.get()));
    } finally {
      evicting.unlock();
    }
  }

  /** Whether this system can cache such a segment. */
  static boolean suits(Blocks blocks) {
    return HugePages.canBeSparse(blocks.file().byteSize(), SegmentOutput.BLOCK_BYTES);
  }

  Copy add(Blocks blocks, Arena arena) {
    Copy copy = new Copy(blocks, arena);
    copies.add(copy);
    return copy;
  }

  /**
   * Returns whether it freed a whole batch, so that another may follow. Readers queue here, since
   * together they can fill blocks faster than one of them frees them.
   */
  private boolean makeRoom() {
    if (usedBytes() <= limitBytes.getAsLong()) {
      return false;
    }
    evicting.lock();
    try {
      return evictBatch();
    } finally {
      evicting.unlock();
    }
  }

  private boolean evictBatch() {
    int freed = 0;
    boolean cooled = false;
    while (freed < BATCH_BLOCKS && earlierVisitors.get() == 0 && isNearlyFull()) {
      if (unswept.isEmpty()) {
        if (cooled) {
          break;
        }
        coolAll();
        cooled = true;
      } else if (unswept.getFirst().evictNext()) {
        freed++;
      } else {
        unswept.removeFirst();
      }
    }
    return freed == BATCH_BLOCKS;
  }

  /** With some slack, so that a reader evicts a batch and the next ones need not. */
  private boolean isNearlyFull() {
    long limit = limitBytes.getAsLong();
    return usedBytes() > limit - limit / 256;
  }

  private boolean isOverfull() {
    long limit = limitBytes.getAsLong();
    return usedBytes() >= limit + limit / 4;
  }

  private void coolAll() {
    copies.forEach(Copy::cool);
    unswept.addAll(copies);
    earlierVisitors = visitors;
    visitors = new AtomicInteger();
  }

  /** A time during which the blocks that a reader requires stay. It must be short. */
  record Visit(Copy copy, AtomicInteger among) {
    void end() {
      among.decrementAndGet();
    }
  }

  /** One segment's blocks, each at its own offset of memory that is otherwise empty. */
  final class Copy {
    final MemorySegment memory;
    private final Blocks blocks;
    private final Arena arena;
    private final byte[] states;
    private final AtomicLong usedBytes = new AtomicLong();
    private int sweptUpTo;

    private Copy(Blocks blocks, Arena arena) {
      this.blocks = blocks;
      this.arena = arena;
      states = new byte[blocks.count()];
      memory = HugePages.allocateSparse(blocks.file().byteSize(), arena);
    }

    /** False while the cache has no room, or a long visit has kept it from making any. */
    boolean admitsVisits() {
      if (isOverfull()) {
        makeRoom();
      }
      return !isOverfull();
    }

    Visit visit() {
      while (true) {
        AtomicInteger among = visitors;
        among.incrementAndGet();
        if (among.equals(visitors)) {
          return new Visit(this, among);
        }
        among.decrementAndGet();
      }
    }

    /** Makes a block readable in {@link #memory} until the caller's visit ends. */
    void require(int block) {
      if (state(block) != HOT) {
        warm(block);
      }
    }

    private void warm(int block) {
      synchronized (lockOf(block)) {
        if (state(block) == ABSENT) {
          blocks.expect(block);
          blocks.copy(block, memory);
          account(SegmentOutput.BLOCK_BYTES);
        }
        STATE.setVolatile(states, block, HOT);
      }
      makeRoom();
    }

    private void cool() {
      sweptUpTo = 0;
      for (int block = 0; block < states.length; block++) {
        if (state(block) == HOT) {
          STATE.setVolatile(states, block, COOL);
        }
      }
    }

    /** Frees the next block that is still cool, or returns false. */
    private boolean evictNext() {
      while (sweptUpTo < states.length) {
        int block = sweptUpTo++;
        if (state(block) == COOL && evictIfCool(block)) {
          return true;
        }
      }
      return false;
    }

    private boolean evictIfCool(int block) {
      synchronized (lockOf(block)) {
        if (state(block) != COOL) {
          return false;
        }
        STATE.setVolatile(states, block, ABSENT);
        HugePages.discard(blocks.sliceOf(memory, block));
        account(-SegmentOutput.BLOCK_BYTES);
        return true;
      }
    }

    private void account(long bytes) {
      usedBytes.addAndGet(bytes);
      BlockCache.this.usedBytes.addAndGet(bytes);
    }

    private byte state(int block) {
      return (byte) STATE.getVolatile(states, block);
    }

    private Object lockOf(int block) {
      return blockLocks.get(block % blockLocks.size());
    }
  }
}
