/**
 * What does a group's leader log in its epoch?
 *
 * <p>{@code EpochWriter} is the primary's writer, and {@code PartitionWriter} a builder's. Both are
 * a {@code LogWriter}, which logs merges, sweeps, reclaim points and groups between the turns. A
 * store has at most one open writer, and nothing else appends meanwhile. Belongs to the loop.
 */
@NullMarked
package tessera.store.write.epoch;

import org.jspecify.annotations.NullMarked;
