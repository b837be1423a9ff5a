package tessera.index.text;

/**
 * A rule's phrase that stands in for one part of a {@link WordSplit}. It ranks as the split does.
 *
 * @param place that of the word in the query
 * @param first the first part, as it was typed
 * @param text as in a {@link Synonym}
 */
public record PartSynonym(int place, String first, boolean isOfFirst, String text) {}
