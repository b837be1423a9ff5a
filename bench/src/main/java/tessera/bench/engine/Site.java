package tessera.bench.engine;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static java.nio.file.StandardOpenOption.APPEND;
import static java.nio.file.StandardOpenOption.CREATE;

import java.io.IOException;
import java.lang.ProcessBuilder.Redirect;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.ThreadLocalRandom;
import org.apache.lucene.util.IOUtils;
import tessera.bench.cluster.Await;

/** The directory, ports and pinned processes of one run. Closing it leaves only their logs. */
public final class Site implements AutoCloseable {
  private static final Duration START_TIMEOUT = Duration.ofMinutes(5);

  // Outgoing connections take their ports from above 32,768.
  private static final int FIRST_PORT = 12_000;
  private static final int END_PORT = 32_000;

  private static final int LAST_LINES = 20;

  private final Path directory;
  private final Path logs;
  private final Cores cores;
  private final List<Process> processes = new CopyOnWriteArrayList<>();
  private final Thread clearOnExit = new Thread(this::clear);
  private final List<CompletableFuture<?>> reports = new CopyOnWriteArrayList<>();
  private volatile boolean isClearing;
  private int nextPort;

  /** Makes a directory of its own under {@code scratch}. A first port of 0 is drawn at random. */
  public Site(Path scratch, Path logs, Cores cores, int firstPort) throws IOException {
    nextPort =
        firstPort > 0
            ? firstPort
            : ThreadLocalRandom.current().nextInt(FIRST_PORT, END_PORT - 1000);
    this.directory = Files.createTempDirectory(Files.createDirectories(scratch), "tessera-bench-");
    this.logs = Files.createDirectories(logs);
    this.cores = cores;
    Runtime.getRuntime().addShutdownHook(clearOnExit);
  }

  String data(String name) {
    return directory.resolve(name).toAbsolutePath().toString();
  }

  /** The first of so many free ports in a row. */
  int ports(int count) throws IOException {
    for (int free = 0; nextPort < END_PORT; ) {
      try (var _ = new ServerSocket(nextPort++, 1, InetAddress.getLoopbackAddress())) {
        if (++free == count) {
          return nextPort - count;
        }
      } catch (IOException taken) {
        free = 0;
      }
    }
    throw new IOException("found no " + count + " free ports");
  }

  static String loopback(int port) {
    return "127.0.0.1:" + port;
  }

  /** Starts the primary, which is number 0, or a replica, and returns its pid. */
  long startServer(int index, String javaOptions, List<String> command) throws IOException {
    return startServer(index, index, javaOptions, command);
  }

  /** The same on the cores of another number, which several may share. */
  long startServer(int index, int coresOf, String javaOptions, List<String> command)
      throws IOException {
    return start("server-" + index, cores.server(coresOf), javaOptions, command).pid();
  }

  /** Starts something that is not measured, on the driver's cores. */
  Process startHelper(String name, List<String> command) throws IOException {
    return start(name, cores.driver(), "", command);
  }

  /** Waits, but not for a process that has failed. */
  void await(String what, Await.Condition condition) throws InterruptedException {
    Await.until(
        what + "; the logs are in " + logs,
        START_TIMEOUT,
        () -> {
          if (processes.stream().anyMatch(p -> !p.isAlive() && p.exitValue() != 0)) {
            throw new IllegalStateException("a process has failed; the logs are in " + logs);
          }
          return condition.holds();
        });
  }

  @Override
  public void close() {
    clear();
    Runtime.getRuntime().removeShutdownHook(clearOnExit);
  }

  private Process start(String name, String cpuList, String javaOptions, List<String> command)
      throws IOException {
    List<String> pinned = new ArrayList<>(List.of("taskset", "--cpu-list", cpuList));
    pinned.addAll(command);
    var builder =
        new ProcessBuilder(pinned)
            .redirectErrorStream(true)
            .redirectOutput(Redirect.to(logs.resolve(name + ".log").toFile()));
    builder.environment().put("TESSERA_JAVA_OPTS", javaOptions);
    Process process = builder.start();
    processes.add(process);
    reports.add(process.onExit().thenAccept(ended -> report(name, ended)));
    return process;
  }

  /** Keeps with the logs the status of a process that has failed, and shows why at once. */
  private void report(String name, Process ended) {
    if (isClearing || ended.exitValue() == 0) {
      return;
    }
    String line = "%s ended at %s with status %d".formatted(name, Instant.now(), ended.exitValue());
    try {
      Files.writeString(logs.resolve("ended.txt"), line + "\n", CREATE, APPEND);
      List<String> log = Files.readAllLines(logs.resolve(name + ".log"), ISO_8859_1);
      List<String> last = log.subList(Math.max(0, log.size() - LAST_LINES), log.size());
      System.err.println(line + ". Its log ends:\n" + String.join("\n", last));
    } catch (IOException e) {
      System.err.println(line + ", and its log cannot be read: " + e.getMessage());
    }
  }

  private void clear() {
    // One that has only just ended may be why the run is over.
    for (int i = 0; i < reports.size(); i++) {
      if (!processes.get(i).isAlive()) {
        var _ = reports.get(i).join();
      }
    }
    isClearing = true;
    processes.forEach(Process::destroyForcibly);
    processes.forEach(process -> process.onExit().join());
    try {
      IOUtils.rm(directory);
    } catch (IOException e) {
      System.err.println("cannot remove " + directory + ": " + e.getMessage());
    }
  }
}
