package tessera.bench.faults;

import static java.util.Objects.requireNonNull;

import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collection;
import java.util.List;
import java.util.Optional;
import java.util.function.Predicate;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import tessera.bench.cluster.LocalCluster;
import tessera.bench.cluster.LocalProcess;
import tessera.bench.traffic.Driver;
import tessera.verify.history.History;

/** A cluster whose servers run inside the means of hurting them, and its clients. */
final class Stage implements AutoCloseable {
  /** After this a client tries another node. */
  private static final Duration CALL_TIMEOUT = Duration.ofSeconds(3);

  private static final int ZONES = 3;

  final LocalCluster cluster;
  final Driver driver;
  final Health health;
  private @Nullable Links links;
  private @Nullable Disks disks;
  private @Nullable Clocks clocks;

  Stage(LocalCluster cluster) {
    this.cluster = cluster;
    driver = new Driver(cluster.addresses(), CALL_TIMEOUT);
    health = new Health(cluster, driver);
  }

  /** Sets up what these faults need, and starts the servers again inside it. */
  void prepareFor(Collection<Kind> kinds, Optional<Sandbox> sandbox)
      throws IOException, InterruptedException {
    Predicate<Means> needed = means -> kinds.stream().anyMatch(kind -> kind.needs(means));
    if (Stream.of(Means.values()).noneMatch(needed) && !kinds.contains(Kind.ZONE)) {
      return;
    }
    cluster.down();
    if (kinds.contains(Kind.ZONE)) {
      cluster.nodes().forEach(node -> node.addOption("--zone=zone-" + zoneOf(node)));
    }
    links = needed.test(Means.LINKS) ? new Links(sandbox.orElseThrow(), servers()) : null;
    disks = needed.test(Means.DISKS) ? new Disks(sandbox.orElseThrow(), servers()) : null;
    clocks =
        needed.test(Means.CLOCKS)
            ? new Clocks(cluster.directory().resolve("clocks"), servers())
            : null;
    start(servers());
  }

  Links links() {
    return requireNonNull(links);
  }

  Disks disks() {
    return requireNonNull(disks);
  }

  Clocks clocks() {
    return requireNonNull(clocks);
  }

  List<LocalProcess> servers() {
    return Stream.concat(cluster.coordinators().stream(), cluster.nodes().stream()).toList();
  }

  /** The coordinator and the nodes of this server's zone. */
  List<LocalProcess> inZoneOf(LocalProcess server) {
    return servers().stream().filter(other -> zoneOf(other) == zoneOf(server)).toList();
  }

  private int zoneOf(LocalProcess server) {
    return 1 + servers().indexOf(server) % ZONES;
  }

  /** Signals them all before it waits for any. */
  void kill(List<LocalProcess> servers) throws InterruptedException {
    signalKill(servers);
    for (LocalProcess server : servers) {
      server.kill();
      if (clocks != null) {
        clocks.tidyAfter(server);
      }
    }
  }

  /** Returns before they have gone. */
  static void signalKill(List<LocalProcess> servers) {
    servers.stream()
        .filter(LocalProcess::isAlive)
        .forEach(
            server -> ProcessHandle.of(server.pid()).ifPresent(ProcessHandle::destroyForcibly));
  }

  void start(List<LocalProcess> servers) throws IOException {
    for (LocalProcess server : servers) {
      List<String> wrapper = new ArrayList<>();
      if (links != null) {
        wrapper.addAll(links.wrapper(server));
      }
      if (clocks != null) {
        wrapper.addAll(clocks.wrapper(server));
      }
      driver.history().add(new History.Restart(server.name(), driver.nowNanos()));
      server.start(wrapper);
    }
  }

  @Override
  public void close() {
    health.close();
    driver.close();
  }
}
