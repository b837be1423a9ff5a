/**
 * Which snapshot may a read use?
 *
 * <p>{@link tessera.cluster.read.SnapshotSelector} gives one that meets the read's {@link
 * tessera.cluster.api.ReadConsistency}, after a bounded wait, or refuses.
 */
@NullMarked
package tessera.cluster.read;

import org.jspecify.annotations.NullMarked;
