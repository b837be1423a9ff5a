/**
 * What does a marketplace send? The listings, writes and searches of two workloads, {@link
 * tessera.bench.workload.Market} and the plainer reference {@link tessera.bench.workload.Workload}.
 * Each is a pure function of a seed and its number, so that nothing has to be stored to be checked
 * later. Thread-safe.
 */
@NullMarked
package tessera.bench.workload;

import org.jspecify.annotations.NullMarked;
