/**
 * How do batches become records?
 *
 * <p>Writes of every kind are logged in the order of one {@code WriteQueue}. One flush runs at a
 * time, against the staged manifest, and no merge is logged while it does. A batch is answered
 * once, and as saved only when it is committed. Belongs to the loop, but for parsing a batch and
 * the steps of a flush.
 *
 * <p>A <i>bulk</i> batch selects listings by a filter. {@code BulkWriter} gives it a flush of its
 * own.
 *
 * <p>With several partitions a <i>round</i> takes the place of a flush. The primary's {@code
 * RoundRunner} proposes it, and each builder's {@code PartitionWriter} flushes its share.
 */
@NullMarked
package tessera.store.write;

import org.jspecify.annotations.NullMarked;
