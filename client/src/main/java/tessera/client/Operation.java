package tessera.client;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.nio.ByteBuffer;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.node.ObjectNode;

/**
 * One change to one listing, fixed when it is made.
 *
 * <p>Listings and changes are given as a record, a bean, a {@code Map}, a {@link Listing} or a
 * {@code JsonNode}: anything that Jackson writes as a JSON object.
 */
public final class Operation {
  private final String id;
  private final byte[] line;

  private Operation(String verb, JsonNode members) {
    JsonNode key = members.path("id");
    if (!key.isString() && !key.isIntegralNumber()) {
      throw new IllegalArgumentException("a listing needs an \"id\": a string or an integer");
    }
    this.id = key.asString();
    this.line = Reply.JSON.writeValueAsBytes(Reply.JSON.createObjectNode().set(verb, members));
  }

  /** Creates the listing, or replaces all of it. */
  public static Operation put(Object listing) {
    return new Operation("put", tree(listing));
  }

  /** Sets the top-level fields that the changes name, and removes those that are null. */
  public static Operation patch(String id, Object changes) {
    ObjectNode members = Reply.JSON.createObjectNode().put("id", id);
    if (!members.setAll(tree(changes)).path("id").asString("").equals(id)) {
      throw new IllegalArgumentException("a patch cannot change the id " + id);
    }
    return new Operation("patch", members);
  }

  public static Operation delete(String id) {
    return new Operation("delete", Reply.JSON.createObjectNode().put("id", id));
  }

  public String id() {
    return id;
  }

  /** Its line in a batch. */
  @Override
  public String toString() {
    return new String(line, UTF_8);
  }

  int sizeBytes() {
    return line.length + 1;
  }

  void writeTo(ByteBuffer batch) {
    batch.put(line).put((byte) '\n');
  }

  private static ObjectNode tree(Object value) {
    JsonNode tree = value instanceof JsonNode given ? given : Reply.JSON.valueToTree(value);
    if (tree instanceof ObjectNode object) {
      return object;
    }
    throw new IllegalArgumentException("a " + value.getClass().getName() + " is not a JSON object");
  }
}
