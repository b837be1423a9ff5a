package tessera.cli.local;

import static java.util.stream.Collectors.joining;

import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import tessera.cluster.group.Placements;
import tessera.cluster.net.Address;
import tessera.cluster.zookeeper.CoordinatorServer;
import tessera.store.id.GroupId;

/**
 * The names, directories and ports of a cluster's servers. From the base port come the nodes' HTTP
 * ports, then their peer ports, then the coordinators'. With several partitions the primary's group
 * comes first, and then each row.
 */
record ClusterLayout(Path directory, Size size, int basePort, @Nullable Path secrets) {
  static final int COORDINATORS = 3;

  private static final int MAX_NODES = 1000;

  /** Each partition has one node more than its {@code replicas}. */
  record Size(int partitions, int replicas) {
    Size {
      int most =
          (MAX_NODES
                      - (GroupId.primaryOf(partitions).isPartitioned()
                          ? Placements.PRIMARY_GROUP_NODES
                          : 0))
                  / partitions
              - 1;
      if (replicas < 1 || replicas > most) {
        throw new IllegalArgumentException("--replicas must be from 1 to " + most);
      }
    }

    int nodes() {
      return nodesWithoutListings() + partitions * (replicas + 1);
    }

    int nodesWithoutListings() {
      return partitions == 1 ? 0 : Math.min(replicas + 1, Placements.PRIMARY_GROUP_NODES);
    }

    GroupId groupOf(int number) {
      int place = number - 1 - nodesWithoutListings();
      return place < 0
          ? GroupId.primaryOf(partitions)
          : new GroupId(place % partitions, partitions);
    }
  }

  /** One process. Clients reach it at the first of its ports. */
  record Server(String name, Path data, List<Address> ports, List<String> arguments) {
    Address address() {
      return ports.getFirst();
    }
  }

  ClusterLayout {

    int lastBase = 65_536 - portCount(size);
    if (basePort < 1 || basePort > lastBase) {
      throw new IllegalArgumentException("--base-port must be from 1 to " + lastBase);
    }
  }

  ClusterLayout(Path directory, Size size, int basePort) {
    this(directory, size, basePort, null);
  }

  ClusterLayout withSecrets(@Nullable Path file) {
    return new ClusterLayout(directory, size, basePort, file);
  }

  private static int portCount(Size size) {
    return 2 * size.nodes() + COORDINATORS * CoordinatorServer.PORTS;
  }

  int endPort() {
    return basePort + portCount(size);
  }

  List<Address> ensemble() {
    Address first = Address.loopback(basePort + 2 * size.nodes());
    return IntStream.range(0, COORDINATORS)
        .mapToObj(i -> first.plus(i * CoordinatorServer.PORTS))
        .toList();
  }

  List<Server> coordinators() {
    return IntStream.rangeClosed(1, COORDINATORS).mapToObj(this::coordinator).toList();
  }

  List<Server> nodes() {
    return IntStream.rangeClosed(1, size.nodes()).mapToObj(this::node).toList();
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

  Server node(int number) {
    String name = "node-" + number;
    Path data = directory.resolve(name);
    Address http = Address.loopback(basePort + number - 1);
    Address peer = http.plus(size.nodes());
    List<String> arguments =
        new ArrayList<>(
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
    GroupId group = size.groupOf(number);
    if (group.isPartitioned()) {
      arguments.add("--partition");
      arguments.add(group.holdsListings() ? Integer.toString(group.partition()) : "primary");
    }
    return new Server(name, data, List.of(http, peer), List.copyOf(arguments));
  }

  private String ensembleOption() {
    return ensemble().stream().map(Address::toString).collect(joining(","));
  }

  private List<String> arguments(Object... words) {
    Stream<Object> common = secrets == null ? Stream.of() : Stream.of("--secrets", secrets);
    return Stream.concat(Stream.of(words), common).map(String::valueOf).toList();
  }
}
