package tessera.server.http;

import io.netty.handler.codec.http.HttpHeaders;
import io.netty.handler.codec.http.HttpRequest;
import io.netty.handler.codec.http.HttpVersion;
import java.util.stream.Stream;

/**
 * What a request's head says of the proxies that it has passed. The case and order of its headers
 * prove nothing: for each way in which a proxy writes them, some library does so too.
 */
public final class ProxyMarks {
  private final HttpVersion version;
  private final HttpHeaders headers;

  ProxyMarks(HttpRequest head) {
    this.version = head.protocolVersion();
    this.headers = head.headers();
  }

  /** Whether it has passed a proxy that may rewrite or repeat requests, which HAProxy does not. */
  public boolean showRewriter() {
    return version.equals(HttpVersion.HTTP_1_0) || isForwarded() || showVarnish();
  }

  public boolean showVarnish() {
    return headers.contains("X-Varnish");
  }

  private boolean isForwarded() {
    return Stream.of("Via", "Forwarded", "X-Forwarded-For", "X-Real-IP")
        .anyMatch(headers::contains);
  }
}
