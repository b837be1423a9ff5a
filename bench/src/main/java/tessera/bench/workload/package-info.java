/**
 * What does a marketplace send? The listings, writes and searches of a {@link
 * tessera.bench.workload.Market}, of made-up or real text, and of the plainer reference {@link
 * tessera.bench.workload.Workload}. Each is a pure function of a seed and its number, so that
 * nothing has to be stored to be checked later. Thread-safe.
 */
@NullMarked
package tessera.bench.workload;

import org.jspecify.annotations.NullMarked;
