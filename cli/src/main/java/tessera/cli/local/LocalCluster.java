package tessera.cli.local;

import static java.util.Objects.requireNonNullElse;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.function.Supplier;
import java.util.stream.IntStream;
import org.apache.commons.io.file.PathUtils;
import org.jspecify.annotations.Nullable;
import tessera.cli.local.ClusterLayout.Server;
import tessera.cli.local.ClusterLayout.Size;
import tessera.cluster.group.ClusterRecord;
import tessera.cluster.group.Coordinator.Versioned;
import tessera.cluster.net.Address;
import tessera.cluster.secrets.SecretsFile;
import tessera.cluster.zookeeper.ClusterRecordStore;
import tessera.cluster.zookeeper.CoordinatorTls;
import tessera.store.env.FileDisk;
import tessera.store.id.GroupId;
import tools.jackson.databind.JsonNode;

/**
 * Starts those of a directory's servers that are not running. Closing it stops them again, unless
 * it was told to {@link #leaveRunning}; it never stops one that it found running.
 */
public final class LocalCluster implements AutoCloseable {
  public static final Duration DEFAULT_TIMEOUT = Duration.ofMinutes(3);

  private static final int DEFAULT_REPLICAS = 2;
  private static final Duration POLL = Duration.ofMillis(100);

  /** A file that stands in for cluster.json until the cluster has been created. */
  private static final String UNFINISHED = "unfinished";

  /** Beside that, it says that the first node's directory holds only a copy of a backup. */
  private static final String RESTORING = "restoring";

  private interface Probe<T> {
    /** Empty, or an {@link IOException}, means not yet. */
    Optional<T> get() throws IOException;
  }

  /** Also the lock that keeps two commands from working on one cluster. */
  private final FileDisk files;

  private final boolean isNew;
  private final @Nullable PortClaim ports;
  private final Map<Path, ProcessHandle> running;
  private final List<ChildProcess> children = new ArrayList<>();
  private ClusterLayout layout;
  private boolean tied;

  private LocalCluster(
      FileDisk files, ClusterLayout layout, boolean isNew, @Nullable PortClaim ports) {
    this.files = files;
    this.layout = layout;
    this.isNew = isNew;
    this.ports = ports;
    this.running = Processes.under(layout.directory());
  }

  /** The cluster in a directory, or a new one. What is given must agree with what is there. */
  public static LocalCluster open(
      Path path,
      @Nullable Integer partitions,
      @Nullable Integer replicas,
      @Nullable Integer basePort)
      throws IOException {
    return open(path, partitions, replicas, basePort, false);
  }

  public static boolean exists(Path path) throws IOException {
    return ClusterFile.layoutOf(path).isPresent();
  }

  /** A cluster whose servers end when this process does, even if it is killed. */
  public static LocalCluster openTemporary(
      Path path, int partitions, int replicas, @Nullable Integer basePort) throws IOException {
    LocalCluster cluster = open(path, partitions, replicas, basePort, true);
    cluster.tied = true;
    return cluster;
  }

  private static LocalCluster open(
      Path path,
      @Nullable Integer partitions,
      @Nullable Integer replicas,
      @Nullable Integer basePort,
      boolean temporary)
      throws IOException {
    FileDisk files = FileDisk.open(path);
    try {
      Path directory = path.toRealPath();
      Optional<ClusterLayout> existing = ClusterFile.layoutOf(directory);
      if (existing.isPresent()) {
        requireSame(path, "--partitions", partitions, existing.get().size().partitions());
        requireSame(path, "--replicas", replicas, existing.get().size().replicas());
        requireSame(path, "--base-port", basePort, existing.get().basePort());
        return new LocalCluster(files, existing.get(), false, null);
      }
      var size =
          new Size(
              requireNonNullElse(partitions, 1), requireNonNullElse(replicas, DEFAULT_REPLICAS));
      clearFailedStart(new ClusterLayout(directory, size, 1), files);
      if (basePort != null) {
        return new LocalCluster(files, new ClusterLayout(directory, size, basePort), true, null);
      }
      // A stopped cluster's ports look free. Were every search to begin alike, the next cluster
      // would take them, and the first could not start again.
      PortClaim ports = PortClaim.search(temporary ? 0 : directory.hashCode(), directory, size);
      return new LocalCluster(files, ports.layout(), true, ports);
    } catch (IOException | RuntimeException e) {
      files.close();
      throw e;
    }
  }

