/**
 * What did clients ask, and what were they told? A record of a cluster from its creation on.
 *
 * <p>All times are nanoseconds on one clock, the clients', which may be simulated. Nothing here
 * reads a clock or opens a socket. Any thread may record.
 */
@NullMarked
package tessera.verify.history;

import org.jspecify.annotations.NullMarked;
