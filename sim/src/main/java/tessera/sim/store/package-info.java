/**
 * Does a store give the oracle's answers at every snapshot that it keeps, whatever was flushed,
 * merged, reclaimed or lost to a power cut? One store leads and one follows, with the least
 * protocol that can join them, so that a failure here is the store's.
 */
@NullMarked
package tessera.sim.store;

import org.jspecify.annotations.NullMarked;
