/**
 * What do the primary and the partitions' builders tell each other about a write?
 *
 * <p>The primary makes an {@link tessera.store.round.Attempt} at a round by sending each builder a
 * {@link tessera.store.round.Proposal}. From their {@link tessera.store.round.Vote}s it commits a
 * {@link tessera.store.round.Round}, which every partition then publishes. All here is immutable.
 */
@NullMarked
package tessera.store.round;

import org.jspecify.annotations.NullMarked;
