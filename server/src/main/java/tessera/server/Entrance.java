package tessera.server;

import java.net.InetSocketAddress;
import tessera.cluster.net.Encryption;

/** Where clients reach a node, how they speak to it, and who is let in. */
public record Entrance(InetSocketAddress address, Encryption encryption, Gate gate) {
  /** Plain HTTP, for anyone but a web page. */
  public static Entrance open(InetSocketAddress address) {
    return new Entrance(address, Encryption.NONE, new Origins(address));
  }
}
