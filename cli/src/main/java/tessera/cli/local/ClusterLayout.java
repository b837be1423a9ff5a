package tessera.cli.local;

import static java.util.stream.Collectors.joining;

import java.nio.file.Path;
import java.util.List;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import tessera.cluster.net.Address;
import tessera.cluster.zookeeper.CoordinatorServer;

/**
 * The names, directories and ports of a cluster's servers. From the base port come the nodes' HTTP
 * ports, then their peer ports, then the coordinators'.
 */
record ClusterLayout(Path directory, int replicas, int basePort, @Nullable Path secrets) {
  static final int COORDINATORS = 3;

  private static final int MAX_REPLICAS = 999;

  /** One process. Clients reach it at the first of its ports. */
  record Server(String name, Path data, List<Address> ports, List<String> arguments) {
    Address address() {
      return ports.getFirst();
    }
  }

  ClusterLayout {
    if (replicas < 1 || replicas > MAX_REPLICAS) {
      throw new IllegalArgumentException("--replicas must be from 1 to " + MAX_REPLICAS);
    }
    int lastBase = 65_536 - portCount(replicas);
    if (basePort < 1 || basePort > lastBase) {
      throw new IllegalArgumentException("--base-port must be from 1 to " + lastBase);
    }
  }

  ClusterLayout(Path directory, int replicas, int basePort) {
    this(directory, replicas, basePort, null);
  }

  ClusterLayout withSecrets(@Nullable Path file) {
    return new ClusterLayout(directory, replicas, basePort, file);
  }

  private static int portCount(int replicas) {
    return 2 * (replicas + 1) + COORDINATORS * CoordinatorServer.PORTS;
  }

  int endPort() {
    return basePort + portCount(replicas);
  }

  List<Address> ensemble() {
    Address first = Address.loopback(basePort + 2 * (replicas + 1));
    return IntStream.range(0, COORDINATORS)
        .mapToObj(i -> first.plus(i * CoordinatorServer.PORTS))
        .toList();
  }

  List<Server> coordinators() {
    return IntStream.rangeClosed(1, COORDINATORS).mapToObj(this::coordinator).toList();
  }

  List<Server> nodes() {
    return IntStream.rangeClosed(1, replicas + 1).mapToObj(this::node).toList();
  }

  List<Server> servers() {
    return Stream.concat(coordinators().stream(), nodes().stream()).toList();
  }

  private Server coordinator(int id) {
    String name = "coordinator-" + id;
    Path data = directory.resolve(name);
    return new Server(
        name,
        data,
        CoordinatorServer.ports(ensemble().get(id - 1)),
        arguments("coordinator", "--id", id, "--ensemble", ensembleOption(), "--data", data));
  }

  private Server node(int number) {
    String name = "node-" + number;
    Path data = directory.resolve(name);
    Address http = Address.loopback(basePort + number - 1);
    Address peer = http.plus(replicas + 1);
    return new Server(
        name,
        data,
        List.of(http, peer),
        arguments(
            "node",
            "--name",
            name,
            "--data",
            data,
            "--coordinators",
            ensembleOption(),
            "--http",
            http,
            "--peer",
            peer));
  }

  private String ensembleOption() {
    return ensemble().stream().map(Address::toString).collect(joining(","));
  }

  private List<String> arguments(Object... words) {
    Stream<Object> common = secrets == null ? Stream.of() : Stream.of("--secrets", secrets);
    return Stream.concat(Stream.of(words), common).map(String::valueOf).toList();
  }
}
