package tessera.server.http;

import static tessera.index.Refusal.Code.INVALID_REQUEST;

import io.netty.buffer.ByteBuf;
import io.netty.channel.Channel;
import io.netty.channel.ChannelFutureListener;
import io.netty.channel.ChannelHandler;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.SimpleChannelInboundHandler;
import io.netty.handler.codec.ByteToMessageDecoder;
import io.netty.handler.ssl.SniHandler;
import io.netty.handler.ssl.SslContext;
import io.netty.handler.ssl.SslHandler;
import java.util.List;
import org.jspecify.annotations.Nullable;
import tessera.cluster.net.Encryption;
import tessera.cluster.secrets.ReservedName;

/** TLS for clients, with a certificate that can be replaced while the node serves. Thread-safe. */
public final class Https implements Encryption {
  private static final Response USE_TLS =
      Problem.of(INVALID_REQUEST, "this node speaks only https://").toResponse();

  private static final int MOST_HELLO_BYTES = 64 << 10;
  private static final long HANDSHAKE_MILLIS = 10_000;
  private static final int RECORD_HEADER_BYTES = 5;

  private volatile SslContext forClients;
  private volatile SslContext forNodes;

  /** {@code forNodes} is shown to those who ask for the {@link ReservedName}. */
  public Https(SslContext forClients, SslContext forNodes) {
    this.forClients = forClients;
    this.forNodes = forNodes;
  }

  /** Holds for connections from now on. */
  public void replace(SslContext next) {
    forClients = next;
  }

  public void replaceForNodes(SslContext next) {
    forNodes = next;
  }

  @Override
  public void addTo(Channel channel) {
    channel.pipeline().addFirst(new Opening());
  }

  /** Gives its place to the handler that a connection's first bytes call for. */
  private final class Opening extends ByteToMessageDecoder {
    @Override
    protected void decode(ChannelHandlerContext context, ByteBuf in, List<Object> unused) {
      if (in.readableBytes() >= RECORD_HEADER_BYTES) {
        ChannelHandler next =
            SslHandler.isEncrypted(in, /* probeSSLv2= */ false)
                ? new SniHandler(this::contextFor, MOST_HELLO_BYTES, HANDSHAKE_MILLIS)
                : new PlainRefusal();
        context.pipeline().replace(this, null, next);
      }
    }

    private SslContext contextFor(@Nullable String serverName) {
      return ReservedName.NAME.equals(serverName) ? forNodes : forClients;
    }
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
