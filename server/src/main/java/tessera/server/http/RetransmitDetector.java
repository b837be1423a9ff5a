package tessera.server.http;

import io.netty.channel.Channel;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelInboundHandlerAdapter;
import java.time.Duration;

/**
 * Notices when what a connection delivers may have been lost and sent again. TCP then sends one
 * packet, and the rest a round trip later, so a request can come that far ahead of its connection's
 * end.
 */
final class RetransmitDetector extends ChannelInboundHandlerAdapter {
  /** Just under the least that Linux waits before it sends again. */
  private static final Duration SHORTEST = Duration.ofMillis(150);

  /** A connection's first packet may have been lost too. */
  private boolean wasSilent = true;

  private long heardNanos;

  /** How long the news that the client has left may trail the request in hand. On its loop. */
  static Duration trailOn(Channel channel) {
    RetransmitDetector retransmits = channel.pipeline().get(RetransmitDetector.class);
    if (retransmits == null || !retransmits.wasSilent) {
      return Duration.ZERO;
    }
    retransmits.wasSilent = false;
    return TcpInfo.of(channel).patience();
  }

  @Override
  public void channelRead(ChannelHandlerContext context, Object bytes) {
    long nowNanos = System.nanoTime();
    wasSilent |= nowNanos - heardNanos > SHORTEST.toNanos();
    heardNanos = nowNanos;
    context.fireChannelRead(bytes);
  }
}
