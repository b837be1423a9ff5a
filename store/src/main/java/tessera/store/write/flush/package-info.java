/**
 * How do batches become one commit?
 *
 * <p>A {@code Flush} works on top of one manifest and changes nothing outside itself, so one that
 * fails or is given up costs only its time. Its steps are jobs. {@code FlushRun}, which takes it
 * through the lanes, belongs to the loop.
 */
@NullMarked
package tessera.store.write.flush;

import org.jspecify.annotations.NullMarked;
