package tessera.cli.local;

import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.Optional;
import tessera.cli.local.ClusterLayout.Server;
import tessera.client.Credentials;
import tessera.client.NodeClient;
import tessera.cluster.secrets.Secrets;
import tessera.cluster.secrets.SecretsFile;
import tools.jackson.databind.JsonNode;

/**
 * Decides when a cluster is up: every node serves and, given three or four in each group, it could
 * lose any one or two.
 */
final class ReadinessCheck implements AutoCloseable {
  private static final Duration PATIENCE = Duration.ofSeconds(3);

  private final Map<String, NodeClient> clients = new LinkedHashMap<>();
  private final int spareNodes;
  private String complaint = "the nodes had not answered";

  ReadinessCheck(ClusterLayout layout) throws IOException {
    spareNodes = layout.size().replicas() - 1;
    Path secretsFile = layout.secrets();
    Credentials credentials = Credentials.NONE;
    if (secretsFile != null) {
      Secrets secrets = SecretsFile.read(secretsFile);
      credentials =
          Credentials.of(secrets.strongestKey().secret(), secrets.authority().memberContext());
    }
    for (Server node : layout.nodes()) {
      clients.put(node.name(), new NodeClient(node.address().toString(), PATIENCE, credentials));
    }
  }

  /** The answer of {@code /v1/cluster}, if the cluster is up. */
  Optional<JsonNode> check() throws IOException {
    for (Map.Entry<String, NodeClient> node : clients.entrySet()) {
      complaint = node.getKey() + " was not serving";
      if (!node.getValue().ready().isOk()) {
        return Optional.empty();
      }
    }
    complaint = "the nodes had not settled on a primary and its standbys";
    JsonNode cluster = clients.values().iterator().next().cluster().json();
    long serving =
        cluster
            .path("nodes")
            .valueStream()
            .filter(node -> node.path("serving").asBoolean())
            .count();

    boolean up =
        serving >= clients.size()
            && cluster.path("primary").isString()
            && cluster
                    .path("can_lose_nodes")
                    .asInt(cluster.path("can_fail_over").asBoolean() ? 1 : 0)
                >= Math.min(spareNodes, 2);
    return up ? Optional.of(cluster) : Optional.empty();
  }

  /** What the last check found wanting. */
  String complaint() {
    return complaint;
  }

  @Override
  public void close() {
    clients.values().forEach(NodeClient::close);
  }
}
