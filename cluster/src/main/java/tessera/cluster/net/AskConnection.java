package tessera.cluster.net;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static java.util.concurrent.TimeUnit.NANOSECONDS;

import io.netty.buffer.ByteBuf;
import io.netty.channel.Channel;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.EventLoop;
import io.netty.handler.codec.ByteToMessageDecoder;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;
import java.util.Queue;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.Future;
import java.util.concurrent.ScheduledFuture;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicLong;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import tessera.index.Refusal;
import tessera.index.memory.HeapPool;

/**
 * What the two ends of a connection for asks share: frames, signs of life and the bound on memory.
 * All that is sent while its I/O thread is busy goes out in one write. All but {@link #send} runs
 * on that thread.
 */
abstract class AskConnection extends ByteToMessageDecoder {
  static final int MAX_OPEN_ASKS = 4096;

  private static final Logger LOG = LoggerFactory.getLogger(AskConnection.class);

  /** The bound is on what already waits, so that one larger frame still passes. */
  private static final long MAX_UNSENT_BYTES = 32 << 20;

  /** So much may wait without the heap's leave, so that refusals and signs of life always pass. */
  static final int UNCOUNTED_BYTES = 64 << 10;

  private static final long WATCH_PATIENCE_NANOS = MILLISECONDS.toNanos(5);

  /** With so many, a watch is likely to find one within its patience. */
  private static final long BUSY_ASKS_IN_BEAT =
      MILLISECONDS.toNanos(OutboundConnection.BEAT_MILLIS) / WATCH_PATIENCE_NANOS;

  /** A frame that is arriving. Without a payload it is being skipped, for lack of room. */
  private record Partial(FrameHeader header, byte[] prefix, byte @Nullable [] payload) {}

  final EventLoop thread;
  private final HeapPool.Account sending;
  private final HeapPool.Account receiving;
  private final Queue<AskFrame> unwritten = new ConcurrentLinkedQueue<>();
  private final AtomicBoolean isWriteDue = new AtomicBoolean();
  private final AtomicLong unsentBytes = new AtomicLong();
  private final AtomicLong asksInBeat = new AtomicLong();
  private @Nullable ScheduledFuture<?> lateWrite;
  private @Nullable Channel channel;
  private @Nullable Partial partial;
  private int missingBytes;
  private int silentBeats;
  private boolean hasWrittenLately;
  private volatile boolean isBusy;
  private volatile boolean hasEnded;

  AskConnection(EventLoop thread, HeapPool heap) {
    this.thread = thread;
    this.sending = heap.open(UNCOUNTED_BYTES);
    this.receiving = heap.open(UNCOUNTED_BYTES);
  }

  static Refusal noRoom() {
    return Refusal.Code.OVERLOADED.because("too much is on its way between the partitions");
  }

  abstract void onFrame(AskFrame frame);

  /** The frame with this id was dropped, since the heap had no room for it. */
  abstract void onNoRoom(long id);

  abstract void onEnd();

  void onBeat() {}

  /** Any thread. Returns false if there is no room for it. */
  final boolean send(AskFrame frame) {
    return send(frame, 0);
  }

  /** The same, for a frame that may wait so long to share the write of a later one. */
  final boolean send(AskFrame frame, long patienceNanos) {
    long beforeBytes = unsentBytes.getAndAdd(frame.wireBytes());
    if (beforeBytes > MAX_UNSENT_BYTES || !sending.add(frame.wireBytes())) {
      unsentBytes.addAndGet(-frame.wireBytes());
      return false;
    }
    unwritten.add(frame);
    if (patienceNanos > 0) {
      PeerNetwork.runUnlessClosed(thread, () -> writeWithin(patienceNanos));
    } else if (!isWriteDue.getAndSet(true)) {
      PeerNetwork.runUnlessClosed(thread, this::writeAll);
    }
    return true;
  }

  /** Any thread. Hears of each ask but a watch. */
  final void countAsk() {
    asksInBeat.incrementAndGet();
  }

  /** Any thread. On a busy connection, a watch and its reply go with the next asks or replies. */
  final long watchPatienceNanos() {
    return isBusy ? WATCH_PATIENCE_NANOS : 0;
  }

