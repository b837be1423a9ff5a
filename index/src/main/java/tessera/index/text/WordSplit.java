package tessera.index.text;

import java.util.List;

/**
 * One word of a query, read as two.
 *
 * @param needsHeadline whether any prose has one of them, so that they count only in the headline
 */
public record WordSplit(QueryWord first, QueryWord second, boolean needsHeadline) {
  /** A shorter start of the second part is in any prose. */
  private static final int MIN_TELLING_START = 4;

  /** Those by which a listing may have the first part. */
  public List<String> firstStems(Analysis analysis) {
    return WordGuesses.stemsOfFirst(first.typed(), analysis);
  }

  public List<String> secondStems(Analysis analysis) {
    return Stems.ofWord(second.typed(), analysis);
  }

  /** Whether the second part, if it is unfinished, may be completed outside the headline too. */
  public boolean hasTellingStart() {
    return !needsHeadline && second.typed().length() >= MIN_TELLING_START;
  }
}
