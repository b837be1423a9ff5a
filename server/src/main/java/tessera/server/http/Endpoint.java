package tessera.server.http;

import java.util.function.Consumer;

/**
 * What serves one kind of request.
 *
 * @param route its name in metrics
 * @param handler called on the event loop once the body is whole; it must see that the exchange is
 *     answered, or throw
 */
public record Endpoint(String route, Guard guard, int maxBodyBytes, Consumer<Exchange> handler) {}
