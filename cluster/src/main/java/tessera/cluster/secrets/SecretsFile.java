package tessera.cluster.secrets;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.nio.file.StandardCopyOption.ATOMIC_MOVE;
import static java.nio.file.StandardOpenOption.CREATE_NEW;
import static java.nio.file.StandardOpenOption.WRITE;
import static java.nio.file.attribute.PosixFilePermission.OTHERS_READ;
import static java.nio.file.attribute.PosixFilePermission.OTHERS_WRITE;

import java.io.IOException;
import java.nio.channels.Channels;
import java.nio.channels.FileChannel;
import java.nio.file.FileAlreadyExistsException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.PosixFileAttributeView;
import java.nio.file.attribute.PosixFileAttributes;
import java.nio.file.attribute.PosixFilePermissions;
import java.util.Set;
import java.util.function.UnaryOperator;

/** Keeps {@link Secrets} on disk, where other users never see them and readers never see half. */
public final class SecretsFile {
  private static final int MAX_BYTES = 1 << 20;

  private SecretsFile() {}

  public static Secrets read(Path file) throws IOException {
    PosixFileAttributes attributes = Files.readAttributes(file, PosixFileAttributes.class);
    if (!attributes.isRegularFile() || attributes.size() > MAX_BYTES) {
      throw new IOException(file + " is not a secrets file");
    }
    var permissions = attributes.permissions();
    if (permissions.contains(OTHERS_READ) || permissions.contains(OTHERS_WRITE)) {
      throw new IOException(file + " is open to every user; run: chmod 600 " + file);
    }
    try {
      return SecretsFormat.parse(new String(Files.readAllBytes(file), UTF_8));
    } catch (IllegalArgumentException e) {
      throw new IOException(file + " is not a sound secrets file: " + e.getMessage());
    }
  }

  /** Fails if the file exists: replacing an authority would lock its cluster out. */
  public static void create(Path file, Secrets secrets) throws IOException {
    try (FileChannel out = createPrivate(file)) {
      write(out, secrets);
    }
    syncDirectoryOf(file);
  }

  /** Keeps the file's owner and permissions. Of two changes at once, the second fails. */
  public static Secrets change(Path path, UnaryOperator<Secrets> change) throws IOException {
    Path file = path.toRealPath();
    Path draft = file.resolveSibling(file.getFileName() + ".new");
    FileChannel out = createDraft(draft);
    Secrets changed;
    try (out) {
      changed = change.apply(read(file));
      write(out, changed);
      PosixFileAttributes old = Files.readAttributes(file, PosixFileAttributes.class);
      var attributes = Files.getFileAttributeView(draft, PosixFileAttributeView.class);
      attributes.setOwner(old.owner());
      attributes.setGroup(old.group());
      attributes.setPermissions(old.permissions());
      Files.move(draft, file, ATOMIC_MOVE);
    } catch (IOException | RuntimeException e) {
      Files.deleteIfExists(draft);
      throw e;
    }
    syncDirectoryOf(file);
    return changed;
  }

  private static FileChannel createDraft(Path draft) throws IOException {
    try {
      return createPrivate(draft);
    } catch (FileAlreadyExistsException taken) {
      throw new IOException(
          "another change of the secrets is under way, or was killed; if none runs, remove "
              + draft);
    }
  }

  private static FileChannel createPrivate(Path file) throws IOException {
    var ownerOnly =
        PosixFilePermissions.asFileAttribute(PosixFilePermissions.fromString("rw-------"));
    return FileChannel.open(file, Set.of(CREATE_NEW, WRITE), ownerOnly);
  }

  private static void write(FileChannel out, Secrets secrets) throws IOException {
    byte[] text = SecretsFormat.format(secrets).getBytes(UTF_8);
    if (text.length > MAX_BYTES) {
      throw new IOException(
          "the secrets would take over 1 MiB; revoke some keys, or shorten their scopes");
    }
    Channels.newOutputStream(out).write(text);
    out.force(true);
  }

  private static void syncDirectoryOf(Path file) throws IOException {
    try (FileChannel directory = FileChannel.open(file.toAbsolutePath().resolveSibling("."))) {
      directory.force(true);
    }
  }
}
