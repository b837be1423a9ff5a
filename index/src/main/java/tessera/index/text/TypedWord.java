package tessera.index.text;

/**
 * A word of a query as it stands among the others, stop words included.
 *
 * @param place how many words that count come before it
 * @param counts false for a stop word that is left out
 * @param bound whether it and the next may be one word, as across a hyphen
 */
public record TypedWord(QueryWord word, int place, boolean counts, boolean bound) {}
