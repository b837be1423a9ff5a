package tessera.cluster.zookeeper;

import java.io.IOException;
import java.net.InetSocketAddress;
import java.net.UnknownHostException;
import java.util.List;
import java.util.Optional;
import org.apache.zookeeper.KeeperException;
import org.apache.zookeeper.Watcher;
import org.apache.zookeeper.ZooKeeper;
import org.apache.zookeeper.client.ZKClientConfig;
import tessera.cluster.net.Address;
import tessera.cluster.net.RememberingResolverProvider;

/**
 * Keeps calls from another ensemble, which may have got a coordinator's remembered address. A
 * session passes if it finds the root that the last one found, or if the name servers say now that
 * its server is a coordinator. Thread-safe.
 */
final class EnsembleCheck {
  /** No other ensemble knows a session's id and password, so one that has passed stays right. */
  @SuppressWarnings("try")
  static final class Session extends ZooKeeper {
    private volatile boolean hasPassed;

    Session(String servers, int timeoutMillis, Watcher watcher, ZKClientConfig config)
        throws IOException {
      super(servers, timeoutMillis, watcher, config);
    }

    private boolean isNowAt(Address server) {
      try {
        return testableRemoteSocketAddress() instanceof InetSocketAddress remote
            && remote.getPort() == server.port()
            && RememberingResolverProvider.lookUpAfresh(server.host())
                .contains(remote.getAddress());
      } catch (UnknownHostException unconfirmed) {
        return false;
      }
    }
  }

  private record Root(long createdZxid, long createdMillis) {}

  private volatile Optional<Root> known = Optional.empty();

  /** Blocks. It only reads from the session, which must be to one of these servers. */
  boolean passes(Session session, List<Address> servers)
      throws KeeperException, InterruptedException {
    Optional<Root> found = rootIn(session);
    if (session.hasPassed
        || (found.isPresent() && found.equals(known))
        || servers.stream().anyMatch(session::isNowAt)) {
      session.hasPassed = true;
      if (found.isPresent()) {
        known = found;
      }
    }
    return session.hasPassed;
  }

  private static Optional<Root> rootIn(Session session)
      throws KeeperException, InterruptedException {
    try {
      return Optional.ofNullable(session.exists(ClusterRecordStore.ROOT, false))
          .map(stat -> new Root(stat.getCzxid(), stat.getCtime()));
    } catch (KeeperException.NoAuthException closed) {
      // The call itself reports that.
      return Optional.empty();
    }
  }
}
