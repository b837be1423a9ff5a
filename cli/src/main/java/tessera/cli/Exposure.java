package tessera.cli;

import java.net.UnknownHostException;
import java.util.List;
import picocli.CommandLine.Option;
import tessera.cluster.net.Address;

/** Keeps a cluster on loopback unless its operator says otherwise. */
final class Exposure {
  @Option(
      names = "--insecure",
      description =
          "Allow addresses other than loopback. Whoever can reach them can read and change everything.")
  boolean insecure;

  /** Call it before listening on or connecting to the addresses. */
  void permit(List<Address> addresses) throws UnknownHostException {
    for (Address address : addresses) {
      if (!insecure && !address.resolve().getAddress().isLoopbackAddress()) {
        throw new Failure(
            address
                + " is not a loopback address, and nothing here is encrypted or authenticated;"
                + " on a network that you trust, add --insecure");
      }
    }
  }
}
