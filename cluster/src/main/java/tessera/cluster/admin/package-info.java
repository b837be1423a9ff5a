/**
 * What may an operator ask of a node? Its status, a handover, a removal, a recovery, or to leave
 * the group before it stops. On the loop.
 */
@NullMarked
package tessera.cluster.admin;

import org.jspecify.annotations.NullMarked;
