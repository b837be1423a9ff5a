package tessera.server.http;

import static java.nio.charset.StandardCharsets.ISO_8859_1;

import io.netty.buffer.ByteBuf;
import io.netty.channel.Channel;

/** An answer that is sent in pieces, from the event loop, and then either finished or cut. */
public final class ResponseStream {
  private static final int MAX_CHUNK_FRAMING_BYTES = 12;

  private final Connection connection;
  private final Channel channel;
  private final Exchange exchange;
  private final ResponseHead.Persistence persistence;

  /** Writes the head. */
  ResponseStream(Connection connection, Channel channel, Exchange exchange, String contentType) {
    this.connection = connection;
    this.channel = channel;
    this.exchange = exchange;
    persistence = exchange.takesChunks() ? exchange.persistence() : ResponseHead.Persistence.CLOSE;
    ByteBuf head = channel.alloc().ioBuffer();
    var _ =
        channel.write(
            ResponseHead.of(200, contentType)
                .writeStreamed(exchange.takesChunks(), persistence, head));
  }

  /** Whether the client is keeping up. Sending when it is not only fills memory. */
  public boolean hasRoom() {
    return channel.isWritable();
  }

  /** Sends a copy of the first {@code length} bytes. */
  public void send(byte[] bytes, int length) {
    queue(bytes, length);
    flush();
  }

  /** The first half of {@link #send}, after which the bytes may be reused. */
  public void queue(byte[] bytes, int length) {
    if (length > 0) {
      var _ = channel.write(frame(bytes, length));
    }
  }

  public void flush() {
    if (exchange.takesChunks()) {
      channel.flush();
    } else {
      // A TLS close that was read with the request ends the connection first, with nothing sent.
      exchange.onLoop(channel::flush);
    }
  }

  /** Ends the answer as a whole one. */
  public void finish() {
    connection.finishStream(exchange, frame(new byte[0], 0), persistence);
  }

  /**
   * Closes the connection after what was sent, with no final chunk, so no client takes it whole.
   */
  public void cut(Problem cause) {
    connection.cutStream(exchange, cause);
  }

  private ByteBuf frame(byte[] bytes, int length) {
    ByteBuf out = channel.alloc().ioBuffer(length + MAX_CHUNK_FRAMING_BYTES);
    if (!exchange.takesChunks()) {
      return out.writeBytes(bytes, 0, length);
    }
    out.writeCharSequence(Integer.toHexString(length) + "\r\n", ISO_8859_1);
    out.writeBytes(bytes, 0, length).writeCharSequence("\r\n", ISO_8859_1);
    return out;
  }
}
