package tessera.server;

import static java.nio.charset.StandardCharsets.ISO_8859_1;

import java.security.MessageDigest;
import java.util.List;
import org.jspecify.annotations.Nullable;
import tessera.cluster.secrets.Access;
import tessera.cluster.secrets.ApiKey;
import tessera.server.http.Exchange;
import tessera.server.http.Guard;
import tessera.server.http.Problem;
import tessera.server.http.Response;

/** Admits the requests that bear an API key of a high enough role. Thread-safe. */
public final class ApiKeyPolicy implements AccessPolicy {
  private static final String SCHEME = "Bearer ";
  private static final Response MISSING = unauthorized("send an API key, as 'Bearer KEY'");
  private static final Response UNKNOWN = unauthorized("this key is unknown, or was revoked");

  private record Known(byte[] secret, Access role) {}

  private volatile List<Known> known = List.of();

  public ApiKeyPolicy(List<ApiKey> keys) {
    replace(keys);
  }

  /** Holds from the next request on, on connections that are open too. */
  public void replace(List<ApiKey> keys) {
    known =
        keys.stream().map(key -> new Known(key.secret().getBytes(ISO_8859_1), key.role())).toList();
  }

  @Override
  public Guard guard(Access needed) {
    return needed == Access.PUBLIC ? _ -> null : exchange -> refusalOf(exchange, needed);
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
        return key.role.includes(needed) ? null : forbidden(key.role, needed);
      }
    }
    return UNKNOWN;
  }

  private static Response unauthorized(String cause) {
    return new Problem(401, "unauthorized", "Authorization: " + cause, false)
        .toResponse()
        .withHeader("WWW-Authenticate", "Bearer");
  }

  private static Response forbidden(Access held, Access needed) {
    String detail = "this request needs the role " + needed + ", and the key has " + held;
    return new Problem(403, "forbidden", detail, false).toResponse();
  }
}
