package tessera.cluster.zookeeper;

import static tessera.cluster.net.Loopback.eventually;

import java.io.IOException;
import java.nio.file.Path;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;
import org.apache.zookeeper.server.quorum.QuorumPeer;
import tessera.cluster.net.Address;
import tessera.cluster.net.Loopback;

/** Three real coordinators in this process, numbered from 1. */
final class Ensemble implements AutoCloseable {
  final List<Address> addresses = Stream.generate(Loopback::freeAddress).limit(3).toList();

  private final Path directory;
  private final Map<Integer, CoordinatorServer> running = new HashMap<>();

  Ensemble(Path directory) throws Exception {
    this.directory = directory;
    for (int id = 1; id <= 3; id++) {
      start(id, data(id), true);
    }
    for (Address address : addresses) {
      var keeper = new ClusterRecordStore(List.of(address), CoordinatorTls.NONE);
      eventually(address + " serves", () -> keeper.read().isEmpty());
    }
  }

  Path data(int id) {
    return directory.resolve("coordinator-" + id);
  }

  void start(int id, Path data, boolean isNew) throws IOException {
    running.put(
        id,
        CoordinatorServer.start(
            new CoordinatorServer.Options(id, addresses, data, isNew, CoordinatorTls.NONE)));
  }

  QuorumPeer peer(int id) {
    return running.get(id).peer();
  }

  void stop(int id) {
    running.remove(id).close();
  }

  @Override
  public void close() {
    running.values().forEach(CoordinatorServer::close);
  }
}
