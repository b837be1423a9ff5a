package tessera.cli.feed;

import java.util.ArrayList;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import tessera.client.Operation;
import tessera.index.Json;
import tessera.index.Refusal;
import tessera.index.schema.Attributes;
import tessera.index.schema.Field;
import tessera.index.schema.Schema;
import tools.jackson.databind.JsonNode;

/**
 * The fields in which a listing differs from a row with versions, because the row is no newer
 * there. The cluster calls a row stale only if it is newer in nothing, so it does not name them.
 *
 * @param tied those with the same version on both sides, as a change without a version leaves them
 * @param hasOlder whether the listing has a later version of some other
 */
record UnappliedFields(List<String> tied, boolean hasOlder) {
  static final UnappliedFields NONE = new UnappliedFields(List.of(), false);

  /** The listing is an {@linkplain MetadataMembers#line export's line}, with its versions. */
  static UnappliedFields of(Operation restore, JsonNode listing, Schema schema) {
    JsonNode line = JsonValues.read(restore.toString());
    JsonNode versions = line.path("versions");
    if (!versions.has("whole")) {
      return NONE; // It is put without a version, which always applies.
    }
    JsonNode row = JsonValues.read(MetadataMembers.escapeNames(line.path("restore").toString()));
    Set<String> names = new LinkedHashSet<>(row.propertyNames());
    names.addAll(listing.propertyNames());
    names.removeAll(Set.of(FieldMapping.ID, MetadataMembers.VERSIONS));
    List<String> tied = new ArrayList<>();
    boolean hasOlder = false;
    for (String name : names) {
      if (!isSame(row.path(name), listing.path(name), name, schema)) {
        long given = versionOf(name, versions, schema);
        long stored = versionOf(name, listing.path(MetadataMembers.VERSIONS), schema);
        hasOlder |= given < stored;
        if (given == stored) {
          tied.add(name);
        }
      }
    }
    return new UnappliedFields(tied, hasOlder);
  }

  private static long versionOf(String escapedName, JsonNode versions, Schema schema) {
    String name = escapedName.replaceFirst("^" + MetadataMembers.PREFIX, "");
    return versions
        .path("fields")
        .propertyStream()
        .filter(field -> field.getKey().equals(name) || isAttributeOf(name, field.getKey(), schema))
        .map(field -> Long.parseLong(JsonValues.text(field.getValue())))
        .max(Long::compare)
        .or(() -> versions.optional("whole").map(whole -> Long.parseLong(JsonValues.text(whole))))
        .orElse(-1L);
  }

  private static boolean isAttributeOf(String field, String name, Schema schema) {
    return name.startsWith(field + ".") && Attributes.resolve(name, schema).isPresent();
  }

  /** A value that is patched in place may come back in another spelling. */
  private static boolean isSame(JsonNode given, JsonNode stored, String name, Schema schema) {
    if (isAbsent(given) || isAbsent(stored)) {
      return isAbsent(given) && isAbsent(stored);
    }
    try {
      return given.equals(stored)
          || schema
              .field(name)
              .filter(field -> field.type().isNumeric())
              .filter(field -> sortable(field, given) == sortable(field, stored))
              .isPresent();
    } catch (Refusal | NumberFormatException misfit) {
      return false;
    }
  }

  private static boolean isAbsent(JsonNode value) {
    return value.isMissingNode() || value.isNull();
  }

  private static long sortable(Field field, JsonNode value) {
    return field.sortable(Json.MAPPER.readTree(value.toString()));
  }
}
