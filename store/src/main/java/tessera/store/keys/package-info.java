/**
 * Has a batch with this idempotency key been logged, and what was it answered?
 *
 * <p>Keys lie in immutable sorted runs, which the log carries and the primary merges as it does
 * segments. So they are off the heap, and a new primary has them at once. Thread-safe.
 */
@NullMarked
package tessera.store.keys;

import org.jspecify.annotations.NullMarked;
