package tessera.cli.feed;

import java.util.List;
import java.util.Optional;
import java.util.OptionalLong;
import org.jspecify.annotations.Nullable;
import tessera.client.Listing;
import tessera.client.Versions;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.node.JsonNodeFactory;
import tools.jackson.databind.node.ObjectNode;
import tools.jackson.databind.node.StringNode;

/**
 * The members in which a file carries what a listing does not show. A remembered delete has its id
 * under another name, so that a reader that knows nothing of deletes cannot take it for a listing.
 */
public final class MetadataMembers {
  static final String PREFIX = "tessera:";
  static final String VERSIONS = PREFIX + "versions";
  static final String DELETED = PREFIX + "deleted";

  /** Marks a row whose members are named as they are stored, so that none is taken for a field. */
  static final String VERBATIM = PREFIX + "verbatim";

  /** The stored values that a patch is to replace. It applies only while they are unchanged. */
  public static final String WAS = PREFIX + "was";

  /** Lists the fields whose values do not fit them, and are to be stored as they are. */
  static final String MISFITS = PREFIX + "misfits";

  /** The last columns of a table that has versions. */
  public static final List<String> COLUMNS = List.of(VERSIONS, DELETED);

  private MetadataMembers() {}

  /** An exported listing or delete, as one line of JSON. */
  public static String line(Listing listing) {
    String json = escapeNames(listing.toString());
    if (listing.versions().isEmpty()) {
      return json;
    }
    String opening =
        listing.isDeleted()
            ? "{\"" + DELETED + "\":" + StringNode.valueOf(listing.id())
            : json.substring(0, json.length() - 1);
    return opening + ",\"" + VERSIONS + "\":" + listing.versions().get() + "}";
  }

  /** The row that carries the version floor. It has no id, so an earlier release rejects it. */
  static ObjectNode floorRow(long floor) {
    ObjectNode row = JsonNodeFactory.instance.objectNode();
    row.putObject(VERSIONS).put("floor", floor);
    return row;
  }

  /** The version floor, if this is its row. */
  static OptionalLong floorIn(ObjectNode row) {
    if (!row.hasNonNull(VERSIONS) || row.size() > (row.has(VERBATIM) ? 2 : 1)) {
      return OptionalLong.empty();
    }
    JsonNode floor = Cells.readTyped(JsonValues.text(row.get(VERSIONS))).path("floor");
    try {
      return OptionalLong.of(Long.parseLong(JsonValues.text(floor)));
    } catch (NumberFormatException otherVersions) {
      return OptionalLong.empty();
    }
  }

  /** A listing's own member that starts with the prefix has it twice in a file. */
  public static String escape(String name) {
    return name.startsWith(PREFIX) ? PREFIX + name : name;
  }

  /** Whether it is one of these members, and no listing's own. */
  static boolean isCarried(String name) {
    return COLUMNS.contains(name)
        || name.equals(VERBATIM)
        || name.equals(WAS)
        || name.equals(MISFITS);
  }

  static String escapeNames(String json) {
    if (!json.contains('"' + PREFIX)) {
      return json;
    }
    ObjectNode escaped = JsonNodeFactory.instance.objectNode();
    JsonValues.read(json).forEachEntry((name, value) -> escaped.set(escape(name), value));
    return escaped.toString();
  }

  /** Takes {@link #WAS} out of a row. It is empty if there is none. Throws {@link BadRow}. */
  static ObjectNode takeWas(ObjectNode row) {
    JsonNode was = row.remove(WAS);
    if (was != null && was.isString()) {
      was = Cells.readTyped(was.asString());
    }
    return switch (was) {
      case null -> row.objectNode();
      case ObjectNode values -> values;
      default -> throw new BadRow(WAS + ": is not as an export writes it");
    };
  }

  /** The names in a row's {@link #MISFITS}. Throws {@link BadRow}. */
  static List<String> misfitsOf(JsonNode row) {
    JsonNode names = row.get(MISFITS);
    if (names == null) {
      return List.of();
    }
    if (!names.isArray() || !names.valueStream().allMatch(JsonNode::isString)) {
      throw new BadRow(MISFITS + ": is not as an export writes it");
    }
    return names.valueStream().map(JsonNode::asString).toList();
  }

