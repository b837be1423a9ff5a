/**
 * Which snapshot answers a get, a search or an export, and on which thread?
 *
 * <p>Every pin is held by a {@link tessera.server.read.PinnedRead}, which releases it on every
 * path, and sends nothing that it has not checked, after computing it, to be from an unrevoked
 * snapshot.
 *
 * <p>Gets and shoppers' searches run on an event loop, since they cost about as much as a hand-off
 * would. Anything longer runs on a bounded pool, and within the {@link
 * tessera.server.read.HeavyWorkLimiter}. A read belongs to one thread at a time. Once it has left
 * its loop, {@link tessera.server.read.ReadDeadlines} answer for it if that thread does not. What
 * it allocates is charged to the {@link tessera.server.read.SearchMemory}.
 */
@NullMarked
package tessera.server.read;

import org.jspecify.annotations.NullMarked;
