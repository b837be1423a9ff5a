package tessera.server;

import java.io.IOException;
import java.net.InetSocketAddress;
import java.util.function.Supplier;
import tessera.cluster.IoTotals;
import tessera.cluster.Service;
import tessera.server.http.HttpLimits;
import tessera.server.http.Listener;
import tessera.server.read.Exports;
import tessera.server.read.ReadLimits;
import tessera.server.read.Searches;

/** One node's HTTP interface. */
public final class HttpServer implements AutoCloseable {
  private final Searches searches;
  private final Exports exports;
  private final Listener listener;

  HttpServer(
      Entrance entrance, Service service, Supplier<IoTotals> io, HttpLimits http, ReadLimits reads)
      throws IOException {
    this.searches = new Searches(service, reads);
    this.exports = new Exports(service, reads);
    this.listener =
        new Listener(
            entrance.address(),
            entrance.encryption(),
            new Routes(service, searches, exports, new Metrics(io), entrance.gate()),
            http);
  }

  /** Listens at once. Port 0 takes any free port. */
  public static HttpServer start(Entrance entrance, Service service, Supplier<IoTotals> io)
      throws IOException {
    return new HttpServer(entrance, service, io, HttpLimits.DEFAULT, ReadLimits.DEFAULT);
  }

  /** Where it listens. */
  public InetSocketAddress address() {
    return listener.address();
  }

  /** Closes every connection, and returns once every snapshot that it pinned is released. */
  @Override
  public void close() {
    // In this order: reads stop on finding their clients gone, and need the loops to end on.
    listener.disconnect();
    searches.close();
    exports.close();
    listener.close();
  }
}
