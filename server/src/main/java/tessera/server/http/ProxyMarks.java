package tessera.server.http;

import io.netty.handler.codec.http.HttpHeaders;
import io.netty.handler.codec.http.HttpRequest;
import io.netty.handler.codec.http.HttpVersion;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;

/**
 * What a request's head shows of the proxies that it has passed. nginx and HAProxy add no header of
 * their own, but each writes a head in a way that common clients do not. The heads that were
 * compared are in journal/bug-late-through-haproxy.md.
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
    return version.equals(HttpVersion.HTTP_1_0) || isForwarded() || showVarnish() || showNginx();
  }

  public boolean showVarnish() {
    return headers.contains("X-Varnish");
  }

  /**
   * It drops {@code Connection}, and puts names in lower case but keeps their order. Libraries that
   * write so themselves put {@code host} after {@code user-agent}.
   */
  public boolean showHaproxy() {
    if (headers.contains("Connection")) {
      return false;
    }
    List<String> names = names();
    int host = names.indexOf("host");
    return host == 0 || (host > 0 && (host < names.indexOf("user-agent") || isForwarded()));
  }

  /** It writes these two ahead of the client's own. Libraries put theirs first, or have none. */
  private boolean showNginx() {
    if (!"close".equals(headers.get("Connection"))) {
      return false;
    }
    List<String> names = names();
    int host = names.indexOf("Host");
    return host >= 0
        && names.indexOf("Connection") == host + 1
        && names.stream().skip(host).anyMatch(ProxyMarks::isSentByLibraries);
  }

  private static boolean isSentByLibraries(String name) {
    return Stream.of("User-Agent", "Accept", "Accept-Encoding").anyMatch(name::equalsIgnoreCase);
  }

  private boolean isForwarded() {
    return Stream.of("Via", "Forwarded", "X-Forwarded-For", "X-Real-IP")
        .anyMatch(headers::contains);
  }

  private List<String> names() {
    return headers.entries().stream().map(Map.Entry::getKey).toList();
  }
}
