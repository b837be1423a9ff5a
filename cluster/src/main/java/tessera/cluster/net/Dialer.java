package tessera.cluster.net;

import io.netty.bootstrap.Bootstrap;
import io.netty.channel.Channel;
import io.netty.channel.ChannelFuture;
import io.netty.channel.ChannelInboundHandlerAdapter;
import io.netty.channel.ChannelOption;
import io.netty.channel.ConnectTimeoutException;
import io.netty.channel.EventLoop;
import io.netty.channel.socket.nio.NioSocketChannel;
import java.net.ConnectException;
import java.net.InetSocketAddress;
import java.net.UnknownHostException;
import java.time.Duration;
import java.util.function.Consumer;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import tessera.cluster.net.OutboundConnection.End;

/** Makes one connection to a peer. Either callback runs on the I/O thread. */
public record Dialer(EventLoop thread, Consumer<Channel> connected, Consumer<End> failed) {
  private static final Logger LOG = LoggerFactory.getLogger(Dialer.class);

  /** No longer than TCP waits to repeat its first packet, after which it backs off. */
  private static final int CONNECT_TIMEOUT_MILLIS = 1000;

  /** Connects after the delay. Looking up a name may block, so it has a thread of its own. */
  static void dial(
      String peer,
      Duration delay,
      EventLoop thread,
      Consumer<Channel> connected,
      Consumer<End> failed) {
    var dialer = new Dialer(thread, connected, failed);
    Thread.startVirtualThread(
        () -> {
          try {
            Thread.sleep(delay);
            InetSocketAddress address = Address.parse(peer).resolve();
            PeerNetwork.runUnlessClosed(thread, () -> dialer.connect(address));
          } catch (UnknownHostException | IllegalArgumentException | InterruptedException e) {
            LOG.debug("Cannot find {}", peer, e);
            PeerNetwork.runUnlessClosed(thread, () -> failed.accept(End.UNREACHABLE));
          }
        });
  }

  private void connect(InetSocketAddress address) {
    ChannelFuture attempt =
        new Bootstrap()
            .group(thread)
            .channel(NioSocketChannel.class)
            .option(ChannelOption.CONNECT_TIMEOUT_MILLIS, CONNECT_TIMEOUT_MILLIS)
            .handler(new ChannelInboundHandlerAdapter())
            .connect(address);
    var _ = attempt.addListener(_ -> report(attempt));
  }

  private void report(ChannelFuture attempt) {
    Channel channel = attempt.channel();
    Throwable failure = attempt.cause();
    if (failure instanceof ConnectTimeoutException) {
      failed.accept(End.UNREACHABLE);
    } else if (failure != null) {
      failed.accept(failure instanceof ConnectException ? End.REFUSED : End.UNREACHABLE);
    } else if (channel.localAddress().equals(channel.remoteAddress())) {
      // TCP lets a socket connect to itself when it is given the dead peer's port as its own.
      channel.config().setOption(ChannelOption.SO_LINGER, 0);
      var _ = channel.close();
      failed.accept(End.REFUSED);
    } else {
      connected.accept(channel);
    }
  }
}
