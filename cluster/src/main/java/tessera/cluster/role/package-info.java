/**
 * What the states of a node's role have in common. A node is in exactly one {@link
 * tessera.cluster.role.RoleState}, and moves only like this:
 *
 * <pre>
 * replica   -> candidate     the primary is silent or hands over, or an operator forces it
 * candidate -> primary       it has a quorum, and has adopted the best log
 * candidate -> replica       its claim failed, stalled or was superseded
 * primary   -> replica       it stepped down, or learned of a newer epoch
 * any       -> repairing     it found its own data damaged
 * repairing -> replica       the damage is repaired, or it has given up its log
 * any       -> incompatible  it met a format that it cannot read
 * </pre>
 */
@NullMarked
package tessera.cluster.role;

import org.jspecify.annotations.NullMarked;
