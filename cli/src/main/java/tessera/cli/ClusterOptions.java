package tessera.cli;

import static java.util.Objects.requireNonNullElse;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.security.SecureRandom;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Option;
import tessera.cluster.group.ClusterRecord;
import tessera.cluster.group.Roster;
import tessera.index.Refusal;
import tessera.index.schema.Schema;
import tessera.store.Config;
import tessera.store.Limits;

/** What a cluster is created with. An option that is left out has no say about an existing one. */
final class ClusterOptions {
  @Option(
      names = "--schema",
      paramLabel = "FILE",
      description = "The fields to index. Default: the listing schema.")
  @Nullable Path schemaFile;

  @Option(
      names = "--max-lag",
      paramLabel = "DURATION",
      description = "A node that is further behind refuses reads. Default: 5s.")
  @Nullable Duration maxLag;

  @Option(
      names = "--pin-lease",
      paramLabel = "DURATION",
      description = "How long a snapshot stays readable after its last use. Default: 15s.")
  @Nullable Duration pinLease;

  @Option(
      names = "--max-pin-age",
      paramLabel = "DURATION",
      description = "The longest that a reader may hold an old snapshot. Default: 5m.")
  @Nullable Duration maxPinAge;

  @Option(
      names = "--max-pinned-bytes",
      paramLabel = "SIZE",
      description =
          "The most disk that old snapshots may hold on a node. Default: half the free space.")
  Units.@Nullable Size maxPinnedBytes;

  @Option(
      names = "--keep-deletes",
      paramLabel = "DURATION",
      description = "How long a deleted listing keeps its versions. Default: 24h.")
  @Nullable Duration keepDeletes;

  /** The first record of a new cluster. */
  ClusterRecord newCluster(int nodesPerDisk) throws IOException {
    return firstRecord(newClusterId(), nodesPerDisk);
  }

  static long newClusterId() {
    return new SecureRandom().nextLong(1, Long.MAX_VALUE);
  }

  ClusterRecord firstRecord(long clusterId, int nodesPerDisk) throws IOException {
    Limits usual = Limits.DEFAULT;
    var limits =
        new Limits(
            requireNonNullElse(maxLag, usual.maxLag()),
            requireNonNullElse(pinLease, usual.pinLease()),
            requireNonNullElse(maxPinAge, usual.maxPinAge()),
            maxPinnedBytes == null ? usual.maxPinnedBytes() : maxPinnedBytes.bytes(),
            nodesPerDisk,
            requireNonNullElse(keepDeletes, usual.keepDeletes()));

    return new ClusterRecord(clusterId, new Config(schema().toJson(), limits), Roster.INITIAL);
  }

  private Schema schema() throws IOException {
    if (schemaFile == null) {
      return Schema.listings();
    }
    try {
      return Schema.parse(Files.readString(schemaFile));
    } catch (IOException | Refusal e) {
      throw new IOException("cannot use the schema " + schemaFile, e);
    }
  }

  /** Fails if an option that was given differs from what the cluster has. */
  void requireAgreement(Config asked, Config actual) {
    List<String> differences = new ArrayList<>();
    if (schemaFile != null && !asked.schema().equals(actual.schema())) {
      differences.add("another schema");
    }
    Limits limits = actual.limits();
    compare("--max-lag", maxLag, limits.maxLag(), differences);
    compare("--pin-lease", pinLease, limits.pinLease(), differences);
    compare("--max-pin-age", maxPinAge, limits.maxPinAge(), differences);
    compare("--keep-deletes", keepDeletes, limits.keepDeletes(), differences);
    if (maxPinnedBytes != null && maxPinnedBytes.bytes() != limits.maxPinnedBytes()) {
      differences.add(
          limits.maxPinnedBytes() == 0
              ? "the default --max-pinned-bytes"
              : "--max-pinned-bytes " + Units.format(new Units.Size(limits.maxPinnedBytes())));
    }
    if (!differences.isEmpty()) {
      throw new Failure(
          "the cluster already exists with "
              + String.join(" and ", differences)
              + "; nothing was changed");
    }
  }

  private static void compare(
      String option, @Nullable Duration given, Duration actual, List<String> differences) {
    if (given != null && !given.equals(actual)) {
      differences.add(option + " " + Units.format(actual));
    }
  }
}
