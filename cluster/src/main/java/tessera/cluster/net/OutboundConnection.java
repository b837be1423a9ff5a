package tessera.cluster.net;

import static java.util.concurrent.TimeUnit.MILLISECONDS;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufAllocator;
import io.netty.channel.Channel;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelOption;
import io.netty.channel.EventLoop;
import io.netty.channel.SimpleChannelInboundHandler;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.Queue;
import java.util.concurrent.Future;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import tessera.cluster.env.Network.Envelope;
import tessera.cluster.env.WriteMessage.Forward;
import tessera.cluster.env.WriteMessage.Forwarded;

/**
 * The sending end of one connection, from its first message until it fails or falls idle. All but
 * {@link #send} runs on its I/O thread.
 */
final class OutboundConnection extends SimpleChannelInboundHandler<ByteBuf> {
  /** How often the other end shows a sign of life. */
  static final long BEAT_MILLIS = 250;

  /** The sign of life of a receiver at which a frame is arriving. */
  static final byte MID_FRAME = 1;

  /** In place of a sign of life: the messages have reached a node that they are not for. */
  static final byte WRONG_NODE = 2;

  static final long MAX_BACKLOG_BYTES = 64 << 20;

  private static final Logger LOG = LoggerFactory.getLogger(OutboundConnection.class);
  private static final int MAX_UNENCODED_MESSAGES = 16_384;

  /** Counted in beats and not by the clock, so that a pause of this process blames no peer. */
  static final int MAX_SILENT_BEATS = 8;

  /** After so many the node is told. A link that flaps may never be silent for much longer. */
  private static final int BEATS_OF_A_STALL = MAX_SILENT_BEATS / 2;

  /** Clients' writes and their answers wait this long for others, on a busy connection. */
  private static final long LINGER_MILLIS = 1;

  enum End {
    /** The peer's machine refused or closed the connection. */
    REFUSED,
    UNREACHABLE,
    /** Another node took the connection, which says nothing of the peer. */
    MISDIRECTED,
    IDLE
  }

  private final String peer;
  private final Encryption encryption;
  private final EventLoop thread;
  private final FrameCodec<Envelope> codec;
  private final long maxIdleBeats;
  private final Runnable onMidFrame;
  private final Runnable onStall;
  private final Consumer<End> onEnd;
  private final AtomicInteger unencoded = new AtomicInteger();
  private final Queue<ByteBuf> awaitingConnection = new ArrayDeque<>();
  private @Nullable Channel connection;
  private long backlogBytes;
  private int silentBeats;
  private int framesWritten;

  /** Whether the receiver has said that it gets nothing, and lacks frames that were written. */
  private boolean isStuck;

  private int stuckBeats;
  private long idleBeats;
  private boolean isLingering;
  private boolean hasUnflushed;
  private boolean ended;

  OutboundConnection(
      String peer,
      Encryption encryption,
      EventLoop thread,
      FrameCodec<Envelope> codec,
      Duration idle,
      Runnable onMidFrame,
      Runnable onStall,
      Consumer<End> onEnd) {
    this.peer = peer;
    this.encryption = encryption;
    this.thread = thread;
    this.codec = codec;
    this.maxIdleBeats = idle.toMillis() / BEAT_MILLIS;
    this.onMidFrame = onMidFrame;
    this.onStall = onStall;
    this.onEnd = onEnd;
  }

  /** The sign of life of a receiver that is reading, and has got nothing since its last one. */
  static byte starvedAfter(int frames) {
    return (byte) (frames | Byte.MIN_VALUE);
  }

  /** Connects after the delay. */
  void open(Duration delay) {
    Dialer.dial(peer, delay, thread, this::connected, this::end);
  }

  private void connected(Channel channel) {
    connection = channel;
    channel.pipeline().addLast(this);
    encryption.addTo(channel);
    Future<?> watching =
        thread.scheduleWithFixedDelay(this::beat, BEAT_MILLIS, BEAT_MILLIS, MILLISECONDS);
    var _ = channel.closeFuture().addListener(_ -> watching.cancel(false));
    for (ByteBuf frame; (frame = awaitingConnection.poll()) != null; ) {
      write(channel, frame);
    }
    channel.flush();
  }

