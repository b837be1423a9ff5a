package tessera.store.identity;

import java.util.List;
import java.util.Optional;
import tessera.store.env.Disk;
import tessera.store.env.DiskFullException;
import tessera.store.file.BadSectors;
import tessera.store.file.FileSyncer;
import tessera.store.file.HeaderFormat;
import tessera.store.file.Jobs;
import tessera.store.file.ValueLayouts;
import tessera.store.id.Epoch;
import tessera.store.id.GroupId;
import tessera.store.id.LogPosition;
import tessera.store.id.Ownership;
import tessera.store.identity.DurableMaximum.Place;
import tessera.store.identity.FallbackMarker.EarlierLog;
import tessera.store.space.DiskSpace;

/**
 * The file {@code identity}: the cluster id, the group, the disk id, the promised epoch, and the
 * last other cluster that is known to have taken the writes.
 *
 * <p>It holds the same {@link HeaderFormat} at offsets 0 and 4096. A change overwrites and syncs
 * the first and then the second, so it needs no room, survives being torn, and once made cannot be
 * undone by damage to one slot.
 *
 * <p>A slot has version 2 in a partitioned cluster, and version 3 once the log has format 5.
 * Earlier releases refuse those. Both end with the group.
 */
public final class IdentityFile {
  public static final String NAME = "identity";
  private static final HeaderFormat SLOT = new HeaderFormat(0x44495354, 1, 3); // "TSID"
  private static final HeaderFormat PARTITIONED_SLOT = new HeaderFormat(SLOT.magic(), 2, 3);
  private static final HeaderFormat NEWEST_SLOT = new HeaderFormat(SLOT.magic(), 3, 3);
  private static final HeaderFormat GROUP = new HeaderFormat(0x52475354, 1, 1); // "TSGR"
  private static final HeaderFormat ANCESTOR = new HeaderFormat(0x4e415354, 1, 1); // "TSAN"
  private static final HeaderFormat PRIMARY_FENCE = new HeaderFormat(0x46505354, 1, 2); // "TSPF"
  private static final HeaderFormat REVISION = new HeaderFormat(0x56525354, 1, 2); // "TSRV"
  private static final HeaderFormat OTHER_OWNER = new HeaderFormat(0x574f5354, 1, 8); // "TSOW"

  // One in the block of each slot, so they outlast what a slot does, and writing needs no room.
  private static final List<Integer> PRIMARY_FENCE_OFFSETS = List.of(384, 4608);
  private static final List<Integer> REVISION_OFFSETS = List.of(1536, 5120);
  private static final List<Integer> OTHER_OWNER_OFFSETS = List.of(2048, 5632);

  private static final int SPARE_BYTE = 192;
  private static final int ANCESTOR_OFFSET = 320;
  private static final int SECOND_SLOT = 4096;

  private record Slot(long clusterId, GroupId group, long diskId, Epoch promised) {}

  private final Disk.File file;
  private final FileSyncer syncer;
  private final LogMarker logMarker;
  private final FallbackMarker fallback;
  private final DurableMaximum<Long> primaryFence;
  private final DurableMaximum<Long> proposedRevision;
  private final DurableMaximum<Ownership> otherOwner;
  private volatile long clusterId;
  private volatile GroupId group = GroupId.SOLE;
  private long diskId;
  private long ancestorId;
  private boolean barsEarlierReleases;
  private volatile Epoch promised = Epoch.NONE;

  /** Reads the file. If it is absent or beyond repair, all three values are zero. */
  public IdentityFile(Disk disk) {
    file = disk.open(NAME).orElseGet(() -> disk.create(NAME));
    syncer = new FileSyncer(file::sync);
    try {
      // Writing it back repairs a bad slot, and saves what a kill or a failed sync left cached.
      Optional<Slot> first = read(0);
      if (first.isPresent()) {
        store(first.get());
      } else {
        read(SECOND_SLOT).ifPresent(slot -> write(0, slot));
      }
      ancestorId = ANCESTOR.decodeAt(file, ANCESTOR_OFFSET).map(values -> values[0]).orElse(0L);
      logMarker = new LogMarker(file, syncer, diskId);
      fallback = new FallbackMarker(file, syncer);
      primaryFence = open(Place.ofNumber(PRIMARY_FENCE, PRIMARY_FENCE_OFFSETS), clusterId);
      proposedRevision = open(Place.ofNumber(REVISION, REVISION_OFFSETS), promised.value());
      otherOwner =
          open(
              new Place<>(
                  OTHER_OWNER, OTHER_OWNER_OFFSETS, Ownership::toNumbers, Ownership::ofNumbers),
              clusterId);
    } catch (RuntimeException failure) {
      file.close();
      throw failure;
    }
  }

  private <T> DurableMaximum<T> open(Place<T> place, long scope) {
    return new DurableMaximum<>(file, syncer, place, scope);
  }

  /** Any thread. */
  public long clusterId() {
    return clusterId;
  }

  /** Any thread. */
  public GroupId groupId() {
    return group;
  }

  public long diskId() {
    return diskId;
  }

  public LogMarker logMarker() {
    return logMarker;
  }

  /** A store makes just one. */
  public CommitMarker newCommitMarker(Jobs jobs) {
    return new CommitMarker(file, syncer, logMarker, jobs);
  }

