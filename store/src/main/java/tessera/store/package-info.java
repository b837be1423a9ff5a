/**
 * One node's log and the index that it adds up to. {@link tessera.store.Store} is the way in.
 *
 * <p>All state belongs to one {@link tessera.store.env.Loop}, and slow work goes to its lanes.
 * There is no other source of time, threads, randomness or I/O, so a simulator can run this very
 * code.
 */
@NullMarked
package tessera.store;

import org.jspecify.annotations.NullMarked;
