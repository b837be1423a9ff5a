package tessera.server.http;

import static java.nio.charset.StandardCharsets.ISO_8859_1;

import io.netty.buffer.ByteBuf;
import io.netty.channel.Channel;
import org.jspecify.annotations.Nullable;

/** An answer that is sent in pieces, from the event loop, and then either finished or cut. */
public final class ResponseStream {
  private static final int MAX_CHUNK_FRAMING_BYTES = 12;

  private final Connection connection;
  private final Channel channel;
  private final Exchange exchange;
  private final ResponseHead.Persistence persistence;

  private final @Nullable Gzip gzip;

  /** The first {@code length} of some bytes, and what they are deflated to if the client wants. */
  public static final class Piece {
    private final byte[] plain;
    private final int length;
    private final byte @Nullable [] deflated;

    private Piece(byte[] plain, int length, byte @Nullable [] deflated) {
      this.plain = plain;
      this.length = length;
      this.deflated = deflated;
    }
  }

  /** Writes the head. */
  ResponseStream(Connection connection, Channel channel, Exchange exchange, String contentType) {
    this.connection = connection;
    this.channel = channel;
    this.exchange = exchange;
    persistence = exchange.takesChunks() ? exchange.persistence() : ResponseHead.Persistence.CLOSE;
    gzip = exchange.takesGzip() ? new Gzip() : null;
    ResponseHead plain = ResponseHead.of(200, contentType);
    ResponseHead head = gzip == null ? plain : plain.gzipped();
    var _ =
        channel.write(
            head.writeStreamed(exchange.takesChunks(), persistence, channel.alloc().ioBuffer()));
    if (gzip != null) {
      write(Gzip.HEADER);
    }
  }

  /** Whether the client is keeping up. Sending when it is not only fills memory. */
  public boolean hasRoom() {
    return channel.isWritable();
  }

  /** Sends a copy of the first {@code length} bytes. */
  public void send(byte[] bytes, int length) {
    queue(prepare(bytes, length));
    flush();
  }

  /** Any thread may do this, the costly part of sending. The bytes must stay until it is queued. */
  public Piece prepare(byte[] bytes, int length) {
    return new Piece(
        bytes, length, gzip == null || length == 0 ? null : Gzip.deflate(bytes, length));
  }

  /** Its bytes may then be reused. It leaves at the next {@link #flush}. */
  public void queue(Piece piece) {
    if (gzip != null && piece.deflated != null) {
      gzip.count(piece.plain, piece.length);
      write(piece.deflated);
    } else if (piece.length > 0) {
      var _ = channel.write(frame(piece.plain, piece.length));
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
    if (gzip != null) {
      write(gzip.trailer());
    }
    connection.finishStream(exchange, frame(new byte[0], 0), persistence);
  }

  /**
   * Closes the connection after what was sent, with no final chunk, so no client takes it whole.
   */
  public void cut(Problem cause) {
    connection.cutStream(exchange, cause);
  }

  private void write(byte[] bytes) {
    var _ = channel.write(frame(bytes, bytes.length));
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
