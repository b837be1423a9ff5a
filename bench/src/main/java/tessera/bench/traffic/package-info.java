/**
 * What do the soak and the fault runs send? Every request goes through one {@link
 * tessera.bench.traffic.Driver}, which records it for the checker. Each has a virtual thread of its
 * own, and {@link tessera.bench.load} paces and times it.
 */
@NullMarked
package tessera.bench.traffic;

import org.jspecify.annotations.NullMarked;
