/**
 * Leading one epoch.
 *
 * <p>The invariant that all of it keeps: every committed record is durable on the listed primary
 * and on one listed standby. So whoever hears from one node of each such pair has seen them all.
 * All on the loop.
 */
@NullMarked
package tessera.cluster.primary;

import org.jspecify.annotations.NullMarked;
