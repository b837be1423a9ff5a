package tessera.index.search.request;

import tessera.index.schema.Field;
import tessera.index.schema.Schema;
import tools.jackson.databind.JsonNode;

/** The order of a request's matches. Every order breaks its ties in rank order. */
public sealed interface Order {
  /** Listings with every word in headline fields, then the rest. */
  record BestMatch() implements Order {}

  record ByRank() implements Order {}

  /** By a numeric field, with the listings that lack it last. */
  record ByValue(Field field, boolean descending) implements Order {}

  static Order parse(JsonNode value, Schema schema) {
    String sort = RequestBody.string(value);
    if (sort.equals("best_match")) {
      return new BestMatch();
    }
    boolean descending = sort.endsWith(":desc");
    RequestBody.require(
        descending || sort.endsWith(":asc"), "must be best_match, FIELD:asc or FIELD:desc");
    Field field = RequestBody.field(sort.substring(0, sort.lastIndexOf(':')), schema);
    if (!field.type().isNumeric()) {
      throw RequestBody.badField(
          field.name(), "is not a number or a time, so it cannot be sorted by");
    }
    return descending && field.equals(schema.rank())
        ? new ByRank()
        : new ByValue(field, descending);
  }

  /** A number that differs between orders. */
  default int code() {
    return switch (this) {
      case BestMatch _ -> -1;
      case ByRank _ -> -2;
      case ByValue by -> 2 * by.field().ordinal() + (by.descending() ? 1 : 0);
    };
  }
}
