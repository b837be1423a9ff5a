package tessera.cluster.net;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static java.util.concurrent.TimeUnit.SECONDS;
import static org.assertj.core.api.Assertions.assertThat;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import io.netty.channel.embedded.EmbeddedChannel;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.atomic.LongAdder;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import tessera.cluster.env.Network.Envelope;
import tessera.cluster.env.WriteMessage;
import tessera.cluster.env.WriteMessage.Forward;
import tessera.index.memory.HeapPool;

/** A large frame takes its room on the heap before it is read. */
class InboundConnectionTest {
  private static final FrameCodec<Envelope> CODEC = new FrameCodec<>(Envelope.class);

  private final byte[] frame =
      CODEC.encode(
          FrameCodecTest.envelope(
              new Forward(1, new byte[3 << 20], null, WriteMessage.ClockReading.NONE)));
  private final HeapPool ledger = HeapPool.OF_THIS_JVM;
  private final long beforeBytes = ledger.takenBytes();
  private final BlockingQueue<Envelope> received = new LinkedBlockingQueue<>();
  private final EmbeddedChannel channel =
      new EmbeddedChannel(
          new InboundConnection(CODEC, Runnable::run, received::add, new LongAdder(), () -> {}));

  @BeforeEach
  void stopTheClock() {
    channel.freezeTime();
  }

  @AfterEach
  void allIsGivenBack() {
    channel.finishAndReleaseAll();
    assertThat(ledger.takenBytes()).isEqualTo(beforeBytes);
  }

  @Test
  void itWaitsWhileOthersHaveTheHeap() throws InterruptedException {
    try (HeapPool.Account others = ledger.open()) {
      while (others.add(2 << 20)) {}
      channel.writeInbound(Unpooled.wrappedBuffer(frame));
      pass(100);
      assertThat(channel.config().isAutoRead()).isFalse();
      assertThat(received).isEmpty();
    }
    pass(100);
    assertThat(received.poll(30, SECONDS)).isNotNull();
    assertThat(channel.config().isAutoRead()).isTrue();
  }

  @Test
  void aSenderThatStopsWithinItLosesTheRoom() {
    channel.writeInbound(Unpooled.wrappedBuffer(frame, 0, frame.length / 2));
    assertThat(ledger.takenBytes()).isGreaterThan(beforeBytes + frame.length);
    for (int beat = 0; beat < 50; beat++) {
      pass(OutboundConnection.BEAT_MILLIS);
    }
    assertThat(channel.isOpen()).isFalse();
  }

  @Test
  void itTellsTheSenderOnlyWhileItIsArriving() {
    assertThat(nextSignOfLife()).isEqualTo(OutboundConnection.starvedAfter(0));
    channel.writeInbound(Unpooled.wrappedBuffer(frame, 0, 100));
    assertThat(nextSignOfLife()).isEqualTo(OutboundConnection.MID_FRAME);
    for (int beat = 0; beat < OutboundConnection.MAX_SILENT_BEATS; beat++) {
      pass(OutboundConnection.BEAT_MILLIS);
    }
    assertThat(nextSignOfLife()).isEqualTo(OutboundConnection.starvedAfter(0));
    channel.writeInbound(Unpooled.wrappedBuffer(frame, 100, 100));
    assertThat(nextSignOfLife()).isEqualTo(OutboundConnection.MID_FRAME);
  }

  private byte nextSignOfLife() {
    channel.releaseOutbound();
    pass(OutboundConnection.BEAT_MILLIS);
    ByteBuf sign = channel.readOutbound();
    byte value = sign.readByte();
    sign.release();
    return value;
  }

  private void pass(long millis) {
    channel.advanceTimeBy(millis, MILLISECONDS);
    channel.runPendingTasks();
  }
}
