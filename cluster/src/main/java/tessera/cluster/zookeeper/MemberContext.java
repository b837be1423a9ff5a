package tessera.cluster.zookeeper;

import static java.util.Objects.requireNonNull;

import java.util.function.Supplier;
import javax.net.ssl.SSLContext;
import javax.net.ssl.SSLException;
import org.jspecify.annotations.Nullable;
import tessera.cluster.secrets.Authority;

/**
 * The one TLS context of this process's sessions with its own coordinators. ZooKeeper's client
 * would build one for each session, which could resume no earlier handshake and would insist on a
 * host's name. It takes another only by the name of a class, hence the static field.
 */
public final class MemberContext implements Supplier<SSLContext> {
  private static volatile @Nullable SSLContext context;

  static void set(Authority authority) throws SSLException {
    context = authority.memberContext();
  }

  @Override
  public SSLContext get() {
    return requireNonNull(context);
  }
}
