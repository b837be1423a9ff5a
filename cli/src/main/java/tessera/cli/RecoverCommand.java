package tessera.cli;

import java.io.IOException;
import java.io.PrintWriter;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.Callable;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.Spec;
import tessera.client.NodeClient;
import tessera.client.Reply;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.json.JsonMapper;
import tools.jackson.databind.node.ObjectNode;

@Command(
    name = "recover",
    sortOptions = false,
    description = "Go on without the nodes that the cluster is waiting for.")
final class RecoverCommand implements Callable<Integer> {
  /** The answer comes only once a standby has copied the log. */
  private static final Duration PATIENCE = Duration.ofHours(12);

  @Mixin TargetNode target;

  @Option(
      names = "--accept-data-loss",
      description = "Required. Acknowledged writes that only those nodes hold are lost for good.")
  boolean acceptDataLoss;

  @Option(
      names = "--give-up",
      split = ",",
      paramLabel = "NAME",
      description = "Lost pieces, silent nodes and old machines. A refusal names them.")
  @Nullable List<String> giveUp;

  @Option(
      names = "--new-cluster",
      description = "Go on under a new cluster id, when the old group cannot be fenced.")
  boolean newCluster;

  @Option(
      names = "--nodes",
      split = ",",
      paramLabel = "NAME",
      description = "The running nodes that join the new cluster with their data.")
  @Nullable List<String> nodes;

  @Spec CommandSpec spec;

  @Override
  public Integer call() throws IOException {
    if (!acceptDataLoss) {
      throw new CommandFailure(
          "recovery gives up any acknowledged write that only absent nodes hold;"
              + " if they cannot be brought back, add --accept-data-loss");
    }
    try (var client =
        new NodeClient(target.address.toString(), PATIENCE, target.login.credentials())) {
      JsonNode answer = target.require(client, this::send).json();
      PrintWriter out = spec.commandLine().getOut();
      out.println(HandoverCommand.newLeaderIn(answer));
      if (newCluster) {
        out.printf(
            "This is cluster %s. Reconnect the applications, and start any other nodes on empty directories.%n",
            answer.path("cluster_id").asString());
      }
    }
    return 0;
  }

  private Reply send(NodeClient client) throws IOException {
    ObjectNode body = JsonMapper.shared().createObjectNode().put("accept_data_loss", true);
    if (giveUp != null) {
      body.putPOJO("give_up", giveUp);
    }
    if (newCluster) {
      body.put("new_cluster", true);
    }
    if (nodes != null) {
      body.putPOJO("nodes", nodes);
    }
    return client.send("POST", "/v1/cluster/recover", body.toString());
  }
}
