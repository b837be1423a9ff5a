/**
 * How is a cluster of real processes started, disturbed and stopped? One thread uses a handle at a
 * time, and it signals only processes that its own directory names.
 */
@NullMarked
package tessera.bench.cluster;

import org.jspecify.annotations.NullMarked;
