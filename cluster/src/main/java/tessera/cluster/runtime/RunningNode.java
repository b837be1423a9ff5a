package tessera.cluster.runtime;

import java.io.IOException;
import java.nio.file.Path;
import java.security.SecureRandom;
import java.util.List;
import java.util.OptionalLong;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.Future;
import tessera.cluster.Node;
import tessera.cluster.api.IoTotals;
import tessera.cluster.api.Service;
import tessera.cluster.env.Environment;
import tessera.cluster.env.NodeSettings;
import tessera.cluster.net.Address;
import tessera.cluster.net.PeerNetwork;
import tessera.cluster.net.PeerTls;
import tessera.cluster.zookeeper.CoordinatorTls;
import tessera.cluster.zookeeper.ZooKeeperCoordinator;
import tessera.store.env.FileDisk;
import tessera.store.env.ThreadLoop;

/** A {@link Node} in the real world. */
public final class RunningNode implements AutoCloseable {
  /** {@code listenForPeers} is the address to bind; the settings hold those to advertise. */
  public record Options(
      NodeSettings settings,
      Path data,
      long indexMemoryBytes,
      Address listenForPeers,
      PeerTls peerTls,
      List<Address> coordinators,
      CoordinatorTls coordinatorTls) {}

  private final FileDisk disk;
  private final ThreadLoop loop;
  private final PeerNetwork network;
  private final ZooKeeperCoordinator coordinator;
  private final CompletableFuture<Node> node;
  private OptionalLong leavesCluster = OptionalLong.empty();

  private RunningNode(Options options, FileDisk disk) throws IOException {
    this.disk = disk;
    List<Integer> locks = Host.local().locksOf(options.listenForPeers, options.data);
    loop = new ThreadLoop(options.settings.name(), options.indexMemoryBytes, ThreadLoop::halt);
    network = PeerNetwork.bind(options.listenForPeers, options.peerTls, loop::execute);
    coordinator =
        new ZooKeeperCoordinator(options.coordinators, options.coordinatorTls, loop::execute);
    var environment =
        new Environment(
            loop, disk, network, network.asks(), coordinator, new SecureRandom(), locks);
    node =
        CompletableFuture.supplyAsync(
            () -> {
              Node started = Node.start(options.settings, environment);
              network.deliverTo(started);

              return started;
            },
            loop::execute);
  }

  /** Returns once the store is recovered, which may be long before the node serves. */
  public static RunningNode start(Options options) throws IOException, InterruptedException {
    FileDisk disk = FileDisk.open(options.data);
    RunningNode running;
    try {
      running = new RunningNode(options, disk);
    } catch (IOException | RuntimeException e) {
      disk.close();
      throw e;
    }
    try {
      running.node.get();
      return running;
    } catch (ExecutionException e) {
      running.close();
      throw new IOException("cannot start the node in " + options.data, e.getCause());
    } catch (InterruptedException e) {
      running.close();
      throw e;
    }
  }

  public Service service() {
    return node.join().service();
  }

  public IoTotals io() {
    return new IoTotals(disk.writtenBytes(), network.receivedBytes());
  }

  /** Has {@link #close} remove it from the cluster's list, unless its group still needs it. */
  public void delistOnClose() {
    leavesCluster = OptionalLong.of(node.join().store().identity().clusterId());
  }

  /** Stops as a crash would, which the disk is always ready for, but leaves the registry. */
  @Override
  public void close() {
    // First, so that the others begin a takeover at once.
    network.close();
    boolean quiet = loop.stop();
    leavesCluster.ifPresent(coordinator::delist);
    coordinator.close();
    // A merge that is still running has files mapped and open. They go when the process does.
    if (quiet) {
      if (node.state() == Future.State.SUCCESS) {
        node.join().close();
      }
      disk.close();
    }
  }
}
