package tessera.index.postings;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.function.IntPredicate;
import tessera.index.schema.Field;
import tessera.index.schema.Schema;

/**
 * The orders that a segment keeps {@linkplain SortedPrefix prefixes} for, in the sequence in which
 * they are written. Left out are those that doc order already gives: the rank field descending, and
 * any field in which no listing has a value.
 */
public final class SortOrders {
  public record Order(Field field, boolean descending) {}

  private final List<Order> orders = new ArrayList<>();

  /** Two entries for each field ordinal. */
  private final int[] indexes;

  public SortOrders(Schema schema, IntPredicate ordinalHasValues) {
    indexes = new int[2 * schema.fields().size()];
    Arrays.fill(indexes, -1);
    for (Field field : schema.fields()) {
      if (field.type().isNumeric() && ordinalHasValues.test(field.ordinal())) {
        add(field, false);
        if (!field.equals(schema.rank())) {
          add(field, true);
        }
      }
    }
  }

  public List<Order> all() {
    return orders;
  }

  /** The order's index in {@link #all()}, or -1. */
  int indexOf(Field field, boolean descending) {
    return indexes[entry(field, descending)];
  }

  private void add(Field field, boolean descending) {
    indexes[entry(field, descending)] = orders.size();
    orders.add(new Order(field, descending));
  }

  private static int entry(Field field, boolean descending) {
    return 2 * field.ordinal() + (descending ? 1 : 0);
  }
}
