package tessera.server.http;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelPipeline;
import io.netty.handler.codec.TooLongFrameException;
import io.netty.handler.codec.http.DefaultHttpHeaders;
import io.netty.handler.codec.http.HttpDecoderConfig;
import io.netty.handler.codec.http.HttpHeaders;
import io.netty.handler.codec.http.HttpHeadersFactory;
import io.netty.handler.codec.http.HttpRequestDecoder;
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

  private final BooleanSupplier wanted;

  /** Bytes stay bytes while nothing more is {@code wanted}, and from then until {@link #resume}. */
  RequestDecoder(BooleanSupplier wanted) {
    super(
        new HttpDecoderConfig()
            .setMaxInitialLineLength(MAX_LINE_BYTES)
            .setMaxHeaderSize(MAX_HEADER_BYTES)
            .setMaxChunkSize(64 << 10)
            .setHeadersFactory(FewHeaders.FACTORY)
            .setTrailersFactory(FewHeaders.FACTORY));
    this.wanted = wanted;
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

  @Override
  protected void decode(ChannelHandlerContext context, ByteBuf in, List<Object> out)
      throws Exception {
    if (wanted.getAsBoolean()) {
      super.decode(context, in, out);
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
      return super.add(name, value);
    }
  }
}
