package tessera.client;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.nio.ByteBuffer;
import java.util.Arrays;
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

  /** Its line, but for the ending. */
  private final byte[] verbAndListing;

  private final String ending;

  private Operation(String id, byte[] verbAndListing, String ending) {
    this.id = id;
    this.verbAndListing = verbAndListing;
    this.ending = ending;
  }

  private Operation(String verb, JsonNode members) {
    JsonNode key = members.path("id");
    if (!key.isString() && !key.isIntegralNumber()) {
      throw new IllegalArgumentException("a listing needs an \"id\": a string or an integer");
    }
    this.id = key.asString();
    byte[] line = Reply.JSON.writeValueAsBytes(Reply.JSON.createObjectNode().set(verb, members));
    this.verbAndListing = Arrays.copyOf(line, line.length - 1);
    this.ending = "}";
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

  /**
   * This operation, applied only to the fields in which it is newer than all before it. If there
   * are none, its id is among the answer's {@link Written#stale}.
   *
   * @param version from 0 up: a counter or a time of the system that owns the listing
   */
  public Operation version(long version) {
    if (version < 0) {
      throw new IllegalArgumentException("a version cannot be negative");
    }
    return new Operation(id, verbAndListing, ",\"version\":" + version + "}");
  }

  public String id() {
    return id;
  }

  /** Its line in a batch. */
  @Override
  public String toString() {
    return new String(verbAndListing, UTF_8) + ending;
  }

  int sizeBytes() {
    return verbAndListing.length + ending.length() + 1;
  }

  void writeTo(ByteBuffer batch) {
    batch.put(verbAndListing).put(ending.getBytes(UTF_8)).put((byte) '\n');
  }

  private static ObjectNode tree(Object value) {
    JsonNode tree = value instanceof JsonNode given ? given : Reply.JSON.valueToTree(value);
    if (tree instanceof ObjectNode object) {
      return object;
    }
    throw new IllegalArgumentException("a " + value.getClass().getName() + " is not a JSON object");
  }
}
