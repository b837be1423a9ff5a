package tessera.index.io;

import static java.lang.foreign.ValueLayout.ADDRESS;
import static java.lang.foreign.ValueLayout.JAVA_INT;
import static java.lang.foreign.ValueLayout.JAVA_LONG;

import java.lang.foreign.Arena;
import java.lang.foreign.FunctionDescriptor;
import java.lang.foreign.Linker;
import java.lang.foreign.MemorySegment;
import java.lang.invoke.MethodHandle;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Deque;
import java.util.List;
import java.util.concurrent.ConcurrentLinkedDeque;
import org.jspecify.annotations.Nullable;

/**
 * Reads that bypass the page cache, by Linux's asynchronous I/O: one system call gives the disk a
 * whole batch, and a second waits for it. That takes less than half the CPU of a thread for each
 * read, and leaves in memory only what the caller chooses to keep.
 *
 * <p>An object is one of the kernel's queues, with its buffer. One thread at a time borrows it.
 */
public final class DirectReads {
  public static final int NO_DESCRIPTOR = -1;

  /** The numbers that differ between processors. */
  private record Abi(int directFlag, long setUp, long submit, long getEvents, long syncRange) {}

  private static final @Nullable Abi ABI =
      switch (System.getProperty("os.name") + " " + System.getProperty("os.arch")) {
        case "Linux amd64" -> new Abi(0x4000, 206, 209, 208, 277);
        case "Linux aarch64" -> new Abi(0x10000, 0, 2, 4, 84);
        default -> null;
      };

  private static final int CLOSE_ON_EXEC = 0x80000;

  // The flags of sync_file_range.
  private static final int WAIT_BEFORE = 1;
  private static final int WRITE = 2;

  /** No disk's sectors are larger. */
  private static final long ALIGNMENT = 4096;

  private static final int MAX_BATCH = 128;
  private static final long BUFFER_BYTES = 512 << 10;

  // A request is a struct iocb, whose opcode of 0 means a read. A result is a struct io_event.
  private static final int REQUEST_LONGS = 8;
  private static final int RESULT_LONGS = 4;
  private static final int TAG = 0;
  private static final int OPCODE_AND_DESCRIPTOR = 2;
  private static final int BUFFER = 3;
  private static final int LENGTH = 4;
  private static final int OFFSET = 5;
  private static final int BYTES_READ = 2;

  /** There are never more than the threads that have read at one time. */
  private static final Deque<DirectReads> IDLE = new ConcurrentLinkedDeque<>();

  private static volatile boolean hasNoMoreQueues;

  private final Abi abi;
  private final long queue;
  private final Arena arena = Arena.ofAuto();
  private final MemorySegment buffer = arena.allocate(BUFFER_BYTES, ALIGNMENT);
  private final OffHeapLongs requests = OffHeapLongs.allocate(MAX_BATCH * REQUEST_LONGS, arena);
  private final OffHeapLongs addresses = OffHeapLongs.allocate(MAX_BATCH, arena);
  private final OffHeapLongs results = OffHeapLongs.allocate(MAX_BATCH * RESULT_LONGS, arena);
  private final List<DiskRead> batch = new ArrayList<>();
  private long bufferedBytes;

  private DirectReads(Abi abi, long queue) {
    this.abi = abi;
    this.queue = queue;
  }

  /** Opens a file for such reads, or gives {@link #NO_DESCRIPTOR} if the system has none. */
  public static int open(Path path) {
    if (ABI == null) {
      return NO_DESCRIPTOR;
    }
    try (Arena scratch = Arena.ofConfined()) {
      return Libc.open(scratch.allocateFrom(path.toString()), ABI.directFlag | CLOSE_ON_EXEC);
    }
  }

  public static void close(int descriptor) {
    if (descriptor != NO_DESCRIPTOR) {
      Libc.close(descriptor);
    }
  }

  /**
   * Waits for the writes of a file that the disk has been given, and then gives it those of a
   * range. It is only advice, so failures are ignored.
   */
  public static void writeBack(int descriptor, long from, long to) {
    if (descriptor != NO_DESCRIPTOR && ABI != null) {
      var _ = Libc.syscall(ABI.syncRange, descriptor, 0, from, WAIT_BEFORE);
      var _ = Libc.syscall(ABI.syncRange, descriptor, from, to - from, WRITE);
    }
  }

  /** Returns the reads that it could not make. */
  static List<DiskRead> attempt(List<DiskRead> reads) {
    DirectReads queue = reads.stream().anyMatch(DirectReads::isPossible) ? borrow() : null;
    if (queue == null) {
      return reads;
    }
    List<DiskRead> left = new ArrayList<>();
    try {
      for (DiskRead read : reads) {
        if (isPossible(read)) {
          queue.add(read, left);
        } else {
          left.add(read);
        }
      }
      queue.runBatch(left);
    } finally {
      queue.batch.clear();
      queue.bufferedBytes = 0;
      IDLE.push(queue);
    }
    return left;
  }

