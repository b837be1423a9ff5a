package tessera.bench.engine;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import tessera.bench.engine.Engine.Stats;

/** What Linux says of a process, which is the same measure for every engine. */
public final class Proc {
  private Proc() {}

  public static double cpuSeconds(long pid) {
    return ProcessHandle.of(pid)
        .flatMap(process -> process.info().totalCpuDuration())
        .map(time -> time.toMillis() / 1e3)
        .orElseThrow(() -> new IllegalStateException("process " + pid + " has ended"));
  }

  /** A server's own account, with the kernel's figures wherever it has them. */
  public static Stats refine(Stats own, long pid) {
    try {
      // Mapped files are left out: they are the page cache's, and count as the index's size.
      double memoryBytes = 1024 * Double.parseDouble(field(pid, "status", "RssAnon"));
      // This stays at zero on a file system in memory.
      double writtenBytes = Double.parseDouble(field(pid, "io", "write_bytes"));
      return new Stats(
          cpuSeconds(pid),
          memoryBytes,
          Double.isNaN(own.writtenBytes()) && writtenBytes > 0 ? writtenBytes : own.writtenBytes(),
          own.receivedBytes(),
          own.segments(),
          own.listings(),
          own.deadShare(),
          own.indexBytes(),
          own.fileBytes(),
          own.mergeDebt(),
          own.indexMemoryBytes());
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  static String field(long pid, String file, String name) throws IOException {
    return Files.readAllLines(Path.of("/proc/" + pid, file)).stream()
        .filter(line -> line.startsWith(name + ":"))
        .map(line -> line.split("\\s+", -1)[1])
        .findFirst()
        .orElseThrow(() -> new IOException("/proc/PID/" + file + " has no " + name));
  }
}
