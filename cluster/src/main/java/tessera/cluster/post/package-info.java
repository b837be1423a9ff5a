/**
 * What the posts have in common. A node holds exactly one, and moves only like this:
 *
 * <pre>
 * replica  -> claimant   the primary is silent, or asks it to succeed, or an operator forces it
 * claimant -> primary    it has evidence, and has adopted the best log
 * claimant -> replica    its claim failed, stalled or was superseded
 * primary  -> replica    it learned of a newer epoch
 * any      -> mender     it found its own data damaged
 * mender   -> replica    the damage is mended, or it has given up its log
 * any      -> bystander  it met a format that it cannot read
 * </pre>
 */
@NullMarked
package tessera.cluster.post;

import org.jspecify.annotations.NullMarked;
