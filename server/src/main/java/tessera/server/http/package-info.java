/**
 * How do requests arrive and answers leave, without any client costing more than its share?
 *
 * <p>A connection has at most one {@link tessera.server.http.Exchange} at a time, so answers leave
 * in the order of their requests. Every exchange is answered exactly once, even if its client has
 * gone: that is what gives back the memory of its body. Whenever the server waits for a client, a
 * deadline is running.
 *
 * <p>A connection's state belongs to its event loop. An exchange may be answered from any thread,
 * and a read that waits in one loop's queue may be handled by another loop.
 */
@NullMarked
package tessera.server.http;

import org.jspecify.annotations.NullMarked;
