package tessera.server;

import static tessera.index.Refusal.Code.INVALID_REQUEST;

import org.jspecify.annotations.Nullable;
import tessera.index.listing.OperationReader;
import tessera.server.http.Arguments;
import tessera.server.http.Exchange;

/**
 * Reads which listing a request names, in its path or as its parameter {@code id}.
 *
 * <p>A proxy may decode a path and tidy it, so that {@code a%2F..%2F1} arrives as {@code 1}, which
 * is another listing. It leaves no trace of that, but it touches neither the query nor the body.
 */
final class ListingIds {
  static final String PATH = "/v1/listings";
  static final String PREFIX = PATH + "/";

  private static final String BY_QUERY = PATH + "?id=ID";

  private ListingIds() {}

  /** A path alone may not name an id that a proxy would rewrite, or that one may have made. */
  static String toRead(Exchange exchange, Arguments arguments) {
    String id = inQuery(exchange, arguments);
    if (id != null) {
      return id;
    }
    String inPath = exchange.target().pathAfter(PREFIX);
    // A proxy that tidies a path also leaves its slashes decoded.
    boolean hasBareSlash = exchange.target().path().indexOf('/', PREFIX.length()) >= 0;
    if (hasBareSlash || isUntidy(inPath)) {
      throw INVALID_REQUEST.because(
          "id: a proxy may rewrite the slashes and dots in this path; use " + BY_QUERY);
    }
    return inPath;
  }

  /** If this is the path's, the body has an id too, and the caller must see that they agree. */
  static String toWrite(Exchange exchange, Arguments arguments) {
    String id = inQuery(exchange, arguments);
    if (id == null && !OperationReader.hasId(exchange.body())) {
      throw INVALID_REQUEST.because(
          "id: a proxy may rewrite a path, so a write must name its id in the body too, or use "
              + BY_QUERY
              + "; a PUT or DELETE also needs an Idempotency-Key header or a version");
    }
    return id != null ? id : exchange.target().pathAfter(PREFIX);
  }

  /** Null only if the path has an id. */
  private static @Nullable String inQuery(Exchange exchange, Arguments arguments) {
    String id = arguments.takeText("id");
    if (exchange.target().path().length() <= PREFIX.length()) {
      if (id == null || id.isEmpty()) {
        throw INVALID_REQUEST.because("id: name the listing, as in " + BY_QUERY);
      }
    } else if (id != null && !id.equals(exchange.target().pathAfter(PREFIX))) {
      throw INVALID_REQUEST.because(
          "id: must agree with the id in the path, which a proxy may have rewritten; use "
              + BY_QUERY);
    }
    return id;
  }

  private static boolean isUntidy(String id) {
    String segments = "/" + id + "/";
    return segments.contains("//") || segments.contains("/./") || segments.contains("/../");
  }
}
