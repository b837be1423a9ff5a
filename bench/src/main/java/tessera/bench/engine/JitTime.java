package tessera.bench.engine;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.HashMap;
import java.util.Map;

/** The CPU time of a server's JIT compiler. Its threads come and go, so ask every second or so. */
public final class JitTime {
  private static final double TICKS_PER_SECOND = 100;

  // Among the fields of /proc/PID/task/TID/stat that follow the thread's name.
  private static final int USER_TICKS = 11;
  private static final int SYSTEM_TICKS = 12;

  private final Engine.Server server;
  private final Map<Path, Long> ticksByThread = new HashMap<>();

  public JitTime(Engine.Server server) {
    this.server = server;
  }

  /** Of all the threads seen so far. NaN for a server on another machine. */
  public double cpuSeconds() {
    if (server.pid().isEmpty()) {
      return Double.NaN;
    }
    try (var threads = Files.list(Path.of("/proc/" + server.pid().getAsLong(), "task"))) {
      threads.forEach(this::read);
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
    return (double) ticksByThread.values().stream().mapToLong(n -> n).sum() / TICKS_PER_SECOND;
  }

  private void read(Path thread) {
    String stat;
    try {
      stat = Files.readString(thread.resolve("stat"));
    } catch (IOException hasEnded) {
      return;
    }
    if (stat.contains(" CompilerThre")) {
      String[] fields = stat.substring(stat.lastIndexOf(')') + 2).split(" ", -1);
      ticksByThread.put(
          thread, Long.parseLong(fields[USER_TICKS]) + Long.parseLong(fields[SYSTEM_TICKS]));
    }
  }
}
