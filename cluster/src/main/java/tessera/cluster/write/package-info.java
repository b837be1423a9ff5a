/**
 * How does a batch reach the primary's store?
 *
 * <p>Any node's {@link tessera.cluster.write.WriteForwarder} sends it to the primary, where {@link
 * tessera.cluster.write.WriteAdmission} admits it, has it parsed off the loop and submits it. The
 * memory of the batches under way is bounded. The rest is on the loop.
 */
@NullMarked
package tessera.cluster.write;

import org.jspecify.annotations.NullMarked;
