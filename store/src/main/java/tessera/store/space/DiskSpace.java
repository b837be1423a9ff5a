package tessera.store.space;

import java.util.List;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.function.BooleanSupplier;
import tessera.index.Refusal;
import tessera.store.env.Disk;
import tessera.store.env.DiskFullException;
import tessera.store.file.DataFile;
import tessera.store.file.FileOutput;

/**
 * Accounts for free space. Only a merge can free the room of a deleted listing, and it needs room
 * itself, so new listings may not take the <em>headroom</em>: enough to rewrite the largest part,
 * or all the parts that keep one log file.
 *
 * <p>Once any of the {@link Ballast} is spent, no data is written until it can be refilled. It
 * grows before patches are logged, since a quota may hide that the free space is not there, and
 * what it will lack after them is kept free too.
 *
 * <p>Whatever a primary writes must fit a standby too, so it uses no more of its disk than that
 * has.
 */
public final class DiskSpace {
  private static final int MAX_MARGIN_BYTES = 4 << 20;
  private static final int LOG_FILES_PER_DISK = 32;

  private final Disk disk;
  private final Ballast ballast;
  private final int marginBytes;
  private final List<Reservation> reservations = new CopyOnWriteArrayList<>();

  /** By how much all jobs together may pass their reservations. They read it. */
  private volatile long mostOverrunBytes;

  private long freeBytes;
  private long headroomBytes;
  private long passingBytes;
  private long filesBytes;

  /** What the store's files and the ballast took when a write last met a quota. */
  private OptionalLong quotaBytes = OptionalLong.empty();

  /** By how much the quota may be larger than that, since failed writes are not counted. */
  private long quotaErrorBytes;

  /** On a primary: what the store may take in all on the standby that has the most room. */
  private OptionalLong standbyBytes = OptionalLong.empty();

  /** The part of the free space that such a standby lacks. */
  private long withheldBytes;

  private long refusalsForStandbys;
  private long logBytes;
  private long droppedBytes;
  private DiskCapacity capacity = new DiskCapacity(0, 0, 0);
  private boolean createsFiles = true;
  private boolean spent;
  private boolean ranOut;

  /** With less than this free, a write that the quota has kept out may still be waiting. */
  private long refusedBelowBytes;

  public DiskSpace(Disk disk, long logFileBytes) {
    this.disk = disk;
    this.marginBytes = Math.clamp(logFileBytes / 8, 4 * Ballast.BLOCK_BYTES, MAX_MARGIN_BYTES);
    this.ballast = new Ballast(disk, marginBytes, marginBytes - leastBytes(), this::hasQuota);
  }

  /** Measures the disk, and if allowed and there is room grows the ballast by one step. */
  public void refresh(boolean mayGrow) {
    reservations.forEach(Reservation::refresh);
    if (hasQuota()) {
      ballast.lend();
    }
    long underQuotaBytes = quotaBytes.orElse(Long.MAX_VALUE) - filesBytes - ballast.sizeBytes();
    freeBytes = Math.clamp(underQuotaBytes, 0, disk.freeBytes());
    capacity =
        new DiskCapacity(
            filesBytes + ballast.sizeBytes() + ballast.lentBytes() + freeBytes,
            logBytes,
            droppedBytes);
    long onStandbyBytes = leftOf(standbyBytes.orElse(Long.MAX_VALUE));
    withheldBytes = freeBytes - Math.clamp(onStandbyBytes, 0, freeBytes);
    long missingBytes = ballast.leastBytes() + 2 * ballast.checkpointBytes() - ballast.sizeBytes();
    if (spent && freeBytes < missingBytes + leastBytes()) {
      // Only deletes and merges can free the rest, so room for one checkpoint must do.
      missingBytes =
          Math.max(ballast.leastBytes(), ballast.nextCheckpointBytes()) - ballast.sizeBytes();
    }
    boolean hasRoom = mayGrow && freeBytes >= missingBytes + leastBytes();
    if (hasRoom && missingBytes > 0) {
      boolean knewQuota = hasQuota();
      grow((int) Math.min(missingBytes, MAX_MARGIN_BYTES));
      if (hasQuota() && !knewQuota) {
        refresh(/* mayGrow= */ false); // The free space that it has just measured is not there.
      }
    }
    spent = ballast.sizeBytes() < ballast.leastBytes() || (spent && !hasRoom);
    if (mayGrow && isCramped()) {
      ballast.lend(); // The patches for which it once grew may be gone.
    }
    limitOverruns();
  }

