package tessera.cli.feed;

import java.io.IOException;
import java.io.InputStream;
import java.nio.channels.Channels;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import org.apache.commons.io.input.BoundedInputStream;

/** Copies a pipe to a temporary file, which goes when it is closed. */
final class PipeCopy {
  private PipeCopy() {}

  /** Leaves a quarter of the free space, since a node or another program may share the disk. */
  static FileChannel of(InputStream pipe) throws IOException {
    Path directory = Path.of(System.getProperty("java.io.tmpdir"));
    return of(pipe, directory, Files.getFileStore(directory).getUsableSpace() / 4 * 3);
  }

  static FileChannel of(InputStream pipe, Path directory, long maxBytes) throws IOException {
    FileChannel copy =
        FileChannel.open(
            Files.createTempFile(directory, "tessera-import", null),
            StandardOpenOption.READ,
            StandardOpenOption.WRITE,
            StandardOpenOption.DELETE_ON_CLOSE);
    try {
      InputStream bounded =
          BoundedInputStream.builder().setInputStream(pipe).setMaxCount(maxBytes + 1).get();
      if (bounded.transferTo(Channels.newOutputStream(copy)) > maxBytes) {
        throw new IOException(
            "it is over %,d MiB, three quarters of the free space there".formatted(maxBytes >> 20));
      }
      return copy;
    } catch (IOException e) {
      copy.close();
      throw new IOException(
          "nothing was imported; save the input as a file and import that. It cannot be copied to "
              + directory,
          e);
    }
  }
}
