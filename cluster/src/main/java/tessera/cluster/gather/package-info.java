/**
 * How does any node read all the partitions at one snapshot?
 *
 * <p>It watches a {@link tessera.cluster.gather.Row} of nodes, one of each partition, and reads at
 * the newest seq that all of them have. A partition answers at exactly that seq or refuses, so it
 * is safe to ask any of its nodes, and to ask twice. There are no partial results.
 *
 * <p>The row is chosen on the loop. Asks and replies never pass through it.
 */
@NullMarked
package tessera.cluster.gather;

import org.jspecify.annotations.NullMarked;
