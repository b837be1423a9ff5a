package tessera.server.http;

import io.netty.handler.codec.http.HttpHeaders;
import io.netty.handler.codec.http.HttpRequest;
import io.netty.handler.codec.http.HttpVersion;
import java.util.regex.Pattern;

/**
 * What a request's head says of the proxies that it has passed. The case and order of its headers
 * prove nothing: for each way in which a proxy writes them, some library does so too.
 */
public final class ProxyHeaders {
  private static final Pattern VIA_HTTP_10 = Pattern.compile("(^|,)\\s*(HTTP/)?1\\.0\\s");

  private final HttpVersion version;
  private final HttpHeaders headers;

  ProxyHeaders(HttpRequest head) {
    this.version = head.protocolVersion();
    this.headers = head.headers();
  }

  /** Whether some hop is known to speak HTTP/1.0, which cannot show that a stream was cut. */
  public boolean showHttp10() {
    return version.equals(HttpVersion.HTTP_1_0)
        || headers.getAll("Via").stream().anyMatch(VIA_HTTP_10.asPredicate());
  }

  public boolean showVarnish() {
    return headers.contains("X-Varnish");
  }
}
