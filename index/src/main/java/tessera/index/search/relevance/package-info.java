/**
 * How well does one listing answer a query?
 *
 * <p>A score comes from the listing's own headline and values, and from the ranks of the others in
 * its window. No count of words across listings goes into it, so merges cannot change it. It is
 * worked out in whole numbers. Everything here belongs to one search.
 */
@NullMarked
package tessera.index.search.relevance;

import org.jspecify.annotations.NullMarked;
