package tessera.cluster.net;

import java.net.InetAddress;
import java.net.UnknownHostException;
import java.net.spi.InetAddressResolver;
import java.net.spi.InetAddressResolverProvider;
import org.jspecify.annotations.Nullable;

/**
 * Puts a {@link RememberingResolver} behind every lookup of the JVM, ZooKeeper's too. The {@code
 * tessera} command names it as a service.
 */
public final class RememberingResolverProvider extends InetAddressResolverProvider {
  private static volatile @Nullable RememberingResolver installed;

  @Override
  public InetAddressResolver get(Configuration configuration) {
    var resolver = new RememberingResolver(configuration.builtinResolver());
    installed = resolver;
    return resolver;
  }

  @Override
  public String name() {
    return "Tessera";
  }

  /** Where the host is now, and never where it was. It blocks while the name servers do. */
  static InetAddress lookUpAfresh(String host) throws UnknownHostException {
    InetAddress usual = InetAddress.getByName(host);
    RememberingResolver resolver = installed;
    return resolver == null ? usual : resolver.lookUpAfresh(host).orElse(usual);
  }
}
