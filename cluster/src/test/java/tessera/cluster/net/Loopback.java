package tessera.cluster.net;

import java.io.IOException;
import java.time.Duration;
import java.util.concurrent.Callable;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.random.RandomGenerator;

/** Ports and patience, for tests of real sockets. */
public final class Loopback {
  /** Below the range that outgoing connections use, so that a port stays free across a restart. */
  private static final AtomicInteger NEXT_PORT =
      new AtomicInteger(RandomGenerator.getDefault().nextInt(12_000, 30_000));

  private Loopback() {}

  /** The first of three free ports in a row. */
  public static Address freeAddress() {
    for (int tries = 0; tries < 500; tries++) {
      Address first = Address.loopback(NEXT_PORT.getAndAdd(3));
      try {
        for (int i = 0; i < 3; i++) {
          first.plus(i).requireFree();
        }
        return first;
      } catch (IOException taken) {
        // Try the next three.
      }
    }
    throw new AssertionError("no free ports");
  }

  /** Waits until the condition holds. An {@link IOException} means not yet. */
  public static void eventually(String what, Callable<Boolean> condition) throws Exception {
    long deadline = System.nanoTime() + Duration.ofSeconds(30).toNanos();
    IOException last = null;
    while (System.nanoTime() - deadline < 0) {
      try {
        if (condition.call()) {
          return;
        }
      } catch (IOException e) {
        last = e;
      }
      Thread.sleep(20);
    }
    throw new AssertionError("never happened: " + what, last);
  }
}
