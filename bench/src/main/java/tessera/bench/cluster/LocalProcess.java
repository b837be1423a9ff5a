package tessera.bench.cluster;

import java.io.IOException;
import java.lang.ProcessBuilder.Redirect;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Optional;
import java.util.stream.Stream;
import tools.jackson.databind.JsonNode;

/** A node or coordinator of a {@link LocalCluster}. Stale once the cluster has been down. */
public final class LocalProcess {
  private static final Duration EXIT_TIMEOUT = Duration.ofSeconds(60);

  private final String name;
  private final String http;
  private final Path data;
  private List<String> command;
  private final Path log;

  // A handle knows its process's start time, so it never signals another that reuses the pid.
  private Optional<ProcessHandle> handle;

  LocalProcess(JsonNode entry, Path directory) {
    name = entry.required("name").stringValue();
    http = entry.path("http").asString("");
    data = directory.resolve(entry.required("data").stringValue());
    command = entry.required("command").valueStream().map(JsonNode::stringValue).toList();
    log = directory.resolve("logs").resolve(name + ".log");
    handle =
        entry.hasNonNull("pid") ? ProcessHandle.of(entry.path("pid").asLong()) : Optional.empty();
  }

  /** A node that belongs to no {@link LocalCluster}, and has not been started. */
  public LocalProcess(Address address, Path data, List<String> command, Path log) {
    this.name = address.name();
    this.http = address.http();
    this.data = data;
    this.command = command;
    this.log = log;
    this.handle = Optional.empty();
  }

  public String name() {
    return name;
  }

  /** For a node only. */
  public Address address() {
    return new Address(name, http);
  }

  public Path data() {
    return data;
  }

  public List<String> command() {
    return command;
  }

  /** From its next start on. */
  public void addOption(String option) {
    command = Stream.concat(command.stream(), Stream.of(option)).toList();
  }

  public Path log() {
    return log;
  }

  public long pid() {
    return handle.orElseThrow().pid();
  }

  public boolean isAlive() {
    return handle.filter(ProcessHandle::isAlive).filter(LocalProcess::holdsResources).isPresent();
  }

  /** Sends SIGKILL, and returns once the process has gone. */
  public void kill() throws InterruptedException {
    handle.ifPresent(ProcessHandle::destroyForcibly);
    Await.until(name + " to die", EXIT_TIMEOUT, () -> !isAlive());
  }

  /** Sends SIGTERM, and returns once the process has gone. */
  public void stop() throws InterruptedException {
    handle.ifPresent(ProcessHandle::destroy);
    Await.until(name + " to stop", EXIT_TIMEOUT, () -> !isAlive());
  }

  public void pause() throws IOException, InterruptedException {
    signal("STOP");
  }

  public void resume() throws IOException, InterruptedException {
    signal("CONT");
  }

  /** Runs the process's command again. It returns before the process serves. */
  public void start() throws IOException {
    start(List.of());
  }

  /** As {@link #start()}, behind a command such as {@code env} that replaces itself with it. */
  public void start(List<String> wrapper) throws IOException {
    if (isAlive()) {
      throw new IllegalStateException(name + " is running");
    }
    Process process =
        new ProcessBuilder(Stream.concat(wrapper.stream(), command.stream()).toList())
            .redirectErrorStream(true)
            .redirectOutput(Redirect.appendTo(log.toFile()))
            .start();
    handle = Optional.of(process.toHandle());
  }

  private void signal(String signal) throws IOException, InterruptedException {
    if (!isAlive()) {
      throw new IllegalStateException(name + " is not running");
    }
    String kill = "kill -" + signal + " " + pid();
    if (new ProcessBuilder("sh", "-c", kill).start().waitFor() != 0) {
      throw new IOException("'" + kill + "' failed");
    }
  }

  /**
   * Java counts a zombie as alive, and in a container an orphan may stay one for ever. Its ports
   * and locks are free once only the first of its threads is left.
   */
  private static boolean holdsResources(ProcessHandle process) {
    try {
      String status = Files.readString(Path.of("/proc/" + process.pid() + "/status"));
      return !(status.contains("State:\tZ") && status.contains("Threads:\t1\n"));
    } catch (IOException e) {
      return process.isAlive();
    }
  }
}