  /** Any thread. */
  void send(Envelope envelope) {
    if (unencoded.get() < MAX_UNENCODED_MESSAGES) {
      unencoded.incrementAndGet();
      PeerNetwork.runUnlessClosed(thread, () -> transmit(envelope));
    }
  }

  private void transmit(Envelope envelope) {
    unencoded.decrementAndGet();
    // The bound is on what already waits, so that one message larger than it still passes.
    if (ended || backlogBytes > MAX_BACKLOG_BYTES) {
      return;
    }
    // A composite buffer grows without copying what it holds.
    ByteBuf frame = ByteBufAllocator.DEFAULT.compositeDirectBuffer(Integer.MAX_VALUE);
    try {
      codec.encode(envelope, frame);
    } catch (RuntimeException | OutOfMemoryError e) {
      frame.release();
      LOG.error("Dropping a {} for {}", envelope.message().getClass().getSimpleName(), peer, e);
      return;
    }
    idleBeats = 0;
    backlogBytes += frame.readableBytes();
    if (connection == null) {
      awaitingConnection.add(frame);
    } else {
      Channel channel = connection;
      write(channel, frame);
      if (envelope.message() instanceof Forward || envelope.message() instanceof Forwarded) {
        flushWithOthers(channel);
      } else {
        flushAfterQueued(channel);
      }
    }
  }

  /** Messages that were sent together share a packet, and wake their receiver once. */
  private void flushAfterQueued(Channel channel) {
    if (unencoded.get() == 0 || !channel.isWritable()) {
      channel.flush();
    } else {
      // The last of them flushes, unless it is dropped or lingers.
      PeerNetwork.runUnlessClosed(thread, channel::flush);
    }
  }

  /** A lone message goes at once, and those that follow it closely share a system call. */
  private void flushWithOthers(Channel channel) {
    if (isLingering) {
      hasUnflushed = true;
      return;
    }
    channel.flush();
    isLingering = true;
    hasUnflushed = false;
    var _ =
        thread.schedule(
            () -> {
              isLingering = false;
              if (hasUnflushed) {
                flushWithOthers(channel);
              }
            },
            LINGER_MILLIS,
            MILLISECONDS);
  }

  private void write(Channel channel, ByteBuf frame) {
    int heldBytes = frame.readableBytes();
    framesWritten++;
    var _ = channel.write(frame).addListener(_ -> backlogBytes -= heldBytes);
  }

  private void beat() {
    stuckBeats += isStuck ? 1 : 0;
    if (Math.max(++silentBeats, stuckBeats) == BEATS_OF_A_STALL) {
      onStall.run();
    }
    if (silentBeats > MAX_SILENT_BEATS || stuckBeats > MAX_SILENT_BEATS) {
      // After a partition, TCP's back-off would keep this connection quiet for as long again.
      LOG.debug("Giving up a silent or stuck connection to {}", peer);
      end(End.UNREACHABLE);
    } else if (backlogBytes > 0 || unencoded.get() > 0) {
      idleBeats = 0;
    } else if (++idleBeats > maxIdleBeats) {
      end(End.IDLE);
    }
  }

  @Override
  protected void channelRead0(ChannelHandlerContext context, ByteBuf signsOfLife) {
    silentBeats = 0;
    while (signsOfLife.isReadable()) {
      byte sign = signsOfLife.readByte();
      if (sign >= 0) {
        isStuck = false;
        stuckBeats = 0;
      } else if (sign != starvedAfter(framesWritten)) {
        isStuck = true;
      }
      switch (sign) {
        case MID_FRAME -> onMidFrame.run();
        case WRONG_NODE -> end(End.MISDIRECTED);
        default -> {}
      }
    }
  }

  @Override
  public void channelInactive(ChannelHandlerContext context) {
    end(End.REFUSED);
  }

  @Override
  public void exceptionCaught(ChannelHandlerContext context, Throwable cause) {
    LOG.debug("The connection to {} failed", peer, cause);
    end(End.REFUSED);
  }

  private void end(End reason) {
    if (ended) {
      return;
    }
    ended = true;
    onEnd.accept(reason);
    awaitingConnection.forEach(ByteBuf::release);
    awaitingConnection.clear();
    if (connection != null && connection.isOpen()) {
      if (reason != End.IDLE) {
        // Or the kernel would go on delivering stale messages beside the next connection's.
        connection.config().setOption(ChannelOption.SO_LINGER, 0);
      }
      var _ = connection.close();
    }
  }
}
