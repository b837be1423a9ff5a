/**
 * What are the records, and how do they survive a crash?
 *
 * <p>Records form a chain by epoch and position, and none is ever overwritten. {@link
 * tessera.store.log.Log} belongs to the loop; ids, edits and records are immutable.
 */
@NullMarked
package tessera.store.log;

import org.jspecify.annotations.NullMarked;
