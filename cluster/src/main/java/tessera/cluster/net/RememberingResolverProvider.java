package tessera.cluster.net;

import java.net.InetAddress;
import java.net.UnknownHostException;
import java.net.spi.InetAddressResolver;
import java.net.spi.InetAddressResolverProvider;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Puts a {@link RememberingResolver} behind every lookup of a server's JVM, ZooKeeper's too. The
 * {@code tessera} command names it as a service. Under {@code jdk.net.hosts.file} the JDK loads
 * none.
 */
public final class RememberingResolverProvider extends InetAddressResolverProvider {
  private static volatile boolean isEnabled;
  private static volatile @Nullable RememberingResolver installed;

  /** Call it before any lookup. It is not for clients, whose requests name no addressee. */
  public static void enable() {
    isEnabled = true;
  }

  @Override
  public InetAddressResolver get(Configuration configuration) {
    if (!isEnabled) {
      return configuration.builtinResolver();
    }
    var resolver = new RememberingResolver(configuration.builtinResolver());
    installed = resolver;
    return resolver;
  }

  @Override
  public String name() {
    return "Tessera";
  }

  /** Where the host is now, and never where it was. It blocks while the name servers do. */
  public static List<InetAddress> lookUpAfresh(String host) throws UnknownHostException {
    List<InetAddress> usual = List.of(InetAddress.getAllByName(host));
    RememberingResolver resolver = installed;
    return resolver == null ? usual : resolver.lookUpAfresh(host).orElse(usual);
  }

  /** Whether the host's last lookup has failed, or has not ended. */
  public static boolean isUnconfirmed(String host) {
    RememberingResolver resolver = installed;
    return resolver != null && resolver.isUnconfirmed(host);
  }
}
