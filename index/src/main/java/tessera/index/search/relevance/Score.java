package tessera.index.search.relevance;

import java.math.BigDecimal;
import java.util.function.IntConsumer;
import java.util.function.IntSupplier;
import tessera.index.search.answer.JsonOutput;
import tessera.index.search.request.Relevance;
import tessera.index.search.request.Signal;

/** The parts of one listing's score. Shares and sums are in thousandths, rounded down. */
@SuppressWarnings("EnumOrdinal") // A window has hundreds, and an EnumMap would box each share.
public final class Score {
  private static final int ONE = 1_000;
  private static final int PLACES = 3;
  private static final Signal[] SIGNALS = Signal.values();

  private final int[] shares = new int[SIGNALS.length];
  private int boosts;

  /** Reads back what {@link #encode} gave. */
  public static Score decode(IntSupplier in) {
    Score score = new Score();
    for (int i = 0; i < score.shares.length; i++) {
      score.shares[i] = in.getAsInt();
    }
    score.boosts = in.getAsInt();
    return score;
  }

  /** Gives all its parts, for a partition to send. */
  public void encode(IntConsumer out) {
    for (int share : shares) {
      out.accept(share);
    }
    out.accept(boosts);
  }

  /** A share of nothing is 0. */
  void set(Signal signal, long part, long whole) {
    shares[signal.ordinal()] = whole == 0 ? 0 : (int) (ONE * part / whole);
  }

  void boost(int points) {
    boosts += ONE * points;
  }

  void boostByThousandths(int thousandths) {
    boosts += thousandths;
  }

  /** By the ordinal of each signal. */
  static int[] weightsOf(Relevance relevance) {
    int[] weights = new int[SIGNALS.length];
    for (Signal signal : SIGNALS) {
      weights[signal.ordinal()] = relevance.weight(signal);
    }
    return weights;
  }

  long total(int[] weights) {
    long total = boosts;
    for (int i = 0; i < shares.length; i++) {
      total += (long) weights[i] * shares[i];
    }
    return total;
  }

  /** Appends a JSON object. */
  public void write(Relevance relevance, JsonOutput out) {
    out.raw("{\"score\":").raw(decimal(total(weightsOf(relevance))));
    for (Signal signal : SIGNALS) {
      out.raw(",\"").raw(signal.jsonName).raw("\":").raw(decimal(shares[signal.ordinal()]));
    }
    out.raw(",\"boosts\":")
        .raw(boosts % ONE == 0 ? Integer.toString(boosts / ONE) : decimal(boosts))
        .raw("}");
  }

  private static String decimal(long thousandths) {
    return BigDecimal.valueOf(thousandths, PLACES).toPlainString();
  }
}
