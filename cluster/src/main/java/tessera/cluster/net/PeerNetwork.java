package tessera.cluster.net;

import static java.util.Objects.requireNonNull;
import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static java.util.concurrent.TimeUnit.SECONDS;
import static java.util.stream.Collectors.toMap;

import io.netty.bootstrap.ServerBootstrap;
import io.netty.channel.ChannelFuture;
import io.netty.channel.ChannelHandler;
import io.netty.channel.ChannelInitializer;
import io.netty.channel.ChannelOption;
import io.netty.channel.EventLoop;
import io.netty.channel.EventLoopGroup;
import io.netty.channel.MultiThreadIoEventLoopGroup;
import io.netty.channel.nio.NioIoHandler;
import io.netty.channel.socket.SocketChannel;
import io.netty.channel.socket.nio.NioServerSocketChannel;
import io.netty.util.concurrent.DefaultThreadFactory;
import java.io.IOException;
import java.net.InetSocketAddress;
import java.time.Duration;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.Executor;
import java.util.concurrent.RejectedExecutionException;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.atomic.LongAdder;
import java.util.function.Consumer;
import java.util.function.Supplier;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import tessera.cluster.env.Addressee;
import tessera.cluster.env.AskNetwork;
import tessera.cluster.env.Message;
import tessera.cluster.env.Network;
import tessera.index.memory.HeapPool;
import tessera.store.env.FileHandles;

/** The {@link Network} over TCP. */
public final class PeerNetwork implements Network, AutoCloseable {
  /** An idle link still beats, and a crowd of them can take all of a small machine. */
  private static final Duration IDLE_LIMIT = Duration.ofSeconds(5);

  static final Duration RECONNECT_DELAY = Duration.ofMillis(50);

  /** Enough for every node of a large cluster to be shaking hands with a new primary at once. */
  private static final int MAX_UNKNOWN_PEERS = Math.clamp(FileHandles.forUnknownPeers(), 16, 4096);

  private static final FrameCodec<Envelope> CODEC = new FrameCodec<>(Envelope.class);

  /** Two nodes that had one address share no connection, which the refusal of one would end. */
  private record Route(String peer, @Nullable Addressee to, Message.Channel channel, int stripe) {}

  private final PeerTls tls;
  private final Executor loop;
  private final Duration idleLimit;
  private final PeerAsks asks;
  private final LongAdder receivedBytes = new LongAdder();
  private final LongAdder crossingBeats = new LongAdder();
  private final EventLoopGroup receivers = threads("peer-in", 2);
  private final EventLoopGroup senders = threads("peer-out", Message.Channel.values().length);

  /** One thread for each channel, so that encoding a large message delays no urgent one. */
  private final Map<Message.Channel, EventLoop> senderByChannel =
      Stream.of(Message.Channel.values()).collect(toMap(channel -> channel, _ -> senders.next()));

  private final Map<Route, OutboundConnection> links = new ConcurrentHashMap<>();

  /** Routes that failed a moment ago. What is sent on one waits a little for its connection. */
  private final Set<Route> justFailed = ConcurrentHashMap.newKeySet();

  private final AtomicInteger unordered = new AtomicInteger();
  private volatile @Nullable Listener listener;

  private PeerNetwork(PeerTls tls, Executor loop, Duration idleLimit) {
    this.tls = tls;
    this.loop = loop;
    this.idleLimit = idleLimit;
    this.asks = new PeerAsks(tls.connecting(), HeapPool.OF_THIS_JVM);
  }

  /** Listens at once, but drops what arrives until {@link #deliverTo} is called. */
  public static PeerNetwork bind(Address address, PeerTls tls, Executor loop) throws IOException {
    return bind(address, tls, loop, IDLE_LIMIT);
  }

  static PeerNetwork bind(Address address, PeerTls tls, Executor loop, Duration idleLimit)
      throws IOException {
    InetSocketAddress resolved = address.resolve();
    var network = new PeerNetwork(tls, loop, idleLimit);
    ChannelFuture bound = network.server().bind(resolved).awaitUninterruptibly();
    if (!bound.isSuccess()) {
      network.close();
      throw new IOException("cannot listen on " + address, bound.cause());
    }
    return network;
  }

