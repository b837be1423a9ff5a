package tessera.index.search.plan;

import org.apache.lucene.util.IntsRefBuilder;
import tessera.index.columns.KeywordColumn;
import tessera.index.columns.ValueCode;
import tessera.index.search.request.CodeIndex;
import tessera.index.search.request.Condition;

/**
 * Tests docs for any of many values of a keyword field, by reading their own values' codes. It
 * looks nothing up, so its cost does not grow with the number of values.
 */
final class KeywordFilter implements DocFilter {
  private final Condition.Keywords condition;
  private final KeywordColumn column;
  private final boolean keepsHolders;
  private final DocBatch batch;

  /** For each wanted code, an ordinal plus one that has proved to be a wanted value. */
  private int[] proved = {};

  KeywordFilter(
      Condition.Keywords condition, KeywordColumn column, boolean keepsHolders, DocBatch batch) {
    this.condition = condition;
    this.column = column;
    this.keepsHolders = keepsHolders;
    this.batch = batch;
  }

  @Override
  public int keep(int[] docs, int count) {
    IntsRefBuilder ordinals = batch.ordinals;
    column.gather(docs, count, ordinals);
    long[] codes = batch.codes(column, ordinals.ints(), ordinals.length());
    int kept = 0;
    int entry = 0;
    for (int i = 0; i < count; i++) {
      boolean holds = false;
      for (int end = entry + column.valueCount(docs[i]); entry < end; entry++) {
        holds |= isWanted(ordinals.intAt(entry), codes[entry]);
      }
      docs[kept] = docs[i];
      kept += holds == keepsHolders ? 1 : 0;
    }
    return kept;
  }

  private boolean isWanted(int ordinal, long code) {
    int number = condition.codes().find(code);
    return number != CodeIndex.ABSENT && (ValueCode.isExact(code) || proves(ordinal, number));
  }

  private boolean proves(int ordinal, int number) {
    if (proved.length == 0) {
      proved = new int[condition.codes().size()];
    }
    if (proved[number] != ordinal + 1) {
      column.value(ordinal, batch.value);
      if (!condition.values().contains(batch.value.get())) {
        return false;
      }
      proved[number] = ordinal + 1;
    }
    return true;
  }
}
