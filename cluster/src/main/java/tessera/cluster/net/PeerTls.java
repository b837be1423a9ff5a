package tessera.cluster.net;

import io.netty.channel.Channel;
import io.netty.handler.ssl.ClientAuth;
import io.netty.handler.ssl.SslContext;
import io.netty.handler.ssl.SslContextBuilder;
import io.netty.handler.ssl.SslHandler;
import javax.net.ssl.SSLException;
import tessera.cluster.secrets.Authority;

/** How the two ends of a connection between nodes are encrypted. */
public record PeerTls(Encryption accepting, Encryption connecting) {
  public static final PeerTls NONE = new PeerTls(Encryption.NONE, Encryption.NONE);

  /** Mutual TLS, in which each end proves that it has the authority's key. */
  public static PeerTls of(Authority authority) throws SSLException {
    SslContext server =
        among(authority, SslContextBuilder.forServer(authority.key(), authority.certificate()))
            .clientAuth(ClientAuth.REQUIRE)
            .build();
    SslContext client =
        among(authority, SslContextBuilder.forClient())
            .keyManager(authority.key(), authority.certificate())
            .endpointIdentificationAlgorithm(null)
            .build();
    return new PeerTls(channel -> add(server, channel), channel -> add(client, channel));
  }

  private static SslContextBuilder among(Authority authority, SslContextBuilder builder) {
    return builder.trustManager(authority.trustInMembers()).protocols("TLSv1.3");
  }

  private static void add(SslContext context, Channel channel) {
    SslHandler handler = context.newHandler(channel.alloc());
    // A link that is given up must not go on sending while its goodbye waits its turn.
    handler.setCloseNotifyFlushTimeoutMillis(1);
    channel.pipeline().addFirst(handler);
  }
}
