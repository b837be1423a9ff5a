package tessera.kafka;

import static java.util.Objects.requireNonNull;

import java.math.BigDecimal;
import java.util.stream.Stream;
import tools.jackson.databind.JsonNode;

/** A listing in the index, with its versions as an export gives them. */
record StoredListing(JsonNode fields, JsonNode versions) {
  /** Those of its last put and of later patches. */
  Stream<Long> allVersions() {
    return Stream.concat(versions.optional("whole").stream(), versions.path("fields").valueStream())
        .map(JsonNode::asLong);
  }

  /** Whether a field has the version of this put or patch, and another value. */
  boolean tiesWith(Change change, boolean isPatch) {
    JsonNode wanted = requireNonNull(change.listing());
    return (isPatch ? Stream.of(wanted) : Stream.of(wanted, fields))
        .flatMap(each -> each.propertyNames().stream())
        .filter(name -> !name.equals("id") && versionOf(name) == change.version())
        .filter(name -> wanted.hasNonNull(name) || fields.hasNonNull(name))
        .anyMatch(name -> !wanted.path(name).equals(StoredListing::compare, fields.path(name)));
  }

  private long versionOf(String field) {
    return versions.path("fields").optional(field).orElse(versions.path("whole")).asLong(-1);
  }

  private static int compare(JsonNode one, JsonNode other) {
    return one.isNumber() && other.isNumber()
        ? new BigDecimal(one.asString()).compareTo(new BigDecimal(other.asString()))
        : one.toString().compareTo(other.toString());
  }
}
