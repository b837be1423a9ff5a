package tessera.store.identity;

import java.util.Optional;
import tessera.store.env.Disk;
import tessera.store.file.BadSectors;
import tessera.store.file.FileSyncer;
import tessera.store.file.HeaderFormat;
import tessera.store.id.Epoch;
import tessera.store.identity.FallbackMarker.EarlierLog;

/**
 * The file {@code identity}: the cluster id, the disk id and the promised epoch.
 *
 * <p>It holds the same {@link HeaderFormat} at offsets 0 and 4096. A change overwrites and syncs
 * the first and then the second, so it needs no room, survives being torn, and once made cannot be
 * undone by damage to one slot.
 */
public final class IdentityFile {
  public static final String NAME = "identity";
  private static final HeaderFormat SLOT = new HeaderFormat(0x44495354, 1, 3); // "TSID"
  private static final HeaderFormat ANCESTOR = new HeaderFormat(0x4e415354, 1, 1); // "TSAN"
  private static final int SPARE_BYTE = 192;
  private static final int ANCESTOR_OFFSET = 320;
  private static final int SECOND_SLOT = 4096;

  private final Disk.File file;
  private final FileSyncer syncer;
  private final LogMarker logMarker;
  private final FallbackMarker fallback;
  private volatile long clusterId;
  private long diskId;
  private long ancestorId;
  private Epoch promised = Epoch.NONE;

  /** Reads the file. If it is absent or beyond repair, all three values are zero. */
  public IdentityFile(Disk disk) {
    file = disk.open(NAME).orElseGet(() -> disk.create(NAME));
    syncer = new FileSyncer(file::sync);
    try {
      // Writing it back repairs a bad slot, and saves what a kill or a failed sync left cached.
      Optional<long[]> first = SLOT.decodeAt(file, 0);
      if (first.isPresent()) {
        store(first.get());
      } else {
        SLOT.decodeAt(file, SECOND_SLOT).ifPresent(values -> write(0, values));
      }
      ancestorId = ANCESTOR.decodeAt(file, ANCESTOR_OFFSET).map(values -> values[0]).orElse(0L);
      logMarker = new LogMarker(file, syncer, diskId);
      fallback = new FallbackMarker(file, syncer);
    } catch (RuntimeException failure) {
      file.close();
      throw failure;
    }
  }

  /** Any thread. */
  public long clusterId() {
    return clusterId;
  }

  public long diskId() {
    return diskId;
  }

  public LogMarker logMarker() {
    return logMarker;
  }

  public Epoch promised() {
    return promised;
  }

  public void join(long cluster) {
    if (clusterId != 0 && clusterId != cluster) {
      throw new IllegalStateException("this disk belongs to another cluster");
    }
    store(cluster, diskId, promised.value());
  }

  /** The cluster from which the log was brought to a new one, or 0. */
  public long ancestorId() {
    return ancestorId;
  }

  public void noteAncestor(long cluster) {
    BadSectors.overwrite(file, ANCESTOR_OFFSET, ANCESTOR.encode(cluster));
    syncer.run();
    ancestorId = cluster;
  }

  /** Changes both in one step. */
  public void moveTo(long cluster, Epoch epoch) {
    if (!epoch.isAfter(promised)) {
      throw new IllegalArgumentException("epoch " + promised + " is promised, not " + epoch);
    }
    store(cluster, diskId, epoch.value());
  }

  public void promise(Epoch epoch) {
    if (promised.isAfter(epoch)) {
      throw new IllegalArgumentException("epoch " + promised + " is promised, not " + epoch);
    }
    if (epoch.isAfter(promised)) {
      store(clusterId, diskId, epoch.value());
    }
  }

  /** Switches, in one step, to the log and checkpoint that are named after another disk id. */
  public void renew(long newDiskId) {
    store(clusterId, newDiskId, promised.value());
    logMarker.switchTo(newDiskId);
  }

  /** Switches to a log that was found without an identity, and notes it as such first. */
  public void adoptOrphan(long foundDiskId) {
    logMarker.switchToOrphan(foundDiskId);
    store(clusterId, foundDiskId, promised.value());
  }

  /** The disk id to which {@link #fallBack} would switch, if there is one. */
  public Optional<Long> fallback() {
    return fallback.noted().map(EarlierLog::diskId);
  }

  /** Durably notes the present log as the one to go back to. */
  public void keepFallback() {
    fallback.note(new EarlierLog(diskId, logMarker.losses(), logMarker.newestFile()));
  }

  public void dropFallback() {
    fallback.clear();
  }

  /** Switches back to the noted log. If that is cut short, it can be done again. */
  public void fallBack() {
    EarlierLog earlier = fallback.noted().orElseThrow();
    renew(earlier.diskId());
    logMarker.restore(earlier.losses(), earlier.newestFile());
    fallback.clear();
  }

  /** Writes and syncs a byte that means nothing. Any thread. */
  public void touch() {
    BadSectors.overwrite(file, SPARE_BYTE, new byte[1]);
    syncer.run();
  }

  public long sizeBytes() {
    return (long) SECOND_SLOT + SLOT.sizeBytes();
  }

  public void close() {
    file.close();
  }

  private void store(long... values) {
    write(0, values);
    write(SECOND_SLOT, values);
  }

  private void write(int offset, long[] values) {
    BadSectors.overwrite(file, offset, SLOT.encode(values));
    syncer.run();
    clusterId = values[0];
    diskId = values[1];
    promised = new Epoch(values[2]);
  }
}
