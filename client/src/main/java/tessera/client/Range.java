package tessera.client;

import com.fasterxml.jackson.annotation.JsonValue;
import tools.jackson.databind.node.ObjectNode;

/** Bounds on a number or a time, such as {@code Range.atLeast(10).andBelow(50)}. Immutable. */
public final class Range {
  private static final Range ANY = new Range(Reply.JSON.createObjectNode());

  @JsonValue private final ObjectNode bounds;

  private Range(ObjectNode bounds) {
    this.bounds = bounds;
  }

  /** Holds for every listing that has the field. */
  public static Range any() {
    return ANY;
  }

  public static Range atLeast(Object bound) {
    return ANY.with("gte", bound);
  }

  public static Range above(Object bound) {
    return ANY.with("gt", bound);
  }

  public static Range atMost(Object bound) {
    return ANY.andAtMost(bound);
  }

  public static Range below(Object bound) {
    return ANY.andBelow(bound);
  }

  public Range andAtMost(Object bound) {
    return with("lte", bound);
  }

  public Range andBelow(Object bound) {
    return with("lt", bound);
  }

  @Override
  public String toString() {
    return bounds.toString();
  }

  private Range with(String relation, Object bound) {
    if (bounds.has("lt") || bounds.has("lte")) {
      throw new IllegalArgumentException("the range " + this + " has an upper bound already");
    }
    return new Range(bounds.deepCopy().set(relation, Reply.JSON.valueToTree(bound)));
  }
}
