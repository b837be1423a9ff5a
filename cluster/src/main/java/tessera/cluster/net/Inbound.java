package tessera.cluster.net;

import static java.util.concurrent.TimeUnit.MILLISECONDS;

import io.netty.buffer.ByteBuf;
import io.netty.channel.ChannelHandlerContext;
import io.netty.handler.codec.ByteToMessageDecoder;
import java.io.IOException;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.concurrent.Future;
import java.util.concurrent.atomic.AtomicLong;
import java.util.concurrent.atomic.LongAdder;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import tessera.cluster.env.Network.Envelope;

/**
 * The receiving end of one connection. It stops reading while the loop is behind, which pushes back
 * on the sender through TCP, but goes on showing signs of life.
 */
final class Inbound extends ByteToMessageDecoder {
  static final long MAX_BACKLOG_BYTES = 8 << 20;

  private static final Logger LOG = LoggerFactory.getLogger(Inbound.class);

  /** Connections share this thread, so larger frames are decoded on another. */
  private static final int INLINE_BYTES = 1 << 20;

  /** What a waiting message costs beyond its bytes, so that small ones are bounded too. */
  private static final int OVERHEAD_BYTES = 512;

  private record Partial(FrameHeader header, byte[] body) {}

  private final Codec<Envelope> codec;
  private final Executor loop;
  private final Consumer<Envelope> receiver;
  private final LongAdder receivedBytes;
  private final Runnable onFirstHeader;
  private final AtomicLong backlogBytes = new AtomicLong();
  private CompletableFuture<?> lastDecoded = CompletableFuture.completedFuture(true);
  private @Nullable Partial partial;
  private int filledBytes;
  private boolean heard;
  private volatile boolean broken;

  Inbound(
      Codec<Envelope> codec,
      Executor loop,
      Consumer<Envelope> receiver,
      LongAdder receivedBytes,
      Runnable onFirstHeader) {
    this.codec = codec;
    this.loop = loop;
    this.receiver = receiver;
    this.receivedBytes = receivedBytes;
    this.onFirstHeader = onFirstHeader;
  }

  @Override
  public void channelActive(ChannelHandlerContext context) {
    Runnable signOfLife =
        () -> {
          if (context.channel().isWritable()) {
            var _ = context.writeAndFlush(context.alloc().buffer(1).writeByte(0));
          }
        };
    Future<?> beating =
        context.executor().scheduleWithFixedDelay(signOfLife, 0, Link.BEAT_MILLIS, MILLISECONDS);
    var _ = context.channel().closeFuture().addListener(_ -> beating.cancel(false));
  }

  /** The superclass would read on whenever a read had passed nothing down the pipeline. */
  @Override
  public void channelReadComplete(ChannelHandlerContext context) {
    discardSomeReadBytes();
  }

  @Override
  protected void decode(ChannelHandlerContext context, ByteBuf in, List<Object> unused) {
    if (broken) {
      in.skipBytes(in.readableBytes());
      return;
    }
    if (partial == null) {
      if (in.readableBytes() < FrameHeader.BYTES) {
        return;
      }
      FrameHeader header = FrameHeader.read(in);
      if (!heard) {
        heard = true;
        onFirstHeader.run();
      }
      partial = new Partial(header, new byte[header.bodyBytes()]);
      filledBytes = 0;
    }
    Partial frame = partial;
    int arrived = Math.min(in.readableBytes(), frame.body.length - filledBytes);
    in.readBytes(frame.body, filledBytes, arrived);
    filledBytes += arrived;
    if (filledBytes == frame.body.length) {
      partial = null;
      accept(context, frame.header, frame.body);
    }
  }

  private void accept(ChannelHandlerContext context, FrameHeader header, byte[] body) {
    receivedBytes.add(FrameHeader.BYTES + (long) body.length);
    backlogBytes.addAndGet(cost(header));
    readIfRoom(context);
    if (body.length <= INLINE_BYTES && lastDecoded.isDone()) {
      deliver(context, header, body);
    } else {
      lastDecoded =
          lastDecoded.thenRunAsync(
              () -> deliver(context, header, body), Thread::startVirtualThread);
    }
  }

  private void deliver(ChannelHandlerContext context, FrameHeader header, byte[] body) {
    if (broken) {
      return;
    }
    try {
      Envelope envelope = codec.decode(header, body);
      loop.execute(
          () -> {
            release(context, cost(header));
            receiver.accept(envelope);
          });
    } catch (RuntimeException e) {
      exceptionCaught(context, e);
    }
  }

  private static long cost(FrameHeader header) {
    return (long) header.bodyBytes() + OVERHEAD_BYTES;
  }

  private void release(ChannelHandlerContext context, long bytes) {
    long left = backlogBytes.addAndGet(-bytes);
    if (left <= MAX_BACKLOG_BYTES && left + bytes > MAX_BACKLOG_BYTES) {
      PeerNetwork.runUnlessClosed(context.executor(), () -> readIfRoom(context));
    }
  }

  private void readIfRoom(ChannelHandlerContext context) {
    context.channel().config().setAutoRead(backlogBytes.get() <= MAX_BACKLOG_BYTES);
  }

  @Override
  public void exceptionCaught(ChannelHandlerContext context, Throwable cause) {
    // A reset is ordinary, and the frames that came whole before it are good.
    if (!(cause instanceof IOException) && !broken) {
      broken = true;
      LOG.warn(
          "Closing the connection from {}: {}",
          context.channel().remoteAddress(),
          cause.getMessage());
    }
    var _ = context.close();
  }
}
