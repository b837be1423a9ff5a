package tessera.index.io;

import static java.lang.foreign.ValueLayout.ADDRESS;
import static java.lang.foreign.ValueLayout.JAVA_INT;
import static java.lang.foreign.ValueLayout.JAVA_LONG;

import java.io.IOException;
import java.lang.foreign.Arena;
import java.lang.foreign.FunctionDescriptor;
import java.lang.foreign.Linker;
import java.lang.foreign.MemoryLayout;
import java.lang.foreign.MemorySegment;
import java.lang.invoke.MethodHandle;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.concurrent.Executors;
import java.util.concurrent.TimeUnit;

/**
 * Memory for large structures that are read at random. An arena's own is written through at once,
 * in pages of 4 KiB. This takes no room until it is written, and Linux backs it with pages of 2 MiB
 * where it can, which spares most reads a walk of the page tables.
 */
public final class HugePages {
  /** Below this, two system calls cost more than they save. */
  private static final long MIN_BYTES = 1 << 20;

  /** Smaller allocations share their pages. */
  private static final long MIN_HUGE_BYTES = 8 << 20;

  static final long HUGE_PAGE_BYTES = 2 << 20;

  static final boolean IS_LINUX = System.getProperty("os.name").equals("Linux");

  private HugePages() {}

  /** Whether the part of such an allocation that is never written takes no room. */
  static boolean isLazy(long sizeBytes) {
    return IS_LINUX && sizeBytes >= MIN_HUGE_BYTES;
  }

  /** Zeroed memory, aligned for a long, that lasts as long as the arena. */
  public static MemorySegment allocate(long sizeBytes, Arena arena) {
    if (!IS_LINUX || sizeBytes < MIN_BYTES) {
      return arena.allocate(sizeBytes, Long.BYTES);
    }
    if (sizeBytes < MIN_HUGE_BYTES) {
      return adopted(Linux.POOL.allocate(sizeBytes, arena), arena);
    }
    MemorySegment mapped = Linux.map(sizeBytes + HUGE_PAGE_BYTES, arena);
    MemorySegment aligned = alignedIn(mapped, sizeBytes);
    Linux.advise(aligned, Linux.HUGE_PAGES);
    return adopted(aligned, arena);
  }

  private static MemorySegment adopted(MemorySegment memory, Arena arena) {
    if (arena instanceof MeteredArena metered) {
      metered.adopt(memory);
    }
    return memory;
  }

  /**
   * As {@link #allocate}, for a table that a thread which must not stall writes at random. Its
   * first few writes would each have a huge page cleared. So it starts in small pages, and another
   * thread soon moves it to huge ones.
   */
  public static MemorySegment allocateGradually(long sizeBytes, Arena arena) {
    return !IS_LINUX || sizeBytes < HUGE_PAGE_BYTES
        ? allocate(sizeBytes, arena)
        : allocateGradually(sizeBytes, arena, Linux.PROMOTER);
  }

  static MemorySegment allocateGradually(long sizeBytes, Arena arena, Executor promoter) {
    long wholeBytes = Math.ceilDiv(sizeBytes, HUGE_PAGE_BYTES) * HUGE_PAGE_BYTES;

    MemorySegment mapped = Linux.map(wholeBytes + HUGE_PAGE_BYTES);
    Linux.advise(mapped, Linux.NO_HUGE_PAGES);
    MemorySegment aligned = alignedIn(mapped, wholeBytes);
    PagePromotion promotion = new PagePromotion(aligned);
    MemorySegment table =
        aligned.reinterpret(arena, _ -> promotion.cancelThen(() -> Linux.unmap(mapped)));
    promoter.execute(promotion);
    return adopted(table, arena).asSlice(0, sizeBytes);
  }

  /**
   * Before Linux 6.1, a page that is partly in use is left for the kernel to move in its own time.
   */
  static void promote(MemorySegment page) {
    if (Linux.HAS_HUGE_PAGES) {
      Linux.advise(page, Linux.HUGE_PAGES);
      populate(page.asSlice(0, Linux.PAGE_BYTES));
      Linux.advise(page, Linux.COLLAPSE);
    }
  }

  private static MemorySegment alignedIn(MemorySegment mapped, long sizeBytes) {
    return mapped.asSlice(-mapped.address() & (HUGE_PAGE_BYTES - 1), sizeBytes);
  }

  /** Zeroed memory that, where Linux allows, never comes from the C library's heap. */
  static MemorySegment allocateSlab(long sizeBytes, Arena arena) {
    if (!IS_LINUX) {
      return arena.allocate(sizeBytes, Long.BYTES);
    }
    return isLazy(sizeBytes) ? Linux.map(sizeBytes, arena) : Linux.POOL.allocate(sizeBytes, arena);
  }

  /** Whether such memory can be filled and {@linkplain #discard emptied} in pieces of this size. */
  static boolean canBeSparse(long sizeBytes, long pieceBytes) {
    return IS_LINUX && sizeBytes >= MIN_BYTES && pieceBytes % Linux.PAGE_BYTES == 0;
  }

