/**
 * How much memory may each kind of work take?
 *
 * <p>The limits stand together because they share one process. They are values, for any thread.
 */
@NullMarked
package tessera.index.memory;

import org.jspecify.annotations.NullMarked;
