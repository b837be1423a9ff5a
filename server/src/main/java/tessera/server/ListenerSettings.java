package tessera.server;

import java.net.InetSocketAddress;
import java.time.Instant;
import java.util.Optional;
import java.util.function.Supplier;
import javax.net.ssl.SSLContext;
import tessera.cluster.net.Encryption;

/**
 * Where clients reach a node, how they speak to it, who is let in, and until when its certificate
 * holds, if it has one.
 *
 * @param toOtherNodes what it trusts as a client of the others, if they speak TLS
 */
public record ListenerSettings(
    InetSocketAddress address,
    Encryption encryption,
    AccessPolicy accessPolicy,
    Supplier<Optional<Instant>> certificateExpiry,
    Optional<SSLContext> toOtherNodes) {
  /** Plain HTTP, for anyone but a web page. */
  public static ListenerSettings open(InetSocketAddress address) {
    return new ListenerSettings(
        address, Encryption.NONE, new OriginPolicy(address), Optional::empty, Optional.empty());
  }
}
