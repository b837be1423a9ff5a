package tessera.cluster.write;

import java.util.Optional;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.IntSupplier;
import tessera.index.Refusal.Code;
import tessera.store.config.SizeLimits;
import tessera.store.write.WriteOutcome;

/** Bounds the memory of batches that are under way. Thread-safe. */
final class WriteBudget {
  static final WriteOutcome SPENT =
      new WriteOutcome.Refused(Code.OVERLOADED, "too many writes are under way");

  /** What even the smallest batch costs to keep track of. */
  private static final long OVERHEAD_BYTES = 1024;

  private final AtomicLong takenBytes = new AtomicLong();
  private final IntSupplier partitions;

  WriteBudget(IntSupplier partitions) {
    this.partitions = partitions;
  }

  /** Whether it holds more than a connection to another node would queue. */
  boolean isTooMuchToForward() {
    return Math.min(takenBytes.get(), limitBytes()) > SizeLimits.UNANSWERED_BATCH_BYTES;
  }

  private long limitBytes() {
    return SizeLimits.unansweredBytesOnPrimary(partitions.getAsInt());
  }

  static long costBytes(byte[] body) {
    return body.length + OVERHEAD_BYTES;
  }

  /** Nothing, if there is no room for this batch. */
  Optional<Share> tryTake(byte[] body) {
    var share = new Share(costBytes(body));
    if (takenBytes.addAndGet(costBytes(body)) > limitBytes()) {
      share.giveBack();
      return Optional.empty();
    }
    return Optional.of(share);
  }

  /** What one batch has taken. */
  final class Share {
    private final AtomicLong heldBytes;

    private Share(long bytes) {
      heldBytes = new AtomicLong(bytes);
    }

    /** Safe to repeat. */
    void giveBack() {
      takenBytes.addAndGet(-heldBytes.getAndSet(0));
    }
  }
}
