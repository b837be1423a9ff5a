package tessera.cli.feed;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.nio.file.LinkOption.NOFOLLOW_LINKS;
import static java.nio.file.StandardCopyOption.ATOMIC_MOVE;
import static java.nio.file.attribute.PosixFilePermission.OWNER_WRITE;

import java.io.FileDescriptor;
import java.io.FileOutputStream;
import java.io.IOException;
import java.lang.ProcessBuilder.Redirect;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Optional;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/**
 * Where an export goes. A file is written under another name, and gets its own only when it is
 * whole. A {@link Pipe} cannot be taken back, so one that fails ends with a line that no parser of
 * CSV or JSON accepts.
 */
public final class ExportOutput implements AutoCloseable {
  public static final String SPOILER = "\n\"THIS EXPORT FAILED AND IS INCOMPLETE\n";

  private static final Pattern DESCRIPTORS = Pattern.compile("/dev/fd|/proc/\\d+(/task/\\d+)?/fd");
  private static final Path STANDARD_OUTPUT = Path.of("/dev/stdout");

  private record Piece(byte[] plain, byte[] stored) {}

  private final Path file;
  private final @Nullable GzipMember gzip;
  private final Path partial;
  private final FileOutputStream out;
  private final @Nullable Pipe pipe;
  private CutPoints cutPoints = CutPoints.ANYWHERE;
  private boolean hasItems;
  private boolean whole;

  public ExportOutput(Path name) throws IOException {
    gzip = FileFormat.isGzip(name) ? new GzipMember() : null;
    boolean isStandard = isStandardOutput(name);
    boolean exists = !isStandard && Files.exists(name);
    Optional<Path> descriptor = exists ? descriptorOf(name) : Optional.empty();
    // A number that the caller left free is one of the JVM's own files, such as a jar.
    if (descriptor.isPresent()
        && !Files.getPosixFilePermissions(descriptor.get(), NOFOLLOW_LINKS).contains(OWNER_WRITE)) {
      throw new IOException(name + " is not open for writing");
    }
    boolean isStream =
        isStandard || descriptor.isPresent() || (exists && !Files.isRegularFile(name));
    file = exists && !isStream ? name.toRealPath() : name;
    partial = Path.of(file + "." + ProcessHandle.current().pid() + ".partial");
    if (isStandard) {
      out = new FileOutputStream(FileDescriptor.out);
      pipe = new Pipe(out, Redirect.INHERIT);
    } else if (isStream) {
      out = new FileOutputStream(name.toFile(), /* append= */ true);
      pipe = new Pipe(out, Redirect.appendTo(name.toFile()));
    } else {
      out = exists ? FileAccess.openLike(file, partial) : new FileOutputStream(partial.toFile());
      pipe = null;
    }
  }

  /** Whether the name is {@code -}, or one such as {@code /dev/stdout}. */
  public static boolean isStandardOutput(Path name) {
    try {
      return FileFormat.isStandardStream(name)
          || (Files.isSameFile(name, STANDARD_OUTPUT) && descriptorOf(name).isPresent());
    } catch (IOException absent) {
      return false;
    }
  }

  /** The descriptor by which a file that exists is named, which somebody has opened for us. */
  private static Optional<Path> descriptorOf(Path name) throws IOException {
    Path link = name.toAbsolutePath();
    Path directory = link.resolveSibling(".").toRealPath();
    if (DESCRIPTORS.matcher(directory.toString()).matches()) {
      return Optional.of(link);
    }
    return Files.isSymbolicLink(link)
        ? descriptorOf(directory.resolve(Files.readSymbolicLink(link)))
        : Optional.empty();
  }

  void start(ExportLayout layout) throws IOException {
    cutPoints = gzip == null ? layout.cutPoints() : CutPoints.ANYWHERE;
    write(layout.start());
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

  synchronized void finish() throws IOException {
    if (gzip != null) {
      send(gzip.end());
    }
    if (pipe != null) {
      pipe.end();
    } else {
      out.getFD().sync();
      Files.move(partial, file, ATOMIC_MOVE);
    }
    whole = true;
  }

  @Override
  public synchronized void close() throws IOException {
    try (out;
        pipe) {
      if (pipe == null) {
        Files.deleteIfExists(partial);
      } else if (!whole) {
        write(SPOILER);
        pipe.end();
      }
    }
  }

  private Piece encode(String text) {
    byte[] plain = text.getBytes(UTF_8);
    return new Piece(plain, gzip == null ? plain : GzipMember.compress(plain));
  }

  private synchronized void append(Piece piece) throws IOException {
    if (gzip != null) {
      send(gzip.before(piece.plain));
    }
    send(piece.stored);
  }

  private void send(byte[] bytes) throws IOException {
    if (pipe == null) {
      out.write(bytes);
    } else {
      pipe.write(bytes, cutPoints.in(bytes));
    }
  }
}
