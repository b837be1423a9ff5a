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
  private static final long AFTER_ANY_SCORE = 1L << 40;
  private static final Signal[] SIGNALS = Signal.values();

  private final int[] shares = new int[SIGNALS.length];
  private int boosts;
  private boolean isExact = true;
  private boolean isGuessed;

  /** Reads back what {@link #encode} gave. */
  public static Score decode(IntSupplier in) {
    Score score = new Score();
    for (int i = 0; i < score.shares.length; i++) {
      score.shares[i] = in.getAsInt();
    }
    score.boosts = in.getAsInt();
    score.isExact = in.getAsInt() != 0;
    score.isGuessed = in.getAsInt() != 0;
    return score;
  }

  /** Gives all its parts, for a partition to send. */
  public void encode(IntConsumer out) {
    for (int share : shares) {
      out.accept(share);
    }
    out.accept(boosts);
    out.accept(isExact ? 1 : 0);
    out.accept(isGuessed ? 1 : 0);
  }

  /** A share of nothing is 0. */
  void set(Signal signal, long part, long whole) {
    shares[signal.ordinal()] = whole == 0 ? 0 : (int) (ONE * part / whole);
  }

  /**
   * @param byGuess whether it has every word, and some only by a guess
   */
  void setNear(boolean byGuess) {
    isExact = false;
    isGuessed = byGuess;
  }

  /** Whether it has every word, and some only joined, split or by another guess. */
  boolean isGuessed() {
    return isGuessed;
  }

  /**
   * The least comes first. No guess may pass an exact match, so in a window that has one, the exact
   * matches come before all others.
   */
  long sortKey(int[] weights, boolean windowHasGuess) {
    return (windowHasGuess && !isExact ? AFTER_ANY_SCORE : 0) - total(weights);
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

  private long total(int[] weights) {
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
