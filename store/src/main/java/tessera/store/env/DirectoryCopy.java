package tessera.store.env;

import static java.nio.file.StandardCopyOption.ATOMIC_MOVE;
import static java.nio.file.StandardOpenOption.READ;

import java.io.IOException;
import java.io.RandomAccessFile;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.List;
import java.util.stream.Stream;

/**
 * Copies files into a subdirectory. It links them all at one moment, and later replaces the links
 * of those that will change. Only one may be under way in a directory.
 */
final class DirectoryCopy implements Disk.Copy {
  private static final int BLOCK_BYTES = 16 << 10;

  private final Path directory;
  private final Path unfinished;
  private final String name;
  private final List<String> copied;

  private DirectoryCopy(Path directory, String name, List<String> copied) {
    this.directory = directory;
    this.unfinished = directory.resolve("unfinished-copy");
    this.name = name;
    this.copied = copied;
  }

  static DirectoryCopy begin(Path directory, String name, List<String> linked, List<String> copied)
      throws IOException {
    var copy = new DirectoryCopy(directory, name, copied);
    copy.discard();
    try {
      Files.createDirectory(copy.unfinished);
      for (String file : Stream.concat(linked.stream(), copied.stream()).toList()) {
        Files.createLink(copy.unfinished.resolve(file), directory.resolve(file));
      }
    } catch (IOException failure) {
      copy.discard();
      throw failure;
    }
    return copy;
  }

  @Override
  public void finish() throws IOException {
    try {
      for (String file : copied) {
        Path own = unfinished.resolve("next");
        copySparsely(unfinished.resolve(file), own);
        Files.move(own, unfinished.resolve(file), ATOMIC_MOVE);
      }
      for (Path file : files()) {
        sync(file);
      }
      sync(unfinished);
      Files.move(unfinished, directory.resolve(name), ATOMIC_MOVE);
    } finally {
      discard();
    }
    // This also syncs the store's own names, so its failure is the store's.
    FileDisk.sync(directory);
  }

  private void discard() throws IOException {
    if (Files.isDirectory(unfinished)) {
      for (Path file : files()) {
        Files.delete(file);
      }
      Files.delete(unfinished);
    }
  }

  private List<Path> files() throws IOException {
    try (Stream<Path> files = Files.list(unfinished)) {
      return files.toList();
    }
  }

  /** A log file is mostly a hole, which {@link Files#copy} would fill. */
  private static void copySparsely(Path from, Path to) throws IOException {
    byte[] block = new byte[BLOCK_BYTES];
    byte[] zeros = new byte[BLOCK_BYTES];
    try (var in = Files.newInputStream(from);
        var out = new RandomAccessFile(to.toFile(), "rw")) {
      long offset = 0;
      for (int length; (length = in.readNBytes(block, 0, BLOCK_BYTES)) > 0; offset += length) {
        if (!Arrays.equals(block, 0, length, zeros, 0, length)) {
          out.seek(offset);
          out.write(block, 0, length);
        }
      }
      out.setLength(offset);
    }
  }

  private static void sync(Path path) throws IOException {
    try (FileChannel channel = FileChannel.open(path, READ)) {
      channel.force(true);
    }
  }
}
