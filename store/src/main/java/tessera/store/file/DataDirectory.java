package tessera.store.file;

import java.lang.foreign.Arena;
import java.util.ArrayList;
import java.util.Collection;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeSet;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import tessera.index.io.BackgroundWork;
import tessera.index.io.CorruptDataException;
import tessera.store.env.Disk;
import tessera.store.env.DiskFullException;
import tessera.store.env.Loop.Lane;
import tessera.store.memory.FileMemory;
import tessera.store.memory.MemoryBudget;
import tessera.store.memory.MemoryUse;

/**
 * The store's files. Only this class deletes one or frees its memory, when a {@link #sweep} finds
 * that nothing needs it.
 */
public final class DataDirectory {
  private static final Pattern OURS =
      Pattern.compile(
          "(log|checkpoint|segment|versions|keys|changes|prepared|ids|image|scratch)(-[0-9a-f]+)+");

  /** Begins the name of a spared file whose own name a new one has taken. */
  private static final String DISPLACED = "displaced-";

  private static final String SCRATCH = "scratch-";

  private final Disk disk;
  private final long mostOpenFiles;
  private final Jobs jobs;
  private final MemoryBudget memoryBudget;
  private final FileDeleter deleter;
  private final List<DataFile> open = new ArrayList<>();
  private final List<Arena> scratch = new ArrayList<>();
  private final List<Arena> spentScratch = new ArrayList<>();
  private List<DataFile> closing = List.of();
  private List<Arena> closingScratch = List.of();
  private Set<String> spared = Set.of();
  private final Set<String> displaced = new TreeSet<>();
  private long scratchFiles;
  private boolean creationFailed;

  /** Opens every file that is there, so that the first sweep removes the ones that nobody wants. */
  public DataDirectory(Disk disk, Jobs jobs) {
    this.disk = disk;
    this.mostOpenFiles = disk.mostOpenFiles();
    this.jobs = jobs;
    this.deleter = new FileDeleter(jobs);
    this.memoryBudget = new MemoryBudget(jobs.indexMemoryBytes());
    // The room of an earlier process's scratch files may be wanted before the first sweep.
    names().stream().filter(name -> name.startsWith(SCRATCH)).forEach(disk::delete);
    names().forEach(this::open);
    disk.list().stream()
        .filter(name -> name.startsWith(DISPLACED))
        .forEach(name -> displaced.add(name.substring(DISPLACED.length())));
  }

  /** The names of the files that it manages, sorted. */
  public List<String> names() {
    return disk.list().stream().filter(OURS.asMatchPredicate()).toList();
  }

  /** Opens a file that must be there, with a mapping and an arena of its own. */
  public DataFile open(String name) {
    Disk.File file =
        disk.open(name).orElseThrow(() -> new CorruptDataException(name, "it is missing"));
    return track(name, file);
  }

  /** Takes over somebody else's file, which is only read, until a sweep removes its name. */
  public DataFile adopt(String name, Disk.File file) {
    return track(name, file);
  }

  /** Creates a file. Whoever has an older one of that name open goes on reading the older. */
  public DataFile create(String name) {
    if (spared.contains(name) && !displaced.contains(name)) {
      disk.rename(name, DISPLACED + name);
      displaced.add(name);
      sync();
    }
    disk.delete(name);
    creationFailed = true;
    DataFile created = track(name, disk.create(name));
    creationFailed = false;
    return created;
  }

  /** Whether files can be created. After a failure it tries, with one that the next sweep takes. */
  public boolean createsFiles() {
    try {
      if (creationFailed) {
        createScratch();
      }
      return true;
    } catch (DiskFullException still) {
      return false;
    }
  }

  /** Creates a file that nothing will name, and which so lasts only while it is leased. */
  public DataFile createScratch() {
    return create(SCRATCH + ++scratchFiles);
  }

  /** Makes creations durable. Any thread. */
  public void sync() {
    disk.syncDirectory();
  }

  public MemoryBudget memoryBudget() {
    return memoryBudget;
  }

  /** The open files whose segments take memory. */
  public List<DataFile> filesWithMemory() {
    return open.stream().filter(DataFile::hasMemory).toList();
  }

  /** Takes the files of the newest snapshot. */
  public MemoryUse memoryUse(Collection<DataFile> newest) {
    List<FileMemory> live =
        filesWithMemory().stream().filter(newest::contains).map(DataFile::memory).toList();
    long segments = live.stream().mapToLong(FileMemory::segmentBytes).sum();
    long tables =
        memoryBudget.sharedTables.bytes() + live.stream().mapToLong(FileMemory::tableBytes).sum();
    long journals = live.stream().mapToLong(FileMemory::journalBytes).sum();
    long merges = memoryBudget.merges.bytes();
    return new MemoryUse(
        memoryBudget.limitBytes(),
        segments,
        tables,
        journals,
        merges,
        Math.max(0, memoryBudget.held.bytes() - segments - tables - journals - merges),
        memoryBudget.shares().mappedBytes(),
        memoryBudget.listings.usedBytes(),
        memoryBudget.blocks.usedBytes());
  }

  /** Memory that threads may share, until it is given to {@link #free}. */
  public Arena newScratch() {
    Arena arena = memoryBudget.merges.count(jobs.newArena());
    scratch.add(arena);
    return arena;
  }

  /** Frees the memory with the next sweep. */
  public void free(Arena arena) {
    scratch.remove(arena);
    spentScratch.add(arena);
  }

