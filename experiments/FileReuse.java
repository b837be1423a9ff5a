import static java.nio.file.StandardOpenOption.CREATE;
import static java.nio.file.StandardOpenOption.WRITE;

import java.io.IOException;
import java.lang.management.ManagementFactory;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;

/**
 * The CPU time of filling a new file and deleting it, against writing over one that is kept. Run it
 * with {@code java FileReuse.java DIRECTORY}.
 */
public final class FileReuse {
  private static final int FILE_BYTES = 32 << 20;
  private static final int ROUNDS = 30;

  public static void main(String[] args) throws IOException {
    Path fresh = Path.of(args[0], "fresh");
    Path kept = Path.of(args[0], "kept");
    fill(kept);
    long freshNanos = 0;
    long keptNanos = 0;
    for (int round = 0; round < ROUNDS; round++) {
      long start = cpuNanos();
      fill(fresh);
      Files.delete(fresh);
      long between = cpuNanos();
      fill(kept);
      freshNanos += between - start;
      keptNanos += cpuNanos() - between;
    }
    Files.delete(kept);
    double bytes = (double) ROUNDS * FILE_BYTES;
    System.out.printf("ns a byte: new %.2f, reused %.2f%n", freshNanos / bytes, keptNanos / bytes);
  }

  private static void fill(Path path) throws IOException {
    ByteBuffer step = ByteBuffer.allocateDirect(256 << 10);
    try (FileChannel file = FileChannel.open(path, CREATE, WRITE)) {
      for (long at = 0; at < FILE_BYTES; ) {
        at += file.write(step.clear(), at);
      }
      file.force(false);
    }
  }

  private static long cpuNanos() {
    return ManagementFactory.getThreadMXBean().getCurrentThreadCpuTime();
  }
}
