package tessera.bench.faults;

import java.util.List;
import tessera.bench.cluster.LocalProcess;

/** Reads from a server's command where it listens. */
final class Ports {
  private Ports() {}

  /** The port, or the range, at which other servers reach it. */
  static String forPeers(LocalProcess server) {
    if (server.command().contains("--peer")) {
      return Integer.toString(port(option(server, "--peer")));
    }
    int first = ofCoordinator(server);
    return first + "-" + (first + 2);
  }

  static int ofCoordinator(LocalProcess coordinator) {
    List<String> ensemble = List.of(option(coordinator, "--ensemble").split(",", -1));
    return port(ensemble.get(Integer.parseInt(option(coordinator, "--id")) - 1));
  }

  private static String option(LocalProcess server, String name) {
    return server.command().get(server.command().indexOf(name) + 1);
  }

  private static int port(String address) {
    return Integer.parseInt(address.substring(address.lastIndexOf(':') + 1));
  }
}
