package tessera.server.read;

import java.io.ByteArrayOutputStream;
import java.util.List;
import java.util.random.RandomGenerator;
import tessera.index.Json;
import tessera.index.schema.Field;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.node.ObjectNode;

/** Makes up a batch such as sellers send, by giving listings each other's members. */
record WarmupWrites(List<JsonNode> listings, List<Field> fields, RandomGenerator random) {
  private static final int LINES = 100;

  /** There must be some listings. */
  byte[] batch() {
    var ndjson = new ByteArrayOutputStream();
    for (int i = 0; i < LINES; i++) {
      ndjson.writeBytes(Json.MAPPER.writeValueAsBytes(line()));
      ndjson.write('\n');
    }
    return ndjson.toByteArray();
  }

  private JsonNode line() {
    ObjectNode line = Json.MAPPER.createObjectNode();
    String id = anyListing().required("id").asString();
    ObjectNode other = (ObjectNode) anyListing();
    switch (random.nextInt(8)) {
      case 0 -> line.putObject("delete").put("id", id);
      case 1, 2 -> line.putObject("put").setAll(other).put("id", id);
      case 3 -> line.putObject("put").setAll(other).put("id", Long.toHexString(random.nextLong()));
      default -> {
        ObjectNode patch = line.putObject("patch");
        fields.stream()
            .filter(field -> random.nextInt(field.type().isNumeric() ? 2 : 30) == 0)
            .forEach(field -> patch.set(field.name(), other.get(field.name())));
        patch.put("id", id);
      }
    }
    return line;
  }

  private JsonNode anyListing() {
    return listings.get(random.nextInt(listings.size()));
  }
}
