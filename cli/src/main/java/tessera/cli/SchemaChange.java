package tessera.cli;

import java.io.IOException;
import java.io.PrintWriter;
import java.time.Duration;
import java.util.Locale;
import java.util.function.Predicate;
import tessera.client.NodeClient;
import tools.jackson.databind.JsonNode;

/** Follows a change of the schema until it is in force. */
final class SchemaChange {
  private static final Duration POLL = Duration.ofMillis(250);
  private static final Duration REPORT = Duration.ofSeconds(5);
  private static final Duration PATIENCE = Duration.ofMinutes(1);

  private SchemaChange() {}

  /**
   * Returns the snapshot from which the schema holds. Outlasts a takeover or a restart of the node.
   * The request takes no seq, so no token can say when this node has heard of it: for a while, not
   * finding the change means nothing.
   *
   * @param isMade whether a schema has the change
   */
  static long await(TargetNode target, Predicate<JsonNode> isMade, PrintWriter out)
      throws InterruptedException {
    long shownNanos = System.nanoTime() - REPORT.toNanos();
    String silence = "";
    boolean seen = false;
    for (long seenNanos = System.nanoTime();
        System.nanoTime() - seenNanos < PATIENCE.toNanos();
        Thread.sleep(POLL)) {
      JsonNode config;
      try {
        config = target.ask(NodeClient::config);
        if (isMade.test(config.path("schema")) || (seen && !isPending(config, isMade))) {
          // A node that lags may show an earlier schema, which can be like the one asked for.
          config = target.ask(NodeClient::freshConfig);
        }
      } catch (IOException | CommandFailure failure) {
        silence = CommandFailure.describe(failure) + "; the cluster goes on changing its schema";
        continue;
      }
      if (isMade.test(config.path("schema"))) {
        return config.path("schema_since").asLong();
      }
      silence =
          "the schema is no longer being changed so: someone has cancelled it, or the primary has given it up and logged why";
      if (isPending(config, isMade)) {
        seen = true;
        seenNanos = System.nanoTime();
        if (seenNanos - shownNanos >= REPORT.toNanos()) {
          out.println(progress(config));
          shownNanos = seenNanos;
        }
      } else if (seen) {
        break;
      }
    }
    throw new CommandFailure(silence);
  }

  private static boolean isPending(JsonNode config, Predicate<JsonNode> isMade) {
    return isUnderWay(config) && isMade.test(nextSchema(config));
  }

  static boolean isUnderWay(JsonNode config) {
    return config.hasNonNull("reindex") || config.hasNonNull("adding");
  }

  static String progress(JsonNode config) {
    JsonNode adding = config.path("adding");
    if (adding.isObject()) {
      return String.format(
          Locale.ROOT,
          "Adding %s: %,d listings are left to index.",
          String.join(", ", adding.path("fields").propertyNames()),
          adding.path("listings_left").asLong());
    }
    JsonNode reindex = config.path("reindex");
    return String.format(
        Locale.ROOT,
        "Re-indexing: %,d of %,d listings are left.",
        reindex.path("listings_left").asLong(),
        reindex.path("listings").asLong());
  }

  /** A node of the first release shows only the fields that are being added. */
  private static JsonNode nextSchema(JsonNode config) {
    return config.hasNonNull("reindex") ? config.at("/reindex/schema") : config.path("adding");
  }
}
