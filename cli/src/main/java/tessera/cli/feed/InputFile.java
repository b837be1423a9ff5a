package tessera.cli.feed;

import java.io.IOException;
import java.io.InputStream;
import java.io.OutputStream;
import java.nio.channels.Channels;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.FileTime;
import java.util.HexFormat;
import java.util.zip.CRC32C;
import java.util.zip.CheckedInputStream;
import org.apache.commons.io.input.CloseShieldInputStream;
import org.jspecify.annotations.Nullable;

/** A file that is read twice. What comes from a pipe is first copied to a temporary file. */
final class InputFile implements AutoCloseable {
  private final FileChannel channel;
  private final long sizeBytes;

  /** Null for a copy, which nothing else can change. */
  private final @Nullable Path original;

  private final @Nullable FileTime modified;

  InputFile(Path file) throws IOException {
    boolean isCopied = FileFormat.isStandardStream(file) || !Files.isRegularFile(file);
    original = isCopied ? null : file;
    modified = isCopied ? null : Files.getLastModifiedTime(file);
    channel = isCopied ? copyOf(file) : FileChannel.open(file);
    sizeBytes = channel.size();
    if (isCopied && sizeBytes == 0) {
      channel.close();
      throw new IOException(
          "the input is empty, as it is when the program that writes it has failed; for no listings, send [] with --format json");
    }
  }

  long sizeBytes() {
    return sizeBytes;
  }

  boolean isPipe() {
    return original == null;
  }

  /** Reads all of it, as {@link #open} does. */
  String checksum() throws IOException {
    var crc = new CRC32C();
    try (var in = new CheckedInputStream(open(), crc)) {
      in.transferTo(OutputStream.nullOutputStream());
    }
    return HexFormat.of().toHexDigits((int) crc.getValue());
  }

  /** Reads from the start. The stream before it must no longer be in use. */
  InputStream open() throws IOException {
    requireUnchanged();
    return CloseShieldInputStream.wrap(Channels.newInputStream(channel.position(0)));
  }

  /** What the first reading found holds only for the same bytes. */
  void requireUnchanged() throws IOException {
    if (original != null
        && (channel.size() != sizeBytes || !Files.getLastModifiedTime(original).equals(modified))) {
      throw new IOException(original + " changed while it was read: import it once it is whole");
    }
  }

  @Override
  public void close() throws IOException {
    channel.close();
  }

  private static FileChannel copyOf(Path pipe) throws IOException {
    try (InputStream in =
        FileFormat.isStandardStream(pipe) ? System.in : Files.newInputStream(pipe)) {
      return PipeCopy.of(in);
    }
  }
}
