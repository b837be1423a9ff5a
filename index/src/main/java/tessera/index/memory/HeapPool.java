package tessera.index.memory;

import static tessera.index.Refusal.Code.OVERLOADED;

import java.time.Duration;
import java.util.concurrent.atomic.AtomicLong;
import java.util.concurrent.atomic.AtomicReference;
import java.util.concurrent.locks.LockSupport;
import org.jspecify.annotations.Nullable;

/**
 * The part of the heap that requests and a primary's indexing share. Each kind has a limit of its
 * own, but those add up to more than any heap, so all draw from here as well. Thread-safe.
 *
 * <p>The largest of each kind fits by itself. Batches that grow side by side could still refuse
 * each other for ever, so one at a time may wait for room. It is then the <i>senior</i>, and no
 * other large account gets what it may yet need.
 */
public final class HeapPool {
  public static final HeapPool OF_THIS_JVM = new HeapPool(HeapBudget.OF_THIS_JVM);

  /** Only accounts that are no larger may take the last of it. */
  private static final long SMALL_BYTES = 1 << 20;

  private static final long POLL_NANOS = 2_000_000;

  private final HeapBudget budget;
  private final AtomicLong takenBytes = new AtomicLong();

  private final Duration patience;
  private final AtomicReference<@Nullable Account> senior = new AtomicReference<>();

  public HeapPool(HeapBudget budget) {
    this(budget, Duration.ofSeconds(4));
  }

  /** The senior waits no longer than {@code patience} at a time. */
  public HeapPool(HeapBudget budget, Duration patience) {
    this.budget = budget;
    this.patience = patience;
  }

  public long takenBytes() {
    return takenBytes.get();
  }

  public Account open() {
    return open(0);
  }

  /** For work of which other accounts hold the first so many bytes already. */
  public Account open(long prepaidBytes) {
    return new Account(prepaidBytes, /* mayWait= */ true);
  }

  /** For work that those who have the room may be waiting for. It never becomes the senior. */
  public Account openImpatient() {
    return new Account(0, /* mayWait= */ false);
  }

  private long limitFor(Account account, long accountBytes) {
    if (accountBytes <= SMALL_BYTES) {
      return budget.poolBytes();
    }
    Account first = senior.get();
    long keptBytes =
        first == null || first.equals(account) ? 0 : budget.batchBytes() - first.coveredBytes;
    return budget.poolBytesForLarge() - Math.max(0, keptBytes);
  }

  private boolean change(Account account, long fromBytes, long toBytes) {
    long moreBytes = toBytes - fromBytes;
    while (moreBytes != 0) {
      long before = takenBytes.get();
      if (moreBytes > 0 && before + moreBytes > limitFor(account, toBytes)) {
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
    private final boolean mayWait;
    private volatile long coveredBytes;
    private boolean isClosed;

    private Account(long prepaidBytes, boolean mayWait) {
      this.mayWait = mayWait;
      this.prepaidBytes = prepaidBytes;
    }

    public synchronized boolean resize(long bytes) {
      if (isClosed || !change(this, owedFor(coveredBytes), owedFor(bytes))) {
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

    /**
     * As {@link #cover}, but waits for room unless another is the senior. Its thread must not be
     * one that others need to end. Call {@link #stopGrowing} afterwards.
     */
    public void await(long bytes) {
      if (mayWait
          && !tryCover(bytes)
          && (senior.compareAndSet(null, this) || equals(senior.get()))) {
        for (long left = patience.toNanos(); left > 0 && !tryCover(bytes); left -= POLL_NANOS) {
          LockSupport.parkNanos(POLL_NANOS);
        }
      }
      cover(bytes);
    }

    public void stopGrowing() {
      senior.compareAndSet(this, null);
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
