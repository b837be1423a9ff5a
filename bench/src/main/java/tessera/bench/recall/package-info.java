/**
 * How often is the right listing among the first ten, when a real product is sought by another
 * shop's title for it? Tessera and Lucene's BM25 answer the same searches, in this process.
 */
@NullMarked
package tessera.bench.recall;

import org.jspecify.annotations.NullMarked;
