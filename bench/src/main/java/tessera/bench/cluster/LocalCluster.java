package tessera.bench.cluster;

import static java.util.concurrent.TimeUnit.MINUTES;

import java.io.IOException;
import java.lang.ProcessBuilder.Redirect;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.Stream;
import tessera.verify.oracle.Json;
import tools.jackson.databind.JsonNode;

/** A cluster on this machine, run by {@code bin/tessera cluster}. Closing it kills what is left. */
public final class LocalCluster implements AutoCloseable {
  private static final int COMMAND_TIMEOUT_MINUTES = 10;

  private final Path directory;
  private final List<String> upCommand;
  private final Security security;
  private final Thread killOnExit = new Thread(this::killAll);
  private volatile List<LocalProcess> coordinators = List.of();
  private volatile List<LocalProcess> nodes = List.of();

  private LocalCluster(Path directory, List<String> upCommand, Security security) {
    this.security = security;
    this.directory = directory;
    this.upCommand = upCommand;
  }

  /** Creates a primary and its replicas in a new or empty directory, and waits until all serve. */
  public static LocalCluster create(Path directory, int replicas, ClusterLimits limits)
      throws IOException, InterruptedException {
    return create(directory, replicas, limits, Security.NONE);
  }

  public static LocalCluster create(
      Path directory, int replicas, ClusterLimits limits, Security security)
      throws IOException, InterruptedException {
    return create(directory, 1, replicas, limits, security);
  }

  public static LocalCluster create(
      Path directory,
      int partitions,
      int replicas,
      ClusterLimits limits,
      Security security,
      String... options)
      throws IOException, InterruptedException {
    Files.createDirectories(directory);
    try (Stream<Path> files = Files.list(directory)) {
      if (files.findAny().isPresent()) {
        throw new IOException(directory + " is not empty");
      }
    }
    List<String> up = new ArrayList<>(List.of("up", "--replicas=" + replicas));
    if (partitions > 1) {
      // Earlier releases, which this also starts, lack the option.
      up.add("--partitions=" + partitions);
    }
    up.addAll(limits.flags());
    up.addAll(security.flags());
    up.addAll(List.of(options));
    return started(directory, up, security);
  }

  /** Creates a follower of this cluster in a new directory, and waits until all its nodes serve. */
  public LocalCluster newFollower(Path own, int replicas, String... options)
      throws IOException, InterruptedException {
    List<String> up = new ArrayList<>(List.of("up", "--replicas=" + replicas));
    up.add("--follow=" + nodes.getFirst().address().http());
    up.addAll(security.flags());
    up.addAll(List.of(options));
    return started(own, up, security);
  }

  private static LocalCluster started(Path directory, List<String> up, Security security)
      throws IOException, InterruptedException {
    LocalCluster cluster = new LocalCluster(directory.toAbsolutePath(), up, security);
    Runtime.getRuntime().addShutdownHook(cluster.killOnExit);
    try {
      cluster.up();
    } catch (IOException | InterruptedException e) {
      cluster.close();
      throw e;
    }
    return cluster;
  }

  public Path directory() {
    return directory;
  }

  public Security security() {
    return security;
  }

  public List<LocalProcess> coordinators() {
    return coordinators;
  }

  public List<LocalProcess> nodes() {
    return nodes;
  }

  public LocalProcess node(String name) {
    return nodes.stream().filter(node -> node.name().equals(name)).findAny().orElseThrow();
  }

  public List<Address> addresses() {
    return nodes.stream()
        .map(node -> new Address(node.name(), node.address().http(), security.credentials()))
        .toList();
  }

  /** Starts again what the directory holds, and waits until all serve. */
  public void up() throws IOException, InterruptedException {
    try {
      run(upCommand);
    } finally {
      Path file = directory.resolve("cluster.json");
      if (Files.exists(file)) {
        JsonNode layout = Json.parse(Files.readAllBytes(file));
        coordinators = processes(layout.required("coordinators"));
        nodes = processes(layout.required("nodes"));
      }
    }
  }

  public void down() throws IOException, InterruptedException {
    run(List.of("down"));
  }

  @Override
  public void close() {
    killAll();
    Runtime.getRuntime().removeShutdownHook(killOnExit);
  }

  private void killAll() {
    try {
      for (LocalProcess process : Stream.concat(nodes.stream(), coordinators.stream()).toList()) {
        process.kill();
      }
    } catch (InterruptedException e) {
      Thread.currentThread().interrupt();
    }
  }

  private List<LocalProcess> processes(JsonNode entries) {
    return entries.valueStream().map(entry -> new LocalProcess(entry, directory)).toList();
  }

  private void run(List<String> arguments) throws IOException, InterruptedException {
    Path launcher = Path.of(System.getProperty("tessera.home", "."), "bin", "tessera");
    List<String> command = new ArrayList<>(List.of(launcher.toString(), "cluster"));
    command.addAll(arguments);
    command.add("--dir=" + directory);
    Path output = Files.createTempFile("tessera-cluster", ".log");
    try {
      Process process =
          new ProcessBuilder(command)
              .redirectErrorStream(true)
              .redirectOutput(Redirect.to(output.toFile()))
              .start();
      if (!process.waitFor(COMMAND_TIMEOUT_MINUTES, MINUTES) || process.exitValue() != 0) {
        process.destroy();
        throw new IOException(String.join(" ", command) + " failed:\n" + Files.readString(output));
      }
    } finally {
      Files.delete(output);
    }
  }
}
