/**
 * How is Tessera, or a peer, started on given cores and asked the same questions? Every engine
 * takes Tessera's requests and gives its answers, translating if it must. Servers listen on
 * loopback only, and die with the driver. An engine's requests may be sent from any thread.
 */
@NullMarked
package tessera.bench.engine;

import org.jspecify.annotations.NullMarked;
