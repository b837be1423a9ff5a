/**
 * When is a request sent, and how is it timed? This is the load driver of the benchmarks, the soak
 * and the fault runs, and it knows nothing of what they send. At a set rate the loop is open: a
 * request is timed from when it was due, so a stall counts against every request that it delays.
 * Thread-safe, unless a class says otherwise.
 */
@NullMarked
package tessera.bench.load;

import org.jspecify.annotations.NullMarked;
