package tessera.index.text;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.apache.lucene.util.BytesRef;

/**
 * The pairs of neighbouring {@link Tokens} in one field of a listing, by which its phrases are
 * indexed. Segments hold them, so they may change only with the {@link Analysis#version}.
 *
 * <p>A field may have "a b" and "b c", and yet not "a b c". So a pair is <i>firm</i> if its second
 * token never stands in the field but after its first. A field that has all the pairs of a phrase,
 * with all but the last firm, has the phrase.
 */
public final class TokenPairs {
  /** A longer token is in no pair, and a phrase with one is found by reading. */
  private static final int MAX_TOKEN_CHARS = 64;

  /** Comes before each value, as no token can. */
  private static final String GAP = "";

  /** Takes each pair, repeats included. */
  public interface Sink {
    void accept(String pair, boolean isFirm);
  }

  private TokenPairs() {}

  /** Those of a {@link TextPattern#sequence}, or none if they are not all indexed. */
  public static List<String> of(List<String> sequence) {
    List<String> pairs = new ArrayList<>();
    if (sequence.stream().allMatch(TokenPairs::isIndexed)) {
      for (int i = 1; i < sequence.size(); i++) {
        pairs.add(endingAt(i, sequence));
      }
    }
    return pairs;
  }

  /**
   * Takes a field's values. No text makes it throw: see {@link Analysis#indexWordsDespiteFaults}.
   */
  public static void index(List<String> values, Analysis analysis, Sink sink) {
    List<String> tokens = new ArrayList<>();
    for (String value : values) {
      tokens.add(GAP);
      try {
        TextPattern.tokensOf(value, analysis).forEach(token -> tokens.add(Plurals.fold(token)));
      } catch (RuntimeException | StackOverflowError fault) {
        Analysis.reportFirst(fault, new BytesRef(value));
      }
    }
    Map<String, String> soleForerunners = HashMap.newHashMap(tokens.size());
    for (int i = 1; i < tokens.size(); i++) {
      soleForerunners.merge(
          tokens.get(i), tokens.get(i - 1), (one, other) -> one.equals(other) ? one : GAP);
    }
    for (int i = 1; i < tokens.size(); i++) {
      if (isIndexed(tokens.get(i - 1)) && isIndexed(tokens.get(i))) {
        sink.accept(endingAt(i, tokens), !GAP.equals(soleForerunners.get(tokens.get(i))));
      }
    }
  }

  private static boolean isIndexed(String token) {
    return !token.isEmpty() && token.length() <= MAX_TOKEN_CHARS;
  }

  private static String endingAt(int index, List<String> tokens) {
    return tokens.get(index - 1) + ' ' + tokens.get(index);
  }
}
