package tessera.server.http;

import java.time.Duration;
import tessera.index.HeapBudget;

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
          HeapBudget.OF_THIS_JVM.connections(),
          HeapBudget.OF_THIS_JVM.bodyBytes(),
          // Longer than most clients keep an idle connection, so that they are the ones to close
          // it.
          Duration.ofSeconds(120),
          Duration.ofSeconds(30),
          Duration.ofMinutes(5));

  /** The memory of the parsed arguments of all unanswered requests that have many. */
  int argumentBytes() {
    return Math.max(bodyBytes / 2, Arguments.MAX_BYTES);
  }

  /** The memory of all large answers being made, and of all answers that wait for their clients. */
  int answerBytes() {
    return Math.max(bodyBytes, HeapBudget.LARGEST_ANSWER_BYTES);
  }
}
