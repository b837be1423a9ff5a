/**
 * What does each HTTP request mean, and what is it told?
 *
 * <p>This package routes requests and answers writes and operators' questions, all through a {@link
 * tessera.cluster.api.Service}. {@code tessera.server.read} answers reads, and {@code
 * tessera.server.http} moves the bytes.
 *
 * <p>Handlers run on a connection's event loop, which they share with shoppers' searches, so none
 * of them blocks.
 */
@NullMarked
package tessera.server;

import org.jspecify.annotations.NullMarked;
