/**
 * What is a write? A {@code Batch} is one request, parsed and within its limits, and a {@code
 * StoreWriter} gives it one {@code WriteOutcome}. A batch is parsed on any thread, and does not
 * change afterwards.
 *
 * <p>The packages below this one turn batches into records. Each may use only those before it:
 * {@code version}, {@code flush}, {@code bulk}, {@code queue}, {@code round}, {@code epoch}.
 */
@NullMarked
package tessera.store.write;

import org.jspecify.annotations.NullMarked;
