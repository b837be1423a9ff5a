package tessera.index.search.relevance;

import java.math.BigDecimal;
import java.util.EnumMap;
import java.util.Map;
import tessera.index.search.answer.JsonOutput;
import tessera.index.search.request.Relevance;
import tessera.index.search.request.Signal;

/** The parts of one listing's score. Shares and sums are in thousandths, rounded down. */
public final class Score {
  private static final int ONE = 1_000;
  private static final int PLACES = 3;
  private static final long AFTER_ANY_SCORE = 1L << 40;
  private static final Signal[] SIGNALS = Signal.values();

  private final Map<Signal, Integer> shares = new EnumMap<>(Signal.class);
  private int boostPoints;
  private boolean isExact = true;
  private boolean isGuessed;

  /** A share of nothing is 0. */
  void set(Signal signal, long part, long whole) {
    shares.put(signal, whole == 0 ? 0 : (int) (ONE * part / whole));
  }

  /**
   * @param byGuess whether it has every word, and some only by a guess
   */
  void setNear(boolean byGuess) {
    isExact = false;
    isGuessed = byGuess;
  }

  /** Whether it has every word, and some only joined, split or by another guess. */
  public boolean isGuessed() {
    return isGuessed;
  }

  /**
   * The least comes first. No guess may pass an exact match, so in a window that has one, the exact
   * matches come before all others.
   */
  public long sortKey(Relevance relevance, boolean windowHasGuess) {
    return (windowHasGuess && !isExact ? AFTER_ANY_SCORE : 0) - total(relevance);
  }

  void boost(int points) {
    boostPoints += points;
  }

  public long total(Relevance relevance) {
    long total = (long) ONE * boostPoints;
    for (Signal signal : SIGNALS) {
      total += (long) relevance.weight(signal) * shares.getOrDefault(signal, 0);
    }
    return total;
  }

  /** Appends a JSON object. */
  public void write(Relevance relevance, JsonOutput out) {
    out.raw("{\"score\":").raw(decimal(total(relevance)));
    for (Signal signal : SIGNALS) {
      out.raw(",\"").raw(signal.jsonName).raw("\":").raw(decimal(shares.getOrDefault(signal, 0)));
    }
    out.raw(",\"boosts\":").number(boostPoints).raw("}");
  }

  private static String decimal(long thousandths) {
    return BigDecimal.valueOf(thousandths, PLACES).toPlainString();
  }
}
