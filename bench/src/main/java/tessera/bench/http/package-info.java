/**
 * How does one driver send a hundred thousand requests a second? On kept connections, one request
 * on each at a time. Any thread may send. Answers arrive on a few event loops, so what waits for
 * them must be brief.
 */
@NullMarked
package tessera.bench.http;

import org.jspecify.annotations.NullMarked;
