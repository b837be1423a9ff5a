package tessera.server;

import io.netty.util.NetUtil;
import java.net.InetSocketAddress;
import java.util.List;
import java.util.Set;
import org.jspecify.annotations.Nullable;
import tessera.cluster.secrets.Access;
import tessera.server.http.Exchange;
import tessera.server.http.Guard;
import tessera.server.http.Problem;
import tessera.server.http.Response;

/**
 * Guards a node that has no keys from web pages, whose reader's browser can reach loopback.
 *
 * <p>A browser sends {@code Origin} with every request that could change something, and other
 * clients send none. It hides the answer from a page of another origin, unless that page's site has
 * pointed its own name at this node, which shows in {@code Host}.
 */
public final class OriginPolicy implements AccessPolicy {
  private static final Response FOREIGN_ORIGIN =
      forbidden("Origin: a web page may not change this cluster");
  private static final Response FOREIGN_HOST =
      forbidden("Host: without secrets, a node on loopback must be called localhost or by address");

  /** A balancer asks these under a name of its own. */
  private static final Set<String> HEALTH_CHECKS = Set.of("live", "ready");

  private final InetSocketAddress listening;

  public OriginPolicy(InetSocketAddress listening) {
    this.listening = listening;
  }

  @Override
  public Guard guard(Access needed) {
    return exchange -> refusalOf(exchange, needed);
  }

  private @Nullable Response refusalOf(Exchange exchange, Access needed) {
    List<String> hosts = exchange.headers("Host");
    if (needed.includes(Access.WRITE)) {
      for (String origin : exchange.headers("Origin")) {
        if (hosts.size() != 1
            || !origin.equals("http://" + hosts.getFirst())
            || !isOwn(hosts.getFirst())) {
          return FOREIGN_ORIGIN;
        }
      }
    }
    // Elsewhere than on loopback, a node goes by names that it cannot know.
    if (!HEALTH_CHECKS.contains(exchange.route()) && listening.getAddress().isLoopbackAddress()) {
      for (String host : hosts) {
        if (!isOwn(host)) {
          return FOREIGN_HOST;
        }
      }
    }
    return null;
  }

  /** Whether it is a name that no site can have pointed here. */
  private boolean isOwn(String hostAndPort) {
    int colon = hostAndPort.lastIndexOf(':');
    String host =
        colon > hostAndPort.lastIndexOf(']') ? hostAndPort.substring(0, colon) : hostAndPort;
    return NetUtil.isValidIpV4Address(host)
        || host.equalsIgnoreCase("localhost")
        || host.equalsIgnoreCase(listening.getHostString())
        || NetUtil.isValidIpV6Address(host);
  }

  private static Response forbidden(String detail) {
    return new Problem(403, "forbidden", detail, false).toResponse();
  }
}
