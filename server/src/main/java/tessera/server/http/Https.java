package tessera.server.http;

import static tessera.index.Refusal.Code.INVALID_REQUEST;

import io.netty.channel.Channel;
import io.netty.channel.ChannelFutureListener;
import io.netty.channel.ChannelHandler;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.SimpleChannelInboundHandler;
import io.netty.handler.ssl.OptionalSslHandler;
import io.netty.handler.ssl.SslContext;
import tessera.cluster.net.Encryption;

/** TLS for clients, with a certificate that can be replaced while the node serves. Thread-safe. */
public final class Https implements Encryption {
  private static final Response USE_TLS =
      Problem.of(INVALID_REQUEST, "this node speaks only https://").toResponse();

  private volatile SslContext context;

  public Https(SslContext context) {
    this.context = context;
  }

  /** Holds for connections from now on. */
  public void replace(SslContext next) {
    context = next;
  }

  @Override
  public void addTo(Channel channel) {
    channel
        .pipeline()
        .addFirst(
            new OptionalSslHandler(context) {
              @Override
              protected ChannelHandler newNonSslHandler(ChannelHandlerContext unused) {
                return new PlainRefusal();
              }
            });
  }

  /** Tells a client of plain HTTP its mistake, and lets none of its bytes through. */
  private static final class PlainRefusal extends SimpleChannelInboundHandler<Object> {
    private boolean told;

    @Override
    protected void channelRead0(ChannelHandlerContext context, Object ignored) {
      if (!told) {
        told = true;
        var _ =
            context
                .writeAndFlush(
                    USE_TLS.encode(
                        context.alloc(),
                        ResponseHead.Persistence.CLOSE,
                        true,
                        /* elapsedNanos= */ 0))
                .addListener(ChannelFutureListener.CLOSE);
      }
    }
  }
}
