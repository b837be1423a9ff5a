/**
 * Is there room on the disk?
 *
 * <p>{@link tessera.store.space.DiskSpace} grants the reservations for writes, and keeps the
 * ballast file, from which control records and checkpoints get room when the disk is full.
 */
@NullMarked
package tessera.store.space;

import org.jspecify.annotations.NullMarked;
