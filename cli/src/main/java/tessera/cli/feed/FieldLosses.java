package tessera.cli.feed;

import static java.util.stream.Collectors.joining;

import java.math.BigDecimal;
import java.util.LinkedHashSet;
import java.util.Optional;
import java.util.Set;
import java.util.function.Predicate;
import tessera.index.schema.FieldType;
import tessera.index.schema.Schema;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.node.ObjectNode;

/** What putting a row would take from the listing that exists. */
final class FieldLosses {
  private static final int MAX_NAMES_LISTED = 10;

  private FieldLosses() {}

  /** Why the row should not replace the listing, in words that follow its line. */
  static Optional<String> of(ObjectNode row, JsonNode listing, Schema schema) {
    Set<String> lost = namesIn(listing, schema);
    lost.removeAll(namesIn(row, schema));
    if (!lost.isEmpty()) {
      return Optional.of(
          ("has no %s, which the import would remove from its listing: give --patch to set only"
                  + " the file's fields, or --replace to remove the others")
              .formatted(lost.stream().limit(MAX_NAMES_LISTED).collect(joining(", "))));
    }
    if (listing.has(MetadataMembers.VERSIONS) && isEdited(row, listing)) {
      return Optional.of(
          "differs from its listing but has the same versions, so it would not apply:"
              + " give --no-versions to import an export that was edited");
    }
    return Optional.empty();
  }

  /** Those of its members, with each attribute that has a value as {@code FIELD.NAME}. */
  static Set<String> namesIn(JsonNode listing, Schema schema) {
    Set<String> names = new LinkedHashSet<>();
    listing.forEachEntry(
        (name, value) -> {
          if (value.isObject()
              && schema.field(name).filter(own -> own.type() == FieldType.ATTRIBUTES).isPresent()) {
            value
                .propertyStream()
                .filter(attribute -> !attribute.getValue().isNull())
                .forEach(attribute -> names.add(name + "." + attribute.getKey()));
          } else if (!MetadataMembers.isCarried(name)) {
            names.add(name);
          }
        });
    return names;
  }

  private static boolean isEdited(ObjectNode row, JsonNode old) {
    Predicate<String> agrees = name -> isSame(row.path(name), old.path(name));
    return agrees.test(MetadataMembers.VERSIONS)
        && !(row.size() == old.size() && old.propertyNames().stream().allMatch(agrees));
  }

  /** A table has values as text, and may spell a number in another way. */
  private static boolean isSame(JsonNode given, JsonNode stored) {
    String one = JsonValues.text(given);
    String other = JsonValues.text(stored);
    try {
      return one.equals(other)
          || (stored.isPojo() && new BigDecimal(one).compareTo(new BigDecimal(other)) == 0);
    } catch (NumberFormatException notANumber) {
      return false;
    }
  }
}
