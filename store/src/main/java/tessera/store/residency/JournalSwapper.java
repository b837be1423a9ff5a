package tessera.store.residency;

import java.time.Duration;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.Executors;
import java.util.stream.Stream;
import tessera.index.io.SwappableArena;
import tessera.store.context.StoreContext;
import tessera.store.env.DiskFullException;
import tessera.store.env.Loop.Lane;
import tessera.store.file.DataFile;
import tessera.store.file.FileOutput;
import tessera.store.id.LogPosition;
import tessera.store.manifest.ManifestLog;
import tessera.store.memory.MemoryBudget;
import tessera.store.read.SnapshotRegistry;
import tessera.store.space.DiskSpace.Reservation;

/**
 * Leaves on the disk the journals of <i>retired</i> files, which only old snapshots use. One slow
 * reader keeps every snapshot after its own, and nobody reads most of those. A reader who does
 * brings their journals back. See journal/journals-on-the-disk.md.
 */
public final class JournalSwapper {
  /** The reader who brought them back may be turning pages, with no pin in between. */
  private static final Duration STAY = Duration.ofSeconds(10);

  /** Less than this part of what is worth a checkpoint is not worth a file. */
  private static final int LEAST_SHARE = 4;

  /** Nor are a few pages, most of which would be written with next to nothing in them. */
  private static final long LEAST_BYTES = 64 << 10;

  /** Past this part of a budget that has run out, old journals cost their snapshots. */
  private static final int MOST_SHARE = 4;

  private final StoreContext context;
  private final MemoryBudget budget;
  private final SnapshotRegistry kept;

  /** For each retired file whose journals are in memory, from when on they may leave. */
  private final Map<DataFile, Long> idleAtNanos = new HashMap<>();

  private final Set<DataFile> offered = new HashSet<>();
  private final List<DataFile> swaps = new ArrayList<>();
  private boolean isWriting;
  private boolean isOverdrawn;
  private volatile boolean stopped;

  public JournalSwapper(StoreContext context, SnapshotRegistry kept) {
    this.context = context;
    this.budget = context.directory().memoryBudget();
    this.kept = kept;
  }

  /**
   * Commits a log that is being recovered, which makes the journals of all its snapshots anew. It
   * holds the loop anyway, and so swaps them out there.
   */
  public void replay(ManifestLog log, LogPosition end) {
    long mostBytes = Math.max(budget.limitBytes() / MOST_SHARE, leastBytes());
    long lookAtBytes = mostBytes;
    while (end.isAfter(log.committed().position())) {
      log.commit(log.committed().position().next());
      if (budget.held.bytes() > lookAtBytes) {
        List<DataFile> retired = new ArrayList<>(context.directory().filesWithMemory());
        log.committed().allSegments().forEach(segment -> retired.remove(segment.extent().file()));
        retired.removeIf(file -> bytesOf(file) == 0 || file.isLeased());
        if (bytesOf(retired) > mostBytes) {
          swapOutNow(retired);
        }
        lookAtBytes = budget.held.bytes() + leastBytes();
      }
    }
  }

  /**
   * @param awaitedBytes what the newest state's segments still need in order to load
   */
  void consider(List<DataFile> retired, long awaitedBytes) {
    List<DataFile> resident = retired.stream().filter(file -> bytesOf(file) > 0).toList();
    idleAtNanos.keySet().retainAll(new HashSet<>(resident));
    offered.removeIf(DataFile::isSwept);
    long now = context.jobs().nanos();
    for (DataFile file : resident) {
      boolean wasRequired = !isWriting && offered.remove(file);
      if (wasRequired || !idleAtNanos.containsKey(file)) {
        idleAtNanos.put(file, wasRequired ? now + STAY.toNanos() : now);
      }
    }
    long residentBytes = bytesOf(resident);
    isOverdrawn =
        budget.held.bytes() > budget.limitBytes()
            && bytesOf(notLeaving(resident))
                > Math.max(budget.limitBytes() / MOST_SHARE, context.tuning().snapshotHeapBytes());
    long spareBytes = budget.unusedBytes() - awaitedBytes;
    long allowedBytes =
        Math.max(Math.max(budget.retiredBytes(), leastBytes()), spareBytes / 2 + residentBytes / 2);
    if (!isWriting && residentBytes > allowedBytes) {
      // A step at a time, so that memory comes back while the rest is written.
      long stepBytes = Math.max(allowedBytes / 2, context.tuning().checkpointBytes());
      swapOut(choose(resident, Math.min(stepBytes, residentBytes - allowedBytes / 2), now));
    }
  }