  /**
   * Sets the headroom.
   *
   * @param filesBytes all the store's files
   * @param passingBytes those that will go by themselves, such as those of old snapshots
   */
  public void keepFree(long headroomBytes, long filesBytes, long passingBytes) {
    this.filesBytes = filesBytes;
    this.headroomBytes = headroomBytes;
    this.passingBytes = passingBytes;
  }

  /** Sets the most by which patches have made the next checkpoint larger than the last. */
  public void setPatchBytes(long sizeBytes) {
    ballast.setPatchBytes(sizeBytes);
  }

  /** Counts patches that were logged since then. */
  public void tookPatches(long sizeBytes) {
    ballast.addPatchBytes(sizeBytes);
  }

  /**
   * Grows the ballast for the checkpoint that these patches will go into, and throws if that meets
   * a quota. Where the room is known to be scarce it does nothing, and {@link #fitsListings}
   * judges.
   */
  public void holdForPatches(long sizeBytes, long recordBytes) {
    // Of what earlier patches lack it makes up one step, so as not to hold up the loop.
    long missingBytes =
        Math.min(
            ballast.mostBytes(sizeBytes) - ballast.sizeBytes(), 2 * sizeBytes + MAX_MARGIN_BYTES);
    if (sizeBytes == 0 || spent || freeBytes < missingBytes + recordBytes + marginBytes) {
      return;
    }
    try {
      for (; missingBytes > 0; missingBytes -= MAX_MARGIN_BYTES) {
        extendBallast((int) Math.min(missingBytes, MAX_MARGIN_BYTES));
      }
    } catch (DiskFullException full) {
      // What it got shows where the quota lies, and is lent out again by the next refresh.
      ballast.measure();
      throw full;
    }
  }

  /**
   * The most that journals of this size add to a merge. A checkpoint has all that is left of them.
   */
  public long mergedBytesOf(long journalBytes) {
    return Math.min(journalBytes, ballast.nextCheckpointBytes());
  }

  /**
   * Whether a record of these parts and patches leaves room for the ballast. It may go into the
   * margin, or the disk would never come to be short, and so never be tidied. Under a quota it
   * leaves room for a merge too.
   */
  public boolean fitsListings(long partsBytes, long morePatchBytes) {
    return usableBytes() - unwrittenBytes() - partsBytes - morePatchBytes
        >= ballast.owedBytes(morePatchBytes) + (hasQuota() ? 2 : 1) * leastBytes();
  }

  /** Whether a record of these parts leaves room to move so many bytes out of a log file. */
  public boolean leavesRoomToMove(long partsBytes, long movedBytes) {
    return usableBytes() + passingBytes - partsBytes >= movedBytes + leastBytes();
  }

  /** A record of deletes may take all that there is. A small one is always worth a try. */
  public boolean fitsDeletes(long partsBytes) {
    return partsBytes <= Math.max(usableBytes(), leastBytes());
  }

  /**
   * Whether records of this size may fit no standby that meets its quota with them, though that
   * then lends its ballast. Patches take three times their size.
   */
  public boolean mayPassUnmetQuota(long recordsBytes) {
    return 3 * recordsBytes > leastBytes();
  }

  /** See {@link DiskCapacity#logBytes}. It counts from the next {@link #refresh}. */
  public void setLogBytes(long sizeBytes, long ofDroppedBytes) {
    logBytes = sizeBytes;
    droppedBytes = ofDroppedBytes;
  }

  /** See {@link #standbyBytes}. It counts from the next {@link #refresh}. */
  public void fitTo(OptionalLong standbyBytes) {
    this.standbyBytes = standbyBytes;
  }

  /** Whether a store that may take this much in all would not be short. */
  public boolean wouldFitIn(long totalBytes) {
    return leftOf(totalBytes) >= neededBytes();
  }

  /** What such a store could spare, once all that will go by itself has gone. */
  public long spareBytesIn(long totalBytes) {
    return Math.max(0, leftOf(totalBytes) + passingBytes - leastBytes());
  }

