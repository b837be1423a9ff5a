package tessera.store.file;

import java.lang.foreign.Arena;
import java.lang.foreign.MemorySegment;
import java.util.Optional;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import tessera.index.io.CorruptDataException;
import tessera.index.io.Unmapper;
import tessera.store.env.Disk;
import tessera.store.env.DiskFullException;
import tessera.store.memory.FileMemory;
import tessera.store.memory.MemoryBudget;

/**
 * An open file of the {@link DataDirectory}, with the arena that holds its mapping and whatever is
 * derived from it. A job may use it only under a {@link FileLease}.
 */
public final class DataFile {
  private static final long SYNC_STEP_BYTES = 8 << 20;
  private static final long WRITE_BACK_BYTES = 1 << 20;

  private final String name;
  private final Disk.File file;
  private final FileSyncer syncer;
  private final Supplier<Arena> newArena;
  private final MemoryBudget budget;
  private volatile @Nullable FileMemory memory;
  private @Nullable Arena arena;
  private @Nullable MemorySegment mapping;
  private boolean unmapped;
  private final AtomicLong usedBytes;
  private volatile long failedWriteEnd;
  private final AtomicInteger repairMarkers = new AtomicInteger();

  // These three belong to the loop.
  private @Nullable DataFile swap;
  int leases;
  boolean swept;

  DataFile(String name, Disk.File file, Supplier<Arena> newArena, MemoryBudget budget) {
    this.name = name;
    this.file = file;
    this.syncer = new FileSyncer(file::sync);
    this.newArena = newArena;
    this.budget = budget;
    this.usedBytes = new AtomicLong(file.length());
  }

  public String name() {
    return name;
  }

  public long length() {
    return file.length();
  }

  /** The room that it takes, which for a sparse file is less than its length. */
  public long usedBytes() {
    return usedBytes.get();
  }

  /** How much more it may take, since any part of a write that failed may have been written. */
  long uncountedBytes() {
    return Math.max(0, failedWriteEnd - usedBytes());
  }

  /** Declares that the rest of the file is a hole. */
  public void usedUpTo(long offset) {
    usedBytes.set(offset);
  }

  public void extendSparsely(long length) {
    file.setLength(length);
  }

  /** Makes a hole of all from this offset on. It cannot be mapped while it is short. */
  public synchronized void freeFrom(long offset) {
    long length = file.length();
    if (offset < length) {
      file.setLength(offset);
      file.setLength(length);
    }
  }

  public void write(long offset, MemorySegment bytes) {
    try {
      file.write(offset, bytes);
    } catch (DiskFullException full) {
      failedWriteEnd = offset + bytes.byteSize();
      if (full.isQuota() && file.length() < failedWriteEnd) {
        // The quota is learnt from this, and unless the file is sparse its length tells.
        usedBytes.accumulateAndGet(file.length(), Math::max);
      }
      throw full;
    }
    usedBytes.accumulateAndGet(offset + bytes.byteSize(), Math::max);
  }

  public void write(long offset, byte[] bytes) {
    write(offset, MemorySegment.ofArray(bytes));
  }

  /**
   * Writes the next bytes of a file that is filled from its start. A sync of the log may have to
   * wait for all that the disk has been given, so it gets the file in small steps, one at a time.
   */
  public void append(long offset, MemorySegment bytes) {
    write(offset, bytes);
    long end = offset + bytes.byteSize();
    if (end / SYNC_STEP_BYTES > offset / SYNC_STEP_BYTES) {
      sync();
    } else if (end / WRITE_BACK_BYTES > offset / WRITE_BACK_BYTES) {
      file.writeBack(offset - offset % WRITE_BACK_BYTES, end - end % WRITE_BACK_BYTES);
    }
  }

  /** Puts right bytes that readers may have seen wrong. */
  public void repair(long offset, byte[] bytes) {
    repairMarkers.incrementAndGet();
    overwrite(offset, bytes);
  }

  /** As {@link #write}, even beside bytes that can no longer be read. See {@link BadSectors}. */
  public void overwrite(long offset, byte[] bytes) {
    BadSectors.overwrite(file, offset, bytes);
    usedBytes.accumulateAndGet(offset + bytes.length, Math::max);
  }

  /** As {@link #read}, with zeros for the sectors that cannot be read. */
  public byte[] salvage(long offset, int length) {
    return BadSectors.salvage(file, offset, length);
  }

  public int repairMarkers() {
    return repairMarkers.get();
  }

  public byte[] read(long offset, int length) {
    byte[] bytes = new byte[length];
    read(offset, MemorySegment.ofArray(bytes));
    return bytes;
  }

  /** Tries twice, since a recovery takes a record that it cannot read for lost. */
  void read(long offset, MemorySegment into) {
    try {
      file.read(offset, into);
    } catch (CorruptDataException perhapsJustOnce) {
      file.read(offset, into);
    }
  }

  /** Reads one byte with no second try, to see whether the disk works. */
  public void probe(long offset) {
    file.read(offset, MemorySegment.ofArray(new byte[1]));
  }

  public void sync() {
    syncer.run();
  }

  /** See {@link Disk.File#writeAgain}. */
  public void writeAgain(long from, long to) {
    file.writeAgain(from, to);
  }

  /** The same, for all that may have come after the last good sync of a file filled in steps. */
  public void writeEndAgain() {
    writeAgain(Math.max(0, length() - 2 * SYNC_STEP_BYTES), length());
  }

  /** The file, mapped at the length that it had when this was first called. */
  public synchronized MemorySegment bytes() {
    if (mapping == null) {
      mapping = file.map(arena());
    }
    return mapping;
  }

  /** Memory that lasts as long as the mapping. */
  public synchronized Arena arena() {
    if (arena == null) {
      arena = newArena.get();
    }
    return arena;
  }

  /** For the segments that it holds. */
  public synchronized FileMemory memory() {
    if (memory == null) {
      memory = new FileMemory(budget, file, arena(), newArena);
    }
    return memory;
  }

  /** Names the file to which its journals are about to be swapped out. */
  public void swapTo(DataFile file) {
    swap = file;
  }

  /** Lets that file go, unless a job is using this one. No state may have a segment in it. */
  public void dropSwap() {
    if (!isLeased()) {
      swap = null;
    }
  }

  /** The file that has its journals, if they are swapped out. */
  Optional<DataFile> swap() {
    return Optional.ofNullable(swap).filter(_ -> memory().journals().isSwappedOut());
  }

  /** What its segments' journals take of memory now. */
  public long journalBytes() {
    FileMemory own = memory;
    return own == null ? 0 : own.journalBytes();
  }

  boolean hasMemory() {
    return memory != null;
  }

  public boolean isLeased() {
    return leases > 0;
  }

  /** Whether the directory has let it go, so that no new job may use it. */
  public boolean isSwept() {
    return swept;
  }

  /** Safe to repeat. */
  synchronized void close() {
    unmap();
    file.close();
  }

  /** Has a file that is unmapped closed in time. */
  void leaveTo(FileDeleter deleter) {
    deleter.add(file, usedBytes());
  }

  /** Frees its memory, and leaves it open. Safe to repeat. */
  synchronized void unmap() {
    if (unmapped) {
      return;
    }
    unmapped = true;
    if (mapping != null) {
      Unmapper.prepare(mapping);
    }
    if (memory != null) {
      memory.close();
    }
    if (arena != null) {
      arena.close();
    }
  }
}
