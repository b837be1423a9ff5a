package tessera.index.text;

import java.util.List;

/**
 * Other words that stand in for a range of a query's words. A listing that has them all has each
 * word of the range.
 *
 * @param to exclusive
 * @param needsHeadline whether they count only in the headline, if the schema has one
 */
public record Alternative(int from, int to, List<String> words, boolean needsHeadline) {
  public Alternative(int from, int to, List<String> words) {
    this(from, to, words, false);
  }
}
