package tessera.store.identity;

import java.util.Comparator;
import java.util.List;
import tessera.store.env.Disk;
import tessera.store.file.BadSectors;
import tessera.store.file.FileSyncer;
import tessera.store.file.HeaderFormat;
import tessera.store.id.Epoch;

/**
 * What a partition's node has promised to the primary's group: to take no rounds from the primaries
 * before some epoch. It lies twice in the file {@code identity}.
 */
public final class PrimaryFence {
  private static final HeaderFormat SLOT = new HeaderFormat(0x46505354, 1, 2); // "TSPF"

  /** In the block of the identity's first slot, so that writing them needs no room. */
  private static final List<Integer> OFFSETS = List.of(384, 1024);

  private final Disk.File file;
  private final FileSyncer syncer;
  private long clusterId;
  private Epoch oldest = Epoch.NONE;

  PrimaryFence(Disk.File file, FileSyncer syncer, long ofCluster) {
    this.file = file;
    this.syncer = syncer;
    // Writing it back repairs a bad copy, and saves what a kill or a failed sync left cached.
    OFFSETS.stream()
        .flatMap(offset -> SLOT.decodeAt(file, offset).stream())
        .filter(found -> found[0] == ofCluster)
        .map(found -> new Epoch(found[1]))
        .max(Comparator.naturalOrder())
        .ifPresent(found -> raise(ofCluster, found));
  }

  /** A new cluster counts its own epochs, so it starts with no promise. */
  public Epoch oldestIn(long cluster) {
    return cluster == clusterId ? oldest : Epoch.NONE;
  }

  /** Durably, unless as much has been promised. */
  public void raise(long cluster, Epoch epoch) {
    if (epoch.isAfter(oldestIn(cluster))) {
      for (int offset : OFFSETS) {
        BadSectors.overwrite(file, offset, SLOT.encode(cluster, epoch.value()));
        syncer.run();
      }
      clusterId = cluster;
      oldest = epoch;
    }
  }
}
