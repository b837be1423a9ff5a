package tessera.store.upkeep;

import static java.util.stream.Collectors.toMap;

import java.time.Duration;
import java.util.HashSet;
import java.util.Map;
import java.util.Set;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import tessera.store.file.DataFile;
import tessera.store.file.Host;
import tessera.store.file.Room;
import tessera.store.manifest.Ledger;
import tessera.store.manifest.Manifest;
import tessera.store.part.PartId;
import tessera.store.part.Stored;
import tessera.store.part.StoredSegment;

/** Tells the {@link Room} what the newest state needs of the disk, and logs each shortage once. */
final class DiskWatch {
  private static final Logger LOG = LoggerFactory.getLogger(DiskWatch.class);

  /** Near the limit a disk is short and not short by turns, which counts as one shortage. */
  private static final Duration OVER_AFTER = Duration.ofSeconds(10);

  private final Host host;
  private final Ledger ledger;
  private final QuotaProbe quotaProbe;

  /** Those of the log, and those that it has left and that are still on the disk. */
  private final Set<DataFile> logFiles = new HashSet<>();

  private boolean wasShortOnStandbys;
  private boolean warned;
  private long lastShortNanos;

  DiskWatch(Host host, Ledger ledger) {
    this.host = host;
    this.ledger = ledger;
    this.quotaProbe = new QuotaProbe(host);
  }

  void measure(Manifest checkpointed, boolean ballastMayGrow) {
    Room room = host.room();
    Manifest newest = ledger.committed();
    Set<DataFile> lasting = new HashSet<>(newest.files());
    lasting.add(ledger.log().files().getLast());
    long filesBytes = host.directory().usedBytes();
    long lastingBytes = lasting.stream().mapToLong(DataFile::usedBytes).sum();
    room.setPatchBytes(patchBytesSince(checkpointed));
    room.keepFree(
        newest.parts().stream().mapToLong(this::rewriteBytes).max().orElse(0),
        filesBytes,
        Math.max(0, filesBytes - lastingBytes));
    room.setLogBytes(logBytes(newest));
    room.refresh(ballastMayGrow);
    room.setCreatesFiles(host.directory().createsFiles());
    if (room.isShortOnStandbys() && !wasShortOnStandbys) {
      // However small this file is, a standby may keep a large one for the parts in it.
      ledger.log().leaveFileOver(0);
    } else if (room.takesOnlyDeletes()) {
      ledger.log().leaveFileOver(room.marginBytes() / 4);
    }
    wasShortOnStandbys = room.isShortOnStandbys();
    quotaProbe.consider();
    report(room);
  }

  private long rewriteBytes(Stored part) {
    return part.part().lengthBytes() + host.room().mergedBytesOf(part.journalBytes());
  }

  private long patchBytesSince(Manifest checkpointed) {
    Map<PartId, Long> before =
        checkpointed.segments().stream().collect(toMap(StoredSegment::id, Stored::journalBytes));
    return ledger.staged().segments().stream()
        .mapToLong(
            segment -> Math.max(0, segment.journalBytes() - before.getOrDefault(segment.id(), 0L)))
        .sum();
  }

  private long logBytes(Manifest newest) {
    logFiles.addAll(ledger.log().files());
    newest.parts().stream()
        .filter(part -> !part.hasOwnFile())
        .forEach(part -> logFiles.add(part.extent().file()));
    logFiles.removeIf(DataFile::isSwept);
    return logFiles.stream().mapToLong(DataFile::usedBytes).sum();
  }

  private void report(Room room) {
    long now = host.jobs().nanos();
    if (room.takesOnlyDeletes()) {
      lastShortNanos = now;
      if (!warned) {
        LOG.warn(
            "Short of disk: {}. A primary now takes only deletes; delete listings or add space",
            cause(room));
      }
      warned = true;
    } else if (warned && now - lastShortNanos >= OVER_AFTER.toNanos()) {
      LOG.info("No longer short of disk: {} MiB are free", room.freeBytes() >> 20);
      warned = false;
    }
  }

  private static String cause(Room room) {
    if (room.lackingBytes() == 0) {
      return "a write or the creation of a file has found no room, as when no inode is free";
    }
    return room.isShort()
        ? "%d MiB are free, and merges need %d MiB"
            .formatted(room.freeBytes() >> 20, room.neededBytes() >> 20)
        : "no standby has the %d MiB free that merges need".formatted(room.neededBytes() >> 20);
  }
}
