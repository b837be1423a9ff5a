package tessera.client;

import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.util.Base64;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.node.ObjectNode;

/** What {@link Query#similar} compares a vector field with. Immutable. */
public final class Similar {
  private final ObjectNode members;

  private Similar(ObjectNode members) {
    this.members = members;
  }

  public static Similar to(String field, float[] vector) {
    return of(field).with("vector", base64(vector));
  }

  /** With the vector of a listing in the scope, which is itself left out. */
  public static Similar toListing(String field, String id) {
    return of(field).with("id", id);
  }

  /** A value for a listing's vector field, which is shorter and quicker to read than a list. */
  public static String base64(float[] vector) {
    ByteBuffer bytes = ByteBuffer.allocate(Float.BYTES * vector.length);
    bytes.order(ByteOrder.LITTLE_ENDIAN).asFloatBuffer().put(vector);
    return Base64.getEncoder().encodeToString(bytes.array());
  }

  /** What a cosine of 1 adds to a score: 1,000 by default. */
  public Similar points(int points) {
    return with("points", points);
  }

  /** So many of the nearest match whatever their words are: 100 by default. */
  public Similar limit(int listings) {
    return with("limit", listings);
  }

  /** None of those has a lower cosine. */
  public Similar least(double cosine) {
    return with("least", cosine);
  }

  /** More entries find more of the nearest, and take longer. */
  public Similar effort(int entries) {
    return with("effort", entries);
  }

  /** Compares every listing that passes the filters. */
  public Similar exactly() {
    return with("effort", "all");
  }

  JsonNode members() {
    return members;
  }

  private static Similar of(String field) {
    return new Similar(Reply.JSON.createObjectNode().put("field", field));
  }

  private Similar with(String member, Object value) {
    return new Similar(members.deepCopy().set(member, Reply.JSON.valueToTree(value)));
  }
}
