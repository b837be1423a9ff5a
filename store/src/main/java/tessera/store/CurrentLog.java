package tessera.store;

import java.util.Objects;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import tessera.index.io.CorruptDataException;
import tessera.index.segment.SegmentCache;
import tessera.store.blob.BlobStore;
import tessera.store.config.Tuning;
import tessera.store.context.StoreContext;
import tessera.store.env.Disk;
import tessera.store.env.Loop;
import tessera.store.file.DataDirectory;
import tessera.store.file.Jobs;
import tessera.store.id.LogId;
import tessera.store.identity.IdentityFile;
import tessera.store.log.Log;
import tessera.store.maintenance.Maintenance;
import tessera.store.manifest.ManifestLog;
import tessera.store.read.SnapshotRegistry;
import tessera.store.space.DiskSpace;
import tessera.store.write.LogWriter;

/**
 * What the parts of one {@link Store} share: its files, and the log that was last recovered from
 * them.
 */
final class CurrentLog {
  final StoreContext context;
  final IdentityFile identity;
  final BlobStore blobs;
  final SnapshotRegistry kept;

  /** The last that was opened. */
  @Nullable LogWriter writer;

  private volatile @Nullable Maintenance maintenance;

  CurrentLog(Disk disk, Loop loop, Tuning tuning, Consumer<CorruptDataException> onDamage) {
    Jobs jobs = new Jobs(loop);
    identity = new IdentityFile(disk);
    context =
        new StoreContext(
            jobs,
            new DataDirectory(disk, jobs),
            new DiskSpace(disk, tuning.logFileBytes()),
            tuning,
            damage -> report(damage, onDamage));
    kept =
        new SnapshotRegistry(
            identity::clusterId,
            identity::groupId,
            loop::nanos,
            tuning.snapshotHeapBytes(),
            new SegmentCache(context.directory().memoryBudget()::newSharedArena));
    blobs = new BlobStore(context, () -> manifestLog().committed().parts(), kept::newestIndex);
  }

  Maintenance maintenance() {
    return Objects.requireNonNull(maintenance);
  }

  void replace(Maintenance recovered) {
    maintenance = recovered;
  }

  void start() {
    maintenance().start(this::leads);
  }

  LogId committed() {
    return manifestLog().committed().id();
  }

  long diskId() {
    return identity.diskId() + identity.logMarker().losses();
  }

  ManifestLog manifestLog() {
    return maintenance().manifestLog();
  }

  Log log() {
    return manifestLog().log();
  }

  boolean leads() {
    return writer != null && writer.isOpen();
  }

  void requireNoWriter() {
    if (leads()) {
      throw new IllegalStateException("a writer is open");
    }
  }

  /** Damage to data that has since been given up is no longer news. */
  private void report(CorruptDataException damage, Consumer<CorruptDataException> onDamage) {
    long damagedDisk = diskId();
    context
        .jobs()
        .later(
            () -> {
              if (diskId() == damagedDisk) {
                onDamage.accept(damage);
              }
            });
  }
}
