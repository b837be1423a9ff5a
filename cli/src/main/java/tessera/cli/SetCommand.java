package tessera.cli;

import java.io.IOException;
import java.time.Duration;
import java.util.Map;
import java.util.concurrent.Callable;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.Spec;
import tessera.client.NodeClient;
import tessera.store.config.VersionFloor;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.node.ObjectNode;

@Command(
    name = "set",
    sortOptions = false,
    description = "Change the limits of a running cluster. With no limit, show them.")
final class SetCommand implements Callable<Integer> {
  private static final Duration POLL = Duration.ofMillis(250);
  private static final Duration PATIENCE = Duration.ofMinutes(1);

  @Mixin TargetNode target;

  @Mixin LimitOptions limits;
  @Spec CommandSpec spec;

  @Option(
      names = "--version-floor",
      paramLabel = "VERSION",
      description =
          "Forget the deletes below this version, and refuse the operations that they might have been newer than. It can never be lowered. A new cluster has 0.")
  @Nullable Long versionFloor;

  @Option(
      names = "--version-unit",
      paramLabel = "UNIT",
      description =
          "Versions are times since 1970, in s, ms, us or ns, and the floor is to follow the clock at --keep-deletes. A new cluster has none.")
  VersionFloor.@Nullable Unit versionUnit;

  @Option(names = "--force", description = "Take a --version-floor that looks mistyped.")
  boolean force;

  @Option(names = "--no-wait", description = "Return while a lower --max-lag is still pending.")
  boolean noWait;

  @Override
  public Integer call() throws IOException, InterruptedException {
    ObjectNode changes = limits.toJson();
    if (versionFloor != null) {
      changes.put("version_floor", versionFloor);
    }
    if (versionUnit != null) {
      changes.put("version_unit", versionUnit.label());
    }
    if (changes.isEmpty()) {
      JsonNode config = target.ask(NodeClient::config);
      print(config.path("limits"), "%-18s  %s%n");
      print(config.path("pending_limits"), "%-18s  %s, pending%n");
    } else {
      ObjectNode body = force ? changes.deepCopy().put("force", true) : changes;
      target.ask(client -> client.setLimits(body.toString()));
      JsonNode maxLag = changes.remove("max_lag_ms");
      print(changes, "%s is now %s.%n");
      if (maxLag != null) {
        reportMaxLag(changes.objectNode().set("max_lag_ms", maxLag));
      }
    }
    return 0;
  }

  private void reportMaxLag(JsonNode wanted) throws InterruptedException {
    JsonNode config = freshConfig();
    if (has(config.path("pending_limits"), wanted)) {
      print(
          wanted,
          "%s %s is pending: a replica that is cut off may serve until the old limit has passed.%n");
      if (noWait) {
        return;
      }
    }
    while (has(config.path("pending_limits"), wanted)) {
      Thread.sleep(POLL);
      config = freshConfig();
    }
    if (!has(config.path("limits"), wanted)) {
      throw new CommandFailure("someone else has changed --max-lag meanwhile");
    }
    print(wanted, "%s is now %s.%n");
  }

  private static boolean has(JsonNode limits, JsonNode wanted) {
    return limits.path("max_lag_ms").asLong(0) == wanted.path("max_lag_ms").asLong();
  }

  /** Outlasts a takeover or a restart of the node. */
  private JsonNode freshConfig() throws InterruptedException {
    for (long startNanos = System.nanoTime(); ; Thread.sleep(POLL)) {
      try {
        return target.ask(NodeClient::freshConfig);
      } catch (IOException | CommandFailure failure) {
        if (System.nanoTime() - startNanos > PATIENCE.toNanos()) {
          throw new CommandFailure(
              CommandFailure.describe(failure)
                  + "; the limits were set, and `tessera set` shows if they are in force");
        }
      }
    }
  }

  private void print(JsonNode values, String format) {
    for (Map.Entry<String, JsonNode> limit : values.properties()) {
      String option =
          "--" + limit.getKey().replaceAll("_ms$|(?<=changes)_bytes$", "").replace('_', '-');
      spec.commandLine()
          .getOut()
          .printf(format, option, describe(limit.getKey(), limit.getValue()));
    }
  }

  private static String describe(String name, JsonNode value) {
    if (name.endsWith("_ms")) {
      return Units.format(Duration.ofMillis(value.asLong()));
    }
    if (name.equals("keep_changes_bytes")) {
      return LimitOptions.formatKeptChanges(value.asLong());
    }
    return name.endsWith("_bytes")
        ? LimitOptions.formatPinnedBytes(value.asLong())
        : value.asString();
  }
}
