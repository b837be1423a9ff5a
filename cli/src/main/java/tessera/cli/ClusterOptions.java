package tessera.cli;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.security.SecureRandom;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import tessera.cluster.group.ClusterRecord;
import tessera.cluster.group.Roster;
import tessera.cluster.group.Source;
import tessera.index.Refusal;
import tessera.index.schema.Schema;
import tessera.index.text.Analysis;
import tessera.store.config.Config;
import tessera.store.id.GroupId;

/** What a cluster is created with. An option that is left out has no say about an existing one. */
final class ClusterOptions {
  @Option(
      names = "--schema",
      paramLabel = "FILE",
      description = "The fields to index. Default: the listing schema.")
  @Nullable Path schemaFile;

  @Option(
      names = "--partitions",
      paramLabel = "P",
      description =
          "Divide the listings among so many groups of nodes. Default: 1, or as the backup or the source.")
  @Nullable Integer partitions;

  @Mixin LimitOptions limits = new LimitOptions();

  private @Nullable Source source;

  /** A follower has its source's schema and limits, and unless told otherwise its layout. */
  void follow(@Nullable Source followed) {
    if (followed == null) {
      return;
    }
    if (schemaFile != null || !limits.toJson().isEmpty()) {
      throw new CommandFailure("a follower has the schema and the limits of its source; give none");
    }
    source = followed;
    partitions = Objects.requireNonNullElse(partitions, followed.partitions());
    Optional<String> objection = followed.objectionToFollowerOf(partitions);
    if (objection.isPresent()) {
      throw new CommandFailure(objection.get());
    }
  }

  /** The first record of a new cluster. */
  ClusterRecord newCluster(int nodesPerDisk) throws IOException {
    return firstRecord(ClusterRecord.newId(new SecureRandom()), Roster.INITIAL, nodesPerDisk);
  }

  /** What stands in for the lost record of a cluster that has run before. */
  ClusterRecord inPlaceOfLost(long clusterId) throws IOException {
    return firstRecord(clusterId, Roster.LOST, 1);
  }

  private ClusterRecord firstRecord(long clusterId, Roster roster, int nodesPerDisk)
      throws IOException {
    var config = new Config(schema(Analysis.VERSION).toJson(), limits.orDefaults(nodesPerDisk));
    return new ClusterRecord(clusterId, config, roster)
        .following(source)
        .forGroup(GroupId.primaryOf(partitions == null ? 1 : partitions));
  }

  private Schema schema(int analysis) throws IOException {
    if (schemaFile == null) {
      return Schema.listings();
    }
    try {
      return Schema.parse(Files.readString(schemaFile), analysis);
    } catch (IOException | Refusal e) {
      throw new IOException("cannot use the schema " + schemaFile, e);
    }
  }

  /** Fails if an option that was given differs from what the cluster has. */
  void requireAgreement(ClusterRecord record) throws IOException {
    Config actual = record.config();
    List<String> differences = new ArrayList<>();
    if (partitions != null && partitions != record.group().partitions()) {
      differences.add("--partitions " + record.group().partitions());
    }
    Schema existing = Schema.parse(actual.schema());
    if (schemaFile != null && !schema(existing.analysis().version()).equals(existing)) {
      differences.add("another schema");
    }
    differences.addAll(limits.differencesFrom(actual.limits()));
    if (!differences.isEmpty()) {
      throw new CommandFailure(
          "the cluster already exists with "
              + String.join(" and ", differences)
              + "; nothing was changed");
    }
  }
}
