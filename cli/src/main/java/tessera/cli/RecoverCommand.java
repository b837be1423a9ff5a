package tessera.cli;

import java.io.IOException;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.concurrent.Callable;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.Spec;
import tessera.client.NodeClient;
import tessera.client.Reply;
import tools.jackson.databind.json.JsonMapper;

@Command(
    name = "recover",
    sortOptions = false,
    description = "Go on without the nodes that the cluster is waiting for.")
final class RecoverCommand implements Callable<Integer> {
  /** The answer comes only once a standby has copied the log. */
  private static final Duration PATIENCE = Duration.ofHours(12);

  @Mixin Target target;

  @Option(
      names = "--accept-data-loss",
      description = "Required. Acknowledged writes that only those nodes hold are lost for good.")
  boolean acceptDataLoss;

  @Option(
      names = "--give-up",
      split = ",",
      paramLabel = "NAME",
      description = "Lost pieces and silent nodes to go on without. A refusal names them.")
  @Nullable List<String> giveUp;

  @Spec CommandSpec spec;

  @Override
  public Integer call() throws IOException {
    if (!acceptDataLoss) {
      throw new Failure(
          "recovery gives up any acknowledged write that only absent nodes hold;"
              + " if they cannot be brought back, add --accept-data-loss");
    }
    try (var client =
        new NodeClient(target.address.toString(), PATIENCE, target.login.credentials())) {
      String primary = target.require(client, this::send).json().path("primary").asString();
      spec.commandLine().getOut().println(primary + " is now the primary.");
    }
    return 0;
  }

  private Reply send(NodeClient client) throws IOException {
    return giveUp == null
        ? client.recover()
        : client.send(
            "POST",
            "/v1/cluster/recover",
            JsonMapper.shared()
                .writeValueAsString(Map.of("accept_data_loss", true, "give_up", giveUp)));
  }
}
