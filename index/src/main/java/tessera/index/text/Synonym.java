package tessera.index.text;

/**
 * A rule's phrase that stands in for a range of a query's words. A listing that the phrase would
 * find as a query has each word of the range.
 *
 * @param to exclusive
 * @param text the phrase as the rule has it; see {@link SynonymPhrase}
 * @param beside a character that the listing must have too, or nothing. It is what is left of a run
 *     of an unspaced script, if that is too little for a pair.
 */
public record Synonym(int from, int to, String text, String beside) {
  /** Its phrase, as the synonym of a query of one word. */
  public Synonym alone() {
    return new Synonym(0, 1, text, "");
  }
}
