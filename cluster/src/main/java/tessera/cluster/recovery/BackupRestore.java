package tessera.cluster.recovery;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.file.Path;
import java.security.SecureRandom;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutionException;
import java.util.stream.Collectors;
import tessera.cluster.group.ClusterOrigin;
import tessera.cluster.group.ClusterRecord;
import tessera.cluster.group.Roster;
import tessera.store.Store;
import tessera.store.checkpoint.GroupImages;
import tessera.store.checkpoint.Image;
import tessera.store.config.Config;
import tessera.store.config.Formats;
import tessera.store.config.Tuning;
import tessera.store.env.FileDisk;
import tessera.store.env.ThreadLoop;
import tessera.store.file.Checksums;
import tessera.store.id.Epoch;
import tessera.store.id.GroupId;
import tessera.store.part.Blob;
import tessera.store.recovery.Repartition;

/** Turns a directory of a backup's files into the first node of one group of a new cluster. */
public final class BackupRestore {
  private static final Duration POLL = Duration.ofMillis(20);

  /**
   * One group's part in a restore.
   *
   * @param parent the cluster that the backup is from, unless the new one is to refuse its tokens
   * @param clusterId the new one's
   * @param nodesPerDisk as the new cluster will run, which need not be as the old one did
   * @param lastEpoch that of the backup's last seq. The primary's image may be from before that in
   *     a best-effort backup, and a cluster that has followed another has epochs of its own.
   */
  public record Plan(
      Image backup,
      OptionalLong parent,
      long clusterId,
      GroupId group,
      int nodesPerDisk,
      Epoch lastEpoch,
      boolean isBestEffort) {
    /** For a backup of one committed state. */
    public Plan(
        Image backup, OptionalLong parent, long clusterId, GroupId group, int nodesPerDisk) {
      this(backup, parent, clusterId, group, nodesPerDisk, Epoch.NONE, false);
    }

    /** The backup's files that must be in the directory, each with the name that it has there. */
    public Map<String, String> files() {
      return share()
          .map(Repartition::files)
          .orElseGet(
              () -> backup.blobs().stream().collect(Collectors.toMap(Blob::name, Blob::name)));
    }

    /**
     * The roster of a partition until it is restored, which lets none of its nodes lead. It differs
     * for another backup, and for a clone.
     */
    public Roster unrestored(int partition) {
      byte[] source = (backup.blobs() + " " + parent.orElse(0)).getBytes(UTF_8);
      return Roster.restored(
          epoch(),
          "restore-of-partition-" + partition,
          ByteBuffer.wrap(Checksums.sha256(source)).getLong());
    }

    private Epoch epoch() {
      Epoch logged = backup.at().epoch();
      return (lastEpoch.isAfter(logged) ? lastEpoch : logged).ofNewCluster(clusterId);
    }

    /** There is none if both clusters have one partition. */
    private Optional<Repartition> share() {
      GroupImages images = GroupImages.of(backup);
      return group.isPartitioned() || images.partitions().size() > 1
          ? Optional.of(new Repartition(images, group, epoch(), isBestEffort))
          : Optional.empty();
    }
  }

  private final ThreadLoop loop;
  private final Plan plan;
  private final String nodeName;
  private final CompletableFuture<ClusterRecord> result = new CompletableFuture<>();

  private BackupRestore(Plan plan, String nodeName) {
    this.loop = new ThreadLoop("restore", /* indexMemoryBytes= */ 0, result::completeExceptionally);
    this.plan = plan;
    this.nodeName = nodeName;
  }

  /**
   * Gives the record with which the group must start: it makes every other node wait for this one,
   * so that no empty node can lead.
   */
  public static ClusterRecord install(Path data, Plan plan, String nodeName)
      throws IOException, InterruptedException {
    var restore = new BackupRestore(plan, nodeName);
    try (FileDisk disk = FileDisk.open(data);
        ThreadLoop loop = restore.loop) {
      loop.execute(() -> restore.open(disk));
      return restore.result.get();
    } catch (ExecutionException e) {
      throw new IOException("cannot restore into " + data, e.getCause());
    }
  }

  private void open(FileDisk disk) {
    installOnceSurveyed(
        Store.open(disk, loop, new SecureRandom(), Tuning.DEFAULT, result::completeExceptionally));
  }

  private void installOnceSurveyed(Store store) {
    if (store.recovery().isSurveying()) {
      loop.schedule(POLL, () -> installOnceSurveyed(store));
      return;
    }
    try (store) {
      result.complete(install(store));
    }
  }

  private ClusterRecord install(Store store) {
    Epoch epoch = plan.epoch();
    OptionalLong parent = plan.parent;
    store.identity().join(plan.clusterId, plan.group);
    plan.share()
        .ifPresentOrElse(store.recovery()::install, () -> store.recovery().install(plan.backup));
    Config saved = store.config().orElseThrow();
    Config config = saved.withLimits(saved.limits().withNodesPerDisk(plan.nodesPerDisk));
    if (plan.group.isPartitioned()) {
      // A further rise would take a seq, which only a round may.
      config = config.raisedTo(Formats.LEAST_WRITTEN);
    }
    store.identity().promise(epoch);
    store.openRestored(config, parent);
    store.log().syncNow();
    return new ClusterRecord(
        plan.clusterId,
        config.abridged(),
        Roster.restored(epoch, nodeName, store.identity().diskId()),
        parent.isEmpty()
            ? null
            : new ClusterOrigin(List.of(parent.getAsLong()), List.of(), plan.backup.at()),
        plan.group);
  }
}
