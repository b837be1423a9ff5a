package tessera.server;

import java.net.InetSocketAddress;
import java.time.Instant;
import java.util.Optional;
import java.util.function.Supplier;
import tessera.cluster.net.Encryption;

/**
 * Where clients reach a node, how they speak to it, who is let in, and until when its certificate
 * holds, if it has one.
 */
public record Entrance(
    InetSocketAddress address,
    Encryption encryption,
    Gate gate,
    Supplier<Optional<Instant>> certificateExpiry) {
  /** Plain HTTP, for anyone but a web page. */
  public static Entrance open(InetSocketAddress address) {
    return new Entrance(address, Encryption.NONE, new Origins(address), Optional::empty);
  }
}
