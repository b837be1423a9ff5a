package tessera.bench.load;

import java.util.function.BooleanSupplier;

/**
 * Limits the requests in flight to what a server takes, by additive increase and multiplicative
 * decrease. A refused batch has crossed the server's link all the same, so a sender that only
 * repeated it would crowd out those that are taken. Thread-safe.
 */
public final class SendWindow {
  private static final double LEAST = 2;
  private static final double GROWTH_PER_SUCCESS = 0.125;
  private static final double KEPT_AT_FAILURE = 0.7;

  private double most;
  private double size;
  private int inFlight;
  private long shrinks;

  public SendWindow(int most) {
    this.most = most;
    size = Math.min(LEAST, most);
  }

  /** Waits for room, and makes a request that blocks until it knows whether it succeeded. */
  public boolean send(BooleanSupplier request) throws InterruptedException {
    long shrinksAtStart = enter();
    boolean succeeded = false;
    try {
      succeeded = request.getAsBoolean();
      return succeeded;
    } finally {
      leave(succeeded, shrinksAtStart);
    }
  }

  /** From the next answer on, it is no larger than this. */
  public synchronized void limitTo(double requests) {
    most = Math.max(1, requests);
  }

  public synchronized int size() {
    return (int) size;
  }

  private synchronized long enter() throws InterruptedException {
    while (inFlight >= size()) {
      wait();
    }
    inFlight++;
    wakeNextIfRoom();
    return shrinks;
  }

  /** Requests that were in flight together fail for one cause, so they shrink it once. */
  private synchronized void leave(boolean succeeded, long shrinksAtStart) {
    inFlight--;
    if (succeeded) {
      size = Math.min(most, size + GROWTH_PER_SUCCESS);
    } else if (shrinksAtStart == shrinks) {
      shrinks++;
      size = Math.min(most, Math.max(LEAST, size * KEPT_AT_FAILURE));
    }
    wakeNextIfRoom();
  }

  private void wakeNextIfRoom() {
    if (inFlight < size()) {
      notify();
    }
  }
}
