package tessera.sim.world;

import java.io.File;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.lang.foreign.Arena;
import java.lang.foreign.MemorySegment;
import java.lang.foreign.ValueLayout;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;
import tessera.index.io.CorruptDataException;
import tessera.store.env.Disk;
import tessera.store.env.DiskFullException;

/**
 * A disk that keeps only what {@link Disk} promises. What was never synced outlives the process
 * that wrote it, as in a page cache, and is still at risk in a later power cut.
 */
public final class SimulatedDisk implements Disk {
  private static final long ROOMY_BYTES = 1L << 34;

  /** What a disk's medium held at one moment. */
  public static final class Backup {
    /** A new disk. */
    public static final Backup EMPTY = new Backup();

    private final SortedMap<String, Content> files = new TreeMap<>();
    private final SortedMap<String, Backup> copies = new TreeMap<>();

    private Backup() {}
  }

  /**
   * A creation has no {@code from} and a deletion no {@code to}. Each lands whole or not at all.
   */
  private record Naming(@Nullable String from, @Nullable String to, Inode inode) {
    void applyTo(Map<String, Inode> directory) {
      if (from != null) {
        directory.remove(from, inode);
      }
      if (to != null) {
        directory.put(to, inode);
      }
    }
  }

  private final World world;
  private final Dice dice;
  private final SortedMap<String, Inode> visible = new TreeMap<>();
  private final SortedMap<String, Inode> durable = new TreeMap<>();
  private final SortedMap<String, Backup> copies = new TreeMap<>();
  private final List<Naming> unsynced = new ArrayList<>();
  private final Set<Handle> handles = new LinkedHashSet<>();

  /** Files without a name, which take room for as long as they are open or mapped. */
  private final List<Inode> orphans = new ArrayList<>();

  private long capacityBytes = ROOMY_BYTES;
  private boolean isQuota;
  private @Nullable String failingPrefix;
  private boolean hasFailedSync;
  private Predicate<String> failsRead = _ -> false;
  private long operations;
  private long failAtOperation = Long.MAX_VALUE;

  public SimulatedDisk(World world) {
    this.world = world;
    this.dice = world.dice().fork();
  }

  @Override
  public List<String> list() {
    return List.copyOf(visible.keySet());
  }

  @Override
  public File create(String name) {
    requirePower();
    Inode inode = new Inode(new Content());
    name(new Naming(null, name, inode));
    return new Handle(name, inode);
  }

  @Override
  public Optional<File> open(String name) {
    requirePower();
    return Optional.ofNullable(visible.get(name)).map(inode -> new Handle(name, inode));
  }

  @Override
  public void rename(String from, String to) {
    requirePower();
    Inode inode = visible.get(from);
    if (inode == null) {
      throw failure(from + " does not exist");
    }
    name(new Naming(from, to, inode));
  }

  @Override
  public void delete(String name) {
    requirePower();
    Inode inode = visible.get(name);
    if (inode != null) {
      orphans.add(inode);
      name(new Naming(name, null, inode));
    }
  }

  @Override
  public void syncDirectory() {
    countOperation();
    unsynced.forEach(naming -> naming.applyTo(durable));
    unsynced.clear();
  }

  /** A copy takes no room here, and no fault reaches it. */
  @Override
  public Copy beginCopy(String name, List<String> linked, List<String> copied) {
    requirePower();
    SortedMap<String, Inode> links = new TreeMap<>(visible);
    links.keySet().removeIf(file -> !linked.contains(file) && !copied.contains(file));
    return () -> {
      countOperation();
      Backup copy = new Backup();
      links.forEach((file, inode) -> copy.files.put(file, inode.content().copy()));
      copies.put(name, copy);
    };
  }

  @Override
  public List<String> subdirectories() {
    return copies.isEmpty() ? List.of() : List.copyOf(copies.keySet());
  }

  /** What a disk would hold that had just the files of this subdirectory. */
  public Backup subdirectory(String name) {
    return Objects.requireNonNull(copies.get(name), name);
  }

