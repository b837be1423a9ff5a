package tessera.cluster;

import java.util.concurrent.atomic.AtomicLong;
import tessera.index.Refusal.Code;
import tessera.store.SizeLimits;
import tessera.store.write.WriteOutcome;

/** Bounds the memory of batches that are under way. Thread-safe. */
final class WriteBudget {
  static final WriteOutcome SPENT =
      new WriteOutcome.Refused(Code.OVERLOADED, "too many writes are under way");

  /** What even the smallest batch costs to keep track of. */
  private static final long OVERHEAD_BYTES = 1024;

  private final AtomicLong takenBytes = new AtomicLong();

  static long costBytes(byte[] body) {
    return body.length + OVERHEAD_BYTES;
  }

  boolean tryTake(byte[] body) {
    if (takenBytes.addAndGet(costBytes(body)) > SizeLimits.UNANSWERED_BATCH_BYTES) {
      giveBack(body);
      return false;
    }
    return true;
  }

  void giveBack(byte[] body) {
    takenBytes.addAndGet(-costBytes(body));
  }
}