  private void writeWithin(long nanos) {
    if (!unwritten.isEmpty() && (lateWrite == null || lateWrite.getDelay(NANOSECONDS) > nanos)) {
      cancelLateWrite();
      lateWrite = thread.schedule(this::writeAll, nanos, NANOSECONDS);
    }
  }

  private void cancelLateWrite() {
    if (lateWrite != null) {
      lateWrite.cancel(false);
      lateWrite = null;
    }
  }

  /** Runs when what was sent has left, so that there may be room for more. */
  void onRoom() {}

  private void writeAll() {
    if (channel == null) {
      return;
    }
    isWriteDue.set(false);
    cancelLateWrite();
    List<AskFrame> frames = new ArrayList<>();
    int bytes = 0;
    for (AskFrame frame; (frame = unwritten.poll()) != null; bytes += frame.wireBytes()) {
      frames.add(frame);
    }
    if (bytes > 0) {
      ByteBuf out = channel.alloc().directBuffer(bytes);
      frames.forEach(frame -> frame.appendTo(out));
      hasWrittenLately = !frames.getLast().equals(AskFrame.BEAT);
      int heldBytes = bytes;
      var _ = channel.writeAndFlush(out).addListener(_ -> release(heldBytes));
    }
  }

  private void release(int sentBytes) {
    unsentBytes.addAndGet(-sentBytes);
    var _ = sending.add(-sentBytes);
    onRoom();
  }

  /** It joins the pipeline of a channel that is connected. */
  @Override
  public final void handlerAdded(ChannelHandlerContext context) {
    channel = context.channel();
    long beatMillis = OutboundConnection.BEAT_MILLIS;
    Future<?> beating =
        thread.scheduleWithFixedDelay(this::beat, beatMillis, beatMillis, MILLISECONDS);
    var _ =
        channel
            .closeFuture()
            .addListener(
                _ -> {
                  beating.cancel(false);
                  end();
                });
    writeAll();
  }

  private void beat() {
    if (++silentBeats > OutboundConnection.MAX_SILENT_BEATS) {
      end();
      return;
    }
    if (!hasWrittenLately) {
      var _ = send(AskFrame.BEAT);
    }
    hasWrittenLately = false;
    isBusy = asksInBeat.getAndSet(0) >= BUSY_ASKS_IN_BEAT;
    onBeat();
  }

  @Override
  protected final void decode(ChannelHandlerContext context, ByteBuf in, List<Object> unused) {
    silentBeats = 0;
    if (hasEnded) {
      in.skipBytes(in.readableBytes());
      return;
    }
    if (partial == null) {
      if (in.readableBytes() < FrameHeader.BYTES + AskFrame.PREFIX_BYTES) {
        return;
      }
      FrameHeader header = FrameHeader.read(in);
      byte[] prefix = new byte[AskFrame.PREFIX_BYTES];
      in.readBytes(prefix);
      missingBytes = header.bodyBytes() - prefix.length;
      partial =
          new Partial(
              header, prefix, receiving.resize(missingBytes) ? new byte[missingBytes] : null);
    }
    Partial frame = partial;
    int arrived = Math.min(in.readableBytes(), missingBytes);
    if (frame.payload == null) {
      in.skipBytes(arrived);
    } else {
      in.readBytes(frame.payload, frame.payload.length - missingBytes, arrived);
    }
    missingBytes -= arrived;
    if (missingBytes == 0) {
      partial = null;
      var _ = receiving.resize(0);
      deliver(frame);
    }
  }

  private void deliver(Partial frame) {
    long id = ByteBuffer.wrap(frame.prefix).getLong(1);
    if (frame.payload == null) {
      onNoRoom(id);
    } else {
      frame.header.verify(frame.prefix, frame.payload);
      onFrame(new AskFrame(AskFrame.TYPES.get(frame.prefix[0]), id, frame.payload));
    }
  }

  @Override
  public final void exceptionCaught(ChannelHandlerContext context, Throwable cause) {
    if (!(cause instanceof IOException) && !hasEnded) {
      LOG.warn(
          "Closing the connection for asks with {}: {}",
          context.channel().remoteAddress(),
          cause.getMessage());
    }
    end();
  }

  final boolean hasEnded() {
    return hasEnded;
  }

  final void end() {
    if (hasEnded) {
      return;
    }
    hasEnded = true;
    sending.close();
    receiving.close();
    unwritten.clear();
    if (channel != null) {
      var _ = channel.close();
    }
    onEnd();
  }
}
