package tessera.acceptance;

import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Supplier;
import tessera.bench.cluster.Await;

/** For assertions on a view that is only the last moment's, which a stall of one node can spoil. */
final class Eventually {
  private static final Duration PATIENCE = Duration.ofSeconds(30);
  private static final Duration PAUSE = Duration.ofMillis(100);

  interface Assertions {
    void check() throws Exception;
  }

  private Eventually() {}

  /** The first of a list, once it has one. */
  static <T> T first(String what, Supplier<List<T>> list) {
    List<T> found = new ArrayList<>();
    try {
      Await.until(what, PATIENCE, () -> found.addAll(list.get()));
    } catch (InterruptedException e) {
      Thread.currentThread().interrupt();
      throw new IllegalStateException("interrupted while waiting for " + what, e);
    }
    return found.getFirst();
  }

  /** Returns once they all hold together, or throws the last failure. */
  static void holds(Assertions assertions) throws Exception {
    holds(PATIENCE, assertions);
  }

  static void holds(Duration patience, Assertions assertions) throws Exception {
    long dueNanos = System.nanoTime() + patience.toNanos();
    while (true) {
      try {
        assertions.check();
        return;
      } catch (AssertionError failure) {
        if (System.nanoTime() - dueNanos > 0) {
          throw failure;
        }
        Thread.sleep(PAUSE);
      }
    }
  }
}