  private static void requireSame(Path path, String option, @Nullable Integer given, int actual)
      throws IOException {
    if (given != null && given != actual) {
      throw new IOException(
          "%s holds a cluster made with %s %s; leave that option out, or use another directory"
              .formatted(path, option, actual));
    }
  }

  /** Coordinators that were started but never given a record hold nothing, and must start empty. */
  private static void clearFailedStart(ClusterLayout layout, FileDisk files) throws IOException {
    if (files.list().contains(UNFINISHED)) {
      stopAll(layout.directory());
      List<Server> made = new ArrayList<>(layout.coordinators());
      if (files.list().contains(RESTORING)) {
        made.addAll(layout.nodes());
      }
      for (Server server : made) {
        if (Files.exists(server.data())) {
          PathUtils.deleteDirectory(server.data());
        }
      }
      files.delete(RESTORING);
    }
    for (Server server : layout.servers()) {
      if (Files.exists(server.data())) {
        throw new IOException(
            layout.directory() + " holds " + server.name() + " but no cluster.json");
      }
    }
    files.create(UNFINISHED).close();
  }

  /** From now on the cluster runs with this secrets file, which cluster.json names. */
  public void secureWith(Path secrets) throws IOException {
    ClusterLayout secured = layout.withSecrets(secrets.toAbsolutePath().normalize());
    if (!secured.equals(layout) && !running.isEmpty()) {
      throw new IOException("the cluster is running without those secrets; stop it first");
    }
    layout = secured;
  }

  /** The node that a group's share of a backup goes into. */
  public record FirstNode(GroupId group, String name, Path data) {}

  /** One for each group of a new cluster. */
  public List<FirstNode> firstNodes() throws IOException {
    if (!isNew) {
      throw new IOException(layout.directory() + " holds a cluster; restore into a new directory");
    }
    files.create(RESTORING).close();
    Map<GroupId, FirstNode> first = new LinkedHashMap<>();
    for (int number = 1; number <= layout.size().nodes(); number++) {
      Server node = layout.node(number);
      first.computeIfAbsent(
          layout.size().groupOf(number), group -> new FirstNode(group, node.name(), node.data()));
    }
    return List.copyOf(first.values());
  }

  public List<Address> httpAddresses() {
    return layout.nodes().stream().map(Server::address).toList();
  }

  /** Returns the cluster's record. A new one's groups start with the {@code first} ones. */
  public ClusterRecord startCoordinators(List<ClusterRecord> first, Duration timeout)
      throws IOException, InterruptedException {
    if (layout.secrets() != null) {
      SecretsFile.read(layout.secrets());
    }
    // Found now, a taken port cannot let another cluster's server answer for one of these.
    for (Server server : layout.servers()) {
      requireFreePorts(server);
    }
    for (Server coordinator : layout.coordinators()) {
      start(
          coordinator,
          JavaCommand.ofCoordinator(coordinator),
          isNew ? List.of("--new") : List.of());
    }
    var keeper = new ClusterRecordStore(layout.ensemble(), CoordinatorTls.own(layout.secrets()));
    ClusterRecord record =
        await(
            () ->
                isNew
                    ? Optional.of(keeper.createIfAbsent(first))
                    : keeper.read().map(Versioned::record),
            timeout,
            () -> "the coordinators did not give the cluster's record");
    // An existing cluster's file changes only once its nodes start, since the command may yet fail.
    if (isNew) {
      writeFile();
      files.delete(RESTORING);
      files.delete(UNFINISHED);
    }
    return record;
  }

