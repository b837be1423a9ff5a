package tessera.cli.feed;

import java.util.List;
import java.util.Optional;
import java.util.Set;
import org.jspecify.annotations.Nullable;
import tessera.index.Json;
import tessera.index.schema.Field;
import tessera.index.schema.FieldType;
import tessera.index.schema.Schema;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.node.ObjectNode;

/** Finds out whether a file's rows only wrap its listings. For one thread. */
final class WrapperDetector {
  private static final Set<String> OF_BATCH = Set.of("put", "patch", "delete");
  private static final Set<String> OF_BULK = Set.of("index", "create", "update");

  /**
   * The object within a row that is most like a listing.
   *
   * @param fields how many of the schema's fields it has
   */
  private record Inner(long line, String path, int fields, boolean hasText, boolean isListed) {}

  private final Schema schema;
  private final FieldMapping names;
  private @Nullable Inner best;
  private @Nullable String protocol;

  /** The first value that is an object's JSON in a string. */
  private @Nullable String encoded;

  private long rows;
  private boolean anyHasText;
  private boolean anyHasField;
  private boolean anyHasProductField;

  WrapperDetector(Schema schema, FieldMapping names) {
    this.schema = schema;
    this.names = names;
  }

  void see(long line, ObjectNode row) {
    if (rows++ > 0 && anyHasText) {
      return;
    }
    for (Field field : schema.fields()) {
      anyHasField |= field.type() == FieldType.ATTRIBUTES && row.has(field.name());
      if (row.path(field.name()).isValueNode() || row.path(field.name()).path(0).isValueNode()) {
        anyHasText |= field.searched();
        anyHasField |= field.type() != FieldType.ID;
        anyHasProductField |=
            !Set.of(FieldType.ID, FieldType.TEXT, FieldType.TIME).contains(field.type());
      }
    }
    if (rows == 1 && !row.has(FieldMapping.ID)) {
      protocol = protocolOf(line, row);
    }
    row.propertyStream()
        .filter(member -> !isAttributes(member.getKey()))
        .filter(member -> !member.getKey().equals(MetadataMembers.DELETED))
        .forEach(member -> look(line, member.getKey(), member.getValue(), false));
  }

  /** Takes in what another saw of the rows that follow. */
  void add(WrapperDetector later) {
    protocol = rows == 0 ? later.protocol : protocol;
    encoded = encoded != null ? encoded : later.encoded;
    rows += later.rows;
    anyHasText |= later.anyHasText;
    anyHasField |= later.anyHasField;
    anyHasProductField |= later.anyHasProductField;
    if (later.best != null) {
      consider(later.best);
    }
  }

  /** What is wrong, if they do. A patch may well set nothing but one object outside the schema. */
  Optional<String> complaint(boolean isPatch) {
    if (protocol != null) {
      return Optional.of(protocol);
    }
    if (encoded != null && !anyHasField && !isPatch) {
      return Optional.of(
          "no row has a field of the schema, and "
              + encoded
              + " holds JSON as text: import that JSON, or give --unwrap '' to store it as it is");
    }
    // A feed may have an id and a title of its own, but no price, as a product with variants has.
    if (best != null
        && ((!anyHasField && (!isPatch || best.fields > 0))
            || (best.hasText && !anyHasText)
            || (best.hasText && best.isListed && rows == 1 && !anyHasProductField))) {
      return Optional.of(
          "the listings seem to lie in the member %s, as on line %d: give --unwrap %s, or --unwrap '' if they do not"
              .formatted(Json.excerpt(best.path), best.line, best.path));
    }
    return Optional.empty();
  }

  private boolean isAttributes(String name) {
    return schema.field(name).filter(field -> field.type() == FieldType.ATTRIBUTES).isPresent();
  }

  private static @Nullable String protocolOf(long line, ObjectNode row) {
    for (String name : row.propertyNames()) {
      if (OF_BATCH.contains(name) && row.path(name).has(FieldMapping.ID)) {
        return "line %d is a batch's \"%s\", not a listing: send the file to POST /v1/writes"
            .formatted(line, name);
      }
      if (OF_BULK.contains(name) && row.path(name).isObject() && row.size() == 1) {
        return ("line %d is the \"%s\" action of a bulk request, not a listing: give each listing"
                + " its id, and drop the lines of actions")
            .formatted(line, name);
      }
    }
    return null;
  }

  private void look(long line, String path, JsonNode value, boolean isListed) {
    if (value.isArray()) {
      look(line, path, value.path(0), true);
    } else if (value.isString()
        && value.asString().startsWith("{\"")
        && !path.equals(MetadataMembers.VERSIONS)) {
      encoded = encoded != null ? encoded : "%s on line %d".formatted(Json.excerpt(path), line);
    } else if (value.isObject() && !path.equals(MetadataMembers.VERSIONS)) {
      List<Field> fields =
          value.propertyNames().stream()
              .flatMap(name -> schema.field(names.fieldOf(name)).stream())
              .toList();
      boolean hasText = fields.stream().anyMatch(Field::searched);
      consider(new Inner(line, path, fields.size(), hasText, isListed));
      value.forEachEntry((name, inner) -> look(line, path + "." + name, inner, isListed));
    }
  }

  private void consider(Inner inner) {
    if (best == null
        || (inner.hasText != best.hasText ? inner.hasText : inner.fields > best.fields)) {
      best = inner;
    }
  }
}
