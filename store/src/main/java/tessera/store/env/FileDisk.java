package tessera.store.env;

import static java.nio.file.StandardOpenOption.CREATE;
import static java.nio.file.StandardOpenOption.READ;
import static java.nio.file.StandardOpenOption.WRITE;

import java.io.IOException;
import java.io.RandomAccessFile;
import java.io.UncheckedIOException;
import java.nio.channels.FileChannel;
import java.nio.channels.OverlappingFileLockException;
import java.nio.file.FileStore;
import java.nio.file.FileSystemException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.atomic.LongAdder;
import java.util.function.Predicate;
import java.util.stream.Stream;

/** A directory of the real file system, which one process holds at a time. */
public final class FileDisk implements Disk, AutoCloseable {
  private static final String LOCK_FILE = "LOCK";

  private final Path directory;
  private final FileStore volume;
  private final FileChannel lock;
  private final LongAdder writtenBytes = new LongAdder();

  /** Opening for writing creates a missing file, so it must not cross the removal of that name. */
  private final List<Object> nameLocks = Stream.generate(Object::new).limit(64).toList();

  private FileDisk(Path directory, FileStore volume, FileChannel lock) {
    this.directory = directory;
    this.volume = volume;
    this.lock = lock;
  }

  /** Creates the directory if need be, and holds it until closed or until the process ends. */
  public static FileDisk open(Path directory) {
    try {
      Path absolute = directory.toAbsolutePath();
      createDurably(absolute);
      return new FileDisk(absolute, Files.getFileStore(absolute), lock(absolute));
    } catch (IOException e) {
      throw new UncheckedIOException("cannot use the directory " + directory, e);
    }
  }

  /** Opens one file that is there, without holding its directory. */
  public static File openAlone(Path path) {
    return openExisting(path, "rw", new LongAdder());
  }

  /** How much has been written to its files since it was opened. */
  public long writtenBytes() {
    return writtenBytes.sum();
  }

  /** Creates a directory, given by its absolute path, so that it outlasts a loss of power. */
  public static void createDurably(Path directory) throws IOException {
    Path parent = directory.getParent();
    if (parent != null && !Files.isDirectory(directory)) {
      createDurably(parent);
      Files.createDirectories(directory);
      sync(parent);
    }
  }

  private static FileChannel lock(Path directory) throws IOException {
    FileChannel channel = FileChannel.open(directory.resolve(LOCK_FILE), CREATE, WRITE);
    try {
      if (channel.tryLock() == null) {
        throw new FileSystemException(null, null, "another process is using it");
      }
      return channel;
    } catch (IOException | OverlappingFileLockException e) {
      channel.close();
      throw e instanceof IOException failure ? failure : new IOException("it is already open", e);
    }
  }

  /** Makes the names in a directory durable, without holding it. */
  public static void sync(Path directory) {
    FileCalls.run(
        directory,
        () -> {
          try (FileChannel channel = FileChannel.open(directory, READ)) {
            channel.force(true);
          }
        });
  }

  @Override
  public List<String> list() {
    return namesOf(Files::isRegularFile);
  }

  @Override
  public List<String> subdirectories() {
    return namesOf(Files::isDirectory);
  }

  @Override
  public Copy beginCopy(String name, List<String> linked, List<String> copied) throws IOException {
    return DirectoryCopy.begin(directory, name, linked, copied);
  }

  private List<String> namesOf(Predicate<Path> kind) {
    return FileCalls.get(
        directory,
        () -> {
          try (Stream<Path> entries = Files.list(directory)) {
            return entries
                .filter(kind)
                .map(entry -> entry.getFileName().toString())
                .filter(name -> !name.equals(LOCK_FILE))
                .sorted()
                .toList();
          }
        });
  }

  @Override
  public File create(String name) {
    Path path = resolve(name);
    synchronized (lockFor(name)) {
      // Truncating instead would pull the pages from under whoever has the old file mapped.
      delete(name);
      FileCalls.runNeedingRoom(path, () -> Files.createFile(path));
      return openExisting(path, "rw", writtenBytes);
    }
  }

  @Override
  public Optional<File> open(String name) {
    return open(name, "rw");
  }

  @Override
  public Optional<File> openToRead(String name) {
    return open(name, "r");
  }

  private Optional<File> open(String name, String mode) {
    Path path = resolve(name);
    synchronized (lockFor(name)) {
      return Files.notExists(path)
          ? Optional.empty()
          : Optional.of(openExisting(path, mode, writtenBytes));
    }
  }

  private static File openExisting(Path path, String mode, LongAdder writtenBytes) {
    return FileCalls.get(
        path, () -> new ChannelFile(path, new RandomAccessFile(path.toFile(), mode), writtenBytes));
  }

  @Override
  public void rename(String from, String to) {
    Path target = resolve(to);
    synchronized (lockFor(from)) {
      FileCalls.runNeedingRoom(
          target, () -> Files.move(resolve(from), target, StandardCopyOption.ATOMIC_MOVE));
    }
  }

  @Override
  public void delete(String name) {
    Path path = resolve(name);
    synchronized (lockFor(name)) {
      FileCalls.run(path, () -> Files.deleteIfExists(path));
    }
  }

  @Override
  public boolean hasOneLink(String name) {
    try {
      return Files.getAttribute(resolve(name), "unix:nlink").equals(1)
          && !Files.isSymbolicLink(resolve(name));
    } catch (IOException | UnsupportedOperationException unknown) {
      return false;
    }
  }

  @Override
  public void syncDirectory() {
    sync(directory);
  }

  @Override
  public long mostOpenFiles() {
    return FileHandles.forStore();
  }

  @Override
  public long freeBytes() {
    return FileCalls.get(directory, volume::getUsableSpace);
  }

  /** Lets another process have the directory. */
  @Override
  public void close() {
    FileCalls.run(directory, lock::close);
  }

  /** Names arrive from peers too, so none may lead out of the directory. */
  private Path resolve(String name) {
    Path path = directory.resolve(name);
    if (!directory.equals(path.getParent()) || name.equals("..") || name.equals(LOCK_FILE)) {
      throw new IllegalArgumentException("not a file name: " + name);
    }
    return path;
  }

  private Object lockFor(String name) {
    return nameLocks.get(Math.floorMod(name.hashCode(), nameLocks.size()));
  }
}