  /** Returns the answer of {@code /v1/cluster} once every node serves. */
  public JsonNode startNodes(Duration timeout) throws IOException, InterruptedException {
    for (Server node : layout.nodes()) {
      start(node, nodeCommand(node), List.of());
    }
    writeFile();
    try (var readiness = new ReadinessCheck(layout)) {
      return await(readiness::check, timeout, readiness::complaint);
    }
  }

  private List<String> nodeCommand(Server node) {
    return JavaCommand.ofNode(node, layout.size());
  }

  private void requireFreePorts(Server server) throws IOException {
    try {
      for (Address port :
          running.containsKey(server.data()) ? List.<Address>of() : server.ports()) {
        port.requireFree();
      }
    } catch (IOException e) {
      throw new IOException("cannot start " + server.name(), e);
    }
  }

  private void start(Server server, List<String> saved, List<String> thisTimeOnly)
      throws IOException {
    if (running.containsKey(server.data())) {
      return;
    }
    List<String> command = new ArrayList<>(saved);
    command.addAll(thisTimeOnly);
    if (tied) {
      command.add(1, ParentWatchdog.option());
    }
    Path log = Files.createDirectories(logs(layout.directory())).resolve(server.name() + ".log");
    ChildProcess child = ChildProcess.start(server.name(), command, log);
    children.add(child);
    running.put(server.data(), child.process().toHandle());
  }

  private static Path logs(Path directory) {
    return directory.resolve("logs");
  }

  private <T> T await(Probe<T> probe, Duration timeout, Supplier<String> complaint)
      throws IOException, InterruptedException {
    long deadlineNanos = System.nanoTime() + timeout.toNanos();
    while (System.nanoTime() - deadlineNanos < 0) {
      Optional<T> outcome;
      try {
        outcome = probe.get();
      } catch (IOException notYet) {
        outcome = Optional.empty();
      }
      for (ChildProcess child : children) {
        child.requireAlive();
      }
      if (outcome.isPresent()) {
        return outcome.get();
      }
      Thread.sleep(POLL);
    }
    throw new IOException(
        "after %s s, %s (see %s)"
            .formatted(timeout.toSeconds(), complaint.get(), logs(layout.directory())));
  }

  private void writeFile() {
    new ClusterFile(
            layout.basePort(),
            layout.size().partitions(),
            layout.secrets() == null ? null : layout.secrets().toString(),
            layout.coordinators().stream()
                .map(server -> entry(server, null, JavaCommand.ofCoordinator(server)))
                .toList(),
            IntStream.rangeClosed(1, layout.size().nodes()).mapToObj(this::nodeEntry).toList())
        .writeTo(files);
  }

  private ClusterFile.Node nodeEntry(int number) {
    Server node = layout.node(number);
    GroupId group = layout.size().groupOf(number);
    return new ClusterFile.Node(
        entry(node, node.address().toString(), nodeCommand(node)),
        group.holdsListings() ? group.partition() : null);
  }

  private ClusterFile.Entry entry(Server server, @Nullable String http, List<String> command) {
    ProcessHandle process = running.get(server.data());
    Long pid = process == null ? null : process.pid();
    return new ClusterFile.Entry(server.name(), http, pid, server.data().toString(), command);
  }

  public void leaveRunning() {
    children.clear();
  }

  @Override
  public void close() throws IOException {
    try (files;
        ports) {
      Processes.stop(children.stream().map(child -> child.process().toHandle()).toList());
    }
  }

  /** Stops every server of the cluster in a directory, and says how many there were. */
  public static int stop(Path path) throws IOException {
    Path directory = path.toRealPath();
    if (Files.notExists(directory.resolve(UNFINISHED))
        && ClusterFile.layoutOf(directory).isEmpty()) {
      throw new IOException(path + " holds no cluster");
    }
    return stopAll(directory);
  }

  /** All at once, so that no node sets about replacing another. */
  private static int stopAll(Path directory) {
    var processes = Processes.under(directory).values();
    Processes.stop(processes);
    return processes.size();
  }
}
