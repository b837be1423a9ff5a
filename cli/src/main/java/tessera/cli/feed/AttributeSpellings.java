package tessera.cli.feed;

import static java.util.stream.Collectors.groupingBy;

import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.node.ObjectNode;

/**
 * Finds the attribute that a patch's column means. Case does not count in a column's name, but it
 * does in the cluster, and no schema lists the attributes. One thread uses it.
 */
final class AttributeSpellings {
  private final FieldMapping names;
  private final ExistingListings existing;

  /** By field and then by loose name, the catalogue's spellings, the commonest first. */
  private final Map<String, Map<String, List<String>>> common = new HashMap<>();

  AttributeSpellings(FieldMapping names, ExistingListings existing) {
    this.names = names;
    this.existing = existing;
  }

  /**
   * A row's attributes as its listing spells them, or else as the catalogue does. Throws {@link
   * BadRow}.
   */
  ObjectNode respelt(String field, ObjectNode given, JsonNode stored) {
    ObjectNode respelt = given.objectNode();
    for (String name : given.propertyNames()) {
      boolean isExact = stored.has(name) || names.isRenamedTo(field + "." + name);
      String meant = isExact ? name : meantBy(name, field, given, stored);
      if (differInSharpS(name, meant)) {
        throw doubt(field, name, "may be a new attribute, or " + meant);
      }
      if (respelt.replace(meant, given.get(name)) != null) {
        throw doubt(field, name, "means %s, as another column does".formatted(meant));
      }
    }
    return respelt;
  }

  /** Only capitals must write ß as SS. Otherwise Masse (mass) is not Maße (dimensions). */
  private static boolean differInSharpS(String one, String other) {
    return one.contains("ß") != other.contains("ß")
        && Stream.of(one, other).allMatch(name -> name.chars().anyMatch(Character::isLowerCase));
  }

  private String meantBy(String name, String field, ObjectNode given, JsonNode stored) {
    List<String> alike =
        stored.propertyNames().stream()
            .filter(own -> FieldMapping.areAlike(own, name) && !given.has(own))
            .toList();
    if (alike.isEmpty()) {
      List<String> usual = commonIn(field).getOrDefault(FieldMapping.loose(name), List.of(name));
      return usual.contains(name) || given.has(usual.getFirst()) ? name : usual.getFirst();
    }
    if (alike.size() > 1 || names.hasColumnFor(field + "." + alike.getFirst())) {
      throw doubt(field, name, "may be a new attribute, or one of the listing's " + alike);
    }
    return alike.getFirst();
  }

  private Map<String, List<String>> commonIn(String field) {
    return common.computeIfAbsent(
        field, _ -> existing.attributesIn(field).stream().collect(groupingBy(FieldMapping::loose)));
  }

  private static BadRow doubt(String field, String name, String cause) {
    return new BadRow(
        "%1$s.%2$s: %3$s: spell the column as it is stored, or give --map '%1$s.%2$s=%1$s.NAME'"
            .formatted(field, name, cause));
  }
}
