package tessera.cli;

import java.util.List;
import picocli.CommandLine.Option;
import tessera.cluster.net.Address;

/** The option by which a command finds the coordinators. */
final class Coordinators {
  @Option(
      names = "--coordinators",
      required = true,
      split = ",",
      paramLabel = "HOST:PORT",
      description = "Every coordinator.")
  List<Address> addresses;
}
