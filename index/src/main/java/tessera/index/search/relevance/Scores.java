package tessera.index.search.relevance;

import java.util.Arrays;
import java.util.List;
import org.apache.lucene.util.NumericUtils;
import tessera.index.search.request.Relevance;
import tessera.index.search.request.ScoreFormula;
import tessera.index.search.request.Signal;

/**
 * The parts of a window's scores, as a column for each, in thousandths. A row is a {@link Score}.
 */
@SuppressWarnings("EnumOrdinal")
public final class Scores {
  static final int ONE = 1_000;
  static final Signal[] SIGNALS = Signal.values();

  /** The index of the column that follows the signals'. */
  static final int BOOSTS = SIGNALS.length;

  /** In millionths. Only a search with a vector has this last column. */
  static final int COSINES = BOOSTS + 1;

  private final long[] ranks;
  private final int[][] columns;

  /** The values of the fields that a formula reads. */
  private final double[][] numbers;

  /** What the formula gave, once there are {@link #totals}. */
  private double[] results = {};

  /** Takes each row's value of the rank field. */
  Scores(long[] ranks, int columnCount, int numberCount) {
    this.ranks = ranks;
    numbers = new double[numberCount][];
    Arrays.setAll(numbers, _ -> new double[ranks.length]);
    columns = new int[columnCount][];
    Arrays.setAll(columns, _ -> new int[ranks.length]);
  }

  static int columnCount(Relevance relevance) {
    return relevance.similarPoints.isPresent() ? COSINES + 1 : COSINES;
  }

  static int numberCount(Relevance relevance) {
    return relevance.formula.isPresent() ? relevance.formula.get().numbers.size() : 0;
  }

  /** Those that the partitions have sent. */
  public static Scores of(List<Score> rows, long[] ranks, Relevance relevance) {
    Scores scores = new Scores(ranks, columnCount(relevance), numberCount(relevance));
    for (int row = 0; row < ranks.length; row++) {
      for (int i = 0; i < scores.columns.length; i++) {
        scores.columns[i][row] = rows.get(row).part(i);
      }
      for (int i = 0; i < scores.numbers.length; i++) {
        scores.numbers[i][row] = rows.get(row).number(i);
      }
    }
    return scores;
  }

  /** Rounded down. A share of nothing is 0. */
  static int share(int part, int whole) {
    return whole == 0 ? 0 : (int) ((long) ONE * part / whole);
  }

  int[] shares(Signal signal) {
    return columns[signal.ordinal()];
  }

  int[] boosts() {
    return columns[BOOSTS];
  }

  int[] cosines() {
    return columns[COSINES];
  }

  double[] numbers(int index) {
    return numbers[index];
  }

  public Score row(int row) {
    int[] parts = new int[columns.length];
    for (int i = 0; i < parts.length; i++) {
      parts[i] = columns[i][row];
    }
    double[] own = new double[numbers.length];
    Arrays.setAll(own, i -> numbers[i][row]);
    return new Score(parts, own, row < results.length ? results[row] : 0);
  }

  /** Adds what depends on the whole window, and gives numbers that sort as the rows' scores do. */
  public long[] totals(Relevance relevance) {
    addRanks();
    long[] totals = new long[ranks.length];
    for (int i = 0; i < COSINES; i++) {
      int weight = weightOf(i, relevance);
      int[] column = columns[i];
      for (int row = 0; row < totals.length; row++) {
        totals[row] += (long) weight * column[row];
      }
    }
    for (int row = 0; columns.length > COSINES && row < totals.length; row++) {
      totals[row] += pointsFor(cosines()[row], relevance);
    }
    if (relevance.formula.isPresent()) {
      results = relevance.formula.get().evaluate(totals.length, name -> columnOf(name, totals));
      Arrays.setAll(totals, row -> NumericUtils.doubleToSortableLong(results[row]));
    }
    return totals;
  }

  private double[] columnOf(ScoreFormula.Source source, long[] sums) {
    double[] column = new double[sums.length];
    switch (source) {
      case ScoreFormula.OfListing(int index) -> column = numbers[index].clone();
      case ScoreFormula.Parameter(double value) -> Arrays.fill(column, value);
      case ScoreFormula.OfSignal(Signal signal) -> divide(shares(signal), ONE, column);
      case ScoreFormula.Sum.BOOSTS -> divide(boosts(), ONE, column);
      case ScoreFormula.Sum.SIMILAR ->
          divide(columns.length > COSINES ? cosines() : new int[0], ONE * ONE, column);
      case ScoreFormula.Sum.RELEVANCE -> Arrays.setAll(column, row -> (double) sums[row] / ONE);
    }
    return column;
  }

  private static void divide(int[] parts, double unit, double[] into) {
    for (int row = 0; row < parts.length; row++) {
      into[row] = parts[row] / unit;
    }
  }

  /** Rounded down. */
  static long pointsFor(int cosine, Relevance relevance) {
    return Math.floorDiv((long) relevance.similarPoints.orElseThrow() * cosine, ONE);
  }

  static int weightOf(int column, Relevance relevance) {
    return column < BOOSTS ? relevance.weight(SIGNALS[column]) : 1;
  }

  /** Only the order of the ranks counts, so the field may have any scale. */
  private void addRanks() {
    long[] sorted = ranks.clone();
    Arrays.sort(sorted);
    int[] lesser = shares(Signal.RANK);
    Arrays.fill(lesser, 0);
    // A step of every row's bisection at a time, so that none waits for its own last.
    for (int length = sorted.length; length > 1; length -= length >>> 1) {
      int half = length >>> 1;
      for (int row = 0; row < ranks.length; row++) {
        long rank = sorted[lesser[row] + half - 1];
        long lead = rank - ranks[row];
        lesser[row] +=
            half & (int) ((lead ^ ((rank ^ ranks[row]) & (lead ^ rank))) >> (Long.SIZE - 1));
      }
    }
    for (int row = 0; row < ranks.length; row++) {
      lesser[row] = share(lesser[row], ranks.length - 1);
    }
  }
}
