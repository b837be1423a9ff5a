package tessera.cli;

import java.io.IOException;
import java.time.Duration;
import java.util.Map;
import java.util.concurrent.Callable;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.ITypeConverter;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.Spec;
import tessera.client.NodeClient;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.node.JsonNodeFactory;
import tools.jackson.databind.node.ObjectNode;

@Command(
    name = "set",
    sortOptions = false,
    description = "Change the limits of a running cluster. With no limit, show them.")
final class SetCommand implements Callable<Integer> {
  @Mixin Target target;

  @Option(
      names = "--max-lag",
      paramLabel = "DURATION",
      description = "A node that is further behind refuses reads.")
  @Nullable Duration maxLag;

  @Option(
      names = "--pin-lease",
      paramLabel = "DURATION",
      description = "How long a snapshot stays readable after its last use.")
  @Nullable Duration pinLease;

  @Option(
      names = "--max-pin-age",
      paramLabel = "DURATION",
      description = "The longest that a reader may hold an old snapshot.")
  @Nullable Duration maxPinAge;

  @Option(
      names = "--max-pinned-bytes",
      paramLabel = "SIZE",
      converter = SizeOrAuto.class,
      description =
          "The most disk that old snapshots may hold on a node; 'auto' for half the free space.")
  Units.@Nullable Size maxPinnedBytes;

  @Option(
      names = "--keep-deletes",
      paramLabel = "DURATION",
      description = "How long a deleted listing keeps its versions.")
  @Nullable Duration keepDeletes;

  @Spec CommandSpec spec;

  static final class SizeOrAuto implements ITypeConverter<Units.Size> {
    @Override
    public Units.Size convert(String text) throws Exception {
      return text.equals("auto")
          ? new Units.Size(0)
          : Main.converter(Units::parseSize).convert(text);
    }
  }

  @Override
  public Integer call() throws IOException {
    ObjectNode changes = JsonNodeFactory.instance.objectNode();
    put(changes, "max_lag_ms", maxLag);
    put(changes, "pin_lease_ms", pinLease);
    put(changes, "max_pin_age_ms", maxPinAge);
    put(changes, "keep_deletes_ms", keepDeletes);
    if (maxPinnedBytes != null) {
      changes.put("max_pinned_bytes", maxPinnedBytes.bytes());
    }
    if (changes.isEmpty()) {
      print(target.ask(NodeClient::config).path("limits"), "%-18s  %s%n");
    } else {
      target.ask(client -> client.setLimits(changes.toString()));
      print(changes, "%s is now %s.%n");
    }
    return 0;
  }

  private static void put(ObjectNode changes, String name, @Nullable Duration given) {
    if (given != null) {
      changes.put(name, given.toMillis());
    }
  }

  private void print(JsonNode limits, String format) {
    for (Map.Entry<String, JsonNode> limit : limits.properties()) {
      String option = "--" + limit.getKey().replace("_ms", "").replace('_', '-');
      long amount = limit.getValue().asLong();
      String value =
          limit.getKey().endsWith("_ms")
              ? Units.format(Duration.ofMillis(amount))
              : amount == 0 ? "auto" : Units.format(new Units.Size(amount));
      spec.commandLine().getOut().printf(format, option, value);
    }
  }
}
