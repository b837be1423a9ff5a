/**
 * How quickly can Lucene's postings answer the reference searches, given every help we know?
 *
 * <p>The index is sorted by rank and has no frequencies or norms. A plan like Tessera's reads the
 * postings directly, with no query or collector. Ranks, facet ordinals, prices and times are flat
 * arrays over the whole index, and which listings are in stock is a bit set. All of those are made
 * once, at opening, as no index under writes could make them. Hits are stored as finished JSON.
 */
@NullMarked
package tessera.bench.search.lucene;

import org.jspecify.annotations.NullMarked;
