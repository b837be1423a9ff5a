package tessera.server.http;

import static java.lang.foreign.ValueLayout.ADDRESS;
import static java.lang.foreign.ValueLayout.JAVA_LONG;

import java.lang.foreign.Arena;
import java.lang.foreign.FunctionDescriptor;
import java.lang.foreign.Linker;
import java.lang.foreign.MemorySegment;
import java.lang.invoke.MethodHandle;
import java.util.Map;

/**
 * Asks Linux for a longer time slice than other threads have. One of those that wakes then takes
 * the core at once, though this thread's share of it stays the same. Kernels before 6.12 ignore the
 * request. See journal/sharing-packets.md.
 */
final class LongSlice {
  /** The default is at most 3 ms. */
  private static final long NANOS = 4_000_000;

  // Of struct sched_attr.
  private static final long ATTRIBUTES_BYTES = 48;
  private static final long RUNTIME_OFFSET = 24;

  /** The numbers of sched_getattr and sched_setattr, which few C libraries wrap. */
  private record Calls(long get, long set) {}

  private static final Map<String, Calls> CALLS =
      Map.of("Linux amd64", new Calls(315, 314), "Linux aarch64", new Calls(275, 274));

  private LongSlice() {}

  static void requestForThisThread() {
    Calls calls = CALLS.get(System.getProperty("os.name") + " " + System.getProperty("os.arch"));
    if (calls == null) {
      return;
    }
    MethodHandle syscall =
        Linker.nativeLinker()
            .downcallHandle(
                Linker.nativeLinker().defaultLookup().findOrThrow("syscall"),
                FunctionDescriptor.of(
                    JAVA_LONG, JAVA_LONG, JAVA_LONG, ADDRESS, JAVA_LONG, JAVA_LONG),
                Linker.Option.firstVariadicArg(1));
    try (Arena arena = Arena.ofConfined()) {
      MemorySegment attributes = arena.allocate(ATTRIBUTES_BYTES, Long.BYTES);
      if ((long) syscall.invokeExact(calls.get, 0L, attributes, ATTRIBUTES_BYTES, 0L) == 0) {
        attributes.set(JAVA_LONG, RUNTIME_OFFSET, NANOS);
        var _ = (long) syscall.invokeExact(calls.set, 0L, attributes, 0L, 0L);
      }
    } catch (Throwable impossible) {
      throw new IllegalStateException(impossible);
    }
  }
}
