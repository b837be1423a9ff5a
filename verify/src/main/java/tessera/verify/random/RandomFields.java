package tessera.verify.random;

import java.util.List;
import java.util.random.RandomGenerator;
import tessera.index.schema.Field;
import tessera.index.schema.Schema;
import tessera.verify.oracle.Json;
import tools.jackson.databind.node.ObjectNode;

/** Gives reads an {@code in} that a schema allows. */
public record RandomFields(RandomGenerator random, Schema schema) {
  /** Any four choices in a row give every combination. */
  public static Schema withExtraLists(Schema schema, long choice) {
    ObjectNode file = Json.parse(schema.toJson()).asObject();
    file.put("index_by_field", (choice & 1) != 0).put("index_phrases", (choice & 2) != 0);
    return Schema.parse(file.toString());
  }

  /** Returns a copy. */
  public ObjectNode choose(ObjectNode read) {
    boolean isAny = schema.extraLists().byField() && random.nextInt(4) > 0;
    List<Field> fields =
        schema.searched().fields().stream()
            .filter(field -> isAny ? random.nextBoolean() : field.headline())
            .toList();
    ObjectNode copy = read.deepCopy();
    fields.reversed().forEach(field -> copy.withArrayProperty("in").add(field.name()));
    return copy;
  }
}
