package tessera.store.write;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.util.List;
import java.util.Set;
import tessera.index.Json;
import tessera.index.schema.Attributes;
import tessera.index.schema.FieldType;
import tessera.index.schema.Schema;
import tools.jackson.core.JacksonException;
import tools.jackson.core.JsonParser;
import tools.jackson.core.JsonToken;
import tools.jackson.core.ObjectReadContext;

/**
 * Finds {@code FIELD.NAME} where 0.5.0 takes it for a member outside the schema. It reads a batch's
 * text, since a primary of partitions reads no listing, and a put that has been read no longer
 * tells.
 */
final class DottedNames {
  /** The objects of a line that name members. In a filter, both releases see the attribute. */
  private static final Set<String> PLACES = Set.of("/put", "/patch", "/set", "/if/$stored");

  /** Any letter of a field's name, and the dot, may be escaped. */
  private static final String ESCAPE = "\\u00";

  private DottedNames() {}

  static boolean areIn(byte[] ndjson, Schema schema) {
    List<String> openings =
        schema.fields().stream()
            .filter(field -> field.type() == FieldType.ATTRIBUTES)
            .map(field -> '"' + field.name() + '.')
            .toList();
    if (openings.isEmpty()) {
      return false;
    }
    for (String line : new String(ndjson, UTF_8).replace("\uFEFF", "").split("\n", -1)) {
      if ((line.contains(ESCAPE) || openings.stream().anyMatch(line::contains))
          && areIn(line, schema)) {
        return true;
      }
    }
    return false;
  }

  private static boolean areIn(String line, Schema schema) {
    try (JsonParser parser = Json.FACTORY.createParser(ObjectReadContext.empty(), line)) {
      for (JsonToken token = parser.nextToken(); token != null; token = parser.nextToken()) {
        if (token == JsonToken.PROPERTY_NAME
            && Attributes.resolve(parser.currentName(), schema).isPresent()
            && PLACES.contains(parser.streamReadContext().pathAsPointer().head().toString())) {
          return true;
        }
      }
      return false;
    } catch (JacksonException invalid) {
      return false;
    }
  }
}