  @Override
  public long freeBytes() {
    return isQuota ? ROOMY_BYTES : leftBytes();
  }

  private long leftBytes() {
    return Math.max(0, capacityBytes - usedBytes());
  }

  public long usedBytes() {
    releaseOrphans();
    long used = 0;
    for (Inode inode : visible.values()) {
      used += inode.content().allocatedBytes();
    }
    for (Inode inode : orphans) {
      used += inode.content().allocatedBytes();
    }
    return used;
  }

  /** How many deleted files still take room. */
  public int orphanCount() {
    releaseOrphans();
    return orphans.size();
  }

  public boolean isFilled() {
    return capacityBytes != ROOMY_BYTES;
  }

  /** Lets something else take all the room but this much. */
  public void fill(long leftBytes) {
    capacityBytes = usedBytes() + leftBytes;
  }

  /** As {@link #fill}, by a limit that the free space does not show. */
  public void setQuota(long leftBytes) {
    fill(leftBytes);
    isQuota = true;
  }

  public void makeRoom() {
    isQuota = false;
    capacityBytes = ROOMY_BYTES;
  }

  /** How many writes, syncs, creations, renames and deletions there have been. */
  public long operations() {
    return operations;
  }

  /**
   * Makes the n-th operation from now, counted from 1, throw {@link PowerCut}, and all that follow
   * it. A change is then in the cache, but a sync has not happened.
   */
  public void failAtOperation(long n) {
    failAtOperation = operations + n;
  }

  /**
   * Makes the next sync of a file throw. What it should have written can still be read, until the
   * power fails.
   */
  public void failNextSync() {
    failNextSyncOf("");
  }

  /** The same, for the next file whose name starts so. */
  public void failNextSyncOf(String prefix) {
    failingPrefix = prefix;
  }

  /** Whether a sync has failed under the present process. */
  public boolean hasFailedSync() {
    return hasFailedSync;
  }

  /** Calls off the failures that have not happened yet. */
  public void keepPower() {
    failingPrefix = null;
    failAtOperation = Long.MAX_VALUE;
  }

  /** The process ended, and the machine runs on. */
  public void processEnded() {
    hasFailedSync = false;
    handles.clear();
    orphans.clear();
    visible.values().forEach(Inode::forgetMappings);
    keepPower();
  }

  public void cutPower(Tear tear) {
    restore(backup(tear));
  }

  /** What a power cut would leave now. The disk itself is untouched. */
  public Backup backup(Tear tear) {
    SortedMap<String, Inode> directory = new TreeMap<>(durable);
    tear.ofNames(unsynced, dice).forEach(naming -> naming.applyTo(directory));
    Backup backup = new Backup();
    directory.forEach((name, inode) -> backup.files.put(name, inode.afterPowerCut(tear, dice)));
    backup.copies.putAll(copies);
    return backup;
  }

  /** Replaces all that the disk holds, while no process uses it. */
  public void restore(Backup backup) {
    processEnded();
    unsynced.clear();
    visible.clear();
    durable.clear();
    backup.files.forEach((name, content) -> visible.put(name, new Inode(content.copy())));
    durable.putAll(visible);
    copies.clear();
    copies.putAll(backup.copies);
  }

  /** Damages one byte of one file, while no process uses the disk. Returns the file's name. */
  public Optional<String> flipByte() {
    Backup damaged = backup(Tear.ALL_KEPT);
    if (damaged.files.isEmpty()) {
      return Optional.empty();
    }
    Map.Entry<String, Content> file = dice.pick(List.copyOf(damaged.files.entrySet()));
    boolean flipped = file.getValue().flipByte(dice);
    restore(damaged);
    return flipped ? Optional.of(file.getKey()) : Optional.empty();
  }

  /** Inverts one byte of this file, on the medium and under any process that has it mapped. */
  public void flipByte(String name, int offset) {
    Objects.requireNonNull(visible.get(name), name).flip(offset);
  }

  /** Makes the sector with this byte unreadable, until all of it is written. */
  public void spoilSector(String name, int offset) {
    Objects.requireNonNull(visible.get(name), name).spoil(offset);
  }

