package tessera.index.search.page;

import java.util.HashSet;
import java.util.List;
import org.apache.lucene.util.BytesRef;
import org.apache.lucene.util.NumericUtils;
import tessera.index.schema.Field;
import tessera.index.search.request.Condition;
import tessera.index.search.request.Query;

/** Values of a {@code distinct} field that have been shown, the most often passed over first. */
public record SkippedValues(List<BytesRef> values) {
  public static final SkippedValues NONE = new SkippedValues(List.of());

  /** So many values are excluded one by one, which the planner does by lists or by batches. */
  private static final int SKIPPED_QUICKLY = 8;

  /** Those of a query's matches that have none of them. */
  Query excludedFrom(Query query, Field field) {
    int few = Math.min(SKIPPED_QUICKLY, values.size());
    Query unshown = query;
    for (BytesRef value : values.subList(0, few)) {
      unshown = unshown.andNot(anyOf(List.of(value), field));
    }
    return unshown.andNot(anyOf(values.subList(few, values.size()), field));
  }

  static Condition anyOf(List<BytesRef> some, Field field) {
    if (!field.type().isNumeric()) {
      return new Condition.Keywords(field, new HashSet<>(some));
    }
    long[] numbers =
        some.stream()
            .mapToLong(value -> NumericUtils.sortableBytesToLong(value.bytes, value.offset))
            .sorted()
            .toArray();
    return new Condition.Ranges(field, numbers, numbers);
  }
}
