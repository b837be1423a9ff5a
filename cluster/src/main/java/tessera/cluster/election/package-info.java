/**
 * How does a cluster get a new primary?
 *
 * <p>A replica's {@link tessera.cluster.election.FailureDetector} decides when it should try. As a
 * {@link tessera.cluster.election.Candidate} it claims the next epoch, fences the old group, waits
 * for an {@link tessera.cluster.group.ElectionQuorum} and adopts the best log. All on the loop.
 */
@NullMarked
package tessera.cluster.election;

import org.jspecify.annotations.NullMarked;
