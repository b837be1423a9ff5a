/**
 * Leading one epoch.
 *
 * <p>The invariant that all of it keeps: every committed record is durable on a commit set of the
 * listed group. So whoever hears from one node of each such set has seen them all. All on the loop.
 */
@NullMarked
package tessera.cluster.primary;

import org.jspecify.annotations.NullMarked;
