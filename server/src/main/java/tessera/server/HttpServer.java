package tessera.server;

import java.io.IOException;
import java.net.InetSocketAddress;
import tessera.cluster.Service;

/** One node's HTTP interface. */
public final class HttpServer implements AutoCloseable {
  /** Listens at once. Port 0 takes any free port. */
  public static HttpServer start(InetSocketAddress address, Service service) throws IOException {
    throw new UnsupportedOperationException();
  }

  /** Where it listens. */
  public InetSocketAddress address() {
    throw new UnsupportedOperationException();
  }

  /** Closes every connection, and returns once every snapshot that it pinned is released. */
  @Override
  public void close() {
    throw new UnsupportedOperationException();
  }
}