  /** Whether new files of this size fit a standby, once all that will go by itself has gone. */
  public boolean standbyCouldHold(long newFilesBytes) {
    return leftOf(standbyBytes.orElse(Long.MAX_VALUE))
        >= newFilesBytes - passingBytes + ballast.checkpointBytes() + leastBytes() / 2;
  }

  /** A disk may have bytes to spare and no inode. */
  public void setCreatesFiles(boolean creates) {
    createsFiles = creates;
  }

  /** Counts a write that was made since the last {@link #refresh}. */
  public void took(long sizeBytes) {
    freeBytes = Math.max(0, freeBytes - sizeBytes);
    limitThoseThatGiveWay();
  }

  /** The free space at the last {@link #refresh}, less what was logged or merged since. */
  public long freeBytes() {
    return freeBytes;
  }

  /** As of the last {@link #refresh}. */
  public DiskCapacity capacity() {
    return capacity;
  }

  /**
   * One small part keeps a whole log file, and only the primary's merges move it. If that file were
   * a large share of a standby's disk, the standby could lack the room to reach those merges.
   */
  public long largestLogFileBytes() {
    return capacity.totalBytes() == 0
        ? Long.MAX_VALUE
        : Math.max(leastBytes(), capacity.totalBytes() / LOG_FILES_PER_DISK);
  }

  /** What the store may take in all, here and on a standby. */
  public long sharedCapacityBytes() {
    return capacity.totalBytes() - withheldBytes;
  }

  /** The free space of which old snapshots may take a share. */
  public long spareBytes() {
    return Math.max(
        usableBytes() - headroomBytes - ballast.owedBytes(0), Math.min(usableBytes(), marginBytes));
  }

  /** The free space that writes other than deletes must leave. */
  public long neededBytes() {
    return Math.max(unwrittenBytes(), headroomBytes - passingBytes)
        + ballast.owedBytes(0)
        + marginBytes;
  }

  /** What is left for deletes and merges when the disk is short. */
  public long marginBytes() {
    return marginBytes;
  }

  public long ballastBytes() {
    return ballast.sizeBytes();
  }

  /** Whether a primary should refuse all writes but deletes. */
  public boolean takesOnlyDeletes() {
    return isShort() || usableBytes() < neededBytes();
  }

  /** Whether that is so whatever the standbys have. */
  public boolean isShort() {
    return spent || !createsFiles || freeBytes < neededBytes();
  }

  /** Whether a primary takes only deletes, and its standbys have less room than it has. */
  public boolean isShortOnStandbys() {
    return takesOnlyDeletes() && withheldBytes > marginBytes;
  }

  /** The largest output for which there is room once merges have ended and their inputs gone. */
  public long mergeableLaterBytes() {
    return Math.max(0, usableBytes() + passingBytes - marginBytes);
  }

  /** How much more must be free for the disk not to be short. */
  public long lackingBytes() {
    return Math.max(0, neededBytes() - usableBytes());
  }

  /** Whether so little of the margin is left that even deletes must free more than they take. */
  public boolean isDownToHeadroom() {
    return lackingBytes() > marginBytes / 2;
  }

  /** Whether the headroom is not all free, so that files which can go should go at once. */
  public boolean isCramped() {
    return takesOnlyDeletes() || unneededBytes() < 0;
  }

  /** What is free beyond all that merges and writes may need, which may be less than nothing. */
  public long unneededBytes() {
    return usableBytes() - unwrittenBytes() - headroomBytes - ballast.owedBytes(0) - marginBytes;
  }

  /** Throws unless data may be written. */
  public void requireBallast(String file) {
    if (spent) {
      throw new DiskFullException(file);
    }
  }

  /** Does a small write that is safe to repeat, spending ballast on it if the disk is full. */
  public void writeEvenIfFull(long sizeBytes, Runnable write) {
    try {
      write.run();
    } catch (DiskFullException full) {
      spend(sizeBytes + 2 * Ballast.BLOCK_BYTES);
      write.run();
    }
  }

  /** Sizes the ballast for checkpoints like this one. */
  public void expectCheckpoint(long sizeBytes) {
    ballast.expectCheckpoint(sizeBytes);
  }

