package tessera.client;

import java.util.ArrayList;
import java.util.Collection;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import tools.jackson.core.JacksonException;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.node.ObjectNode;

/** What an export says of one listing's versions, for {@link Operation#restore}. Immutable. */
public final class Versions {
  private static final Set<String> MEMBERS = Set.of("deleted", "early", "whole", "fields", "held");

  private final JsonNode json;

  private Versions(JsonNode json) {
    this.json = json;
  }

  /** Reads what {@link #toString} gave, or throws an {@code IllegalArgumentException}. */
  public static Versions parse(String text) {
    JsonNode json;
    try {
      json = Trees.read(text);
    } catch (JacksonException e) {
      throw new IllegalArgumentException("the versions are not JSON", e);
    }
    if (!json.isObject()
        || !MEMBERS.containsAll(json.propertyNames())
        || !json.optional("deleted").map(JsonNode::isBoolean).orElse(true)
        || (json.has("early") && !isEarly(json))
        || !json.optional("whole").map(Versions::isVersion).orElse(true)
        || !json.optional("fields").map(JsonNode::isObject).orElse(true)
        || !json.path("fields").valueStream().allMatch(Versions::isVersion)) {
      throw new IllegalArgumentException("the versions are not as an export writes them");
    }
    if (json.has("held")) {
      ((ObjectNode) json).set("held", Trees.asWritten(text).get("held"));
    }
    return new Versions(json);
  }

  /**
   * Whether the listing is absent: the cluster remembers its delete, or patches that came early.
   */
  public boolean isDeleted() {
    return json.path("deleted").asBoolean(false);
  }

  /** Their JSON, on one line. */
  @Override
  public String toString() {
    return json.toString();
  }

  /** The writes that give a listing these versions. */
  List<Operation> steps(String id, ObjectNode listing, Collection<String> misfits) {
    long whole = json.path("whole").asLong(-1);
    List<Operation> patches = patches(id, isDeleted() ? json.path("held") : listing, misfits);
    List<Operation> steps = new ArrayList<>();
    if (!isDeleted()) {
      steps.add(at(whole, Operation.put(listing).withMisfits(misfits)));
      steps.addAll(patches);
    } else if (patches.isEmpty() && whole >= 0) {
      steps.add(Operation.delete(id).version(whole));
    } else if (whole > 0) {
      // A primary of an earlier release takes patches only of a listing that exists.
      steps.add(at(whole - 1, Operation.put(Map.of("id", id))));
      steps.addAll(patches);
      steps.add(at(whole, Operation.delete(id)));
    } else {
      if (whole == 0) {
        steps.add(Operation.delete(id).version(0));
      }
      patches.stream().map(Operation::held).forEach(steps::add);
      if (whole < 0 && !isEarly(json)) {
        // Nothing tells whether a listing that is there came before this delete or after it.
        steps.add(Operation.delete(id).onlyIf(Filter.not(Filter.exists("id"))));
      }
    }
    return steps;
  }

  /** One for each version. A field that has a version and no value was removed. */
  private List<Operation> patches(String id, JsonNode values, Collection<String> misfits) {
    Map<Long, ObjectNode> byVersion = new TreeMap<>();
    for (Map.Entry<String, JsonNode> field : json.path("fields").properties()) {
      byVersion
          .computeIfAbsent(field.getValue().longValue(), version -> Reply.JSON.createObjectNode())
          .set(field.getKey(), values.get(field.getKey()));
    }
    return byVersion.entrySet().stream()
        .map(each -> Operation.patch(id, each.getValue()).version(each.getKey()))
        .map(patch -> patch.withMisfits(misfits))
        .toList();
  }

  private static Operation at(long version, Operation operation) {
    return version < 0 ? operation : operation.version(version);
  }

  /** Those of patches alone, of an absent listing. */
  private static boolean isEarly(JsonNode json) {
    return json.path("early").booleanValue(false)
        && json.path("deleted").booleanValue(false)
        && !json.has("whole")
        && !json.path("fields").isEmpty();
  }

  private static boolean isVersion(JsonNode value) {
    return value.isIntegralNumber() && value.canConvertToLong() && value.longValue() >= 0;
  }
}
