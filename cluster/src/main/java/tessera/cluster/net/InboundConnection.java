package tessera.cluster.net;

import static java.util.concurrent.TimeUnit.MILLISECONDS;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import io.netty.channel.ChannelHandlerContext;
import io.netty.handler.codec.ByteToMessageDecoder;
import java.io.IOException;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.concurrent.Future;
import java.util.concurrent.atomic.AtomicLong;
import java.util.concurrent.atomic.LongAdder;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import tessera.cluster.env.Network.Envelope;
import tessera.cluster.env.PeerGate;
import tessera.index.listing.OperationReader;
import tessera.index.memory.HeapPool;
import tools.jackson.databind.DatabindException;

/**
 * The receiving end of one connection. It stops reading while the loop is behind, which pushes back
 * on the sender through TCP, but goes on showing signs of life.
 */
final class InboundConnection extends ByteToMessageDecoder {
  static final long MAX_BACKLOG_BYTES = 8 << 20;

  private static final Logger LOG = LoggerFactory.getLogger(InboundConnection.class);

  /** Connections share this thread, so larger frames are decoded on another. */
  private static final int INLINE_BYTES = 1 << 20;

  /** What a waiting message costs beyond its bytes, so that small ones are bounded too. */
  private static final int OVERHEAD_BYTES = 512;

  /** A larger frame is read only when the heap has room for it, and for what it holds. */
  private static final int UNCOUNTED_BYTES = 2 << 20;

  private static final long ROOM_POLL_MILLIS = 5;

  /** A sender that stops within such a frame is not left holding that room. */
  private static final long STALL_MILLIS = 10_000;

  private record Partial(FrameHeader header, byte[] body, HeapPool.Account heap) {}

  private final FrameCodec<Envelope> codec;
  private final Executor loop;
  private final Predicate<Envelope> receiver;
  private final LongAdder receivedBytes;
  private final Runnable onFirstHeader;
  private final AtomicLong backlogBytes = new AtomicLong();
  private CompletableFuture<?> lastDecoded = CompletableFuture.completedFuture(true);
  private @Nullable Partial partial;
  private int filledBytes;
  private boolean awaitsRoom;
  private int stalledBeats;
  private int framesRead;

  /** Whether it has been reading since the last sign of life, and nothing has come. */
  private boolean isStarved;

  private boolean heard;
  private volatile boolean broken;

