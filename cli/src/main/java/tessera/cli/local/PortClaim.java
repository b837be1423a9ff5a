package tessera.cli.local;

import java.io.IOException;
import java.net.ServerSocket;
import java.nio.file.Path;
import tessera.cluster.net.Address;

/**
 * A range of free ports for a new cluster. Its servers take seconds to bind them, so meanwhile the
 * range's last port is held, to keep away another cluster that is choosing at the same time.
 */
record PortClaim(ClusterLayout layout, ServerSocket marker) implements AutoCloseable {
  private static final int FIRST_PORT = 7400;
  private static final int STEP = 100;

  /** Outgoing connections take their ports from above this. */
  private static final int END_PORT = 32_000;

  private static final int RANGES = (END_PORT - FIRST_PORT) / STEP;

  /** Looks for a free range from the given one on, where range 0 starts at 7400. */
  static PortClaim search(int firstRange, Path directory, ClusterLayout.Size size)
      throws IOException {
    for (long i = 0; i < RANGES; i++) {
      int base = FIRST_PORT + STEP * Math.floorMod(firstRange + i, RANGES);
      var layout = new ClusterLayout(directory, size, base);
      var marker = new ServerSocket();
      try {
        marker.bind(
            Address.loopback(Math.ceilDiv(layout.endPort() + 1, STEP) * STEP - 1).resolve());
        for (int port = base; port < layout.endPort(); port++) {
          Address.loopback(port).requireFree();
        }
        return new PortClaim(layout, marker);
      } catch (IOException taken) {
        marker.close();
      }
    }
    throw new IOException("found no free range of ports; choose one with --base-port");
  }

  @Override
  public void close() throws IOException {
    marker.close();
  }
}
