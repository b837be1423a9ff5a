package tessera.server;

import io.netty.util.NetUtil;
import java.util.List;
import java.util.function.Consumer;
import tessera.server.http.Exchange;
import tessera.server.http.Problem;

/**
 * Keeps web pages from changing a cluster through their reader's browser, which can reach loopback.
 * A browser sends {@code Origin} with every such request, and other clients send none.
 */
final class Origins {
  private static final Problem FORBIDDEN =
      new Problem(403, "forbidden", "Origin: a web page may not change this cluster", false);

  private Origins() {}

  static Consumer<Exchange> guard(Consumer<Exchange> handler) {
    return exchange -> {
      List<String> hosts = exchange.headers("Host");
      if (exchange.headers("Origin").stream().allMatch(origin -> isOwn(origin, hosts))) {
        handler.accept(exchange);
      } else {
        exchange.respond(FORBIDDEN.toResponse());
      }
    };
  }

  /** A site can point its own name at this node, so agreeing on a name proves nothing. */
  private static boolean isOwn(String origin, List<String> hosts) {
    if (hosts.size() != 1 || !origin.equals("http://" + hosts.getFirst())) {
      return false;
    }
    String host = hosts.getFirst().replaceFirst(":[0-9]+$", "");
    return host.equals("localhost")
        || NetUtil.isValidIpV4Address(host)
        || NetUtil.isValidIpV6Address(host);
  }
}
