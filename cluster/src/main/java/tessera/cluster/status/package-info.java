/**
 * How does the cluster stand? Any node finds out by asking the others, down the relay tree. On the
 * loop.
 */
@NullMarked
package tessera.cluster.status;

import org.jspecify.annotations.NullMarked;
