package tessera.cli;

import java.io.IOException;
import java.io.InterruptedIOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import org.apache.lucene.util.IOSupplier;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Option;
import tessera.cluster.net.Address;
import tessera.cluster.secrets.SecretsFile;
import tessera.cluster.zookeeper.AuthorityMigration;
import tessera.cluster.zookeeper.CoordinatorRefusal;
import tessera.cluster.zookeeper.CoordinatorTls;

/** The options by which a command reaches the coordinators. */
final class CoordinatorOptions {
  @Option(
      names = "--coordinators",
      required = true,
      split = ",",
      paramLabel = "HOST:PORT",
      description = "Every coordinator.")
  List<Address> addresses;

  @Option(
      names = "--cluster-name",
      paramLabel = "NAME",
      description =
          "Which of the clusters that share these coordinators. Default: the one without a name.")
  @Nullable String name;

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
    CoordinatorTls unnamed = identityIn(secrets);
    return name == null ? unnamed : unnamed.forCluster(name);
  }

  private CoordinatorTls identityIn(@Nullable Path secrets) throws IOException {
    if (secrets != null && authorities != null) {
      return identity == null
          ? CoordinatorTls.existingWithSecrets(secrets, authorities)
          : CoordinatorTls.existing(identity, authorities);
    }
    if (authorities != null || identity != null) {
      throw new CommandFailure(
          "TLS to an existing ensemble takes both --secrets and --coordinator-ca");
    }
    return CoordinatorTls.own(secrets);
  }

  /** For a node that has its directory, if the ensemble knows it by the secrets' authority. */
  void secureOwnership(CoordinatorTls tls, @Nullable Path secrets, Path data) throws IOException {
    if (secrets != null && authorities != null && identity == null) {
      AuthorityMigration.secure(
          addresses, tls, SecretsFile.read(secrets).authority(), authorities, data);
    }
  }

  /** Repeats a call to the coordinators until a quorum answers it. */
  static <T> T await(IOSupplier<T> call, Duration timeout) throws IOException {
    long deadlineNanos = System.nanoTime() + timeout.toNanos();
    do {
      try {
        return call.get();
      } catch (InterruptedIOException | CoordinatorRefusal e) {
        throw e;
      } catch (IOException e) {
        // They may be starting, or voting. Each try takes a second.
      }
    } while (System.nanoTime() - deadlineNanos < 0);
    throw new CommandFailure(
        "no quorum of the coordinators answered in "
            + Units.format(timeout)
            + "; check that they run, with these same secrets or none, and that a new ensemble was started with --new");
  }
}
