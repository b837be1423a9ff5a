package tessera.cli.feed;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.nio.file.StandardCopyOption.ATOMIC_MOVE;

import java.io.ByteArrayOutputStream;
import java.io.FileDescriptor;
import java.io.FileOutputStream;
import java.io.IOException;
import java.io.OutputStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.zip.Deflater;
import java.util.zip.GZIPOutputStream;
import org.jspecify.annotations.Nullable;

/**
 * Where an export goes. A file is written under another name, and gets its own only when it is
 * whole. A pipe cannot be taken back, so one that is not whole ends with a line that no parser of
 * CSV or JSON accepts.
 */
final class Output implements AutoCloseable {
  private static final String SPOILER = "\n\"THIS EXPORT FAILED AND IS INCOMPLETE\n";

  private final Path file;
  private final boolean gzip;
  private final @Nullable Path partial;
  private final FileOutputStream out;
  private boolean hasItems;
  private boolean whole;

  Output(Path name) throws IOException {
    gzip = Format.isGzip(name);
    boolean piped = Format.isStandardStream(name);
    boolean exists = !piped && Files.exists(name);
    if (piped || (exists && !Files.isRegularFile(name))) {
      file = name;
      partial = null;
      out = piped ? new FileOutputStream(FileDescriptor.out) : new FileOutputStream(name.toFile());
    } else {
      file = exists ? name.toRealPath() : name;
      partial = Path.of(file + "." + ProcessHandle.current().pid() + ".partial");
      out = new FileOutputStream(partial.toFile());
    }
  }

  void write(String text) throws IOException {
    byte[] bytes = encode(text);
    synchronized (this) {
      out.write(bytes);
    }
  }

  /** Any thread may write. The separator goes between one call's items and the next's. */
  void writeItems(String items, String separator) throws IOException {
    byte[] bytes = encode(items);
    synchronized (this) {
      if (hasItems && !separator.isEmpty()) {
        write(separator);
      }
      out.write(bytes);
      hasItems = true;
    }
  }

  void finish() throws IOException {
    if (partial != null) {
      out.getFD().sync();
      Files.move(partial, file, ATOMIC_MOVE);
    }
    whole = true;
  }

  @Override
  public void close() throws IOException {
    try (out) {
      if (partial != null) {
        Files.deleteIfExists(partial);
      } else if (!whole) {
        write(SPOILER);
      }
    }
  }

  /** A gzip file may be many joined together, so each thread compresses its own. */
  private byte[] encode(String text) throws IOException {
    if (!gzip) {
      return text.getBytes(UTF_8);
    }
    var packed = new ByteArrayOutputStream();
    try (var member = new QuickGzip(packed)) {
      member.write(text.getBytes(UTF_8));
    }
    return packed.toByteArray();
  }

  /** At the usual level, compressing takes several times as long as all the rest. */
  private static final class QuickGzip extends GZIPOutputStream {
    QuickGzip(OutputStream out) throws IOException {
      super(out, 1 << 16);
      def.setLevel(Deflater.BEST_SPEED);
    }
  }
}
