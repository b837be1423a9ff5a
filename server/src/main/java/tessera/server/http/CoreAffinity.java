package tessera.server.http;

import static java.lang.foreign.ValueLayout.ADDRESS;
import static java.lang.foreign.ValueLayout.JAVA_INT;
import static java.lang.foreign.ValueLayout.JAVA_LONG;

import java.lang.foreign.Arena;
import java.lang.foreign.FunctionDescriptor;
import java.lang.foreign.Linker;
import java.lang.foreign.MemoryLayout;
import java.lang.foreign.MemorySegment;
import java.lang.invoke.MethodHandle;
import java.util.BitSet;

/** Where the calling thread runs. */
interface CoreAffinity {
  int UNKNOWN = -1;

  static CoreAffinity ofThisSystem() {
    return System.getProperty("os.name").equals("Linux") ? new Linux() : new CoreAffinity() {};
  }

  default int core() {
    return UNKNOWN;
  }

  /** Moves to another of the cores that it may use, if there is one. It is not pinned there. */
  default void leave(BitSet cores) {}

  /** The C library's calls. */
  final class Linux implements CoreAffinity {
    /** That of a {@code cpu_set_t}. A kernel with more cores refuses it, and nothing moves. */
    private static final long SET_BYTES = 128;

    private static final MethodHandle CORE = link("sched_getcpu");
    private static final MethodHandle GET = link("sched_getaffinity", JAVA_INT, JAVA_LONG, ADDRESS);
    private static final MethodHandle SET = link("sched_setaffinity", JAVA_INT, JAVA_LONG, ADDRESS);

    @Override
    public int core() {
      try {
        return (int) CORE.invokeExact();
      } catch (Throwable impossible) {
        throw new IllegalStateException(impossible);
      }
    }

    @Override
    public void leave(BitSet cores) {
      BitSet allowed = allowed();
      BitSet others = (BitSet) allowed.clone();
      others.andNot(cores);
      if (!others.isEmpty()) {
        var _ = call(SET, others);
        var _ = call(SET, allowed);
      }
    }

    static BitSet allowed() {
      return call(GET, new BitSet());
    }

    /** Returns the set as the call has left it. */
    private static BitSet call(MethodHandle function, BitSet cores) {
      try (Arena arena = Arena.ofConfined()) {
        MemorySegment set = arena.allocate(SET_BYTES, Long.BYTES);
        set.copyFrom(MemorySegment.ofArray(cores.toLongArray()));
        var _ = (int) function.invokeExact(0, SET_BYTES, set);
        return BitSet.valueOf(set.toArray(JAVA_LONG));
      } catch (Throwable impossible) {
        throw new IllegalStateException(impossible);
      }
    }

    private static MethodHandle link(String name, MemoryLayout... arguments) {
      Linker linker = Linker.nativeLinker();
      return linker.downcallHandle(
          linker.defaultLookup().findOrThrow(name), FunctionDescriptor.of(JAVA_INT, arguments));
    }
  }
}
