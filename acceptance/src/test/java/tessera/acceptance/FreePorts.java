package tessera.acceptance;

import java.io.IOException;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.ThreadLocalRandom;
import java.util.stream.Gatherers;
import java.util.stream.IntStream;

/** Ports below those that outgoing connections take, and above those that clusters choose. */
final class FreePorts {
  private static final int FIRST = 32_000;
  private static final int END = 32_768;

  /** They are given out in turn, since those of a server that a test has stopped look free. */
  private static int next = FIRST + ThreadLocalRandom.current().nextInt(500);

  private FreePorts() {}

  static synchronized List<Integer> inARow(int count) {
    List<Integer> found = firstFrom(next, count).or(() -> firstFrom(FIRST, count)).orElseThrow();
    next = found.getLast() + 1;
    return found;
  }

  private static Optional<List<Integer>> firstFrom(int start, int count) {
    return IntStream.range(start, END)
        .boxed()
        .gather(Gatherers.windowSliding(count))
        .filter(ports -> ports.stream().allMatch(FreePorts::isFree))
        .findFirst();
  }

  private static boolean isFree(int port) {
    try (var socket = new ServerSocket(port, 1, InetAddress.getLoopbackAddress())) {
      return socket.isBound();
    } catch (IOException taken) {
      return false;
    }
  }
}
