package tessera.server.http;

import static io.netty.handler.codec.http.HttpHeaderNames.SEC_WEBSOCKET_KEY1;
import static tessera.index.Refusal.Code.OVERLOADED;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelPipeline;
import io.netty.handler.codec.DecoderResult;
import io.netty.handler.codec.TooLongFrameException;
import io.netty.handler.codec.http.DefaultHttpHeaders;
import io.netty.handler.codec.http.HttpDecoderConfig;
import io.netty.handler.codec.http.HttpHeaders;
import io.netty.handler.codec.http.HttpHeadersFactory;
import io.netty.handler.codec.http.HttpMessage;
import io.netty.handler.codec.http.HttpObject;
import io.netty.handler.codec.http.HttpRequestDecoder;
import io.netty.handler.codec.http.LastHttpContent;
import java.util.List;
import java.util.function.BooleanSupplier;

/**
 * Netty's decoder, with bounds on what it builds. A short header or a short request takes twenty
 * times its bytes as objects, so limits in bytes are not enough.
 */
final class RequestDecoder extends HttpRequestDecoder {
  private static final int MAX_LINE_BYTES = 16 << 10;
  private static final int MAX_HEADER_BYTES = 32 << 10;
  private static final int MAX_HEADERS = 100;

  /** A head's strings, the copies of its target, and the buffer that Netty keeps for its lines. */
  private static final int HELD_PER_BYTE = 3;

  /** A head this short is bounded by the number of connections instead. */
  private static final int UNCOUNTED_BYTES = 2 << 10;

  /** With trailers, and the line ends that the limits leave out. */
  static final int MAX_HELD_BYTES = HELD_PER_BYTE * 2 * (MAX_LINE_BYTES + MAX_HEADER_BYTES);

  private final BooleanSupplier wanted;
  private final BudgetReservation reservation;

  /** Read since the last request ended or the last piece of a body. */
  private int headBytes;

  private int longestHeadBytes = UNCOUNTED_BYTES;
  private boolean isRefused;

  // Offsets in all of its input.
  private long receivedBytes;
  private long decodedBytes;
  private long requestStartBytes;
  private long requestEndBytes;

  /**
   * Bytes stay bytes while nothing more is {@code wanted}, and from then until {@link #resume}.
   *
   * @param reservation grows with the longest head so far, and is the caller's to release
   */
  RequestDecoder(BooleanSupplier wanted, BudgetReservation reservation) {
    super(
        new HttpDecoderConfig()
            .setMaxInitialLineLength(MAX_LINE_BYTES)
            .setMaxHeaderSize(MAX_HEADER_BYTES)
            .setMaxChunkSize(64 << 10)
            .setHeadersFactory(FewHeaders.FACTORY)
            .setTrailersFactory(FewHeaders.FACTORY));
    this.wanted = wanted;
    this.reservation = reservation;
  }

  static void resume(ChannelPipeline pipeline) {
    ChannelHandlerContext context = pipeline.context(RequestDecoder.class);
    try {
      if (context != null) {
        ((RequestDecoder) context.handler()).channelRead(context, Unpooled.EMPTY_BUFFER);
      }
    } catch (Exception e) {
      pipeline.fireExceptionCaught(e);
    }
  }

  /** How much it has been given, whether or not that is decoded. */
  long receivedBytes() {
    return receivedBytes;
  }

  /** Where the request began whose head it decoded last. */
  long requestStartBytes() {
    return requestStartBytes;
  }

  @Override
  public void channelRead(ChannelHandlerContext context, Object bytes) throws Exception {
    receivedBytes += ((ByteBuf) bytes).readableBytes();
    super.channelRead(context, bytes);
  }

  @Override
  protected void decode(ChannelHandlerContext context, ByteBuf in, List<Object> out)
      throws Exception {
    if (isRefused) {
      in.skipBytes(in.readableBytes());
    } else if (wanted.getAsBoolean()) {
      int start = in.readerIndex();
      super.decode(context, in, out);
      locate(in.readerIndex() - start, out);
      count(in.readerIndex() - start, out);
    }
  }

  private void locate(int readBytes, List<Object> decoded) {
    decodedBytes += readBytes;
    if (!decoded.isEmpty() && decoded.getFirst() instanceof HttpMessage) {
      requestStartBytes = requestEndBytes;
    }
    if (!decoded.isEmpty() && decoded.getLast() instanceof LastHttpContent) {
      requestEndBytes = decodedBytes;
    }
  }

  /** One step of decoding gives a head, a piece of a body, or nothing yet. */
  private void count(int readBytes, List<Object> decoded) {
    if (decoded.isEmpty() || decoded.getFirst() instanceof HttpMessage) {
      headBytes = Math.min(headBytes + readBytes, MAX_HELD_BYTES / HELD_PER_BYTE);
    }
    if (headBytes > longestHeadBytes) {
      longestHeadBytes = headBytes;
      isRefused = !reservation.resize(HELD_PER_BYTE * headBytes);
    }
    if (isRefused) {
      HttpObject refused =
          decoded.isEmpty() ? createInvalidMessage() : (HttpObject) decoded.getFirst();
      refused.setDecoderResult(
          DecoderResult.failure(
              OVERLOADED.because("this node is holding too many long URLs and headers")));
      if (decoded.isEmpty()) {
        decoded.add(refused);
      }
    } else if (!decoded.isEmpty()) {
      headBytes = 0;
    }
  }

  /** The superclass would read on whenever a read had passed nothing down the pipeline. */
  @Override
  public void channelReadComplete(ChannelHandlerContext context) {
    discardSomeReadBytes();
    context.fireChannelReadComplete();
  }

  private static final class FewHeaders extends DefaultHttpHeaders {
    static final HttpHeadersFactory FACTORY =
        new HttpHeadersFactory() {
          @Override
          public HttpHeaders newHeaders() {
            return new FewHeaders();
          }

          @Override
          public HttpHeaders newEmptyHeaders() {
            return new FewHeaders();
          }
        };

    @Override
    public HttpHeaders add(CharSequence name, Object value) {
      if (size() == MAX_HEADERS) {
        throw new TooLongFrameException("a request may have at most " + MAX_HEADERS + " headers");
      }
      // Netty would take eight bytes of the next request for the body of that old handshake.
      return SEC_WEBSOCKET_KEY1.contentEqualsIgnoreCase(name) ? this : super.add(name, value);
    }
  }
}
