package tessera.index.search.relevance;

import static tessera.index.search.relevance.Scores.BOOSTS;
import static tessera.index.search.relevance.Scores.ONE;
import static tessera.index.search.relevance.Scores.SIGNALS;

import java.math.BigDecimal;
import java.util.Arrays;
import java.util.function.LongConsumer;
import java.util.function.LongSupplier;
import tessera.index.search.answer.JsonOutput;
import tessera.index.search.request.Relevance;

/** One listing's row of {@link Scores}, for a partition to send or an answer to show. */
public final class Score {
  private static final int PLACES = 3;

  private final int[] parts;

  private final double[] numbers;

  /** What a formula made of them. A partition does not know it. */
  private final double result;

  Score(int[] parts, double[] numbers, double result) {
    this.parts = parts;
    this.numbers = numbers;
    this.result = result;
  }

  /** Reads back what {@link #encode} gave. */
  public static Score decode(LongSupplier in, Relevance relevance) {
    int[] parts = new int[Scores.columnCount(relevance)];
    Arrays.setAll(parts, _ -> (int) in.getAsLong());
    double[] numbers = new double[Scores.numberCount(relevance)];
    Arrays.setAll(numbers, _ -> Double.longBitsToDouble(Long.reverse(in.getAsLong())));
    return new Score(parts, numbers, 0);
  }

  /** A round number's bits end in zeros, so they are reversed to make a small long. */
  public void encode(LongConsumer out) {
    for (int part : parts) {
      out.accept(part);
    }
    for (double number : numbers) {
      out.accept(Long.reverse(Double.doubleToLongBits(number)));
    }
  }

  double number(int index) {
    return numbers[index];
  }

  int part(int column) {
    return parts[column];
  }

  /** Appends a JSON object. */
  public void write(Relevance relevance, JsonOutput out) {
    boolean hasCosine = parts.length > Scores.COSINES;
    long total = hasCosine ? Scores.pointsFor(parts[Scores.COSINES], relevance) : 0;
    for (int i = 0; i < Scores.COSINES; i++) {
      total += (long) Scores.weightOf(i, relevance) * parts[i];
    }
    out.raw("{\"score\":");
    if (relevance.formula.isPresent()) {
      out.raw(Double.toString(result)).raw(",\"relevance\":");
    }
    out.raw(decimal(total));
    for (int i = 0; i < SIGNALS.length; i++) {
      out.raw(",\"").raw(SIGNALS[i].jsonName).raw("\":").raw(decimal(parts[i]));
    }
    if (hasCosine) {
      out.raw(",\"similar\":")
          .raw(BigDecimal.valueOf(parts[Scores.COSINES], 2 * PLACES).toPlainString());
    }
    int boosts = parts[BOOSTS];
    out.raw(",\"boosts\":")
        .raw(boosts % ONE == 0 ? Integer.toString(boosts / ONE) : decimal(boosts))
        .raw("}");
  }

  private static String decimal(long thousandths) {
    return BigDecimal.valueOf(thousandths, PLACES).toPlainString();
  }
}