  /** As {@link #allocate}, but in small pages, so that it takes just the room that is written. */
  static MemorySegment allocateSparse(long sizeBytes, Arena arena) {
    MemorySegment memory = Linux.map(sizeBytes, arena);
    Linux.advise(memory, Linux.NO_HUGE_PAGES);
    return memory;
  }

  /** Backs a piece of sparse memory in one call, where writing it would fault for each page. */
  static void populate(MemorySegment piece) {
    Linux.advise(piece, Linux.ABOUT_TO_BE_WRITTEN);
  }

  /** Gives a piece of sparse memory back to the system. */
  static void discard(MemorySegment piece) {
    Linux.advise(piece, Linux.NOT_NEEDED);
  }

  /** The same, and says whether it now reads as zero. Locked memory stays as it is. */
  static boolean tryDiscard(MemorySegment piece) {
    return (int) Linux.call(Linux.MADVISE, piece, piece.byteSize(), Linux.NOT_NEEDED) == 0;
  }

  /** Zeroes any memory of the process's own, and gives back the whole pages in it. */
  static void wipe(MemorySegment memory) {
    long from =
        IS_LINUX ? Math.min(memory.byteSize(), -memory.address() & (Linux.PAGE_BYTES - 1)) : 0;
    long wholeBytes = IS_LINUX ? (memory.byteSize() - from) & -Linux.PAGE_BYTES : 0;
    memory.asSlice(0, from).fill((byte) 0);
    memory.asSlice(from + wholeBytes).fill((byte) 0);
    MemorySegment pages = memory.asSlice(from, wholeBytes);
    if (wholeBytes > 0 && !tryDiscard(pages)) {
      pages.fill((byte) 0);
    }
  }

  /** Linked on first use. */
  private static final class Linux {
    private static final int READ_AND_WRITE = 0x1 | 0x2;
    private static final int PRIVATE_ANONYMOUS_UNRESERVED = 0x2 | 0x20 | 0x4000;
    private static final int NOT_NEEDED = 4;
    private static final int HUGE_PAGES = 14;
    private static final int NO_HUGE_PAGES = 15;
    private static final int ABOUT_TO_BE_WRITTEN = 23;
    private static final int COLLAPSE = 25;
    private static final long FAILED = -1;

    private static final MethodHandle MMAP =
        link("mmap", ADDRESS, ADDRESS, JAVA_LONG, JAVA_INT, JAVA_INT, JAVA_INT, JAVA_LONG);
    private static final MethodHandle MADVISE =
        link("madvise", JAVA_INT, ADDRESS, JAVA_LONG, JAVA_INT);
    private static final MethodHandle MUNMAP = link("munmap", JAVA_INT, ADDRESS, JAVA_LONG);
    private static final int PAGE_BYTES = (int) call(link("getpagesize", JAVA_INT));

    static final PagePool POOL = new PagePool(Arena.global());

    static final boolean HAS_HUGE_PAGES = hasHugePages();

    /** It waits a moment, since a move holds up the mapping of the tables that come next. */
    static final Executor PROMOTER =
        CompletableFuture.delayedExecutor(
            200,
            TimeUnit.MILLISECONDS,
            Executors.newSingleThreadExecutor(
                Thread.ofPlatform().name("page-promoter").daemon().factory()));

    /** {@link #COLLAPSE} would overrule an operator who has turned them off. */
    private static boolean hasHugePages() {
      try {
        return !Files.readString(Path.of("/sys/kernel/mm/transparent_hugepage/enabled"))
            .contains("[never]");
      } catch (IOException unsupported) {
        return false;
      }
    }

    static MemorySegment map(long sizeBytes, Arena arena) {
      MemorySegment mapped = map(sizeBytes);
      return mapped.reinterpret(arena, _ -> unmap(mapped));
    }

    static MemorySegment map(long sizeBytes) {
      var start =
          (MemorySegment)
              call(
                  MMAP,
                  MemorySegment.NULL,
                  sizeBytes,
                  READ_AND_WRITE,
                  PRIVATE_ANONYMOUS_UNRESERVED,
                  -1,
                  0L);
      if (start.address() == FAILED) {
        throw new OutOfMemoryError("cannot map " + sizeBytes + " bytes");
      }
      return start.reinterpret(sizeBytes);
    }

    static void unmap(MemorySegment mapped) {
      Unmapper.inSteps(mapped, step -> call(MUNMAP, step, step.byteSize()));
    }

    /** A kernel may refuse advice, and the memory is then as good. */
    static void advise(MemorySegment memory, int advice) {
      var _ = call(MADVISE, memory, memory.byteSize(), advice);
    }

    private static MethodHandle link(String name, MemoryLayout result, MemoryLayout... arguments) {
      Linker linker = Linker.nativeLinker();
      return linker.downcallHandle(
          linker.defaultLookup().findOrThrow(name), FunctionDescriptor.of(result, arguments));
    }

    private static Object call(MethodHandle function, Object... arguments) {
      try {
        return function.invokeWithArguments(arguments);
      } catch (Throwable failure) {
        throw new IllegalStateException("a call to the C library threw", failure);
      }
    }
  }
}
