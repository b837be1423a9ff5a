/**
 * How is a whole state written down?
 *
 * <p>A {@link tessera.store.checkpoint.Checkpoint} is what recovery starts from, and only a new one
 * lets files go. An {@link tessera.store.checkpoint.Image} has the same format, for another node to
 * copy, and a {@link tessera.store.checkpoint.Backup} keeps an image readable. The bookkeeping
 * belongs to the loop.
 */
@NullMarked
package tessera.store.checkpoint;

import org.jspecify.annotations.NullMarked;
