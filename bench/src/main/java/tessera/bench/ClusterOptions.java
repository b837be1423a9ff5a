package tessera.bench;

import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.ParameterException;
import picocli.CommandLine.Spec;
import tessera.bench.cluster.Address;
import tessera.bench.cluster.ClusterLimits;
import tessera.bench.cluster.LocalCluster;
import tessera.bench.cluster.SecretsOption;
import tessera.client.Credentials;

/** The flags that say which cluster a command drives. */
final class ClusterOptions {
  @Spec(Spec.Target.MIXEE)
  CommandSpec spec;

  @Option(names = "--dir", description = "Start a cluster in this new directory, which is kept.")
  @Nullable Path directory;

  @Option(names = "--replicas", description = "How many replicas to start beside the primary.")
  int replicas = 3;

  @Option(names = "--partitions", description = "Each has a builder and that many replicas.")
  int partitions = 1;

  @Option(
      names = "--to",
      split = ",",
      paramLabel = "HOST:PORT",
      description = "Or drive these nodes of a running, empty cluster. Give its limits too.")
  @Nullable List<String> running;

  @Option(names = "--max-lag")
  Duration maxLag = Duration.ofSeconds(5);

  @Option(names = "--pin-lease")
  Duration pinLease = Duration.ofSeconds(15);

  @Option(names = "--max-pin-age")
  Duration maxPinAge = Duration.ofMinutes(5);

  @Option(names = "--max-pinned-mib", description = "0 leaves it to the cluster.")
  long maxPinnedMib = 0;

  @Mixin SecretsOption secrets;

  ClusterLimits limits() {
    return new ClusterLimits(maxLag, pinLease, maxPinAge, maxPinnedMib << 20);
  }

  /** The nodes of a running cluster, or none if one is to be started. */
  List<Address> runningNodes() throws IOException {
    Credentials credentials = secrets.security().credentials();
    return running == null || directory != null
        ? List.of()
        : running.stream().map(http -> new Address(http, http, credentials)).toList();
  }

  LocalCluster start() throws IOException, InterruptedException {
    if (directory == null || running != null) {
      throw new ParameterException(spec.commandLine(), "Give either --dir or --to");
    }
    return LocalCluster.create(directory, partitions, replicas, limits(), secrets.security());
  }
}
