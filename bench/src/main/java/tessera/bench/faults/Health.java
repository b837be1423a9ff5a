package tessera.bench.faults;

import static java.nio.charset.StandardCharsets.US_ASCII;

import java.io.IOException;
import java.net.InetAddress;
import java.net.Socket;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import javax.net.SocketFactory;
import javax.net.ssl.SSLContext;
import org.jspecify.annotations.Nullable;
import tessera.bench.cluster.Await;
import tessera.bench.cluster.LocalCluster;
import tessera.bench.cluster.LocalProcess;
import tessera.bench.traffic.Driver;
import tessera.client.NodeClient;
import tessera.client.Reply;
import tessera.verify.oracle.Json;
import tools.jackson.databind.JsonNode;

/** Asks a cluster how it is, as an operator would. */
final class Health implements AutoCloseable {
  private static final Duration CALL_TIMEOUT = Duration.ofSeconds(20);
  private static final int COORDINATOR_TIMEOUT_MILLIS = 1000;

  private final LocalCluster cluster;
  private final Driver driver;
  private final NodeClient operator;
  private String complaint = "";

  Health(LocalCluster cluster, Driver driver) {
    this.cluster = cluster;
    this.driver = driver;
    operator = cluster.addresses().getFirst().client(CALL_TIMEOUT);
  }

  /**
   * Waits until every coordinator has a part, every node serves a fresh read, and the primary could
   * be lost. Throws, saying what is still wrong, if that takes longer than the limit.
   */
  Roles awaitWhole(Duration limit) throws InterruptedException {
    List<Roles> seen = new ArrayList<>();
    try {
      Await.until(
          "the cluster to heal",
          limit,
          () -> {
            requireAllAlive();
            wholeRoles().ifPresent(seen::add);
            return !seen.isEmpty();
          });
    } catch (IllegalStateException e) {
      throw new IllegalStateException(e.getMessage() + "; last seen: " + complaint, e);
    }
    return seen.getFirst();
  }

  Optional<LocalProcess> leadingCoordinator() {
    return cluster.coordinators().stream().filter(one -> says(one, "Mode: leader")).findAny();
  }

  /** Returns the new primary. */
  String handOver(@Nullable String successor) throws IOException {
    Reply reply = operator.handOver(successor);
    if (!reply.isOk()) {
      throw new IllegalStateException("a handover got " + reply);
    }
    return reply.json().path("primary").asString();
  }

  @Override
  public void close() {
    operator.close();
  }

  private void requireAllAlive() {
    for (List<LocalProcess> servers : List.of(cluster.nodes(), cluster.coordinators())) {
      for (LocalProcess server : servers) {
        if (!server.isAlive()) {
          throw new IllegalStateException(server.name() + " has ended; see " + server.log());
        }
      }
    }
  }

  private Optional<Roles> wholeRoles() {
    for (LocalProcess coordinator : cluster.coordinators()) {
      if (!says(coordinator, "Mode: ")) {
        return complain(coordinator.name() + " is not part of a quorum");
      }
    }
    JsonNode fresh = Json.object().put("fresh", true).put("wait_ms", 1000);
    for (String node : driver.nodes()) {
      if (!driver.status(node).map(status -> status.path("serving").asBoolean()).orElse(false)
          || !driver.get(node, "none", fresh).isServed()) {
        return complain(node + " serves no fresh read: " + driver.status(node).orElse(null));
      }
    }
    try {
      Roles roles = new Roles(operator.cluster().json());
      return roles.isWhole(driver.nodes().size())
          ? Optional.of(roles)
          : complain(roles.cluster().toString());
    } catch (IOException e) {
      return complain(e.toString());
    }
  }

  private Optional<Roles> complain(String what) {
    complaint = what;
    return Optional.empty();
  }

  /** Whether the answer to ZooKeeper's own status command has this text. */
  private boolean says(LocalProcess coordinator, String text) {
    SocketFactory sockets =
        cluster
            .security()
            .credentials()
            .tls()
            .<SocketFactory>map(SSLContext::getSocketFactory)
            .orElseGet(SocketFactory::getDefault);
    try (Socket socket =
        sockets.createSocket(InetAddress.getLoopbackAddress(), Ports.ofCoordinator(coordinator))) {
      socket.setSoTimeout(COORDINATOR_TIMEOUT_MILLIS);
      socket.getOutputStream().write("srvr".getBytes(US_ASCII));
      return new String(socket.getInputStream().readAllBytes(), US_ASCII).contains(text);
    } catch (IOException down) {
      return false;
    }
  }
}
