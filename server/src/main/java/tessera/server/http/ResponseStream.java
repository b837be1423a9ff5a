package tessera.server.http;

import io.netty.channel.Channel;
import io.netty.handler.codec.http.DefaultHttpContent;

/** An answer that is sent in pieces, from the event loop, and then either finished or cut. */
public final class ResponseStream {
  private final Connection connection;
  private final Channel channel;
  private final Exchange exchange;

  ResponseStream(Connection connection, Channel channel, Exchange exchange) {
    this.connection = connection;
    this.channel = channel;
    this.exchange = exchange;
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
      var _ = channel.write(new DefaultHttpContent(connection.copy(bytes, length)));
    }
  }

  public void flush() {
    channel.flush();
  }

  /** Ends the answer as a whole one. */
  public void finish() {
    connection.finishStream(exchange);
  }

  /**
   * Closes the connection after what was sent, with no final chunk, so no client takes it whole.
   */
  public void cut(Problem cause) {
    connection.cutStream(exchange, cause);
  }
}
