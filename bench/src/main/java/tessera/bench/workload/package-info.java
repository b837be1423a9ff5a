/**
 * What does a marketplace send? The reference listings, writes and queries, each a pure function of
 * a seed and its number, so that nothing has to be stored to be checked later. Thread-safe.
 */
@NullMarked
package tessera.bench.workload;

import org.jspecify.annotations.NullMarked;
