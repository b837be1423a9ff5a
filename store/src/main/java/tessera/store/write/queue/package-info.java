/**
 * In which order does the primary log writes, and when does it answer them?
 *
 * <p>Writes of every kind are logged in the order of one {@code WriteQueue}. One turn runs at a
 * time, against the staged manifest, and no merge is logged while it does. A write is answered
 * once, and as saved only when it is committed. Belongs to the loop.
 */
@NullMarked
package tessera.store.write.queue;

import org.jspecify.annotations.NullMarked;
