/**
 * How does a follower's leader get the records of its source?
 *
 * <p>The cluster feeds each {@link tessera.store.follow.SourceStream} what it wants. All here
 * belongs to the loop. See journal/followers.md.
 */
@NullMarked
package tessera.store.follow;

import org.jspecify.annotations.NullMarked;
