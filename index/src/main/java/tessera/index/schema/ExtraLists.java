package tessera.index.schema;

/**
 * The lists that a schema asks for besides one for each word. They change no answer.
 *
 * <p>Both are off by default, since every write of text would pay for them: each about doubles the
 * terms of a listing. See journal/phrase-and-field-lists.md for their costs and gains.
 *
 * @param byField a list for each word of each searched field. Turn it on for an {@code in} that
 *     names other fields than the headline's, or for frequent filters on one field's words.
 * @param phrases a list for each pair of neighbours in each searched field, with which a phrase
 *     seldom reads a stored listing. Turn it on if phrases are more than a rarity.
 */
public record ExtraLists(boolean byField, boolean phrases) {
  public int count() {
    return (byField ? 1 : 0) + (phrases ? 1 : 0);
  }
}
