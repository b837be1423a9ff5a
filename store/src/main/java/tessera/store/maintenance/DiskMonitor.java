package tessera.store.maintenance;

import static java.util.stream.Collectors.toMap;

import java.time.Duration;
import java.util.HashMap;
import java.util.HashSet;
import java.util.Map;
import java.util.Set;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import tessera.store.context.StoreContext;
import tessera.store.file.DataFile;
import tessera.store.manifest.Manifest;
import tessera.store.manifest.ManifestLog;
import tessera.store.part.PartId;
import tessera.store.part.StoredPart;
import tessera.store.segment.StoredSegment;
import tessera.store.space.DiskSpace;

/**
 * Tells the {@link DiskSpace} what the newest state needs of the disk, and logs each shortage once.
 */
final class DiskMonitor {
  private static final Logger LOG = LoggerFactory.getLogger(DiskMonitor.class);

  /** Near the limit a disk is short and not short by turns, which counts as one shortage. */
  private static final Duration OVER_AFTER = Duration.ofSeconds(10);

  private final StoreContext context;
  private final ManifestLog manifestLog;
  private final QuotaProbe quotaProbe;

  /**
   * Those of the log, and those that it has left and that are still on the disk, each with its
   * bytes of dropped records.
   */
  private final Map<DataFile, Long> logFiles = new HashMap<>();

  private boolean wasShortOnStandbys;
  private boolean warned;
  private long lastShortNanos;

  DiskMonitor(StoreContext context, ManifestLog manifestLog) {
    this.context = context;
    this.manifestLog = manifestLog;
    this.quotaProbe = new QuotaProbe(context);
  }

  void measure(Manifest checkpointed, boolean ballastMayGrow) {
    DiskSpace space = context.space();
    Manifest newest = manifestLog.committed();
    Set<DataFile> lasting = new HashSet<>(newest.files());
    lasting.add(manifestLog.log().files().getLast());
    long filesBytes = context.directory().usedBytes();
    long lastingBytes = lasting.stream().mapToLong(DataFile::usedBytes).sum();
    space.setPatchBytes(patchBytesSince(checkpointed));
    space.keepFree(
        newest.parts().stream()
            .mapToLong(this::rewriteBytes)
            .reduce(newest.mostBytesInALogFile(), Math::max),
        filesBytes,
        Math.max(0, filesBytes - lastingBytes));
    noteLogFiles(newest);
    space.setLogBytes(
        logFiles.keySet().stream().mapToLong(DataFile::usedBytes).sum(),
        logFiles.values().stream().mapToLong(Long::longValue).sum());
    space.refresh(ballastMayGrow);
    space.setCreatesFiles(context.directory().createsFiles());
    if (space.isShortOnStandbys() && !wasShortOnStandbys) {
      // However small this file is, a standby may keep a large one for the parts in it.
      manifestLog.log().leaveFileOver(0);
    } else if (space.takesOnlyDeletes()) {
      manifestLog.log().leaveFileOver(space.marginBytes() / 4);
    }
    wasShortOnStandbys = space.isShortOnStandbys();
    quotaProbe.consider();
    report(space);
  }

  private long rewriteBytes(StoredPart part) {
    return part.part().lengthBytes() + context.space().mergedBytesOf(part.journalBytes());
  }

  private long patchBytesSince(Manifest checkpointed) {
    Map<PartId, Long> before =
        checkpointed.segments().stream()
            .collect(toMap(StoredSegment::id, StoredPart::journalBytes));
    return manifestLog.staged().segments().stream()
        .mapToLong(
            segment -> Math.max(0, segment.journalBytes() - before.getOrDefault(segment.id(), 0L)))
        .sum();
  }

  private void noteLogFiles(Manifest newest) {
    manifestLog.log().forEachDropped(logFiles::put);
    newest.parts().stream()
        .filter(part -> !part.hasOwnFile())
        .forEach(part -> logFiles.putIfAbsent(part.extent().file(), 0L));
    logFiles.keySet().removeIf(DataFile::isSwept);
  }

  private void report(DiskSpace space) {
    long now = context.jobs().nanos();
    if (space.takesOnlyDeletes()) {
      lastShortNanos = now;
      if (!warned) {
        LOG.warn(
            "Short of disk: {}. A primary now takes only deletes; delete listings or add space",
            cause(space));
      }
      warned = true;
    } else if (warned && now - lastShortNanos >= OVER_AFTER.toNanos()) {
      LOG.info("No longer short of disk: {} MiB are free", space.freeBytes() >> 20);
      warned = false;
    }
  }

  private static String cause(DiskSpace space) {
    if (space.lackingBytes() == 0) {
      return "a write or the creation of a file has found no room, as when no inode is free";
    }
    return space.isShort()
        ? "%d MiB are free, and merges need %d MiB"
            .formatted(space.freeBytes() >> 20, space.neededBytes() >> 20)
        : "no standby has the %d MiB free that merges need".formatted(space.neededBytes() >> 20);
  }
}