  private ServerBootstrap server() {
    var unknown = new PendingConnections(MAX_UNKNOWN_PEERS);
    return new ServerBootstrap()
        .handler(unknown)
        .group(receivers)
        .channel(NioServerSocketChannel.class)
        .option(ChannelOption.SO_REUSEADDR, true)
        .childHandler(
            new ChannelInitializer<SocketChannel>() {
              @Override
              protected void initChannel(SocketChannel channel) {
                Runnable known = () -> unknown.forget(channel);
                Supplier<ChannelHandler> forMessages =
                    () ->
                        new InboundConnection(
                            CODEC, loop, PeerNetwork.this::received, receivedBytes, known);
                channel
                    .pipeline()
                    .addLast(new PortSwitch(tls.accepting(), forMessages, asks, known));
              }
            });
  }

  static EventLoopGroup threads(String name, int count) {
    return new MultiThreadIoEventLoopGroup(
        count, new DefaultThreadFactory(name, true), NioIoHandler.newFactory());
  }

  /** The size of all the frames that have arrived. */
  public long receivedBytes() {
    return receivedBytes.sum();
  }

  /** The asks that share this port, and close with it. */
  public AskNetwork asks() {
    return asks;
  }

  public void deliverTo(Listener listener) {
    this.listener = listener;
  }

  @Override
  public void send(String peerAddress, Envelope envelope) {
    send(peerAddress, envelope, 0);
  }

  @Override
  public void sendUnordered(String peerAddress, Envelope envelope) {
    send(peerAddress, envelope, Math.floorMod(unordered.getAndIncrement(), STRIPES));
  }

  @Override
  public long crossingNanos() {
    return MILLISECONDS.toNanos(crossingBeats.sum() * OutboundConnection.BEAT_MILLIS);
  }

  @Override
  public void knock(String peerAddress, Consumer<Door> done) {
    Thread.startVirtualThread(
        () -> {
          Door door = PortProbe.at(peerAddress);
          runUnlessClosed(loop, () -> done.accept(door));
        });
  }

  private void send(String peerAddress, Envelope envelope, int stripe) {
    links
        .computeIfAbsent(
            new Route(peerAddress, envelope.to(), envelope.message().channel(), stripe), this::open)
        .send(envelope);
  }

  private OutboundConnection open(Route route) {
    var link =
        new OutboundConnection(
            route.peer,
            tls.connecting(),
            senderFor(route),
            CODEC,
            idleLimit,
            route.channel == Message.Channel.WRITES ? crossingBeats::increment : () -> {},
            () -> tell(node -> node.stalled(route.peer)),
            end -> ended(route, end));
    link.open(justFailed.contains(route) ? RECONNECT_DELAY : Duration.ZERO);
    return link;
  }

  private EventLoop senderFor(Route route) {
    return requireNonNull(senderByChannel.get(route.channel));
  }

  private void ended(Route route, OutboundConnection.End end) {
    if (senders.isShuttingDown()) {
      return;
    }
    if (end != OutboundConnection.End.IDLE) {
      justFailed.add(route);
      var _ =
          senderFor(route)
              .schedule(() -> justFailed.remove(route), RECONNECT_DELAY.toMillis(), MILLISECONDS);
    }
    links.remove(route);
    if (end == OutboundConnection.End.REFUSED) {
      tell(node -> node.disconnected(route.peer));
    } else if (end == OutboundConnection.End.UNREACHABLE) {
      tell(node -> node.stalled(route.peer));
    }
  }

  private boolean received(Envelope envelope) {
    Listener node = listener;
    return node == null || node.received(envelope);
  }

  private void tell(Consumer<Listener> news) {
    loop.execute(() -> Optional.ofNullable(listener).ifPresent(news));
  }

  /** Runs a task on an I/O thread, or not at all once the network has closed. */
  static void runUnlessClosed(Executor thread, Runnable task) {
    try {
      thread.execute(task);
    } catch (RejectedExecutionException closed) {
      // Any message may be lost, and nobody waits for this one.
    }
  }

  /** Closes every connection, dropping what waits to be sent. */
  @Override
  public void close() {
    listener = null;
    Stream.concat(Stream.of(receivers, senders), asks.threads())
        .map(group -> group.shutdownGracefully(0, 1, SECONDS))
        .toList()
        .forEach(stopped -> stopped.awaitUninterruptibly(2, SECONDS));
  }
}
