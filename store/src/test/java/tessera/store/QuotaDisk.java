package tessera.store;

import java.io.UncheckedIOException;
import java.lang.foreign.Arena;
import java.lang.foreign.MemorySegment;
import java.nio.file.AccessDeniedException;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import tessera.store.env.Disk;
import tessera.store.env.DiskFullException;

/** A disk that can fill up. A file takes room up to the last byte that was written to it. */
final class QuotaDisk implements Disk {
  private final Disk disk;
  private final Map<String, Long> used = new HashMap<>();
  private long capacityBytes = 1L << 40;
  private boolean hidden;

  boolean hasInodes = true;

  /** The least that was free after any write. */
  long leastLeftBytes = Long.MAX_VALUE;

  /** Files of another user's. */
  final Set<String> unwritable = new HashSet<>();

  final Set<String> unreadable = new HashSet<>();

  /** What a store is next opened with. */
  long mostOpenFiles = Long.MAX_VALUE;

  QuotaDisk(Disk disk) {
    this.disk = disk;
  }

  void leaveFree(long bytes) {
    capacityBytes += bytes - leftBytes();
  }

  /** Makes the limit a user's quota, which the free space does not show. */
  void hideLimit() {
    hidden = true;
  }

  @Override
  public long freeBytes() {
    return hidden ? 1L << 40 : leftBytes();
  }

  @Override
  public long mostOpenFiles() {
    return mostOpenFiles;
  }

  private long leftBytes() {
    return capacityBytes - used.values().stream().mapToLong(Long::longValue).sum();
  }

  @Override
  public List<String> list() {
    return disk.list();
  }

  @Override
  public File create(String name) {
    if (!hasInodes) {
      throw new DiskFullException(name);
    }
    used.remove(name);
    return new Metered(name, disk.create(name));
  }

  @Override
  public Optional<File> openToRead(String name) {
    deny(unreadable, name);
    return disk.openToRead(name);
  }

  private static void deny(Set<String> names, String name) {
    if (names.contains(name)) {
      throw new UncheckedIOException(new AccessDeniedException(name));
    }
  }

  @Override
  public Optional<File> open(String name) {
    deny(unwritable, name);
    return disk.open(name).map(file -> new Metered(name, file));
  }

  @Override
  public void rename(String from, String to) {
    disk.rename(from, to);
    used.put(to, used.remove(from));
  }

  @Override
  public void delete(String name) {
    used.remove(name);
    disk.delete(name);
  }

  @Override
  public void syncDirectory() {
    disk.syncDirectory();
  }

  private final class Metered implements File {
    private final String name;
    private final File file;

    Metered(String name, File file) {
      this.name = name;
      this.file = file;
    }

    @Override
    public void write(long offset, MemorySegment bytes) {
      long limit = used.getOrDefault(name, 0L) + leftBytes();
      long fits = Math.clamp(limit - offset, 0, bytes.byteSize());
      if (fits > 0) {
        file.write(offset, bytes.asSlice(0, fits));
        used.merge(name, offset + fits, Math::max);
        leastLeftBytes = Math.min(leastLeftBytes, leftBytes());
      }
      if (fits < bytes.byteSize()) {
        throw new DiskFullException(name, hidden);
      }
    }

    @Override
    public void setLength(long length) {
      used.computeIfPresent(name, (_, bytes) -> Math.min(bytes, length));
      file.setLength(length);
    }

    @Override
    public long length() {
      return file.length();
    }

    @Override
    public void read(long offset, MemorySegment into) {
      file.read(offset, into);
    }

    @Override
    public int directDescriptor() {
      return file.directDescriptor();
    }

    @Override
    public MemorySegment map(Arena arena) {
      return file.map(arena);
    }

    @Override
    public void sync() {
      file.sync();
    }

    @Override
    public void close() {
      file.close();
    }
  }
}
