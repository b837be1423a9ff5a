package tessera.store.env;

import static java.nio.file.StandardOpenOption.WRITE;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.file.FileSystemException;
import java.nio.file.Path;

/** Runs calls to the file system, and turns their failures into those that {@link Disk} names. */
final class FileCalls {
  private static final String NO_ROOM = learnNoRoomMessage();

  interface Query<T> {
    T get() throws IOException;
  }

  interface Action {
    void run() throws IOException;
  }

  private FileCalls() {}

  /**
   * A channel closes itself for every thread when an interrupted one touches it, so a pending
   * interrupt is set aside for the call. {@link ThreadLoop} never interrupts during one.
   */
  static <T> T get(Path path, Query<T> query) {
    boolean interrupted = Thread.interrupted();
    try {
      return query.get();
    } catch (IOException e) {
      throw new UncheckedIOException("I/O failed on " + path, e);
    } finally {
      if (interrupted) {
        Thread.currentThread().interrupt();
      }
    }
  }

  static void run(Path path, Action action) {
    get(
        path,
        () -> {
          action.run();
          return true;
        });
  }

  /** Never for a sync: one that fails may have dropped data, whatever its reason. */
  static void runNeedingRoom(Path path, Action action) {
    try {
      run(path, action);
    } catch (UncheckedIOException e) {
      if (String.valueOf(e.getCause()).contains(NO_ROOM)) {
        throw new DiskFullException(path.toString());
      }
      throw e;
    }
  }

  /**
   * Java hides the error number and gives only its text, which Linux translates. Linux also has a
   * device that is always full, from which to learn the text.
   */
  private static String learnNoRoomMessage() {
    String untranslated = "No space left on device";
    boolean interrupted = Thread.interrupted();
    try (FileChannel full = FileChannel.open(Path.of("/dev/full"), WRITE)) {
      full.write(ByteBuffer.allocate(1));
      return untranslated;
    } catch (FileSystemException noSuchDevice) {
      return untranslated;
    } catch (IOException e) {
      return String.valueOf(e.getMessage());
    } finally {
      if (interrupted) {
        Thread.currentThread().interrupt();
      }
    }
  }
}
