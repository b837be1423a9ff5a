/**
 * A node that follows: finding a parent and keeping up, or standing aside while its data is damaged
 * or too new for it. On the loop.
 */
@NullMarked
package tessera.cluster.replica;

import org.jspecify.annotations.NullMarked;
