package tessera.bench.faults;

import java.io.IOException;
import java.io.RandomAccessFile;
import java.io.UncheckedIOException;
import java.lang.foreign.Arena;
import java.lang.foreign.MemorySegment;
import java.lang.foreign.ValueLayout;
import java.nio.channels.FileChannel;
import java.nio.channels.FileChannel.MapMode;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.stream.Stream;

/** What can be done to a server's directory from outside. */
final class DataFiles {
  private DataFiles() {}

  /** The files whose names start so, in the order of their names. */
  static List<Path> named(Path directory, String prefix) {
    try (Stream<Path> files = Files.list(directory)) {
      return files
          .filter(file -> file.getFileName().toString().startsWith(prefix))
          .sorted()
          .toList();
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  /** Zero if the file has gone. */
  static long sizeBytes(Path file) {
    return file.toFile().length();
  }

  /** The size without the zeros that a log file is padded with ahead of its records. */
  static long usedBytes(Path file) throws IOException {
    try (FileChannel channel = FileChannel.open(file);
        Arena arena = Arena.ofConfined()) {
      MemorySegment bytes = channel.map(MapMode.READ_ONLY, 0, channel.size(), arena);
      long used = bytes.byteSize();
      while (used > 1 && bytes.get(ValueLayout.JAVA_BYTE, used - 1) == 0) {
        used--;
      }
      return used;
    }
  }

  static long modifiedMillis(Path file) {
    return file.toFile().lastModified();
  }

  static long totalBytes(Path directory) {
    return named(directory, "").stream().mapToLong(DataFiles::sizeBytes).sum();
  }

  /** Keeps the directory itself, which may be a mount point. */
  static void empty(Path directory) throws IOException, InterruptedException {
    Shell.run("find", directory.toString(), "-mindepth", "1", "-delete");
  }

  static void copy(Path from, Path to) throws IOException, InterruptedException {
    Shell.run("cp", "-a", from + "/.", to.toString());
  }

  /** Replaces all that the directory holds with a copy, which is used up. */
  static void restore(Path copy, Path directory) throws IOException, InterruptedException {
    empty(directory);
    copy(copy, directory);
    delete(copy);
  }

  static void delete(Path directory) throws IOException, InterruptedException {
    empty(directory);
    Files.delete(directory);
  }

  static void flip(Path file, long offset) throws IOException {
    try (RandomAccessFile bytes = new RandomAccessFile(file.toFile(), "rw")) {
      bytes.seek(offset);
      int old = bytes.readUnsignedByte();
      bytes.seek(offset);
      bytes.write(~old);
    }
  }
}
