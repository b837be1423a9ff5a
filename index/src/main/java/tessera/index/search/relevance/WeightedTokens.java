package tessera.index.search.relevance;

import java.util.BitSet;
import java.util.HashMap;
import java.util.Map;

/**
 * Distinct tokens of a query, and which of them a listing holds. Long words and numbers tend to be
 * the rare ones, so they weigh more, and no other listing need be asked.
 */
final class WeightedTokens {
  private static final int MAX_LETTERS = 8;
  private static final int NUMBER_BONUS = 4;

  private final Map<String, Integer> numbers = new HashMap<>();
  private final BitSet held = new BitSet();
  private int totalWeight;
  private int heldWeight;

  /** Returns the token's number. */
  int add(String token) {
    Integer known = numbers.putIfAbsent(token, numbers.size());
    totalWeight += known == null ? weightOf(token) : 0;
    return known == null ? numbers.size() - 1 : known;
  }

  /** Notes that the listing has a token. Returns its number, or -1 if it is none of these. */
  int hold(String token) {
    int number = numbers.getOrDefault(token, -1);
    if (number >= 0 && !held.get(number)) {
      held.set(number);
      heldWeight += weightOf(token);
    }
    return number;
  }

  int count() {
    return numbers.size();
  }

  int totalWeight() {
    return totalWeight;
  }

  /** Readies it for the next listing too. */
  int takeHeldWeight() {
    int weight = heldWeight;
    held.clear();
    heldWeight = 0;
    return weight;
  }

  private static int weightOf(String token) {
    boolean isNumber = token.charAt(0) >= '0' && token.charAt(0) <= '9';
    int letters = token.codePointCount(0, token.length());
    return Math.min(MAX_LETTERS, letters) + (isNumber ? NUMBER_BONUS : 0);
  }
}
