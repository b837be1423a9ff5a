package tessera.bench.measure;

/** Sends requests from the moment that it is made. */
interface Sender extends AutoCloseable {
  /** Waits until all is sent and answered, and throws if making or sending a request did. */
  void join() throws InterruptedException;

  /** Sends nothing more. */
  @Override
  void close();
}