  /** Makes room for a checkpoint that found none. */
  public void spendOnCheckpoint() {
    spend(Math.max(ballast.forCheckpointsBytes(0) + Ballast.BLOCK_BYTES, ballast.sizeBytes() / 2));
  }

  /**
   * The largest output for which a further merge has room. While writes are taken it leaves them
   * their margin and no more, as {@link #neededBytes} does, so a disk that is not short can merge.
   * Once they have stopped, it takes the margin only if no room is about to come back, since
   * deletes and checkpoints need it.
   */
  public long mergeableBytes() {
    long returningBytes = unwrittenBytes() + passingBytes - ballast.checkpointBytes();
    long leftBytes =
        takesOnlyDeletes() ? Math.clamp(returningBytes, leastBytes(), marginBytes) : marginBytes;
    // Only a checkpoint frees a merge's inputs.
    leftBytes += Math.max(0, ballast.nextCheckpointBytes() + leastBytes() - ballast.sizeBytes());
    // What a standby lacks may be just the files that a small merge would free.
    long smallBytes = Math.min(leastBytes() / 2, freeBytes - leftBytes);
    long roomBytes = Math.max(usableBytes() - leftBytes, smallBytes);
    return spent
        ? 0
        : Math.max(0, roomBytes - unwrittenBytes(/* givesWay= */ true) - unwrittenBytes());
  }

  /** Sets room aside for a merge's output, if there is enough. */
  public Optional<Reservation> reserve(long sizeBytes) {
    return reserve(sizeBytes, /* givesWay= */ false);
  }

  /**
   * The same for a batch's files. Other writes may take that room, and its job then throws a
   * retryable refusal before the disk comes to be short.
   */
  public Optional<Reservation> reserveGivingWay(long sizeBytes) {
    return reserve(sizeBytes, /* givesWay= */ true);
  }

  private Optional<Reservation> reserve(long sizeBytes, boolean givesWay) {
    if (sizeBytes > mergeableBytes()) {
      return Optional.empty();
    }
    reservations.add(new Reservation(sizeBytes, givesWay));
    limitOverruns();
    return Optional.of(reservations.getLast());
  }

  /** Notes that a write found no room. */
  public void ranOut() {
    ranOut = true;
  }

  /**
   * Notes that a quota, which the disk's free space does not show, allows no more files than these.
   */
  public void metQuota(long sizeBytes, long uncountedBytes) {
    quotaBytes = OptionalLong.of(sizeBytes + ballast.sizeBytes());
    quotaErrorBytes = uncountedBytes;
  }

  /** The size of a further file that fits only if the quota has been raised. */
  public long pastQuotaBytes() {
    return freeBytes + quotaErrorBytes + marginBytes;
  }

  /** Whether a quota has been met, and is taken to be still in force. */
  public boolean hasQuota() {
    return quotaBytes.isPresent();
  }

  /** Notes that a write was not even tried, for lack of room. */
  public void refused() {
    refusalsForStandbys += withheldBytes > 0 ? 1 : 0;
    if (hasQuota()) {
      ranOut = true;
      refusedBelowBytes = freeBytes + marginBytes;
    }
  }

  /** How many writes it has refused while its standbys had less room than it has. */
  public long refusalsForStandbys() {
    return refusalsForStandbys;
  }

  public void forgetRefusal() {
    refusedBelowBytes = 0;
  }

  /** Whether a raise of the quota would let some write go on. */
  public boolean waitsForQuota() {
    return hasQuota() && (freeBytes < refusedBelowBytes || isShort());
  }

  /**
   * Throws if a copy of this size would take the last room under a quota. It would fail again and
   * again, and other writes with it.
   */
  public void requireRoomForCopy(String file, long sizeBytes) {
    if (hasQuota() && sizeBytes > freeBytes - leastBytes() / 2) {
      refused();
      throw new DiskFullException(file);
    }
  }

  public void forgetQuota() {
    quotaBytes = OptionalLong.empty();
  }

  /** Whether files that can go should go at once, for any reason. */
  public boolean isWanted() {
    return ranOut || hasQuota() || isCramped();
  }

  /** Whether a write has lacked room since the last call, or the ballast still does. */
  public boolean takeWanted() {
    boolean wanted = ranOut || spent;
    ranOut = false;
    return wanted;
  }

  public void close() {
    ballast.close();
  }

