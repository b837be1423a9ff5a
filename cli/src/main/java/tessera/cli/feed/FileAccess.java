package tessera.cli.feed;

import static java.lang.foreign.ValueLayout.ADDRESS;
import static java.lang.foreign.ValueLayout.JAVA_BYTE;
import static java.lang.foreign.ValueLayout.JAVA_INT;
import static java.lang.foreign.ValueLayout.JAVA_LONG;
import static java.nio.file.attribute.PosixFilePermission.OWNER_READ;
import static java.nio.file.attribute.PosixFilePermission.OWNER_WRITE;

import java.io.FileOutputStream;
import java.io.IOException;
import java.lang.foreign.Arena;
import java.lang.foreign.FunctionDescriptor;
import java.lang.foreign.Linker;
import java.lang.foreign.MemorySegment;
import java.nio.file.FileSystemException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.PosixFileAttributeView;
import java.nio.file.attribute.PosixFileAttributes;
import java.nio.file.attribute.PosixFilePermissions;
import java.util.Set;

/** Who may use a file: its owner, group and mode, and Linux's access list, which Java hides. */
final class FileAccess {
  private static final boolean IS_LINUX = System.getProperty("os.name").equals("Linux");
  private static final String LIST = "system.posix_acl_access";
  private static final long MAX_LIST_BYTES = 1 << 16;
  private static final FunctionDescriptor GET =
      FunctionDescriptor.of(JAVA_LONG, ADDRESS, ADDRESS, ADDRESS, JAVA_LONG);
  private static final FunctionDescriptor SET =
      FunctionDescriptor.of(JAVA_INT, ADDRESS, ADDRESS, ADDRESS, JAVA_LONG, JAVA_INT);

  private FileAccess() {}

  /** A file that is to replace another is open to nobody to whom that is closed. */
  static FileOutputStream openLike(Path old, Path draft) throws IOException {
    PosixFileAttributes like = Files.readAttributes(old, PosixFileAttributes.class);
    Files.deleteIfExists(draft);
    Files.createFile(draft, PosixFilePermissions.asFileAttribute(Set.of(OWNER_READ, OWNER_WRITE)));
    var out = new FileOutputStream(draft.toFile());
    var view = Files.getFileAttributeView(draft, PosixFileAttributeView.class);
    try {
      view.setGroup(like.group());
      // With a list, the mode's bits for the group are only the list's upper bound.
      byte[] list = listOf(old);
      if (setList(draft, list) || list.length == 0) {
        view.setPermissions(like.permissions());
      }
      view.setOwner(like.owner());
    } catch (FileSystemException notAllowed) {
      // It stays ours, and is open to no other group.
    }
    return out;
  }

  /** Empty if it has none. */
  static byte[] listOf(Path file) {
    try (Arena arena = Arena.ofConfined()) {
      MemorySegment list = arena.allocate(MAX_LIST_BYTES);
      MemorySegment path = arena.allocateFrom(file.toString());
      long length = call("getxattr", GET, path, arena.allocateFrom(LIST), list, MAX_LIST_BYTES);
      return list.asSlice(0, Math.max(0, length)).toArray(JAVA_BYTE);
    }
  }

  /** Whether it could be set. An empty one removes any that the file has from its directory. */
  static boolean setList(Path file, byte[] list) {
    try (Arena arena = Arena.ofConfined()) {
      MemorySegment path = arena.allocateFrom(file.toString());
      MemorySegment bytes = arena.allocateFrom(JAVA_BYTE, list);
      return call("setxattr", SET, path, arena.allocateFrom(LIST), bytes, (long) list.length, 0)
          == 0;
    }
  }

  @SuppressWarnings("restricted")
  private static long call(String name, FunctionDescriptor type, Object... arguments) {
    if (!IS_LINUX) {
      return -1;
    }
    Linker linker = Linker.nativeLinker();
    try {
      var function = linker.downcallHandle(linker.defaultLookup().findOrThrow(name), type);
      return ((Number) function.invokeWithArguments(arguments)).longValue();
    } catch (Throwable impossible) {
      throw new IllegalStateException(impossible);
    }
  }
}
