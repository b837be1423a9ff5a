package tessera.bench.load;

/** Sends requests from the moment that it is made. */
public interface Sender extends AutoCloseable {
  /** Waits until all is sent and answered, and throws if making or sending a request did. */
  void join() throws InterruptedException;

  /** After {@link #join}: how many requests were due in the window, and were never sent. */
  default long unsent(Timings.Window window) {
    return 0;
  }

  /** Sends nothing more. */
  @Override
  void close();
}
