package tessera.cluster.net;

import static java.util.concurrent.TimeUnit.NANOSECONDS;

import io.netty.buffer.Unpooled;
import io.netty.channel.Channel;
import io.netty.channel.ChannelHandler;
import io.netty.channel.EventLoop;
import io.netty.channel.EventLoopGroup;
import java.time.Duration;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.RejectedExecutionException;
import java.util.function.BiPredicate;
import java.util.stream.Stream;
import tessera.cluster.api.Ask;
import tessera.cluster.env.Addressee;
import tessera.cluster.env.AskNetwork;
import tessera.index.Refusal;
import tessera.index.memory.HeapPool;

/**
 * The {@link AskNetwork} over TCP, on the port of the messages and with their TLS. A peer gets one
 * connection for light asks and one for heavy ones. Each begins with a byte in the clear that says
 * which, and that neither TLS nor a frame begins with. The threads start when they are first
 * needed.
 */
final class PeerAsks implements AskNetwork {
  private static final byte LIGHT = 'a';
  private static final byte HEAVY = 'A';
  private static final int CORES_PER_THREAD = 8;

  private record Route(Addressee to, byte firstByte) {}

  private final Encryption connecting;
  private final HeapPool heap;
  private final EventLoopGroup lightThreads =
      PacedLoop.group(
          "asks-io", Math.ceilDiv(Runtime.getRuntime().availableProcessors(), CORES_PER_THREAD));
  private final EventLoopGroup heavyThreads = PeerNetwork.threads("heavy-asks-io", 1);
  private final Map<Route, AskingEnd> connections = new ConcurrentHashMap<>();
  private volatile Ask.Answerer answerer =
      _ -> CompletableFuture.failedFuture(Refusal.Code.UNAVAILABLE.because("its node is starting"));
  private volatile BiPredicate<Addressee, Ask> isForAnother = (_, _) -> false;

  PeerAsks(Encryption connecting, HeapPool heap) {
    this.connecting = connecting;
    this.heap = heap;
  }

  @Override
  public CompletableFuture<byte[]> ask(Addressee to, Ask ask) {
    var route = new Route(to, ask.kind().isHeavy() ? HEAVY : LIGHT);
    return connections.computeIfAbsent(route, this::open).ask(ask);
  }

  @Override
  public void answerWith(Ask.Answerer answerer, BiPredicate<Addressee, Ask> isForAnother) {
    this.isForAnother = isForAnother;
    this.answerer = answerer;
  }

  @Override
  public void schedule(Duration delay, Runnable task) {
    try {
      var _ = lightThreads.schedule(task, delay.toNanos(), NANOSECONDS);
    } catch (RejectedExecutionException closed) {
      // The node is stopping, and its clients have been cut off.
    }
  }

  /** The thread for an accepted connection that begins so, if it is one for asks. */
  Optional<EventLoop> threadFor(byte firstByte) {
    return switch (firstByte) {
      case LIGHT -> Optional.of(lightThreads.next());
      case HEAVY -> Optional.of(heavyThreads.next());
      default -> Optional.empty();
    };
  }

  ChannelHandler answeringEndOf(Channel accepted, Runnable onFirstFrame) {
    return new AnsweringEnd(
        accepted.eventLoop(),
        heap,
        ask -> answerer.answer(ask),
        (to, ask) -> isForAnother.test(to, ask),
        onFirstFrame);
  }

  Stream<EventLoopGroup> threads() {
    return Stream.of(lightThreads, heavyThreads);
  }

  /** One that has ended stays for a moment and fails asks at once, so that they go elsewhere. */
  private AskingEnd open(Route route) {
    EventLoop thread = threadFor(route.firstByte).orElseThrow();
    Runnable forget = () -> schedule(PeerNetwork.RECONNECT_DELAY, () -> connections.remove(route));
    var asking = new AskingEnd(route.to.name(), thread, heap, forget);
    var _ = asking.send(AskFrame.naming(route.to));
    Dialer.dial(
        route.to.peer(),
        Duration.ZERO,
        thread,
        channel -> {
          var _ = channel.writeAndFlush(Unpooled.wrappedBuffer(new byte[] {route.firstByte}));
          connecting.addTo(channel);
          channel.pipeline().addLast(asking);
        },
        _ -> asking.end());
    return asking;
  }
}
