/**
 * How long does the search engine alone take, beside the quickest use of Lucene that we know?
 *
 * <p>Both hold one {@link tessera.bench.search.Catalogue}, in the same segments, in one process.
 * They take turns on one thread, so that whatever else the machine does slows both alike, and every
 * answer of one is compared with the other's, byte for byte.
 */
@NullMarked
package tessera.bench.search;

import org.jspecify.annotations.NullMarked;
