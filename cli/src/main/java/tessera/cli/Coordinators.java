package tessera.cli;

import static java.util.Objects.requireNonNullElse;

import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Option;
import tessera.cluster.net.Address;
import tessera.cluster.zookeeper.CoordinatorTls;

/** The options by which a command reaches the coordinators. */
final class Coordinators {
  @Option(
      names = "--coordinators",
      required = true,
      split = ",",
      paramLabel = "HOST:PORT",
      description = "Every coordinator.")
  List<Address> addresses;

  @Option(
      names = "--coordinator-ca",
      paramLabel = "FILE",
      description = "For an existing ZooKeeper ensemble: who signed its certificates, in PEM.")
  @Nullable Path authorities;

  @Option(
      names = "--coordinator-identity",
      paramLabel = "FILE",
      description = "The PEM certificate and key to show that ensemble. Default: the secrets'.")
  @Nullable Path identity;

  CoordinatorTls tls(@Nullable Path secrets) throws IOException {
    if (secrets != null && authorities != null) {
      return CoordinatorTls.existing(requireNonNullElse(identity, secrets), authorities);
    }
    if (authorities != null || identity != null) {
      throw new Failure("TLS to an existing ensemble takes both --secrets and --coordinator-ca");
    }
    return CoordinatorTls.own(secrets);
  }
}
