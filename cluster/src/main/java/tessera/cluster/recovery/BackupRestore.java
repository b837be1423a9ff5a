package tessera.cluster.recovery;

import java.io.IOException;
import java.nio.file.Path;
import java.security.SecureRandom;
import java.time.Duration;
import java.util.List;
import java.util.OptionalLong;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutionException;
import tessera.cluster.group.ClusterOrigin;
import tessera.cluster.group.ClusterRecord;
import tessera.cluster.group.Roster;
import tessera.store.Store;
import tessera.store.checkpoint.Image;
import tessera.store.config.Config;
import tessera.store.config.SynonymRules;
import tessera.store.config.Tuning;
import tessera.store.env.FileDisk;
import tessera.store.env.ThreadLoop;
import tessera.store.id.Epoch;

/**
 * Turns a directory of an image's files into the first node of a new cluster, with an id of its
 * own.
 */
public final class BackupRestore {
  private static final Duration POLL = Duration.ofMillis(20);

  private final ThreadLoop loop;
  private final Image image;
  private final OptionalLong parent;
  private final String nodeName;
  private final int nodesPerDisk;
  private final CompletableFuture<ClusterRecord> result = new CompletableFuture<>();

  private BackupRestore(Image image, OptionalLong parent, String nodeName, int nodesPerDisk) {
    this.loop = new ThreadLoop("restore", /* indexMemoryBytes= */ 0, result::completeExceptionally);
    this.image = image;
    this.parent = parent;
    this.nodeName = nodeName;
    this.nodesPerDisk = nodesPerDisk;
  }

  /**
   * Gives the record with which the coordinators must start: it makes every other node wait for
   * this one, so that no empty node can lead.
   *
   * @param parent the cluster that the image is from, unless the new one is to refuse its tokens
   * @param nodesPerDisk as the new cluster will run, which need not be as the old one did
   */
  public static ClusterRecord install(
      Path data, Image image, OptionalLong parent, String nodeName, int nodesPerDisk)
      throws IOException, InterruptedException {
    var restore = new BackupRestore(image, parent, nodeName, nodesPerDisk);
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
    if (store.isSurveying()) {
      loop.schedule(POLL, () -> installOnceSurveyed(store));
      return;
    }
    try (store) {
      result.complete(install(store));
    }
  }

  private ClusterRecord install(Store store) {
    long clusterId = ClusterRecord.newId(new SecureRandom());
    Epoch epoch = image.at().epoch().ofNewCluster(clusterId);
    store.join(clusterId);
    store.install(image);
    Config saved = store.config().orElseThrow();
    Config config = saved.withLimits(saved.limits().withNodesPerDisk(nodesPerDisk));
    store.promise(epoch);
    store.openRestored(config, parent);
    store.syncNow();
    // The log has the synonyms, which may be too many for a coordinator's record.
    return new ClusterRecord(
        clusterId,
        config.withSynonyms(SynonymRules.NONE),
        Roster.restored(epoch, nodeName, store.diskId()),
        parent.isEmpty()
            ? null
            : new ClusterOrigin(List.of(parent.getAsLong()), List.of(), image.at()));
  }
}
