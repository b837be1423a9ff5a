/**
 * How is a cluster put under load? Every request goes through one {@link
 * tessera.bench.traffic.Driver}, which records it for the checker.
 *
 * <p>Load is open loop: each request has a due time and a virtual thread of its own, and is timed
 * from when it was due, so a stall counts against every request that it delays.
 */
@NullMarked
package tessera.bench.traffic;

import org.jspecify.annotations.NullMarked;
