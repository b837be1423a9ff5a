/**
 * How does a follower's leader log what its source has committed, and how do the two change places?
 *
 * <p>A {@link tessera.store.write.copy.CopyQueue} holds what has come. With one partition each
 * record is logged as it is. With several, a round of the follower's own takes all its groups to
 * the end of one of the source's rounds, by the usual two-phase commit. So every state is whole,
 * and no log is ever rolled back. All here belongs to the loop. See journal/followers.md.
 */
@NullMarked
package tessera.store.write.copy;

import org.jspecify.annotations.NullMarked;
