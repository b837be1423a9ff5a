package tessera.acceptance;

import static org.assertj.core.api.Assertions.assertThat;
import static tessera.acceptance.Testbed.PATIENCE;

import java.io.IOException;
import java.net.Socket;
import java.net.URI;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import tessera.bench.cluster.Await;
import tessera.bench.cluster.LocalProcess;
import tessera.client.NodeClient;

/** A node that may open only 1,024 files, as many shells and supervisors have it. */
class FileLimitIT {
  @Test
  void idleConnectionsLeaveRoomForItsFilesAndForOtherClients(@TempDir Path directory)
      throws Exception {
    List<Socket> idle = new ArrayList<>();
    try (Testbed bed = new Testbed(directory, 2, Testbed.limits(2, 300, 0))) {
      LocalProcess node = bed.cluster.node(bed.replicas().getFirst());
      bed.kill(node.name());
      node.start(List.of("sh", "-c", "ulimit -n 1024 && exec \"$@\"", "sh"));
      bed.newestSnapshot(node.name());

      URI address = URI.create("http://" + node.address().http());
      while (idle.size() < 1100) {
        idle.add(new Socket(address.getHost(), address.getPort()));
      }
      URI peers = URI.create("//" + node.command().get(node.command().indexOf("--peer") + 1));
      while (idle.size() < 2200) {
        idle.add(new Socket(peers.getHost(), peers.getPort()));
      }
      // The merges of these give the node new files to open.
      bed.rewrite(Testbed.LARGE_CATALOGUE);
      bed.rewrite(Testbed.LARGE_CATALOGUE);

      Await.until("a new client to be let in", PATIENCE, () -> !node.isAlive() || isReady(node));
      assertThat(node.isAlive()).isTrue();
      assertThat(node.log()).content().doesNotContain("Too many open files");
      bed.assertPromisesKept();
    } finally {
      for (Socket socket : idle) {
        socket.close();
      }
    }
  }

  private static boolean isReady(LocalProcess node) {
    try (NodeClient client = node.address().client(Duration.ofSeconds(5))) {
      return client.ready().isOk();
    } catch (IOException turnedAway) {
      return false;
    }
  }
}
