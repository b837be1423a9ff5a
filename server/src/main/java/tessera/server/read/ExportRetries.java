package tessera.server.read;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static java.util.concurrent.TimeUnit.SECONDS;

import java.util.concurrent.locks.LockSupport;
import java.util.function.Supplier;
import tessera.index.Refusal;

/**
 * Repeats an export's refused asks, with exponential backoff. An export makes thousands of asks,
 * and a partition that sheds one of them must not end it.
 */
final class ExportRetries {
  private static final long PATIENCE_NANOS = SECONDS.toNanos(10);
  private static final long FIRST_PAUSE_NANOS = MILLISECONDS.toNanos(5);
  private static final long LONGEST_PAUSE_NANOS = MILLISECONDS.toNanos(500);

  private ExportRetries() {}

  /**
   * Blocks until there are replies, or throws a refusal that is final or has lasted too long.
   *
   * @param check throws if the replies are no longer wanted
   */
  static byte[][] insist(Supplier<byte[][]> ask, Runnable check) {
    long endNanos = System.nanoTime() + PATIENCE_NANOS;
    for (long pause = FIRST_PAUSE_NANOS; ; pause = Math.min(2 * pause, LONGEST_PAUSE_NANOS)) {
      try {
        return ask.get();
      } catch (Refusal refusal) {
        if (!refusal.code().retryable() || System.nanoTime() - endNanos >= 0) {
          throw refusal;
        }
      }
      LockSupport.parkNanos(pause);
      check.run();
    }
  }
}
