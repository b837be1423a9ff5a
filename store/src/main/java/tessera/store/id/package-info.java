/**
 * How is a point in a cluster's history named?
 *
 * <p>A record has a {@link tessera.store.id.LogId}: its {@link tessera.store.id.Epoch} and its
 * {@link tessera.store.id.LogPosition}. Clients get a {@link tessera.store.id.Token}, which counts
 * batches instead of records. All here is immutable.
 */
@NullMarked
package tessera.store.id;

import org.jspecify.annotations.NullMarked;
