package tessera.index.memory;

import static tessera.index.Refusal.Code.OVERLOADED;

import java.util.concurrent.atomic.AtomicLong;

/**
 * The part of the heap that requests and a primary's indexing share. Each kind has a limit of its
 * own, but those add up to more than any heap, so all draw from here as well. Thread-safe.
 *
 * <p>Nothing waits for room while it holds some, and the largest of each kind fits by itself. So a
 * refusal passes once others have ended.
 */
public final class HeapLedger {
  public static final HeapLedger OF_THIS_JVM = new HeapLedger(HeapBudget.OF_THIS_JVM);

  /** Only accounts that are no larger may take the last of it. */
  private static final long SMALL_BYTES = 1 << 20;

  private final HeapBudget budget;
  private final AtomicLong takenBytes = new AtomicLong();

  public HeapLedger(HeapBudget budget) {
    this.budget = budget;
  }

  public long takenBytes() {
    return takenBytes.get();
  }

  public Account open() {
    return open(0);
  }

  /** For work of which other accounts hold the first so many bytes already. */
  public Account open(long prepaidBytes) {
    return new Account(prepaidBytes);
  }

  private long limitFor(long accountBytes) {
    return accountBytes <= SMALL_BYTES ? budget.ledgerBytes() : budget.ledgerBytesForLarge();
  }

  private boolean change(long fromBytes, long toBytes) {
    long moreBytes = toBytes - fromBytes;
    while (moreBytes != 0) {
      long before = takenBytes.get();
      if (moreBytes > 0 && before + moreBytes > limitFor(toBytes)) {
        return false;
      } else if (takenBytes.compareAndSet(before, before + moreBytes)) {
        break;
      }
    }
    return true;
  }

  /** What one piece of work takes. A change for which there is no room leaves it as it was. */
  public final class Account implements AutoCloseable {
    private final long prepaidBytes;
    private volatile long coveredBytes;
    private boolean isClosed;

    private Account(long prepaidBytes) {
      this.prepaidBytes = prepaidBytes;
    }

    public synchronized boolean resize(long bytes) {
      if (isClosed || !change(owedFor(coveredBytes), owedFor(bytes))) {
        return false;
      }
      coveredBytes = bytes;
      return true;
    }

    public synchronized boolean add(long bytes) {
      return resize(coveredBytes + bytes);
    }

    /** Grows to at least so much. It takes a little more, so that most calls have nothing to do. */
    public boolean tryCover(long bytes) {
      if (bytes <= coveredBytes) {
        return true;
      }
      synchronized (this) {
        return bytes <= coveredBytes || resize(bytes + bytes / 32) || resize(bytes);
      }
    }

    /** The same, or throws {@code overloaded}. */
    public void cover(long bytes) {
      if (!tryCover(bytes)) {
        throw OVERLOADED.because("too little of the heap is free while other large requests run");
      }
    }

    /** Safe to repeat. A job that outlives it gets no more. */
    @Override
    public synchronized void close() {
      var _ = resize(0);
      isClosed = true;
    }

    private long owedFor(long bytes) {
      return Math.max(0, bytes - prepaidBytes);
    }
  }
}
