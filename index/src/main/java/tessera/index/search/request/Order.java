package tessera.index.search.request;

import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;
import tessera.index.schema.Field;
import tessera.index.schema.Schema;
import tools.jackson.databind.JsonNode;

/** One key of a sort. Ties that no further key breaks are in rank order. */
public sealed interface Order {
  int MAX_KEYS = 8;

  /** Listings with every word in headline fields, then the rest. */
  record BestMatch() implements Order {}

  record ByRank() implements Order {}

  /**
   * By a numeric field, with the listings that lack it last.
   *
   * @param around for a point, a ring that holds every match. The value is the distance from its
   *     centre.
   */
  record ByValue(Field field, boolean descending, @Nullable Ring around) implements Order {
    /** Turns a value into a key that ascends, and back. */
    public long flipped(long value) {
      return descending ? ~value : value;
    }

    /** What it sorts by, given what a column holds. */
    public long valueOf(long held) {
      return around == null ? held : around.metresTo(held);
    }

    /** The condition that this is from one number to another. */
    public Condition between(long min, long max) {
      return around == null
          ? new Condition.Ranges(field, new long[] {min}, new long[] {max})
          : new Condition.Near(field, new Ring(around.centre, min, max));
    }

    public boolean isRankOrder(Schema schema) {
      return descending && field.equals(schema.rank());
    }
  }

  /**
   * Reads {@code sort}, a key or a list of them. All but the last are {@link ByValue}.
   *
   * @param rings see {@link Query#ringOf}
   */
  static List<Order> parseAll(
      JsonNode value, Function<Field, @Nullable Ring> rings, Schema schema) {
    if (!value.isArray()) {
      return simplified(List.of(parse(value, rings, schema)), schema);
    }
    RequestBody.require(
        !value.isEmpty() && value.size() <= MAX_KEYS, "must list 1 to " + MAX_KEYS + " keys");
    List<Order> keys = value.valueStream().map(key -> parse(key, rings, schema)).toList();
    Set<Field> fields = new HashSet<>();
    for (int i = 0; i < keys.size(); i++) {
      if (!(keys.get(i) instanceof ByValue by)) {
        RequestBody.require(i == keys.size() - 1, "best_match may only be the last key");
      } else if (!fields.add(by.field())) {
        throw RequestBody.badField(by.field().name(), "is sorted by twice");
      }
    }
    return simplified(keys, schema);
  }

  private static Order parse(JsonNode value, Function<Field, @Nullable Ring> rings, Schema schema) {
    String sort = RequestBody.string(value);
    if (sort.equals("best_match")) {
      return new BestMatch();
    }
    RequestBody.require(!sort.equals(Relevance.SORT), "relevance must be the only key");
    boolean descending = sort.endsWith(":desc");
    RequestBody.require(
        descending || sort.endsWith(":asc"),
        "must be best_match, relevance, FIELD:asc or FIELD:desc");
    Field field = RequestBody.field(sort.substring(0, sort.lastIndexOf(':')), schema);
    if (!field.type().isNumeric()) {
      throw RequestBody.badField(
          field.name(), "is not a number or a time, so it cannot be sorted by");
    }
    return new ByValue(field, descending, rings.apply(field));
  }

  /** A last key that only says what ties go by anyway needs no sorting. */
  static List<Order> simplified(List<Order> keys, Schema schema) {
    if (keys.getLast() instanceof ByValue last && last.isRankOrder(schema)) {
      return keys.size() == 1 ? List.of(new ByRank()) : keys.subList(0, keys.size() - 1);
    }
    return keys;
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