  /** Asks this, with the file's name, whether each read fails. No byte is harmed. */
  public void failReads(Predicate<String> fails) {
    failsRead = fails;
  }

  /** The length of a file that is there. */
  public int length(String name) {
    return Objects.requireNonNull(visible.get(name), name).content().length();
  }

  /** All that a file holds, seen from outside the machine. */
  public byte[] bytes(String name) {
    byte[] bytes = new byte[length(name)];
    Objects.requireNonNull(visible.get(name)).content().read(0, MemorySegment.ofArray(bytes));
    return bytes;
  }

  /** The files that are open or mapped. After a store has closed, each is a leak. */
  public List<String> inUse() {
    List<String> names = new ArrayList<>();
    handles.forEach(handle -> names.add(handle.name + " (open)"));
    visible.entrySet().stream()
        .filter(file -> file.getValue().isMapped())
        .forEach(file -> names.add(file.getKey() + " (mapped)"));
    orphans.stream().filter(Inode::isMapped).forEach(_ -> names.add("a deleted file (mapped)"));
    return names;
  }

  private void releaseOrphans() {
    orphans.removeIf(
        inode -> !inode.isMapped() && handles.stream().noneMatch(open -> open.inode == inode));
  }

  private void name(Naming naming) {
    if (naming.to() != null && visible.containsKey(naming.to())) {
      orphans.add(visible.get(naming.to()));
    }
    naming.applyTo(visible);
    unsynced.add(naming);
    countOperation();
  }

  private void countOperation() {
    operations++;
    requirePower();
  }

  private void requirePower() {
    if (operations >= failAtOperation) {
      throw new PowerCut();
    }
  }

  private static UncheckedIOException failure(String problem) {
    return new UncheckedIOException(new IOException(problem));
  }

  private final class Handle implements File {
    private final String name;
    private final Inode inode;

    Handle(String name, Inode inode) {
      this.name = name;
      this.inode = inode;
      handles.add(this);
    }

    @Override
    public long length() {
      requireOpen();
      return inode.content().length();
    }

    @Override
    public void setLength(long length) {
      requireOpen();
      inode.setLength(Math.toIntExact(length));
      countOperation();
    }

    @Override
    public void write(long offset, MemorySegment source) {
      requireOpen();
      byte[] bytes = source.toArray(ValueLayout.JAVA_BYTE);
      int at = Math.toIntExact(offset);
      if (!inode.canWrite(at, at + bytes.length)) {
        throw failure("a write to " + name + " needed a sector that cannot be read");
      }
      int fitting =
          isFilled() ? inode.content().fitting(at, bytes.length, leftBytes()) : bytes.length;
      world.witness(Arrays.hashCode(bytes));
      if (fitting > 0) {
        inode.write(at, fitting == bytes.length ? bytes : Arrays.copyOf(bytes, fitting));
      }
      countOperation();
      if (fitting < bytes.length) {
        world.coverage().count("disk writes that found no room");
        throw new DiskFullException(name, isQuota);
      }
    }

    @Override
    public void read(long offset, MemorySegment into) {
      if (offset + into.byteSize() > length()) {
        throw failure("a read went past the end of " + name);
      }
      if (failsRead.test(name)
          || !inode.canRead(Math.toIntExact(offset), Math.toIntExact(offset + into.byteSize()))) {
        throw new CorruptDataException(name, "it cannot be read");
      }
      inode.content().read(Math.toIntExact(offset), into);
    }

    @Override
    public MemorySegment map(Arena arena) {
      requireOpen();
      return inode.map(arena);
    }

    @Override
    public void sync() {
      requireOpen();
      countOperation();
      if (failingPrefix != null && name.startsWith(failingPrefix)) {
        failingPrefix = null;
        hasFailedSync = true;
        inode.failSync();
        throw new FailedSync(name);
      }
      inode.sync();
    }

    @Override
    public void close() {
      handles.remove(this);
    }

    private void requireOpen() {
      requirePower();
      if (!handles.contains(this)) {
        throw failure(name + " is closed");
      }
    }
  }
}