  /**
   * Deletes and unmaps the files that are neither needed nor leased. Closing a shared arena stops
   * every thread for a moment, and the last close of a large file is slow, so both happen in one
   * batch off the loop.
   */
  public void sweep(Set<DataFile> needed) {
    if (isClosing()) {
      return;
    }
    Set<DataFile> alive = new HashSet<>(needed);
    open.stream().filter(DataFile::isLeased).forEach(alive::add);
    alive.addAll(alive.stream().flatMap(file -> file.swap().stream()).toList());
    List<DataFile> dead = open.stream().filter(file -> !alive.contains(file)).toList();
    dead.forEach(file -> file.swept = true);
    open.removeIf(DataFile::isSwept);
    List<DataFile> large = delete(dead);
    List<Arena> arenas = List.copyOf(spentScratch);
    spentScratch.clear();
    closing = dead;
    closingScratch = arenas;
    if (isClosing()) {
      jobs.runOrDie(
          Lane.MAINTENANCE,
          List.of(),
          () -> BackgroundWork.run(() -> release(dead, large, arenas)),
          () -> released(large));
    }
  }

  /** Sweeps will close the files that are there now, but nothing will delete them. */
  public void spareAll() {
    spared = Set.copyOf(names());
  }

  /** Durably gives each spared file its name back, even one that an earlier process spared. */
  public void restoreSpared() {
    displaced.forEach(name -> disk.rename(DISPLACED + name, name));
    displaced.clear();
    sync();
  }

  /** Leaves the files that were spared to the next sweep. */
  public void spareNone() {
    if (!displaced.isEmpty()) {
      displaced.forEach(name -> disk.delete(DISPLACED + name));
      displaced.clear();
      sync();
    }
    Set<String> closed = new HashSet<>(spared);
    open.forEach(file -> closed.remove(file.name()));
    spared = Set.of();
    names().stream().filter(closed::contains).forEach(this::open);
  }

  /** Whether the room of deleted files is wanted at once. Otherwise it comes back in seconds. */
  public void setHurried(boolean hurried) {
    deleter.setHurried(hurried);
  }

  /** Sweeps one scratch file, for a store that cannot tell which of its other files it needs. */
  public void discard(DataFile scratchFile) {
    Set<DataFile> others = new HashSet<>(open);
    others.remove(scratchFile);
    sweep(others);
  }

  /**
   * What share is taken of the open files that may be kept beside so many. Those get a quarter of
   * the allowance, however many the others are.
   */
  public double crowdingBeside(int neededFiles) {
    return (open.size() - neededFiles)
        / Math.max(mostOpenFiles / 4.0, (double) (mostOpenFiles - neededFiles));
  }

  /** Whether room that a sweep was to free at once has yet to come back. */
  public boolean isSweeping() {
    return isClosing() || deleter.isOverdue();
  }

  /** The room taken by every file that is on disk or still mapped. */
  public long usedBytes() {
    Map<String, Long> byName = new HashMap<>();
    closing.forEach(file -> byName.put(file.name(), file.usedBytes()));
    open.forEach(file -> byName.put(file.name(), file.usedBytes()));
    return byName.values().stream().mapToLong(Long::longValue).sum() + deleter.usedBytes();
  }

  /** The most by which failed writes have left {@link #usedBytes} too low. */
  public long uncountedBytes() {
    return Stream.concat(closing.stream(), open.stream()).mapToLong(DataFile::uncountedBytes).sum();
  }

  /** Closes everything and deletes nothing. No job may be running. */
  public void close() {
    deleter.close();
    close(closing, closingScratch);
    close(open, scratch);
    close(List.of(), spentScratch);
  }

  private DataFile track(String name, Disk.File file) {
    DataFile tracked = new DataFile(name, file, jobs::newArena, memoryBudget);
    open.add(tracked);
    return tracked;
  }

  private boolean isClosing() {
    return !closing.isEmpty() || !closingScratch.isEmpty();
  }

  /**
   * Removes the names that no open file has, and returns the large files that nobody can then read.
   * It is done on the loop, so that it cannot overtake the creation of a file of the same name.
   */
  private List<DataFile> delete(List<DataFile> dead) {
    Set<String> settled = new HashSet<>(spared);
    open.forEach(file -> settled.add(file.name()));
    List<DataFile> large = new ArrayList<>();
    // Of several with one name, only the newest is sure to be the file that has it now.
    for (DataFile file : dead.reversed()) {
      if (settled.add(file.name())) {
        if (file.usedBytes() > FileDeleter.LEAST_STEP_BYTES
            && OURS.matcher(file.name()).matches()
            && disk.hasOneLink(file.name())) {
          large.add(file);
        }
        disk.delete(file.name());
      }
    }
    return large;
  }

  /** Leaves the large files open, for {@link FileDeleter}. */
  private void release(List<DataFile> dead, List<DataFile> large, List<Arena> arenas) {
    if (!large.isEmpty()) {
      sync(); // Or a power cut could bring back the name of a file that has been cut short.
    }
    large.forEach(DataFile::unmap);
    close(dead.stream().filter(file -> !large.contains(file)).toList(), arenas);
  }

  private void released(List<DataFile> large) {
    large.forEach(file -> file.leaveTo(deleter));
    closing = List.of();
    closingScratch = List.of();
  }

  private static void close(List<DataFile> files, List<Arena> arenas) {
    files.forEach(DataFile::close);
    arenas.stream().filter(arena -> arena.scope().isAlive()).forEach(Arena::close);
  }
}
