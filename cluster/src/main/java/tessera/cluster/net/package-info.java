/**
 * How do messages reach another node? As checksummed frames, on one TCP connection per peer and
 * channel. A connection carries messages one way, and signs of life the other.
 *
 * <p>Nothing is ever sent again: a connection that fails takes its queue with it, and the protocol
 * recovers. Every queue is bounded. Encoding, decoding and I/O happen on this package's own
 * threads, and only the listener runs on the node's loop.
 */
@NullMarked
package tessera.cluster.net;

import org.jspecify.annotations.NullMarked;
