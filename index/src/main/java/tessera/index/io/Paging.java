package tessera.index.io;

import java.lang.foreign.MemorySegment;
import java.util.Objects;
import java.util.concurrent.ThreadLocalRandom;
import java.util.concurrent.atomic.AtomicLong;
import org.jspecify.annotations.Nullable;

/**
 * Knows which scattered reads of a segment's file must go to the disk. Any thread.
 *
 * <p>What the node has memory for is read through the mapping. The system may have evicted a page
 * even so, and a fault reads up to megabytes around it, which suits a merge and ruins a search.
 * Asking first whether a page is in memory takes a system call, so that is done for every read only
 * while pages are being found missing, and otherwise for a sample.
 */
public final class Paging {
  /** What the node leaves on the disk, for lack of memory. */
  public enum OnDisk {
    NOTHING,
    LISTINGS,
    EVERYTHING
  }

  private static final int SAMPLED_ONE_IN = 64;
  private static final int CHECKS_AFTER_A_MISS = 4_096;

  /** A smaller file is in memory because it is new, or soon will be. */
  private static final long MIN_FILE_BYTES = 16 << 20;

  private static final AtomicLong LARGE_FILES = new AtomicLong();

  private final String name;
  private final MemorySegment file;

  /** Tells a large file from every other in this process. 0 for a small one. */
  private final long serial;

  private volatile @Nullable SegmentStorage storage;
  private volatile OnDisk onDisk = OnDisk.NOTHING;

  /** Threads race for it, since it need not be exact. */
  private int checksLeft = SAMPLED_ONE_IN;

  Paging(String name, MemorySegment file) {
    this.name = name;
    this.file = file;
    boolean large = file.isMapped() && file.byteSize() >= MIN_FILE_BYTES;
    serial = large ? LARGE_FILES.incrementAndGet() : 0;
  }

  /** Call it before the segment is shared. */
  public void settleIn(SegmentStorage place) {
    storage = place;
  }

  /** Null for a segment that is in no store. */
  public @Nullable SegmentStorage storage() {
    return storage;
  }

  /** False if the file is taken to be in memory always. */
  public boolean mayBeOnDisk() {
    return serial != 0 && storage != null;
  }

  public OnDisk onDisk() {
    return onDisk;
  }

  /** Unless it {@link #mayBeOnDisk}, that must be nothing. */
  public void leaveOnDisk(OnDisk part) {
    onDisk = part;
  }

  /** Whether the stored listings in this range would have to come from the disk. */
  public boolean isCold(long offset, long length) {
    return onDisk != OnDisk.NOTHING || (isDue() && isMissing(file.asSlice(offset, length)));
  }

  /** Whether reads have lately been {@linkplain #isCold cold}, so that a cache may help. */
  public boolean hasMissedLately() {
    return (onDisk != OnDisk.NOTHING || checksLeft > 0) && mayBeOnDisk();
  }

  /** Names a doc's listing in the {@link #cache}. */
  public long keyOf(int doc) {
    return (serial << Integer.SIZE) | doc;
  }

  public ListingCache cache() {
    return Objects.requireNonNull(storage).listings();
  }

  /** A read of the segment from an offset. It has a {@link #storage}. */
  public DiskRead read(long offset, MemorySegment into) {
    SegmentStorage place = Objects.requireNonNull(storage);
    return new DiskRead(place.file(), place.offset() + offset, into);
  }

  /** Brings in just the pages that a read through the mapping will need. */
  public void expect(long offset, long length) {
    if ((onDisk != OnDisk.NOTHING || isDue()) && isMissing(file.asSlice(offset, length))) {
      fetch(offset, length);
    }
  }

  /** As {@link #fetch}, for all the stored listings, which searches then need not doubt. */
  void fetchStored(long length) {
    fetch(0, length);
    checksLeft = 0;
  }

  /** Waits until a range is in memory, and mapped. */
  private void fetch(long offset, long length) {
    try {
      if (file.isMapped()) {
        Unmapper.inSteps(file.asSlice(offset, length), MemorySegment::load);
      }
    } catch (InternalError fault) {
      throw MappedReads.damage(name, fault);
    }
  }

  private boolean isDue() {
    return mayBeOnDisk()
        && (checksLeft > 0 || ThreadLocalRandom.current().nextInt(SAMPLED_ONE_IN) == 0);
  }

  private boolean isMissing(MemorySegment wanted) {
    boolean missing = !wanted.isLoaded();
    checksLeft = missing ? CHECKS_AFTER_A_MISS : Math.max(0, checksLeft - 1);
    return missing;
  }
}
