package tessera.acceptance;

import java.io.IOException;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.util.List;
import java.util.concurrent.ThreadLocalRandom;
import java.util.stream.Gatherers;
import java.util.stream.IntStream;

/** Ports below those that outgoing connections take, and above those that clusters choose. */
final class FreePorts {
  private FreePorts() {}

  static List<Integer> inARow(int count) {
    return IntStream.range(32_000 + ThreadLocalRandom.current().nextInt(500), 32_768)
        .boxed()
        .gather(Gatherers.windowSliding(count))
        .filter(ports -> ports.stream().allMatch(FreePorts::isFree))
        .findFirst()
        .orElseThrow();
  }

  private static boolean isFree(int port) {
    try (var socket = new ServerSocket(port, 1, InetAddress.getLoopbackAddress())) {
      return socket.isBound();
    } catch (IOException taken) {
      return false;
    }
  }
}
