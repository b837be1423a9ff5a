package tessera.client;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.stream.Collectors.joining;

import java.nio.ByteBuffer;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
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

  /** Its line, but for the ending. That of a {@link #restore} has other lines before it. */
  private final byte[] verbAndListing;

  private final String ending;
  private final int lines;

  private Operation(String id, byte[] verbAndListing, String ending, int lines) {
    this.lines = lines;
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
    this.lines = 1;
  }

  /** Creates the listing, or replaces all of it. */
  public static Operation put(Object listing) {
    return new Operation("put", tree(listing));
  }

  /**
   * Sets the top-level fields that the changes name. A null in a {@code Map} or a {@code JsonNode}
   * removes its field. A null member of a record or a bean leaves its field as it is, since such an
   * object cannot leave a member out.
   */
  public static Operation patch(String id, Object changes) {
    ObjectNode members = Reply.JSON.createObjectNode().put("id", id);
    ObjectNode named = tree(changes);
    if (!(changes instanceof Map || changes instanceof JsonNode || changes instanceof Listing)) {
      named = Reply.JSON.createObjectNode().setAll(named).removeNulls();
    }
    if (!members.setAll(named).path("id").asString("").equals(id)) {
      throw new IllegalArgumentException("a patch cannot change the id " + id);
    }
    return new Operation("patch", members);
  }

  /** A patch that removes these top-level fields. */
  public static Operation remove(String id, String... fields) {
    ObjectNode nulls = Reply.JSON.createObjectNode();
    Arrays.stream(fields).forEach(nulls::putNull);
    return patch(id, nulls);
  }

  /**
   * Puts an exported listing, or deletes a deleted one, and gives it the versions that it had. What
   * the cluster has of a later version stays. It takes several lines of one batch.
   */
  public static Operation restore(Object listing, Versions versions) {
    List<Operation> steps = versions.steps(put(listing).id, tree(listing));
    String text = steps.stream().map(Operation::toString).collect(joining("\n"));
    return new Operation(steps.get(0).id, text.getBytes(UTF_8), "", steps.size());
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
    if (ending.isEmpty()) {
      throw new IllegalStateException("a restored listing has its versions already");
    }
    return new Operation(id, verbAndListing, ",\"version\":" + version + "}", lines);
  }

  public String id() {
    return id;
  }

  /** Its line in a batch. */
  @Override
  public String toString() {
    return new String(verbAndListing, UTF_8) + ending;
  }

  /** How many of a batch's lines it takes. */
  public int lines() {
    return lines;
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
