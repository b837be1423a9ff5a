package tessera.bench.cluster;

import java.time.Duration;

/** Waits for something that a real cluster does in its own time. */
public final class Await {
  private static final Duration POLL_INTERVAL = Duration.ofMillis(20);

  /** Asked again and again. */
  public interface Condition {
    boolean holds() throws InterruptedException;
  }

  private Await() {}

  /** Returns once the condition holds, or throws an exception that names what was waited for. */
  public static void until(String what, Duration timeout, Condition condition)
      throws InterruptedException {
    long startNanos = System.nanoTime();
    while (!condition.holds()) {
      if (System.nanoTime() - startNanos > timeout.toNanos()) {
        throw new IllegalStateException("waited " + timeout.toSeconds() + " s for " + what);
      }
      Thread.sleep(POLL_INTERVAL);
    }
  }
}
