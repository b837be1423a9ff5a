package tessera.index.search.relevance;

import java.util.Arrays;
import tessera.index.columns.NumericColumn;
import tessera.index.search.collect.Window;
import tessera.index.search.request.ScoreFormula;

/** Reads one of the fields that a formula names. It is NaN for a listing that has no value. */
record NumberPart(int index, ScoreFormula.ListingNumber number) implements ScorePart {
  @Override
  public void score(Window window, Scores scores) {
    long[] held = new long[window.size()];
    double[] values = scores.numbers(index);
    Arrays.fill(values, Double.NaN);
    window.bySegment(
        (live, rows, docs, count) -> {
          NumericColumn column = live.numbers(number.field());
          if (column.isEmpty()) {
            return;
          }
          column.gather(docs, count, held, Long.MIN_VALUE);
          for (int i = 0; i < count; i++) {
            if (held[i] != Long.MIN_VALUE || column.has(docs[i])) {
              values[rows[i]] = number.valueOf(held[i]);
            }
          }
        });
  }
}
