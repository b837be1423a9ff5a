/**
 * What does a store do in the background?
 *
 * <p>{@link tessera.store.maintenance.Maintenance} runs checkpoints, scrubbing and the disk's
 * monitor, and chooses the files to let go. No file goes that recovery from the durable checkpoint
 * would need. Belongs to the loop.
 */
@NullMarked
package tessera.store.maintenance;

import org.jspecify.annotations.NullMarked;
