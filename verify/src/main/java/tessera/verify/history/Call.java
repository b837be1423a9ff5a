package tessera.verify.history;

/**
 * Where and when a request was made.
 *
 * @param sentNanos taken before the request left
 * @param receivedNanos taken after its answer arrived, or the client gave up
 */
public record Call(String node, long sentNanos, long receivedNanos) {
  @Override
  public String toString() {
    return "%s, %,d to %,d µs".formatted(node, sentNanos / 1000, receivedNanos / 1000);
  }
}
