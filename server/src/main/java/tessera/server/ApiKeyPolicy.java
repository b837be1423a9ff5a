package tessera.server;

import static java.nio.charset.StandardCharsets.ISO_8859_1;

import java.security.MessageDigest;
import java.util.List;
import java.util.Set;
import org.jspecify.annotations.Nullable;
import tessera.cluster.secrets.Access;
import tessera.cluster.secrets.ApiKey;
import tessera.index.Refusal;
import tessera.server.http.Exchange;
import tessera.server.http.Guard;
import tessera.server.http.Problem;
import tessera.server.http.Response;

/** Admits the requests that bear an API key of a high enough role. Thread-safe. */
public final class ApiKeyPolicy implements AccessPolicy {
  private static final String SCHEME = "Bearer ";
  private static final Response MISSING = unauthorized("send an API key, as 'Bearer KEY'");
  private static final Response UNKNOWN = unauthorized("this key is unknown, or was revoked");

  private static final Response ONLY_SEARCHES =
      forbidden(
          "a key with a scope, fields or origins may only search; to get a listing, filter by its id");
  private static final Response FOREIGN_ORIGIN = forbidden("Origin: is not one of this key's");
  private static final Response TOO_FAST =
      Problem.of(Refusal.Code.OVERLOADED, "this key is over its rate").toResponse();
  private static final Set<String> SEARCH_ROUTES = Set.of("search", "searches", "suggest");

  private record Known(byte[] secret, ApiKey key, @Nullable RateLimit rate) {
    static Known of(ApiKey key) {
      Integer rate = key.limits().rate();
      return new Known(
          key.secret().getBytes(ISO_8859_1),
          key,
          rate == null ? null : new RateLimit(rate, System.nanoTime()));
    }
  }

  private volatile List<Known> known = List.of();

  public ApiKeyPolicy(List<ApiKey> keys) {
    replace(keys);
  }

  /** Holds from the next request on, on connections that are open too. */
  public void replace(List<ApiKey> keys) {
    known = keys.stream().map(Known::of).toList();
  }

  @Override
  public Guard guard(Access needed) {
    return needed == Access.PUBLIC ? this::admitAnyone : exchange -> refusalOf(exchange, needed);
  }

  private @Nullable Response admitAnyone(Exchange exchange) {
    if (exchange.route().equals(Routes.PREFLIGHT)) {
      allowAnyKeysOrigin(exchange);
    }
    return null;
  }

  /** A preflight shows no key, and a page should be able to read that its key is revoked. */
  private void allowAnyKeysOrigin(Exchange exchange) {
    known.forEach(each -> allowOrigin(exchange, each.key));
  }

  /** Returns false if the key has origins, and the request comes from another. */
  private static boolean allowOrigin(Exchange exchange, ApiKey key) {
    List<String> origins = key.limits().origins();
    if (origins == null) {
      return true;
    }
    List<String> sent = exchange.headers("Origin");
    origins.stream().filter(sent::contains).forEach(exchange::allowOrigin);
    return origins.containsAll(sent);
  }

  private @Nullable Response refusalOf(Exchange exchange, Access needed) {
    List<String> sent = exchange.headers("Authorization");
    if (sent.size() != 1 || !sent.getFirst().regionMatches(true, 0, SCHEME, 0, SCHEME.length())) {
      return MISSING;
    }
    byte[] secret = sent.getFirst().substring(SCHEME.length()).strip().getBytes(ISO_8859_1);
    for (Known key : known) {
      // Its time depends on the length of the first argument, and on nothing else.
      if (MessageDigest.isEqual(key.secret, secret)) {
        return refusalOf(exchange, needed, key);
      }
    }
    allowAnyKeysOrigin(exchange);
    return UNKNOWN;
  }

  private static @Nullable Response refusalOf(Exchange exchange, Access needed, Known shown) {
    ApiKey key = shown.key;
    if (!allowOrigin(exchange, key)) {
      return FOREIGN_ORIGIN;
    }
    if (!key.role().includes(needed)) {
      return forbidden("this request needs the role " + needed + ", and the key has " + key.role());
    }
    if (key.limits().onlySearches() && !SEARCH_ROUTES.contains(exchange.route())) {
      return ONLY_SEARCHES;
    }
    // An export is judged again as it streams, and counts once.
    if (exchange.key() == null && shown.rate != null && !shown.rate.admits(System.nanoTime())) {
      exchange.decline(TOO_FAST);
    }
    exchange.admitWith(key);
    return null;
  }

  private static Response unauthorized(String cause) {
    return new Problem(401, "unauthorized", "Authorization: " + cause, false)
        .toResponse()
        .withHeader("WWW-Authenticate", "Bearer");
  }

  private static Response forbidden(String detail) {
    return new Problem(403, "forbidden", detail, false).toResponse();
  }
}
