package tessera.server.read;

import static tessera.index.Refusal.Code.OVERLOADED;

import java.util.concurrent.atomic.AtomicLong;
import java.util.function.LongSupplier;
import tessera.index.memory.HeapBudget;
import tessera.index.memory.HeapPool;

/**
 * The heap that running searches and exports take between them. Each is charged for all that it
 * allocates but a large answer, whose size is known, so no kind of plan or table can be overlooked.
 * Thread-safe.
 *
 * <p>Much of that may be garbage, so one that outgrows the budget is not refused for it. It goes on
 * with a loan, which is called in once the collector finds the heap half full, and clearly fuller
 * than it has been during that work. A loan ends when the budget has room again.
 */
public final class SearchMemory {
  /** Stopping a read that takes no more of the budget than this would free next to nothing. */
  private static final int ASSURED_SHARE = 64;

  private final HeapBudget budget;
  private final LongSupplier liveHeapBytes;
  private final AtomicLong takenBytes = new AtomicLong();

  public SearchMemory(HeapBudget budget) {
    this(budget, new LiveHeap()::bytes);
  }

  public SearchMemory(HeapBudget budget, LongSupplier liveHeapBytes) {
    this.budget = budget;
    this.liveHeapBytes = liveHeapBytes;
  }

  public long takenBytes() {
    return takenBytes.get();
  }

  Account open() {
    return new Account();
  }

  /** What one search or export has been charged. One thread at a time uses it. */
  final class Account implements AutoCloseable {
    private final HeapPool.Account answer = HeapPool.OF_THIS_JVM.open();
    private long chargedBytes;
    private boolean isOnLoan;
    private long leastLiveBytes = Long.MAX_VALUE;

    private Account() {}

    /** Hears the most that its work holds now, and throws {@code overloaded} if it must stop. */
    void cover(long bytes) {
      if (bytes <= HeapBudget.UNCOUNTED_SEARCH_BYTES) {
        leaveBudget();
        isOnLoan = false;
        return;
      }
      long liveBytes = liveHeapBytes.getAsLong();
      leastLiveBytes = Math.min(leastLiveBytes, liveBytes);
      if (isOnLoan && takenBytes.get() + bytes <= budget.searchBytes()) {
        isOnLoan = false;
        leastLiveBytes = liveBytes;
      }
      if (!isOnLoan) {
        long allBytes = takenBytes.addAndGet(bytes - chargedBytes);
        isOnLoan = bytes > chargedBytes && allBytes > budget.searchBytes();
        chargedBytes = bytes;
      }
      if (isOnLoan) {
        leaveBudget();
        if (bytes > budget.searchBytes() / ASSURED_SHARE && isCalledIn(liveBytes)) {
          throw OVERLOADED.because("this node has too little memory free for so large a read");
        }
      }
    }

    /** Makes room for an answer's buffer and for the copy into which it grows, or throws. */
    void coverAnswer(int bytes) {
      answer.cover(2L * bytes);
    }

    /**
     * Makes room for the replies that an export holds and for the next, or throws. None is garbage,
     * so none gets a loan.
     */
    void coverReplies(long bytes) {
      answer.cover(2 * bytes);
    }

    /** Garbage that has been promoted can keep it fuller than half, but not near its end. */
    private boolean isCalledIn(long liveBytes) {
      return liveBytes > budget.heapBytes() / 8 * 7
          || (liveBytes > budget.heapBytes() / 2
              && liveBytes - leastLiveBytes > budget.searchBytes());
    }

    private void leaveBudget() {
      if (chargedBytes > 0) {
        takenBytes.addAndGet(-chargedBytes);
        chargedBytes = 0;
      }
    }

    @Override
    public void close() {
      leaveBudget();
      answer.close();
    }
  }
}
