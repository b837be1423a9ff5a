package tessera.index.search.relevance;

import org.apache.lucene.util.NumericUtils;
import tessera.index.columns.NumericColumn;
import tessera.index.schema.FieldType;
import tessera.index.search.collect.Window;
import tessera.index.search.request.Ramp;
import tessera.index.search.request.Ring;

/**
 * Points that grow with each row's value. {@link Ramp#thousandthsFor} defines them in decimals of
 * any size, and is asked only where longs or doubles might give another answer.
 */
final class RampBoost implements ScorePart {
  /** A float with at most four places is counted in those. */
  private static final double UNITS = 10_000;

  /** Up to here such a float has no shorter decimal. */
  private static final double MAX_SHORT = 1e10;

  /** A thousand times a difference of two such numbers fits in a long. */
  private static final long MAX_WHOLE = 1L << 51;

  private static final long NOT_WHOLE = Long.MIN_VALUE;

  private final Ramp ramp;
  private final boolean isFloat;
  private final double from;
  private final double to;

  // The same as whole numbers of some unit.
  private final long wholeFrom;
  private final long wholeTo;

  RampBoost(Ramp ramp) {
    this.ramp = ramp;
    isFloat = ramp.field().type() == FieldType.NUMBER;
    from = ramp.from().doubleValue();
    to = ramp.to().doubleValue();
    wholeFrom = whole(from);
    wholeTo = whole(to);
  }

  @Override
  public void score(Window window, Scores scores) {
    long[] values = new long[window.size()];
    int[] boosts = scores.boosts();
    window.bySegment(
        (live, rows, docs, count) -> {
          NumericColumn column = live.numbers(ramp.field());
          if (column.isEmpty()) {
            return;
          }
          column.gather(docs, count, values, Long.MIN_VALUE);
          for (int i = 0; i < count; i++) {
            if (values[i] != Long.MIN_VALUE || column.has(docs[i])) {
              boosts[rows[i]] += thousandthsFor(values[i]);
            }
          }
        });
  }

  int thousandthsFor(long value) {
    Ring around = ramp.around();
    double amount =
        isFloat
            ? NumericUtils.sortableLongToDouble(value)
            : (double) (around == null ? value : around.metresTo(value));
    amount = Math.clamp(amount, Math.min(from, to), Math.max(from, to));
    long whole = whole(amount);
    if (whole != NOT_WHOLE && wholeFrom != NOT_WHOLE && wholeTo != NOT_WHOLE) {
      return ramp.points() * (int) (Scores.ONE * (whole - wholeFrom) / (wholeTo - wholeFrom));
    }
    double share = Scores.ONE * ((amount - from) / (to - from));
    double doubt = 8 * Scores.ONE * (Math.ulp(from) + Math.ulp(to)) / Math.abs(to - from);
    return Math.abs(share - Math.rint(share)) > doubt
        ? ramp.points() * (int) share
        : ramp.thousandthsFor(value);
  }

  private long whole(double amount) {
    if (!isFloat) {
      return Math.abs(amount) < MAX_WHOLE ? (long) amount : NOT_WHOLE;
    }
    double units = Math.rint(amount * UNITS);
    return Math.abs(amount) < MAX_SHORT && units / UNITS == amount ? (long) units : NOT_WHOLE;
  }
}
