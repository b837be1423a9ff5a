/**
 * How does a store start, and what does it do in the background?
 *
 * <p>Recovery, checkpoints, images, scrubbing, and the choice of files to let go. No file goes that
 * recovery from the durable checkpoint would need. Belongs to the loop.
 */
@NullMarked
package tessera.store.upkeep;

import org.jspecify.annotations.NullMarked;
