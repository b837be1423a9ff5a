package tessera.cli.feed;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import tessera.client.Operation;
import tessera.client.Versions;
import tessera.client.Written;
import tessera.index.listing.Operations;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.node.ObjectNode;

/**
 * Restores a row whose fields got their versions in many batches, and are too much for one. The
 * first part puts or deletes the listing. The others are only patches, which may come in any order.
 */
final class RestoreParts {
  /**
   * Each patch passes over the listing and its versions. A batch may do that for 256 MiB, in which
   * a byte that is built anew counts eight times, and other rows share the batch.
   */
  private static final long MAX_PASSES_BYTES = 8 << 20;

  private static final int PART_BYTES = Operations.MAX_LISTING_BYTES / 2;

  private RestoreParts() {}

  /** For nearly every row there is just one. */
  static List<Operation> of(ObjectNode row, Versions versions, List<String> misfits) {
    Operation whole = Operation.restore(row, versions, misfits);
    if (whole.lines() == 1) {
      return List.of(whole);
    }
    String text = whole.toString();
    long mostPatches = Math.max(1, MAX_PASSES_BYTES / bytesOf(text));
    if (whole.lines() <= mostPatches
        && text.lines().allMatch(line -> bytesOf(line) <= Operations.MAX_LISTING_BYTES)) {
      return List.of(whole);
    }
    ObjectNode all = (ObjectNode) JsonValues.read(versions.toString());
    JsonNode values = versions.isDeleted() ? all.path("held") : row;
    // Such a delete must guard each part, since it gives way to a listing that is there.
    boolean isGuard = versions.isDeleted() && !all.has("whole");
    List<Operation> parts = new ArrayList<>();
    for (ObjectNode fields : groups(row, all.path("fields"), values, mostPatches)) {
      ObjectNode some = row.objectNode();
      if (parts.isEmpty() || isGuard) {
        some.setAll(all).remove("held");
      } else {
        some.put("deleted", true).put("early", true);
      }
      some.set("fields", fields);
      if (some.path("deleted").asBoolean(false)) {
        ObjectNode held = some.putObject("held");
        fields.propertyNames().forEach(name -> held.set(name, values.get(name)));
      }
      parts.add(Operation.restore(row, Versions.parse(some.toString()), misfits));
    }
    return parts;
  }

  /** Writes each in a batch after that of the one before. Gives the outcome of the last it sent. */
  static CompletableFuture<Written> write(
      List<Operation> parts, Function<Operation, CompletableFuture<Written>> writer) {
    CompletableFuture<Written> outcome = writer.apply(parts.getFirst());
    for (Operation part : parts.subList(1, parts.size())) {
      if (outcome.handle((_, failure) -> failure != null).join()) {
        break;
      }
      outcome = writer.apply(part);
    }
    return outcome;
  }

  /** At least one. Each has the versions of some fields, and makes few and small patches. */
  private static List<ObjectNode> groups(
      ObjectNode row, JsonNode fields, JsonNode values, long mostPatches) {
    List<ObjectNode> groups = new ArrayList<>(List.of(row.objectNode()));
    Set<String> versions = new HashSet<>();
    long groupBytes = 0;
    for (Map.Entry<String, JsonNode> field : fields.properties()) {
      String version = JsonValues.text(field.getValue());
      long bytes =
          bytesOf(row.objectNode().set(field.getKey(), values.get(field.getKey())).toString());
      versions.add(version);
      groupBytes += bytes;
      if (!groups.getLast().isEmpty()
          && (versions.size() > mostPatches || groupBytes > PART_BYTES)) {
        groups.add(row.objectNode());
        versions = new HashSet<>(Set.of(version));
        groupBytes = bytes;
      }
      groups.getLast().set(field.getKey(), field.getValue());
    }
    return groups;
  }

  private static int bytesOf(String text) {
    return text.getBytes(UTF_8).length;
  }
}
