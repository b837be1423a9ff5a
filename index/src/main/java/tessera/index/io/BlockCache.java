package tessera.index.io;

import java.lang.foreign.Arena;
import java.lang.foreign.MemorySegment;
import java.lang.invoke.MethodHandles;
import java.lang.invoke.VarHandle;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.List;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.atomic.AtomicLong;
import java.util.concurrent.locks.LockSupport;
import java.util.concurrent.locks.ReentrantLock;
import java.util.function.LongSupplier;

/**
 * Verified copies of the blocks in use, for segments that there is no room to load whole. Any
 * thread.
 *
 * <p>Readers pin nothing: finding a block <i>hot</i> is one load. To evict, the cache marks every
 * block <i>cool</i>, waits until each {@linkplain GracePeriods visit} that began before then has
 * ended, and frees blocks that are still cool. A reader that finds a block cool makes it hot again.
 * So no block goes while a visit that has required it lasts, and those that go are the ones not
 * used of late.
 */
public final class BlockCache {
  private static final VarHandle STATE = MethodHandles.arrayElementVarHandle(byte[].class);
  private static final byte ABSENT = 0;
  private static final byte COOL = 1;
  private static final byte HOT = 2;

  /** One thread is filling it or emptying it, and any other that wants it waits. */
  private static final byte BUSY = 3;

  /** About as long as a fast disk takes. */
  private static final long BUSY_NANOS = 50_000;

  /** A reader that has to make room frees no more than this, and goes on with its own work. */
  private static final int BATCH_BLOCKS = 64;

  private final LongSupplier limitBytes;
  private final AtomicLong usedBytes = new AtomicLong();

  private final GracePeriods visits = new GracePeriods();
  private final List<Copy> copies = new CopyOnWriteArrayList<>();

  // The rest is guarded by this lock.
  private final ReentrantLock evicting = new ReentrantLock(/* fair= */ true);
  private final Deque<Copy> unswept = new ArrayDeque<>();
  private long cooledAt;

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
    while (freed < BATCH_BLOCKS && visits.haveEnded(cooledAt) && excessBlocks() > 0) {
      if (unswept.isEmpty()) {
        if (cooled) {
          break;
        }
        coolAll();
        cooled = true;
      } else {
        int count = unswept.getFirst().evictNext(Math.min(BATCH_BLOCKS - freed, excessBlocks()));
        freed += count;
        if (count == 0) {
          unswept.removeFirst();
        }
      }
    }
    return freed == BATCH_BLOCKS;
  }

  /** With some slack, so that a reader evicts a batch and the next ones need not. */
  private int excessBlocks() {
    long limit = limitBytes.getAsLong();
    long excessBytes = usedBytes() - (limit - limit / 256);
    return Math.clamp(Math.ceilDiv(excessBytes, SegmentOutput.BLOCK_BYTES), 0, BATCH_BLOCKS);
  }

  private boolean isOverfull() {
    long limit = limitBytes.getAsLong();
    return usedBytes() >= limit + limit / 4;
  }

  private void coolAll() {
    copies.forEach(Copy::cool);
    unswept.addAll(copies);
    cooledAt = visits.mark();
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

    /** Begins a time during which the blocks that a reader requires stay. */
    GracePeriods.Visit visit() {
      return visits.begin();
    }

    /** Makes some blocks readable in {@link #memory} until the caller's visit ends. */
    void require(int first, int last) {
      for (int block = first; block <= last; block++) {
        if (state(block) != HOT) {
          warm(block, last);
        }
      }
    }

    /** Takes the rest of a long list along, if the block has to be read. */
    private void warm(int block, int last) {
      while (!change(block, COOL, HOT) && state(block) != HOT) {
        if (state(block) == BUSY) {
          LockSupport.parkNanos(BUSY_NANOS);
        } else {
          BlockBatch batch = new BlockBatch();
          batch.add(this, block, last);
          batch.fetch();
        }
      }
    }

    boolean lacksAny(int first, int last) {
      for (int block = first; block <= Math.min(last, states.length - 1); block++) {
        if (state(block) == ABSENT) {
          return true;
        }
      }
      return false;
    }

    /** Takes the absent blocks of a range, which the caller must {@link #finish} or abandon. */
    List<Blocks.Run> claim(int first, int last) {
      List<Blocks.Run> claimed = new ArrayList<>();
      for (int block = first; block <= Math.min(last, states.length - 1); block++) {
        if (change(block, ABSENT, BUSY)) {
          Blocks.Run.extend(claimed, block);
        }
      }
      return claimed;
    }

    /** Copies them, or adds the reads that will. */
    void start(List<Blocks.Run> claimed, List<DiskRead> reads) {
      for (Blocks.Run run : claimed) {
        HugePages.populate(blocks.sliceOf(memory, run));
        blocks.startCopy(run, memory, reads);
      }
    }

    /** If it finds damage, they are all still claimed. */
    void finish(List<Blocks.Run> claimed) {
      claimed.forEach(run -> blocks.verifyCopy(run, memory));
      for (Blocks.Run run : claimed) {
        account(run.count());
        setStates(run, HOT);
      }
    }

    void abandon(List<Blocks.Run> claimed) {
      claimed.forEach(this::discard);
    }

    /** Whoever has added so many blocks frees about as many, if the cache is full. */
    void makeRoomAfter(int addedBlocks) {
      for (int left = addedBlocks; left > 0 && makeRoom(); ) {
        left -= BATCH_BLOCKS;
      }
    }

    private void cool() {
      sweptUpTo = 0;
      for (int block = 0; block < states.length; block++) {
        if (state(block) == HOT) {
          STATE.setVolatile(states, block, COOL);
        }
      }
    }

    /** Frees the next blocks in a row that are still cool, up to so many, and returns how many. */
    private int evictNext(int most) {
      while (sweptUpTo < states.length && !change(sweptUpTo, COOL, BUSY)) {
        sweptUpTo++;
      }
      if (sweptUpTo == states.length) {
        return 0;
      }
      int first = sweptUpTo++;
      while (sweptUpTo < Math.min(states.length, first + most) && change(sweptUpTo, COOL, BUSY)) {
        sweptUpTo++;
      }
      Blocks.Run run = new Blocks.Run(first, sweptUpTo);
      discard(run);
      account(-run.count());
      return run.count();
    }

    private void discard(Blocks.Run run) {
      HugePages.discard(blocks.sliceOf(memory, run));
      setStates(run, ABSENT);
    }

    private void account(int moreBlocks) {
      long bytes = (long) moreBlocks * SegmentOutput.BLOCK_BYTES;
      usedBytes.addAndGet(bytes);
      BlockCache.this.usedBytes.addAndGet(bytes);
    }

    private byte state(int block) {
      return (byte) STATE.getVolatile(states, block);
    }

    private boolean change(int block, byte from, byte to) {
      return state(block) == from && STATE.compareAndSet(states, block, from, to);
    }

    private void setStates(Blocks.Run run, byte state) {
      for (int block = run.first(); block < run.end(); block++) {
        STATE.setVolatile(states, block, state);
      }
    }
  }
}
