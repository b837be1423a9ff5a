package tessera.index.search.plan;

import tessera.index.columns.NumericColumn;
import tessera.index.schema.Field;

/** Keeps the docs whose value, as read from a column, lies from one number to another. */
record RangeFilter(Field field, NumericColumn column, long min, long max) implements DocFilter {
  @Override
  public int keep(int[] docs, int count) {
    return column.keepInRange(docs, count, min, max);
  }

  @Override
  public int load(int[] docs, int count, int link) {
    int sum = 0;
    for (int i = 0; link == 0 && i < count; i++) {
      sum += column.load(docs[i]);
    }
    return sum;
  }
}
