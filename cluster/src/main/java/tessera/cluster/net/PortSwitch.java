package tessera.cluster.net;

import static java.util.concurrent.TimeUnit.SECONDS;

import io.netty.buffer.ByteBuf;
import io.netty.channel.Channel;
import io.netty.channel.ChannelHandler;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelInboundHandlerAdapter;
import io.netty.channel.EventLoop;
import java.util.function.Supplier;

/**
 * Tells by its first byte whether an accepted connection carries messages or asks. One for asks
 * moves to their threads, where no large message can hold it up. Both then pass the same TLS.
 */
final class PortSwitch extends ChannelInboundHandlerAdapter {
  /** A node sends as soon as it connects. */
  private static final long PATIENCE_SECONDS = 10;

  private final Encryption encryption;
  private final Supplier<ChannelHandler> forMessages;
  private final PeerAsks asks;
  private final Runnable onFirstFrame;

  PortSwitch(
      Encryption encryption,
      Supplier<ChannelHandler> forMessages,
      PeerAsks asks,
      Runnable onFirstFrame) {
    this.encryption = encryption;
    this.forMessages = forMessages;
    this.asks = asks;
    this.onFirstFrame = onFirstFrame;
  }

  @Override
  public void channelActive(ChannelHandlerContext context) {
    Runnable closeIfSilent =
        () -> {
          if (!context.isRemoved()) {
            var _ = context.close();
          }
        };
    var timer = context.executor().schedule(closeIfSilent, PATIENCE_SECONDS, SECONDS);
    var _ = context.channel().closeFuture().addListener(_ -> timer.cancel(false));
  }

  @Override
  public void channelRead(ChannelHandlerContext context, Object read) {
    ByteBuf first = (ByteBuf) read;
    Channel channel = context.channel();
    channel.pipeline().remove(this);
    asks.threadFor(first.getByte(first.readerIndex()))
        .ifPresentOrElse(
            thread -> moveTo(thread, channel, first.skipBytes(1)),
            () -> begin(channel, forMessages.get(), first));
  }

  private void moveTo(EventLoop thread, Channel channel, ByteBuf rest) {
    channel.config().setAutoRead(false);
    var _ =
        channel
            .deregister()
            .addListener(
                _ -> {
                  var _ =
                      thread
                          .register(channel)
                          .addListener(moved -> onMoved(moved.isSuccess(), channel, rest));
                });
  }

  private void onMoved(boolean isOpen, Channel channel, ByteBuf rest) {
    if (isOpen) {
      begin(channel, asks.answeringEndOf(channel, onFirstFrame), rest);
      channel.pipeline().fireChannelReadComplete();
      channel.config().setAutoRead(true);
    } else {
      rest.release();
    }
  }

  private void begin(Channel channel, ChannelHandler protocol, ByteBuf first) {
    encryption.addTo(channel);
    channel.pipeline().addLast(protocol).fireChannelActive().fireChannelRead(first);
  }

  @Override
  public void exceptionCaught(ChannelHandlerContext context, Throwable cause) {
    var _ = context.close();
  }
}
