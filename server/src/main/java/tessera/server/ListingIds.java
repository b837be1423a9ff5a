package tessera.server;

import static tessera.index.Refusal.Code.INVALID_REQUEST;

import tessera.server.http.Arguments;
import tessera.server.http.Exchange;

/**
 * Reads which listing a request names: the rest of its path, or else its parameter {@code id}.
 *
 * <p>A proxy may decode a path and tidy it, so that {@code shop%2F%2F1} arrives as {@code shop/1},
 * which is another listing. No proxy touches the query. See {@link Proxies}.
 */
final class ListingIds {
  static final String PATH = "/v1/listings";
  static final String PREFIX = PATH + "/";

  private ListingIds() {}

  static String take(Exchange exchange, Arguments arguments) {
    String path = exchange.target().path();
    if (path.length() <= PREFIX.length()) {
      String id = arguments.takeText("id");
      if (id == null || id.isEmpty()) {
        throw INVALID_REQUEST.because("id: the path must go on from " + PREFIX + " with an id");
      }
      return id;
    }
    return exchange.target().pathAfter(PREFIX);
  }
}
