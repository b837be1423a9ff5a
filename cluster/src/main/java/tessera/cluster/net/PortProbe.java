package tessera.cluster.net;

import java.io.IOException;
import java.net.ConnectException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.Socket;
import java.net.SocketTimeoutException;
import tessera.cluster.env.Network.Door;

/**
 * Finds out whether a process listens at an address. If it stands still, its kernel says so only
 * until the queue of connections is full.
 */
final class PortProbe {
  private static final int CONNECT_MILLIS = 2_000;

  /** A proxy takes every connection, and then closes it if it has nobody to pass it to. */
  private static final int STAYS_OPEN_MILLIS = 1_000;

  private PortProbe() {}

  /** Blocks for some seconds at most, unless looking up the name does. */
  static Door at(String peerAddress) {
    try (var socket = new Socket()) {
      Address peer = Address.parse(peerAddress);
      // A refusal at a remembered address would make a node that has moved look stopped.
      InetAddress host = RememberingResolverProvider.lookUpAfresh(peer.host()).getFirst();
      socket.connect(new InetSocketAddress(host, peer.port()), CONNECT_MILLIS);
      return staysOpen(socket) ? Door.OPEN : Door.SHUT;
    } catch (ConnectException refused) {
      return Door.SHUT;
    } catch (IOException | IllegalArgumentException unreachable) {
      return Door.UNKNOWN;
    }
  }

  private static boolean staysOpen(Socket socket) {
    try {
      socket.setSoTimeout(STAYS_OPEN_MILLIS);
      // TCP lets a socket connect to itself when it is given the dead peer's port as its own.
      return !socket.getLocalSocketAddress().equals(socket.getRemoteSocketAddress())
          && socket.getInputStream().read() >= 0;
    } catch (SocketTimeoutException silent) {
      return true;
    } catch (IOException reset) {
      return false;
    }
  }
}
