package tessera.cluster;

import tessera.cluster.env.Network;
import tessera.store.Store;

/** One member of a cluster. */
public final class Node implements Network.Listener, AutoCloseable {
  /** Recovers the store and joins the cluster. Call it on the loop. */
  public static Node start(NodeSettings settings, Environment environment) {
    throw new UnsupportedOperationException();
  }

  public Service service() {
    throw new UnsupportedOperationException();
  }

  /** For checkers, on the loop. */
  public Store store() {
    throw new UnsupportedOperationException();
  }

  @Override
  public void received(Network.Envelope envelope) {
    throw new UnsupportedOperationException();
  }

  @Override
  public void disconnected(String peerAddress) {
    throw new UnsupportedOperationException();
  }

  /** Releases files and memory without writing or sending anything. */
  @Override
  public void close() {
    throw new UnsupportedOperationException();
  }
}
