package tessera.cluster.net;

import java.io.IOException;
import java.net.Inet6Address;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.ServerSocket;
import java.net.URI;
import java.net.URISyntaxException;
import java.net.UnknownHostException;
import java.security.Security;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/** HOST:PORT, with an IPv6 host in brackets. */
public record Address(String host, int port) {
  private static final Pattern HOST = Pattern.compile("[\\w.-]+|\\[[\\w:.%]+]");
  private static final Pattern HOST_AND_PORT = Pattern.compile("(.+):(\\d{1,5})");

  public Address {
    if (!HOST.matcher(host).matches()) {
      throw new IllegalArgumentException("'" + host + "' is not a host name or an IP address");
    }
    if (port < 1 || port > 65_535) {
      throw new IllegalArgumentException("port " + port + " is not between 1 and 65535");
    }
  }

  public Address(InetAddress ip, int port) {
    this(ip instanceof Inet6Address ? "[" + ip.getHostAddress() + "]" : ip.getHostAddress(), port);
  }

  public static Address parse(String text) {
    Matcher parts = HOST_AND_PORT.matcher(text);
    if (!parts.matches()) {
      throw new IllegalArgumentException("'" + text + "' is not HOST:PORT");
    }
    return new Address(parts.group(1), Integer.parseInt(parts.group(2)));
  }

  public static Address loopback(int port) {
    return new Address("127.0.0.1", port);
  }

  public Address plus(int ports) {
    return new Address(host, port + ports);
  }

  /**
   * Makes this JVM remember a look-up for a second. It would keep a host's old address for 30, and
   * the lack of one for 10, which holds off a node that has moved. Call it before any look-up.
   */
  public static void forgetLookUpsSoon() {
    Security.setProperty("networkaddress.cache.ttl", "1");
    Security.setProperty("networkaddress.cache.negative.ttl", "1");
  }

  /** Whether Java's HTTP client can use the host. It refuses a name with an underscore. */
  public boolean fitsInUrl() {
    try {
      return new URI("//" + this).getHost() != null;
    } catch (URISyntaxException e) {
      return false;
    }
  }

  /** Looks the host up, which may block. */
  public InetSocketAddress resolve() throws UnknownHostException {
    return new InetSocketAddress(InetAddress.getByName(host), port);
  }

  /** The same with the IP address that its host has now. */
  public Address byIp() throws UnknownHostException {
    return new Address(resolve().getAddress(), port);
  }

  /** Fails, naming the address, if a server could not listen here now. */
  public void requireFree() throws IOException {
    try (var probe = new ServerSocket()) {
      probe.setReuseAddress(true);
      probe.bind(resolve());
    } catch (IOException e) {
      throw new IOException("cannot listen on " + this, e);
    }
  }

  @Override
  public String toString() {
    return host + ":" + port;
  }
}