  /** For a leader of the promised epoch. */
  public CommitLimit newCommitLimit(Jobs jobs, DiskSpace space) {
    return new CommitLimit(file, syncer, jobs, space, diskId, promised);
  }

  /** The last {@link CommitLimit}, if it was made for this log and as the leader of this epoch. */
  public Optional<LogPosition> commitLimitIn(Epoch epoch) {
    return CommitLimit.read(file, diskId, epoch);
  }

  /** A new cluster counts its own epochs, so it starts with no such promise. */
  public Epoch oldestPrimary() {
    return new Epoch(primaryFence.valueIn(clusterId).orElse(0L));
  }

  public void fencePrimariesBefore(Epoch epoch) {
    if (epoch.isAfter(oldestPrimary())) {
      primaryFence.raise(clusterId, epoch.value());
    }
  }

  /** A new cluster shares its history with no other, so it starts with none. Any thread. */
  public Optional<Ownership> otherOwner() {
    return otherOwner.valueIn(clusterId);
  }

  public void noteOtherOwner(Ownership news) {
    otherOwner.raiseEvenIfFull(clusterId, news);
  }

  /** The last revision of the roster that this node has proposed in the promised epoch, or 0. */
  public long proposedRevision() {
    return proposedRevision.valueIn(promised.value()).orElse(0L);
  }

  /** Does nothing if that epoch is over. Any thread. */
  public synchronized void noteProposal(Epoch epoch, long revision) {
    if (epoch.equals(promised) && revision > 0) {
      proposedRevision.raise(epoch.value(), revision);
    }
  }

  public Epoch promised() {
    return promised;
  }

  public void join(long cluster, GroupId joined) {
    if (clusterId != 0 && (clusterId != cluster || !group.equals(joined))) {
      throw new IllegalStateException("this disk belongs to another cluster or group");
    }
    store(new Slot(cluster, joined, diskId, promised));
  }

  /**
   * Durably makes earlier releases stop at this file, which they read before they change any other.
   * Gives false if that has found no room.
   */
  public boolean barEarlierReleases() {
    if (!barsEarlierReleases) {
      barsEarlierReleases = true;
      try {
        store(new Slot(clusterId, group, diskId, promised));
      } catch (DiskFullException copyOnWrite) {
        barsEarlierReleases = false;
      }
    }
    return barsEarlierReleases;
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
    store(new Slot(cluster, group, diskId, epoch));
  }

  public void promise(Epoch epoch) {
    if (promised.isAfter(epoch)) {
      throw new IllegalArgumentException("epoch " + promised + " is promised, not " + epoch);
    }
    if (epoch.isAfter(promised)) {
      store(new Slot(clusterId, group, diskId, epoch));
    }
  }

  /** Switches, in one step, to the log and checkpoint that are named after another disk id. */
  public void renew(long newDiskId) {
    store(new Slot(clusterId, group, newDiskId, promised));
    logMarker.switchTo(newDiskId);
  }

  /** Switches to a log that was found without an identity, and notes it as such first. */
  public void adoptOrphan(long foundDiskId) {
    logMarker.switchToOrphan(foundDiskId);
    store(new Slot(clusterId, group, foundDiskId, promised));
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
    return CommitMarker.END;
  }

  public void close() {
    file.close();
  }

  private void store(Slot slot) {
    write(0, slot);
    write(SECOND_SLOT, slot);
  }

  private void write(int offset, Slot slot) {
    BadSectors.overwrite(file, offset, encode(slot));
    syncer.run();
    // A thread that sees the cluster id must see the group too.
    group = slot.group;
    clusterId = slot.clusterId;
    diskId = slot.diskId;
    promised = slot.promised;
  }

  private byte[] encode(Slot slot) {
    long[] values = {slot.clusterId, slot.diskId, slot.promised.value()};
    if (!slot.group.isPartitioned() && !barsEarlierReleases) {
      return SLOT.encode(values);
    }
    return ValueLayouts.wrap(new byte[SLOT.sizeBytes() + GROUP.sizeBytes()])
        .put((barsEarlierReleases ? NEWEST_SLOT : PARTITIONED_SLOT).encode(values))
        .put(GROUP.encode((long) slot.group.partition() << Integer.SIZE | slot.group.partitions()))
        .array();
  }

  private Optional<Slot> read(int offset) {
    Optional<Slot> slot =
        NEWEST_SLOT
            .decodeAt(file, offset)
            .flatMap(
                values ->
                    readGroup(offset)
                        .map(found -> new Slot(values[0], found, values[1], new Epoch(values[2]))));
    barsEarlierReleases =
        slot.isPresent() && NEWEST_SLOT.versionAt(file, offset) == NEWEST_SLOT.version();
    return slot;
  }

  private Optional<GroupId> readGroup(int slotOffset) {
    if (PARTITIONED_SLOT.versionAt(file, slotOffset) == SLOT.version()) {
      return Optional.of(GroupId.SOLE);
    }
    return GROUP
        .decodeAt(file, slotOffset + SLOT.sizeBytes())
        .map(values -> new GroupId((int) (values[0] >> Integer.SIZE), (int) values[0]));
  }
}
