package tessera.server;

import io.netty.channel.embedded.EmbeddedChannel;
import io.netty.handler.ssl.SslContext;
import io.netty.handler.ssl.SslContextBuilder;
import io.netty.handler.ssl.SslHandler;
import io.netty.handler.ssl.util.InsecureTrustManagerFactory;
import javax.net.ssl.SSLException;

/** Tries a server's certificate in memory, before any client is shown it. */
final class CertificateCheck {
  private CertificateCheck() {}

  /**
   * Fails if the key is not the certificate's, as between the two steps of a renewal. Whether the
   * certificate deserves trust is for real clients to judge.
   */
  static void rehearse(SslContext context) throws SSLException {
    SslContext anyone =
        SslContextBuilder.forClient()
            .trustManager(InsecureTrustManagerFactory.INSTANCE)
            .endpointIdentificationAlgorithm(null)
            .build();
    var server = new EmbeddedChannel();
    var client = new EmbeddedChannel();
    SslHandler greeting = anyone.newHandler(client.alloc());
    try {
      server.pipeline().addLast(context.newHandler(server.alloc()));
      client.pipeline().addLast(greeting);
      boolean talking = true;
      while (talking && !greeting.handshakeFuture().isDone()) {
        talking = pass(client, server) || pass(server, client);
      }
    } catch (RuntimeException e) {
      throw new SSLException(e);
    } finally {
      var _ = server.pipeline().close();
      var _ = client.pipeline().close();
      server.releaseOutbound();
      client.releaseOutbound();
    }
    if (!greeting.handshakeFuture().isSuccess()) {
      throw new SSLException("the handshake failed");
    }
  }

  private static boolean pass(EmbeddedChannel from, EmbeddedChannel to) {
    Object bytes = from.readOutbound();
    if (bytes != null) {
      to.writeInbound(bytes);
    }
    return bytes != null;
  }
}
