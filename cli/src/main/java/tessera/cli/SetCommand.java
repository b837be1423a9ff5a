package tessera.cli;

import java.io.IOException;
import java.time.Duration;
import java.util.Map;
import java.util.concurrent.Callable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Spec;
import tessera.client.NodeClient;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.node.ObjectNode;

@Command(
    name = "set",
    sortOptions = false,
    description = "Change the limits of a running cluster. With no limit, show them.")
final class SetCommand implements Callable<Integer> {
  @Mixin Target target;

  @Mixin LimitOptions limits;
  @Spec CommandSpec spec;

  @Override
  public Integer call() throws IOException {
    ObjectNode changes = limits.toJson();
    if (changes.isEmpty()) {
      print(target.ask(NodeClient::config).path("limits"), "%-18s  %s%n");
    } else {
      target.ask(client -> client.setLimits(changes.toString()));
      print(changes, "%s is now %s.%n");
    }
    return 0;
  }

  private void print(JsonNode values, String format) {
    for (Map.Entry<String, JsonNode> limit : values.properties()) {
      String option = "--" + limit.getKey().replace("_ms", "").replace('_', '-');
      long amount = limit.getValue().asLong();
      String value =
          limit.getKey().endsWith("_ms")
              ? Units.format(Duration.ofMillis(amount))
              : LimitOptions.formatPinnedBytes(amount);
      spec.commandLine().getOut().printf(format, option, value);
    }
  }
}
