package tessera.server.http;

import java.time.Duration;
import tessera.index.memory.HeapBudget;
import tessera.store.env.FileHandles;

/**
 * What clients may hold of a server, and for how long.
 *
 * @param bodyBytes the memory of all large request bodies that are not yet answered
 * @param idle how long a connection may take to bring its next request's headers
 * @param stall how long a body or an answer may stand still
 * @param streamStall how long a streamed answer may stand still
 */
public record HttpLimits(
    int connections, int bodyBytes, Duration idle, Duration stall, Duration streamStall) {
  public static final HttpLimits DEFAULT =
      new HttpLimits(
          connectionsThatFit(),
          HeapBudget.OF_THIS_JVM.bodyBytes(),
          // Longer than most clients keep an idle connection, so that they are the ones to close
          // it.
          Duration.ofSeconds(120),
          Duration.ofSeconds(30),
          Duration.ofMinutes(5));

  private static int connectionsThatFit() {
    long sockets = FileHandles.forClients();
    return Math.clamp(sockets - overflowOf(sockets), 1, HeapBudget.OF_THIS_JVM.connections());
  }

  private static int overflowOf(long connections) {
    return Math.clamp(connections / 8, 8, 256);
  }

  /** How many connections past the limit are told of it. Any more are closed without a word. */
  int overflowConnections() {
    return overflowOf(connections);
  }

  /** The part of {@link #bodyBytes} that uploads which take seconds may hold. */
  int slowBodyBytes() {
    return bodyBytes / 4 * 3;
  }

  /** The memory of all connections that have sent a long request line, or long headers. */
  int headBytes() {
    return Math.max(bodyBytes / 4, RequestDecoder.MAX_HELD_BYTES);
  }

  /** The memory of the parsed arguments of all unanswered requests that have many. */
  int argumentBytes() {
    return Math.max(bodyBytes / 2, Arguments.MAX_BYTES);
  }

  /** The memory of all large answers being made, and of all answers that wait for their clients. */
  int allAnswerBytes() {
    return largeAnswerBytes() + keptForSmallerAnswers(Integer.MAX_VALUE);
  }

  /** Or slow readers of large answers would leave no room for a shopper's page. */
  int keptForSmallerAnswers(int answerBytes) {
    int steps = answerBytes > 1 << 20 ? 2 : answerBytes > 256 << 10 ? 1 : 0;
    return largeAnswerBytes() / 8 * steps;
  }

  private int largeAnswerBytes() {
    return Math.max(bodyBytes, HeapBudget.LARGEST_ANSWER_BYTES);
  }

  /** What clients can hold of the heap outside its pool, but for their running searches. */
  public long unpooledBytes(HeapBudget heap) {
    return (heap.assuredConnections() + overflowConnections()) * HeapBudget.BYTES_PER_CONNECTION;
  }
}
