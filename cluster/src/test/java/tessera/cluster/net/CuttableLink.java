package tessera.cluster.net;

import java.io.IOException;
import java.net.ServerSocket;
import java.net.Socket;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.atomic.AtomicInteger;

/**
 * A TCP proxy that can be cut. A connection that has seen a cut stays silent for good, like one in
 * the depths of TCP's back-off; only those made after healing work.
 */
public final class CuttableLink implements AutoCloseable {
  private final Address address = Loopback.freeAddress();
  private final Address target;
  private final ServerSocket listener = new ServerSocket();
  private final List<Socket> sockets = new CopyOnWriteArrayList<>();
  private final AtomicInteger accepted = new AtomicInteger();

  /** Odd while cut. */
  private final AtomicInteger era = new AtomicInteger();

  private volatile Duration delay = Duration.ZERO;

  private volatile int mtuBytes = Integer.MAX_VALUE;

  public CuttableLink(Address target) throws IOException {
    this.target = target;
    listener.bind(address.resolve());
    Thread.startVirtualThread(this::accept);
  }

  public Address address() {
    return address;
  }

  public int connectionsAccepted() {
    return accepted.get();
  }

  public void cut() {
    era.incrementAndGet();
  }

  /** Holds back all that passes for this long, in each direction. */
  public void delay(Duration each) {
    delay = each;
  }

  /** Nothing passes after a larger read, in that direction of its connection. */
  public void loseLargerThan(int bytes) {
    mtuBytes = bytes;
  }

  public void heal() {
    era.incrementAndGet();
  }

  private void accept() {
    try {
      while (true) {
        Socket client = listener.accept();
        accepted.incrementAndGet();
        sockets.add(client);
        int born = era.get();
        if (born % 2 == 0) {
          var server = new Socket(target.host(), target.port());
          sockets.add(server);
          Thread.startVirtualThread(() -> pump(client, server, born));
          Thread.startVirtualThread(() -> pump(server, client, born));
        }
      }
    } catch (IOException closed) {
      // The test is over.
    }
  }

  private void pump(Socket from, Socket to, int born) {
    byte[] buffer = new byte[65_536];
    try {
      for (int n; (n = from.getInputStream().read(buffer)) > 0 && era.get() == born; ) {
        if (n > mtuBytes) {
          return;
        }
        Thread.sleep(delay);
        to.getOutputStream().write(buffer, 0, n);
      }
      if (era.get() == born) {
        to.close();
      }
    } catch (IOException | InterruptedException closed) {
      // One end has gone.
    }
  }

  @Override
  public void close() throws IOException {
    listener.close();
    for (Socket socket : sockets) {
      socket.close();
    }
  }
}
