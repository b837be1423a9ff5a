package tessera.sim.store;

import java.lang.foreign.Arena;
import java.lang.foreign.MemorySegment;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.atomic.AtomicLong;
import tessera.store.env.Disk;

/**
 * Halts the JVM at the n-th of its points: before each change or sync, and half-way through a
 * write.
 */
final class HaltingDisk implements Disk {
  static final int HALTED = 9;

  private final Disk disk;
  private final AtomicLong pointsLeft = new AtomicLong(Long.MAX_VALUE);

  HaltingDisk(Disk disk) {
    this.disk = disk;
  }

  void haltAtPoint(long n) {
    pointsLeft.set(n);
  }

  private void point() {
    if (pointsLeft.decrementAndGet() <= 0) {
      Runtime.getRuntime().halt(HALTED);
    }
  }

  @Override
  public List<String> list() {
    return disk.list();
  }

  @Override
  public File create(String name) {
    point();
    return new HaltingFile(disk.create(name));
  }

  @Override
  public Optional<File> open(String name) {
    return disk.open(name).map(HaltingFile::new);
  }

  @Override
  public void rename(String from, String to) {
    point();
    disk.rename(from, to);
  }

  @Override
  public void delete(String name) {
    point();
    disk.delete(name);
  }

  @Override
  public void syncDirectory() {
    point();
    disk.syncDirectory();
  }

  @Override
  public long freeBytes() {
    return disk.freeBytes();
  }

  private final class HaltingFile implements File {
    private final File file;

    HaltingFile(File file) {
      this.file = file;
    }

    @Override
    public long length() {
      return file.length();
    }

    @Override
    public void setLength(long length) {
      point();
      file.setLength(length);
    }

    @Override
    public void write(long offset, MemorySegment bytes) {
      long half = bytes.byteSize() / 2;
      point();
      file.write(offset, bytes.asSlice(0, half));
      point();
      file.write(offset + half, bytes.asSlice(half));
    }

    @Override
    public void read(long offset, MemorySegment into) {
      file.read(offset, into);
    }

    @Override
    public MemorySegment map(Arena arena) {
      return file.map(arena);
    }

    @Override
    public void sync() {
      point();
      file.sync();
    }

    @Override
    public void close() {
      file.close();
    }
  }
}
