package tessera.verify.oracle;

import static java.util.Comparator.comparing;

import java.util.ArrayList;
import java.util.List;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.node.ObjectNode;

/** A {@code restore}, as the plain lines that it stands for. */
record RestoreLine(ObjectNode json) {
  boolean isOfAbsentListing() {
    return versions().path("deleted").asBoolean(false);
  }

  /** Whether it restores a delete with no version, which must find no listing. */
  boolean needsAbsence() {
    return isOfAbsentListing()
        && !versions().has("whole")
        && !versions().path("early").asBoolean(false);
  }

  /** The version of the filter that kept its put out, or -1. */
  long keptOutBy() {
    return versions().path("fields").path("id").asLong(-1);
  }

  /** That put's listing, without the fields that have been patched. */
  ObjectNode keptOut() {
    ObjectNode listing = values();
    steps().forEach(step -> listing.remove(step.path("patch").propertyNames()));
    return listing.setAll(justTheId());
  }

  /** Its listing, with any held values. */
  ObjectNode values() {
    ObjectNode values = json.path("restore").asObject().deepCopy();
    versions().path("held").forEachEntry(values::set);
    return values;
  }

  /** Its put or versioned delete, if it has one, and a patch for each field that is newer. */
  List<ObjectNode> steps() {
    List<ObjectNode> steps = new ArrayList<>();
    ObjectNode values = values();
    JsonNode whole = versions().get("whole");
    if (!isOfAbsentListing()) {
      steps.add(Json.object().set("put", values).set("version", whole));
    } else if (whole != null) {
      steps.add(Json.object().set("delete", justTheId()).set("version", whole));
    }
    // An attribute that ties with its field came first, or it would have no version.
    for (var field :
        versions()
            .path("fields")
            .propertyStream()
            .sorted(comparing(each -> !each.getKey().contains(".")))
            .toList()) {
      if (!field.getKey().equals("id")
          && (whole == null || field.getValue().longValue() > whole.longValue())) {
        String[] path = field.getKey().split("\\.", 2);
        JsonNode value =
            path.length == 1 || isOfAbsentListing()
                ? values.get(field.getKey())
                : values.path(path[0]).get(path[1]);
        ObjectNode patch = justTheId().set(field.getKey(), value);
        steps.add(Json.object().set("patch", patch).set("version", field.getValue()));
      }
    }
    return steps;
  }

  private ObjectNode justTheId() {
    return Json.object().set("id", json.path("restore").get("id"));
  }

  private JsonNode versions() {
    return json.path("versions");
  }
}
