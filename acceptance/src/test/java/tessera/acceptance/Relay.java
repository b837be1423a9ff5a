package tessera.acceptance;

import java.io.Closeable;
import java.io.IOException;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.net.Socket;
import java.util.ArrayList;
import java.util.List;
import org.apache.lucene.util.IOUtils;

/** Passes connections on to the same ports of 127.0.0.1. Once it is closed, they are refused. */
final class Relay implements AutoCloseable {
  static final String HOST = "127.0.0.2";

  private final List<Closeable> sockets = new ArrayList<>();
  private boolean closed;

  Relay(List<Integer> ports) throws IOException {
    for (int port : ports) {
      ServerSocket listener = keep(new ServerSocket(port, 128, InetAddress.ofLiteral(HOST)));
      Thread.startVirtualThread(() -> accept(listener));
    }
  }

  private void accept(ServerSocket listener) {
    try {
      while (true) {
        Socket client = keep(listener.accept());
        Thread.startVirtualThread(() -> serve(client));
      }
    } catch (IOException _) {
      // The relay has been closed.
    }
  }

  private void serve(Socket client) {
    try (client;
        var server = new Socket(InetAddress.getLoopbackAddress(), client.getLocalPort())) {
      Thread.startVirtualThread(() -> copy(server, client));
      copy(client, server);
    } catch (IOException _) {
      // Nothing listens there, which the client sees as a closed connection.
    }
  }

  private static void copy(Socket from, Socket to) {
    try (to) {
      to.setTcpNoDelay(true);
      from.getInputStream().transferTo(to.getOutputStream());
    } catch (IOException _) {
      // One end has gone, and the other now learns of it.
    }
  }

  private synchronized <T extends Closeable> T keep(T socket) throws IOException {
    sockets.add(socket);
    if (closed) {
      socket.close();
    }
    return socket;
  }

  @Override
  public synchronized void close() throws IOException {
    closed = true;
    IOUtils.close(sockets);
  }
}
