package tessera.server.http;

import io.netty.buffer.ByteBuf;
import io.netty.channel.Channel;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelInboundHandlerAdapter;

/**
 * Tells which of a connection's requests had begun to arrive by the end of a pause. It asks the
 * connection's own socket what is unread, so nothing depends on how soon the loop gets to it.
 *
 * <p>It stands first in the pipeline, before any TLS, and belongs to the connection's loop.
 */
final class PausedInput extends ChannelInboundHandlerAdapter {
  private final Channel channel;
  private final RequestDecoder decoder;
  private int pausesNoticed;

  /** What the socket still holds from before the last of those. */
  private long unreadBytes;

  /** A request that starts at this offset in the decoder's input, or later, came after them all. */
  private long freshFromBytes;

  /** Whether a request may be held up behind a handshake, or in an unfinished TLS record. */
  private boolean isOpening;

  /**
   * @param mayHaveWaited whether a pause may have held up the connection itself
   */
  PausedInput(Channel channel, RequestDecoder decoder, int pauses, boolean mayHaveWaited) {
    this.channel = channel;
    this.decoder = decoder;
    this.pausesNoticed = pauses;
    this.isOpening = mayHaveWaited;
    markEnd();
  }

  /** Takes all that has arrived by now to be older than any of these pauses that are news. */
  void notice(int pauses) {
    if (pauses != pausesNoticed) {
      pausesNoticed = pauses;
      unreadBytes = TcpInfo.unreadBytes(channel);
      markEnd();
    }
  }

  /** How many pauses are sure to have come before the request that was decoded last. */
  int pausesBeforeRequest() {
    return decoder.requestStartBytes() >= freshFromBytes ? pausesNoticed : pausesNoticed - 1;
  }

  @Override
  public void channelRead(ChannelHandlerContext context, Object bytes) {
    int sizeBytes = ((ByteBuf) bytes).readableBytes();
    long decodableBefore = decoder.receivedBytes();
    context.fireChannelRead(bytes);
    isOpening = decoder.receivedBytes() == decodableBefore;
    if (unreadBytes > 0) {
      unreadBytes -= sizeBytes;
      markEnd();
    }
  }

  private void markEnd() {
    freshFromBytes =
        unreadBytes > 0 ? Long.MAX_VALUE : decoder.receivedBytes() + (isOpening ? 1 : 0);
  }
}