  /** Whether old journals take far more than there is, since they are read or cannot leave. */
  boolean isOverdrawn() {
    return isOverdrawn;
  }

  void stop() {
    stopped = true;
  }

  private long leastBytes() {
    return Math.max(LEAST_BYTES, context.tuning().checkpointBytes() / LEAST_SHARE);
  }

  /** Giving up more snapshots would not hurry the reader of one that has been given up. */
  private List<DataFile> notLeaving(List<DataFile> files) {
    Set<DataFile> leaving = new HashSet<>(kept.filesOfRevoked());
    return files.stream().filter(file -> !leaving.contains(file)).toList();
  }

  /** The longest idle of those that nobody uses. */
  private List<DataFile> choose(List<DataFile> resident, long dueBytes, long now) {
    Set<DataFile> read = kept.filesBeingRead();
    List<DataFile> idle = new ArrayList<>(resident);
    idle.removeIf(file -> file.isLeased() || read.contains(file) || idleAt(file) - now > 0);
    idle.sort(Comparator.comparingLong(file -> idleAt(file) - now));
    List<DataFile> chosen = new ArrayList<>();
    for (long bytes = 0; chosen.size() < idle.size() && bytes < dueBytes; ) {
      chosen.add(idle.get(chosen.size()));
      bytes += bytesOf(chosen.getLast());
    }
    return chosen;
  }

  private void swapOut(List<DataFile> chosen) {
    long sizeBytes = bytesOf(chosen);
    swaps.removeIf(DataFile::isSwept);
    long swappedBytes = swaps.stream().mapToLong(DataFile::usedBytes).sum();
    // They take half of the room at most, since the same snapshots keep their files too.
    if (chosen.isEmpty() || swappedBytes + 2 * sizeBytes > context.space().unneededBytes()) {
      return;
    }
    Optional<Reservation> room = context.space().reserve(sizeBytes);
    try {
      room.ifPresent(granted -> startWriting(offer(chosen), granted));
    } catch (DiskFullException full) {
      room.ifPresent(Reservation::release);
      context.absorb(full);
    }
  }

  private void swapOutNow(List<DataFile> chosen) {
    try {
      List<DataFile> files = offer(chosen);
      write(files, createSwap(files));
    } catch (DiskFullException full) {
      context.space().ranOut();
    }
  }

  /** A reader may have come since they were chosen. Any later one will find them offered. */
  private List<DataFile> offer(List<DataFile> chosen) {
    chosen.forEach(file -> journalsOf(file).offer());
    Set<DataFile> read = kept.filesBeingRead();
    offered.addAll(chosen);
    return chosen.stream().filter(file -> !read.contains(file)).toList();
  }

  private DataFile createSwap(List<DataFile> files) {
    DataFile swap = context.directory().createScratch();
    files.forEach(file -> file.swapTo(swap));
    swaps.add(swap);
    return swap;
  }

  private void startWriting(List<DataFile> files, Reservation room) {
    DataFile swap = createSwap(files);
    room.isFor(swap);
    isWriting = true;
    Runnable ended =
        () -> {
          isWriting = false;
          room.release();
        };
    context
        .jobs()
        .run(
            Lane.MERGE,
            Stream.concat(files.stream(), Stream.of(swap)).toList(),
            Executors.callable(() -> write(files, swap)),
            _ -> ended.run(),
            failure -> {
              ended.run();
              if (!stopped) {
                context.absorb(failure);
              }
            });
  }

  private void write(List<DataFile> files, DataFile swap) {
    FileOutput out = new FileOutput(swap, () -> stopped);
    long writtenBytes = 0;
    for (DataFile file : files) {
      long start = writtenBytes;
      SwappableArena.Image image =
          journalsOf(file).writeTo((bytes, length) -> out.write(bytes, 0, length));
      out.flush();
      journalsOf(file).swapOut(image, swap.name(), (at, length) -> swap.read(start + at, length));
      writtenBytes += image.sizeBytes();
    }
  }

  private long idleAt(DataFile file) {
    return idleAtNanos.getOrDefault(file, 0L);
  }

  private static SwappableArena journalsOf(DataFile file) {
    return file.memory().journals();
  }

  private static long bytesOf(DataFile file) {
    return journalsOf(file).isSwappedOut() ? 0 : file.journalBytes();
  }

  private static long bytesOf(Collection<DataFile> files) {
    return files.stream().mapToLong(JournalSwapper::bytesOf).sum();
  }
}
