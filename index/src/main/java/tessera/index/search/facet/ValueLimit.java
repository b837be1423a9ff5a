package tessera.index.search.facet;

/**
 * Which of a facet's values are listed.
 *
 * @param best so many of the commonest, in order
 * @param allUpTo but if there are no more than this, all of them, in any order
 */
public record ValueLimit(int best, int allUpTo) {}
