/**
 * How does a store start from what is on its disk?
 *
 * <p>{@link tessera.store.recovery.StoreRecovery} reads the newest checkpoint and the log after it.
 * If damage prevents that, it gives up nothing: the node has a {@link
 * tessera.store.recovery.DamagedStore} until it is repaired. Belongs to the loop.
 */
@NullMarked
package tessera.store.recovery;

import org.jspecify.annotations.NullMarked;