  InboundConnection(
      FrameCodec<Envelope> codec,
      Executor loop,
      Predicate<Envelope> receiver,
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
          boolean awaitsRest = partial != null && context.channel().config().isAutoRead();
          stalledBeats += awaitsRest ? 1 : 0;
          if (context.channel().isWritable()) {
            int sign =
                awaitsRest && stalledBeats <= OutboundConnection.MAX_SILENT_BEATS
                    ? OutboundConnection.MID_FRAME
                    : isStarved ? OutboundConnection.starvedAfter(framesRead) : 0;
            isStarved = context.channel().config().isAutoRead();
            var _ = context.writeAndFlush(context.alloc().buffer(1).writeByte(sign));
          }
          if (partial != null
              && partial.body.length > UNCOUNTED_BYTES
              && stalledBeats > STALL_MILLIS / OutboundConnection.BEAT_MILLIS) {
            var _ = context.close();
          }
        };
    Future<?> beating =
        context
            .executor()
            .scheduleWithFixedDelay(signOfLife, 0, OutboundConnection.BEAT_MILLIS, MILLISECONDS);
    var _ = context.channel().closeFuture().addListener(_ -> beating.cancel(false));
  }

  /** The superclass would read on whenever a read had passed nothing down the pipeline. */
  @Override
  public void channelReadComplete(ChannelHandlerContext context) {
    discardSomeReadBytes();
  }

  @Override
  protected void decode(ChannelHandlerContext context, ByteBuf in, List<Object> unused) {
    isStarved = false;
    if (broken) {
      in.skipBytes(in.readableBytes());
      return;
    }
    if (partial == null) {
      if (in.readableBytes() < FrameHeader.BYTES) {
        return;
      }
      int start = in.readerIndex();
      FrameHeader header = FrameHeader.read(in);
      if (!heard) {
        heard = true;
        onFirstHeader.run();
      }
      HeapPool.Account heap = HeapPool.OF_THIS_JVM.open();
      if (header.bodyBytes() > UNCOUNTED_BYTES && !heap.resize(roomFor(header))) {
        in.readerIndex(start);
        awaitRoom(context);
        return;
      }
      partial = new Partial(header, new byte[header.bodyBytes()], heap);
      filledBytes = 0;
    }
    Partial frame = partial;
    int arrived = Math.min(in.readableBytes(), frame.body.length - filledBytes);
    in.readBytes(frame.body, filledBytes, arrived);
    filledBytes += arrived;
    stalledBeats = 0;
    if (filledBytes == frame.body.length) {
      partial = null;
      framesRead++;
      accept(context, frame);
    }
  }

  /** Only an earlier release sends frames that are larger than a batch. */
  private static long roomFor(FrameHeader header) {
    return 2L * Math.min(header.bodyBytes(), OperationReader.MAX_BATCH_BYTES);
  }

  private void awaitRoom(ChannelHandlerContext context) {
    if (!awaitsRoom) {
      awaitsRoom = true;
      readIfRoom(context);
      var _ = context.executor().schedule(() -> tryAgain(context), ROOM_POLL_MILLIS, MILLISECONDS);
    }
  }

  private void tryAgain(ChannelHandlerContext context) {
    awaitsRoom = false;
    try {
      if (!context.isRemoved()) {
        channelRead(context, Unpooled.EMPTY_BUFFER);
        readIfRoom(context);
      }
    } catch (Exception e) {
      exceptionCaught(context, e);
    }
  }

  @Override
  protected void handlerRemoved0(ChannelHandlerContext context) {
    if (partial != null) {
      partial.heap.close();
      partial = null;
    }
  }

  private void accept(ChannelHandlerContext context, Partial frame) {
    FrameHeader header = frame.header;
    byte[] body = frame.body;
    receivedBytes.add(FrameHeader.BYTES + (long) body.length);
    backlogBytes.addAndGet(cost(header));
    readIfRoom(context);
    if (body.length <= INLINE_BYTES && lastDecoded.isDone()) {
      deliver(context, frame);
    } else {
      lastDecoded =
          lastDecoded.thenRunAsync(() -> deliver(context, frame), Thread::startVirtualThread);
    }
  }

  private void deliver(ChannelHandlerContext context, Partial frame) {
    FrameHeader header = frame.header;
    HeapPool.Account heap = frame.heap;
    if (broken) {
      heap.close();
      return;
    }
    try {
      Envelope envelope = codec.decode(header, frame.body);
      loop.execute(
          () -> {
            heap.close();
            release(context, cost(header));
            if (!receiver.test(envelope)) {
              PeerNetwork.runUnlessClosed(context.executor(), () -> turnAway(context));
            }
          });
    } catch (RuntimeException e) {
      heap.close();
      exceptionCaught(context, e);
    }
  }

  /** The sender is left to close. It would take a reset for the end of the node that it wants. */
  private void turnAway(ChannelHandlerContext context) {
    if (!broken) {
      broken = true;
      var _ =
          context.writeAndFlush(context.alloc().buffer(1).writeByte(OutboundConnection.WRONG_NODE));
      Runnable close =
          () -> {
            var _ = context.close();
          };
      var _ = context.executor().schedule(close, STALL_MILLIS, MILLISECONDS);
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
    context.channel().config().setAutoRead(!awaitsRoom && backlogBytes.get() <= MAX_BACKLOG_BYTES);
  }

  @Override
  public void exceptionCaught(ChannelHandlerContext context, Throwable cause) {
    // A reset is ordinary, and the frames that came whole before it are good.
    if (!(cause instanceof IOException) && !broken) {
      broken = true;
      LOG.warn(
          "Closing the connection from {}: {}",
          context.channel().remoteAddress(),
          cause instanceof DatabindException
              ? PeerGate.TOO_OLD + " (" + cause.getMessage() + ")"
              : cause.getMessage());
    }
    var _ = context.close();
  }
}
