package tessera.index.search.page;

import static tessera.index.Refusal.Code.TOO_LARGE;

import java.util.Comparator;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.stream.IntStream;
import org.apache.lucene.util.ArrayUtil;
import org.apache.lucene.util.BytesRef;
import org.apache.lucene.util.BytesRefHash;
import org.apache.lucene.util.NumericUtils;
import tessera.index.memory.HeapBudget;
import tessera.index.schema.Field;
import tessera.index.search.request.Condition;
import tessera.index.search.request.Query;

/** The values of one field that the hits so far have had, over all pages. */
final class ShownValues {
  /** So many values are excluded one by one, which the planner does by lists or by batches. */
  private static final int SKIPPED_QUICKLY = 8;

  private final Field field;
  private final HeapBudget budget;
  private final ValueReader reader;
  private final BytesRefHash values = new BytesRefHash();
  private long sizeBytes;

  /** For each value, how many listings were passed over for it. */
  private int[] repeats = {};

  ShownValues(Field field, HeapBudget budget) {
    this.field = field;
    this.budget = budget;
    reader = new ValueReader(field);
  }

  int count() {
    return values.size();
  }

  /**
   * Adds the values of the entry at an index, unless one of them has been shown.
   *
   * @return whether the entry is to be shown
   */
  boolean add(List<SortedHit> entries, int index) {
    List<BytesRef> own = reader.valuesOf(entries, index);
    for (BytesRef value : own) {
      int known = values.find(value);
      if (known >= 0) {
        repeats[known]++;
        return false;
      }
    }
    for (BytesRef value : own) {
      values.add(value);
      sizeBytes += value.length;
    }
    if (values.size() > budget.facetValues() || sizeBytes > budget.facetBytes()) {
      throw TOO_LARGE.because(
          "distinct: this page and those before it may show up to %d values and %d MiB of them"
              .formatted(budget.facetValues(), budget.facetBytes() >> 20));
    }
    repeats = ArrayUtil.grow(repeats, values.size());
    return true;
  }

  /** Those of a query's matches that have none of the values. */
  Query excludedFrom(Query query) {
    List<Integer> commonestFirst =
        IntStream.range(0, values.size())
            .boxed()
            .sorted(Comparator.comparingInt(value -> -repeats[value]))
            .toList();
    int few = Math.min(SKIPPED_QUICKLY, values.size());
    Query unshown = query;
    for (int value : commonestFirst.subList(0, few)) {
      unshown = unshown.andNot(anyOf(List.of(value)));
    }
    return unshown.andNot(anyOf(commonestFirst.subList(few, values.size())));
  }

  private long number(int index) {
    BytesRef value = values.get(index, new BytesRef());
    return NumericUtils.sortableBytesToLong(value.bytes, value.offset);
  }

  private Condition anyOf(List<Integer> indexes) {
    if (field.type().isNumeric()) {
      long[] numbers = indexes.stream().mapToLong(this::number).sorted().toArray();
      return new Condition.Ranges(field, numbers, numbers);
    }
    Set<BytesRef> some = new HashSet<>();
    indexes.forEach(index -> some.add(values.get(index, new BytesRef())));
    return new Condition.Keywords(field, some);
  }
}