  /** Gives the fields in a row's versions the names that {@code --map} gave its members. */
  static void rename(ObjectNode row, FieldMapping names) {
    if (!row.has(VERSIONS) || !names.hasRenames()) {
      return;
    }
    if (row.has(DELETED) && names.isRenamed(FieldMapping.ID)) {
      throw unmappable(FieldMapping.ID);
    }
    JsonNode versions = Cells.readTyped(JsonValues.text(row.get(VERSIONS)));
    if (versions.has("filter")
        && Cells.readTyped(JsonValues.text(row.path(DELETED))) instanceof ObjectNode filter) {
      ObjectNode renamed = row.objectNode();
      filter.forEachEntry(
          (name, value) -> {
            String field = versionedAs(name, names);
            if (field.equals(FieldMapping.DROPPED) || renamed.replace(field, value) != null) {
              throw unmappable(name);
            }
          });
      row.put(DELETED, renamed.toString());
    }
    for (String part : List.of("fields", "origins", "held")) {
      if (versions.path(part) instanceof ObjectNode byName) {
        ObjectNode renamed = row.objectNode();
        byName.forEachEntry(
            (name, value) -> {
              String field = versionedAs(name, names);
              boolean isMoved = !field.equals(name);
              if (!(isMoved && field.equals(FieldMapping.DROPPED))
                  && renamed.replace(field, value) != null) {
                throw unmappable(name);
              }
            });
        byName.removeAll().setAll(renamed);
      }
    }
    row.set(VERSIONS, versions);
  }

  /** The version of an attribute follows its field. */
  private static String versionedAs(String name, FieldMapping names) {
    String field = names.exactFieldOf(name);
    if (!field.equals(name) && (field.equals(FieldMapping.ID) || names.isAttribute(field))) {
      throw unmappable(name);
    }
    int dot = name.indexOf('.');
    if (!field.equals(name) || dot < 0 || !names.isRenamed(name.substring(0, dot))) {
      return field;
    }
    String whole = names.exactFieldOf(name.substring(0, dot));
    return whole.equals(FieldMapping.DROPPED) ? whole : whole + name.substring(dot);
  }

  /** The values of the patches that a row holds for a later put. Changing them changes the row. */
  static Optional<ObjectNode> heldIn(ObjectNode row) {
    if (!row.has(VERSIONS)) {
      return Optional.empty();
    }
    JsonNode versions = Cells.readTyped(JsonValues.text(row.get(VERSIONS)));
    if (!(versions.path("held") instanceof ObjectNode held)) {
      return Optional.empty();
    }
    row.set(VERSIONS, versions);
    return Optional.of(held);
  }

  /** Whether the row is of a remembered filter. */
  static boolean isFilter(ObjectNode row) {
    return row.has(DELETED)
        && row.has(VERSIONS)
        && Cells.readTyped(JsonValues.text(row.get(VERSIONS))).path("filter").booleanValue(false);
  }

  private static BadRow unmappable(String name) {
    return new BadRow(
        "has versions that cannot follow the --map of " + name + ": give --no-versions");
  }

  /**
   * Takes the versions out of a row, gives a delete its id, and the listing's members their own
   * names. Throws {@link BadRow}.
   */
  static @Nullable Versions take(ObjectNode row) {
    JsonNode text = row.remove(VERSIONS);
    JsonNode deleted = row.remove(DELETED);
    Versions versions;
    try {
      versions = text == null ? null : Versions.parse(JsonValues.text(text));
    } catch (IllegalArgumentException e) {
      throw new BadRow(VERSIONS + ": " + e.getMessage());
    }
    if ((deleted != null) != (versions != null && versions.isDeleted())) {
      throw new BadRow(
          "its " + DELETED + " and its " + VERSIONS + " disagree on whether it is deleted");
    }
    if (deleted != null) {
      row.removeAll().set(FieldMapping.ID, deleted);
    }
    List<String> escaped =
        row.propertyNames().stream().filter(name -> name.startsWith(PREFIX + PREFIX)).toList();
    ObjectNode own = row.objectNode();
    escaped.forEach(name -> own.set(name.substring(PREFIX.length()), row.remove(name)));
    row.setAll(own);
    return versions;
  }
}