  /**
   * Of a {@link DiskCapacity}, which counts a whole ballast whether or not the store has lent any.
   */
  private long leftOf(long totalBytes) {
    return totalBytes - filesBytes - ballast.sizeBytes() - ballast.lentBytes();
  }

  private long usableBytes() {
    return Math.max(0, freeBytes - withheldBytes);
  }

  private void grow(int stepBytes) {
    try {
      extendBallast(stepBytes);
    } catch (DiskFullException full) {
      long grownBytes = ballast.excessBytes();
      if (full.isQuota()) {
        metQuota(filesBytes + grownBytes, stepBytes - grownBytes);
      }
      ballast.shrink(0);
    }
  }

  private void extendBallast(int stepBytes) {
    ballast.extend(stepBytes);
    freeBytes -= stepBytes;
  }

  private void spend(long sizeBytes) {
    ballast.shrink(sizeBytes);
    spent = true;
  }

  /** What even a merge or the ballast leaves free, for the records that come meanwhile. */
  private long leastBytes() {
    return marginBytes / 4;
  }

  private long unwrittenBytes() {
    return unwrittenBytes(/* givesWay= */ false);
  }

  private long unwrittenBytes(boolean givesWay) {
    long bytes = 0;
    for (Reservation reservation : reservations) {
      bytes += reservation.givesWay == givesWay ? reservation.unwrittenBytes() : 0;
    }
    return bytes;
  }

  /** They may take half of what no job was given, so that writes and snapshots keep the rest. */
  private void limitOverruns() {
    long takenBytes = reservations.stream().mapToLong(Reservation::measuredOverrunBytes).sum();
    mostOverrunBytes = (mergeableBytes() + takenBytes) / 2;
    limitThoseThatGiveWay();
  }

  private void limitThoseThatGiveWay() {
    for (Reservation reservation : reservations) {
      if (reservation.givesWay) {
        reservation.mostBytes =
            reservation.measuredBytes + usableBytes() - neededBytes() - marginBytes;
      }
    }
  }

  /** Room for a job's files. What has been written is no longer free, and so counts no more. */
  public final class Reservation {
    private final long sizeBytes;
    private final List<DataFile> files = new CopyOnWriteArrayList<>();
    private long measuredBytes;

    private final boolean givesWay;
    private volatile long mostBytes = Long.MAX_VALUE;

    private Reservation(long sizeBytes, boolean givesWay) {
      this.givesWay = givesWay;
      this.sizeBytes = sizeBytes;
    }

    public void isFor(DataFile file) {
      files.add(file);
    }

    /**
     * The same, for a file whose size could only be guessed. Its writes throw {@link
     * DiskFullException} once the job has passed this reservation by more than can be spared.
     */
    public FileOutput outputTo(DataFile file, BooleanSupplier cancelled) {
      isFor(file);
      return new FileOutput(file, cancelled, () -> requireRoom(file));
    }

    /**
     * Counts what was written since the disk was last measured, or the next merge would be given
     * that room again. Safe to repeat.
     */
    public void release() {
      if (reservations.remove(this)) {
        long writtenBytes = Math.max(0, usedBytes() - measuredBytes);
        took(writtenBytes);
        passingBytes += writtenBytes; // Either the output or its inputs will go.
        limitOverruns();
      }
    }

    /** A small merge is not blamed for another's overrun, or for the fixed size of a segment. */
    private void requireRoom(DataFile file) {
      if (givesWay && usedBytes() > mostBytes) {
        throw Refusal.Code.UNAVAILABLE.because("the primary lacks the disk space for this batch");
      }
      if (overrunBytes() > leastBytes()
          && reservations.stream().mapToLong(Reservation::overrunBytes).sum() > mostOverrunBytes) {
        throw new DiskFullException(file.name());
      }
    }

    private void refresh() {
      measuredBytes = usedBytes();
    }

    private long usedBytes() {
      return files.stream().mapToLong(DataFile::usedBytes).sum();
    }

    private long overrunBytes() {
      return Math.max(0, usedBytes() - sizeBytes);
    }

    private long measuredOverrunBytes() {
      return Math.max(0, measuredBytes - sizeBytes);
    }

    private long unwrittenBytes() {
      return Math.max(0, sizeBytes - measuredBytes);
    }
  }
}
