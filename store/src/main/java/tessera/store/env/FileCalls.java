package tessera.store.env;

import static java.nio.charset.StandardCharsets.ISO_8859_1;

import java.io.EOFException;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.lang.foreign.FunctionDescriptor;
import java.lang.foreign.Linker;
import java.lang.foreign.MemorySegment;
import java.lang.foreign.ValueLayout;
import java.lang.invoke.MethodHandle;
import java.nio.channels.ClosedChannelException;
import java.nio.charset.Charset;
import java.nio.file.Path;
import tessera.index.io.CorruptDataException;

/** Runs calls to the file system, and turns their failures into those that {@link Disk} names. */
final class FileCalls {
  private static final String ENOSPC = errorText(28);
  private static final String EDQUOT =
      errorText(System.getProperty("os.name").equals("Linux") ? 122 : 69);

  private static final int LONGEST_ERROR_BYTES = 1024;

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
      String reason = String.valueOf(e.getCause());
      if (reason.contains(ENOSPC) || reason.contains(EDQUOT)) {
        throw new DiskFullException(path.toString(), reason.contains(EDQUOT));
      }
      throw e;
    }
  }

  /** Whatever keeps the file system from giving bytes that it holds is damage to them. */
  static void runReading(Path path, Action action) {
    try {
      run(path, action);
    } catch (UncheckedIOException e) {
      if (e.getCause() instanceof EOFException || e.getCause() instanceof ClosedChannelException) {
        throw e;
      }
      throw new CorruptDataException(
          String.valueOf(path.getFileName()), "it cannot be read (" + e.getCause() + ")");
    }
  }

  /** Java hides the error number and gives only its text, which the system translates. */
  @SuppressWarnings("restricted")
  private static String errorText(int number) {
    Linker linker = Linker.nativeLinker();
    MethodHandle strerror =
        linker.downcallHandle(
            linker.defaultLookup().findOrThrow("strerror"),
            FunctionDescriptor.of(ValueLayout.ADDRESS, ValueLayout.JAVA_INT));
    try {
      MemorySegment text = (MemorySegment) strerror.invokeExact(number);
      // getString reads only the standard character sets, and Latin-1 leaves the bytes as they are.
      byte[] bytes =
          text.reinterpret(LONGEST_ERROR_BYTES).getString(0, ISO_8859_1).getBytes(ISO_8859_1);
      return new String(bytes, Charset.forName(System.getProperty("native.encoding")));
    } catch (Throwable impossible) {
      throw new IllegalStateException(impossible);
    }
  }
}
