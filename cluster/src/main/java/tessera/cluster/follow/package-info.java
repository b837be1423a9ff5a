/**
 * How does a follower cluster reach its source?
 *
 * <p>The source notes only where its followers are, and never waits for their copies. Each of the
 * follower's leaders pulls from one node of the source's group, and its primary alone asks how far
 * the source has come. All state belongs to the loop. See journal/the-followers-link.md.
 */
@NullMarked
package tessera.cluster.follow;

import org.jspecify.annotations.NullMarked;
