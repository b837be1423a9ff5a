package tessera.cli.feed;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.nio.file.StandardCopyOption.ATOMIC_MOVE;

import java.io.FileDescriptor;
import java.io.FileOutputStream;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import org.jspecify.annotations.Nullable;

/**
 * Where an export goes. A file is written under another name, and gets its own only when it is
 * whole. A pipe cannot be taken back, so one that is not whole ends with a line that no parser of
 * CSV or JSON accepts.
 */
public final class Output implements AutoCloseable {
  public static final String SPOILER = "\n\"THIS EXPORT FAILED AND IS INCOMPLETE\n";

  private record Piece(byte[] plain, byte[] stored) {}

  private final Path file;
  private final @Nullable GzipMember gzip;
  private final @Nullable Path partial;
  private final FileOutputStream out;
  private boolean hasItems;
  private boolean whole;

  public Output(Path name) throws IOException {
    gzip = Format.isGzip(name) ? new GzipMember() : null;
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
    append(encode(text));
  }

  /** Any thread may write. The separator goes between one call's items and the next's. */
  void writeItems(String items, String separator) throws IOException {
    Piece piece = encode(items);
    synchronized (this) {
      if (hasItems && !separator.isEmpty()) {
        write(separator);
      }
      append(piece);
      hasItems = true;
    }
  }

  void finish() throws IOException {
    if (gzip != null) {
      out.write(gzip.end());
    }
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

  private Piece encode(String text) {
    byte[] plain = text.getBytes(UTF_8);
    return new Piece(plain, gzip == null ? plain : GzipMember.compress(plain));
  }

  private synchronized void append(Piece piece) throws IOException {
    if (gzip != null) {
      out.write(gzip.before(piece.plain));
    }
    out.write(piece.stored);
  }
}