  private static boolean isPossible(DiskRead read) {
    return read.file().directDescriptor() != NO_DESCRIPTOR && alignedBytes(read) <= BUFFER_BYTES;
  }

  private static @Nullable DirectReads borrow() {
    DirectReads idle = IDLE.poll();
    if (idle != null || hasNoMoreQueues || ABI == null) {
      return idle;
    }
    try (Arena scratch = Arena.ofConfined()) {
      MemorySegment queue = scratch.allocate(JAVA_LONG);
      if (Libc.syscall(ABI.setUp, MAX_BATCH, queue.address(), 0, 0) == 0) {
        return new DirectReads(ABI, queue.get(JAVA_LONG, 0));
      }
    }
    hasNoMoreQueues = true;
    return null;
  }

  private void add(DiskRead read, List<DiskRead> failed) {
    if (batch.size() == MAX_BATCH || bufferedBytes + alignedBytes(read) > BUFFER_BYTES) {
      runBatch(failed);
    }
    long at = (long) batch.size() * REQUEST_LONGS;
    requests.set(at + TAG, batch.size());
    requests.set(at + OPCODE_AND_DESCRIPTOR, (long) read.file().directDescriptor() << Integer.SIZE);
    requests.set(at + BUFFER, buffer.address() + bufferedBytes);
    requests.set(at + LENGTH, alignedBytes(read));
    requests.set(at + OFFSET, read.offset() - leadBytes(read));
    addresses.set(batch.size(), requests.memory().address() + at * Long.BYTES);
    bufferedBytes += alignedBytes(read);
    batch.add(read);
  }

  private void runBatch(List<DiskRead> failed) {
    long taken = Libc.syscall(abi.submit, queue, batch.size(), addresses.memory().address(), 0);
    int submitted = (int) Math.max(0, taken);
    failed.addAll(batch.subList(submitted, batch.size()));
    for (int done = 0; done < submitted; ) {
      long next = results.memory().address() + (long) done * RESULT_LONGS * Long.BYTES;
      // With these arguments it fails only if a signal interrupts it.
      int left = submitted - done;
      done += (int) Math.max(0, Libc.syscall(abi.getEvents, queue, left, left, next));
    }
    for (long at = 0; at < (long) submitted * RESULT_LONGS; at += RESULT_LONGS) {
      int index = (int) results.get(at + TAG);
      DiskRead read = batch.get(index);
      long sizeBytes = read.into().byteSize();
      if (results.get(at + BYTES_READ) < leadBytes(read) + sizeBytes) {
        failed.add(read);
      } else {
        long start = requests.get((long) index * REQUEST_LONGS + BUFFER) - buffer.address();
        MemorySegment.copy(buffer, start + leadBytes(read), read.into(), 0, sizeBytes);
      }
    }
    batch.clear();
    bufferedBytes = 0;
  }

  private static long leadBytes(DiskRead read) {
    return read.offset() % ALIGNMENT;
  }

  private static long alignedBytes(DiskRead read) {
    return Math.ceilDiv(leadBytes(read) + read.into().byteSize(), ALIGNMENT) * ALIGNMENT;
  }

  private static final class Libc {
    private static final MethodHandle OPEN =
        link(
            "open",
            FunctionDescriptor.of(JAVA_INT, ADDRESS, JAVA_INT),
            Linker.Option.firstVariadicArg(2));
    private static final MethodHandle CLOSE =
        link("close", FunctionDescriptor.of(JAVA_INT, JAVA_INT));
    private static final MethodHandle SYSCALL =
        link(
            "syscall",
            FunctionDescriptor.of(
                JAVA_LONG, JAVA_LONG, JAVA_LONG, JAVA_LONG, JAVA_LONG, JAVA_LONG, JAVA_LONG),
            Linker.Option.firstVariadicArg(1));

    static int open(MemorySegment path, int flags) {
      try {
        return (int) OPEN.invokeExact(path, flags);
      } catch (Throwable impossible) {
        throw new IllegalStateException(impossible);
      }
    }

    static void close(int descriptor) {
      try {
        var _ = (int) CLOSE.invokeExact(descriptor);
      } catch (Throwable impossible) {
        throw new IllegalStateException(impossible);
      }
    }

    /** A fifth argument is always null, which for a wait means no time limit. */
    static long syscall(long number, long a, long b, long c, long d) {
      try {
        return (long) SYSCALL.invokeExact(number, a, b, c, d, 0L);
      } catch (Throwable impossible) {
        throw new IllegalStateException(impossible);
      }
    }

    private static MethodHandle link(
        String name, FunctionDescriptor signature, Linker.Option... options) {
      Linker linker = Linker.nativeLinker();
      return linker.downcallHandle(linker.defaultLookup().findOrThrow(name), signature, options);
    }
  }
}
