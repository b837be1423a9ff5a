package tessera.cluster.net;

import io.netty.channel.Channel;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelInboundHandlerAdapter;
import java.util.LinkedHashSet;
import java.util.SequencedSet;

/**
 * Bounds the connections to the peer port that have not yet begun a frame. A node sends as soon as
 * it connects, so closing the oldest of them keeps no node out. Connections that have begun one are
 * not counted, since a cluster needs as many as its size demands.
 */
final class PendingConnections extends ChannelInboundHandlerAdapter {
  private final int limit;
  private final SequencedSet<Channel> waiting = new LinkedHashSet<>();
  private int closing;

  PendingConnections(int limit) {
    this.limit = limit;
  }

  /** The listening socket has accepted a connection. */
  @Override
  public synchronized void channelRead(ChannelHandlerContext context, Object accepted) {
    Channel connection = (Channel) accepted;
    waiting.add(connection);
    context.fireChannelRead(connection);
    var _ = connection.closeFuture().addListener(_ -> forget(connection));
    if (waiting.size() > limit) {
      // Another thread may do the closing, and accepting must not run ahead of it.
      closing++;
      context.channel().config().setAutoRead(false);
      var _ = waiting.removeFirst().close().addListener(_ -> closed(context.channel()));
    }
  }

  /** Any thread. */
  synchronized void forget(Channel connection) {
    waiting.remove(connection);
  }

  private synchronized void closed(Channel listening) {
    if (--closing == 0) {
      listening.config().setAutoRead(true);
    }
  }
}
