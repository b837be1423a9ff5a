package tessera.client;

import java.util.Set;
import tools.jackson.core.JacksonException;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.node.ObjectNode;
import tools.jackson.databind.node.StringNode;

/** What an export says of one listing's versions, for {@link Operation#restore}. Immutable. */
public final class Versions {
  private static final Set<String> MEMBERS =
      Set.of("deleted", "early", "filter", "whole", "origin", "fields", "origins", "held");

  private final JsonNode json;

  private Versions(JsonNode json) {
    this.json = json;
  }

  static Versions ofFilter(long version) {
    return new Versions(
        Reply.JSON
            .createObjectNode()
            .put("deleted", true)
            .put("filter", true)
            .put("whole", version));
  }

  /** Reads what {@link #toString} gave, or throws an {@code IllegalArgumentException}. */
  public static Versions parse(String text) {
    JsonNode json;
    try {
      json = JsonTrees.read(text);
    } catch (JacksonException e) {
      throw new IllegalArgumentException("the versions are not JSON", e);
    }
    if (!json.isObject()
        || !MEMBERS.containsAll(json.propertyNames())
        || !json.optional("deleted").map(JsonNode::isBoolean).orElse(true)
        || (json.has("early") && !isEarly(json))
        || (json.has("filter") && !isOfFilter(json))
        || !json.optional("whole").map(Versions::isVersion).orElse(true)
        || !json.optional("fields").map(JsonNode::isObject).orElse(true)
        || !json.path("fields").valueStream().allMatch(Versions::isVersion)) {
      throw new IllegalArgumentException("the versions are not as an export writes them");
    }
    if (json.has("held")) {
      ((ObjectNode) json).set("held", JsonTrees.asWritten(text).get("held"));
    }
    return new Versions(json);
  }

  /**
   * Whether the listing is absent: the cluster remembers its delete, or patches that came early.
   */
  public boolean isDeleted() {
    return json.path("deleted").asBoolean(false);
  }

  /**
   * Whether they are of a remembered {@link Operation#deleteWhere}, and not of a listing. Its
   * filter's JSON then stands in for an id.
   */
  public boolean isOfFilter() {
    return isOfFilter(json);
  }

  /** Their JSON, on one line. */
  @Override
  public String toString() {
    return json.toString();
  }

  /**
   * The line that gives a listing these versions. Held values go beside the id, where they nest no
   * deeper than in the patches that brought them.
   */
  ObjectNode restoring(String id, ObjectNode listing) {
    ObjectNode line = Reply.JSON.createObjectNode();
    if (isOfFilter()) {
      return line.set("restore_filter", filterIn(id)).set("version", json.path("whole"));
    } else if (isDeleted()) {
      json.path("held").forEachEntry(line.putObject("restore")::set);
      line.withObjectProperty("restore").put("id", id);
    } else {
      line.set("restore", listing);
    }
    line.putObject("versions").setAll((ObjectNode) json).remove("held");
    return line;
  }

  private static JsonNode filterIn(String id) {
    try {
      return JsonTrees.read(id);
    } catch (JacksonException notJson) {
      return StringNode.valueOf(id); // The cluster refuses it, as it does any that is no filter.
    }
  }

  private static boolean isOfFilter(JsonNode json) {
    return json.path("filter").booleanValue(false)
        && json.path("deleted").booleanValue(false)
        && json.has("whole");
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
