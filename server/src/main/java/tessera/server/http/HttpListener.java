package tessera.server.http;

import static java.util.concurrent.TimeUnit.NANOSECONDS;
import static java.util.concurrent.TimeUnit.SECONDS;

import io.netty.bootstrap.ServerBootstrap;
import io.netty.channel.AdaptiveRecvByteBufAllocator;
import io.netty.channel.Channel;
import io.netty.channel.ChannelFuture;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelInboundHandlerAdapter;
import io.netty.channel.ChannelInitializer;
import io.netty.channel.ChannelOption;
import io.netty.channel.EventLoopGroup;
import io.netty.channel.MultiThreadIoEventLoopGroup;
import io.netty.channel.ServerChannelRecvByteBufAllocator;
import io.netty.channel.group.ChannelGroup;
import io.netty.channel.group.DefaultChannelGroup;
import io.netty.channel.nio.NioIoHandler;
import io.netty.channel.socket.nio.NioServerSocketChannel;
import io.netty.util.AttributeKey;
import io.netty.util.NetUtil;
import io.netty.util.concurrent.DefaultThreadFactory;
import java.io.IOException;
import java.net.InetSocketAddress;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.concurrent.Semaphore;
import java.util.function.Consumer;
import java.util.function.LongSupplier;
import tessera.cluster.net.Encryption;
import tessera.index.memory.HeapBudget;
import tessera.index.memory.HeapPool;
import tessera.store.env.ElapsedClock;

/** A listening socket, its connections, and one event loop for each core. */
public final class HttpListener implements AutoCloseable {
  private static final int LOOPS = Runtime.getRuntime().availableProcessors();
  private static final AttributeKey<HeapPool.Account> HEAP = AttributeKey.valueOf("heap");
  private static final AttributeKey<Semaphore> SLOTS = AttributeKey.valueOf("slots");

  private static final AttributeKey<Integer> PAUSES_BEFORE = AttributeKey.valueOf("pausesBefore");

  private final Encryption encryption;
  private final Application application;
  private final HttpLimits limits;
  private final Semaphore connectionSlots;
  private final Semaphore overflowSlots;
  private final Budgets budgets;
  private final EventLoopGroup loops;

  /** Apart from the loops, or a client that connects would wait behind their requests, unseen. */
  private final EventLoopGroup acceptor =
      new MultiThreadIoEventLoopGroup(
          1, new DefaultThreadFactory("accept"), NioIoHandler.newFactory());

  private final PauseDetector pauses;
  private final NodeClock clock;

  // The acceptor's own.
  private final AcceptQueue acceptQueue;
  private int pausesAnnounced;

  private final ChannelGroup channels;
  private final Channel socket;
  private final InetSocketAddress address;

  /** Listens at once. */
  public HttpListener(
      InetSocketAddress wanted, Encryption encryption, Application application, HttpLimits limits)
      throws IOException {
    this(
        wanted, encryption, application, limits, LOOPS, ElapsedClock.over(System::nanoTime)::nanos);
  }

  HttpListener(
      InetSocketAddress wanted,
      Encryption encryption,
      Application application,
      HttpLimits limits,
      int loopCount,
      LongSupplier elapsedNanos)
      throws IOException {
    TcpInfo.load();
    this.pauses = new PauseDetector(elapsedNanos);
    this.acceptQueue = new AcceptQueue(pauses, NetUtil.SOMAXCONN);
    this.clock = new NodeClock(elapsedNanos);
    this.encryption = encryption;
    this.application = application;
    this.limits = limits;
    this.connectionSlots = new Semaphore(limits.connections());
    this.overflowSlots = new Semaphore(limits.overflowConnections());
    this.budgets = new Budgets(limits);
    this.loops = new HttpLoops(loopCount, NioIoHandler.newFactory());
    this.channels = new DefaultChannelGroup(loops.next(), /* stayClosed= */ true);
    ChannelFuture bound = bootstrap().bind(wanted).awaitUninterruptibly();
    if (!bound.isSuccess()) {
      stopLoops();
      String where = wanted.getHostString() + ":" + wanted.getPort();
      throw new IOException(
          "cannot listen on " + where + ": " + bound.cause().getMessage(), bound.cause());
    }
    this.socket = bound.channel();
    channels.add(bound.channel());
    this.address = (InetSocketAddress) bound.channel().localAddress();
    long period = PauseDetector.PERIOD.toNanos();
    var _ = acceptor.scheduleWithFixedDelay(this::watchForPauses, 0, period, NANOSECONDS);
  }

  public InetSocketAddress address() {
    return address;
  }

  /** What requests have taken of each budget. */
  public Map<String, Long> heldBytes() {
    return budgets.heldBytes(limits);
  }

  /** Tells each client, with its next answer, to make no further request on that connection. */
  public void dismissClients() {
    windDown(false);
  }

  /**
   * Takes no more requests, and waits for those in hand. Returns whether all have been answered.
   */
  public boolean finish(Duration patience) {
    var _ = socket.close().awaitUninterruptibly();
    windDown(true);
    return channels.newCloseFuture().awaitUninterruptibly(Math.max(0, patience.toMillis()));
  }

  /** Closes the socket and every connection. The loops go on, so that work in hand can end. */
  public void disconnect() {
    if (!loops.isShuttingDown()) {
      for (Channel channel : channels) {
        Connection connection = channel.pipeline().get(Connection.class);
        if (connection != null) {
          var _ = connection.close();
        }
      }
      var _ = channels.close().awaitUninterruptibly();
    }
  }

  @Override
  public void close() {
    disconnect();
    stopLoops();
  }

  private void watchForPauses() {
    acceptQueue.look();
    int count = pauses.count();
    if (count != pausesAnnounced) {
      pausesAnnounced = count;
      tellEach(Connection::noticePauses);
    }
  }

  private void windDown(boolean hurried) {
    tellEach(connection -> connection.windDown(hurried));
  }

  private void tellEach(Consumer<Connection> task) {
    for (Channel channel : channels) {
      Connection connection = channel.pipeline().get(Connection.class);
      if (connection != null) {
        channel.eventLoop().execute(() -> task.accept(connection));
      }
    }
  }

  private void stopLoops() {
    var _ = acceptor.shutdownGracefully(0, 5, SECONDS).awaitUninterruptibly();
    var _ = loops.shutdownGracefully(0, 5, SECONDS).awaitUninterruptibly();
  }

  private ServerBootstrap bootstrap() {
    return new ServerBootstrap()
        .group(acceptor, loops)
        .channel(NioServerSocketChannel.class)
        .option(ChannelOption.SO_REUSEADDR, true)
        .option(ChannelOption.SO_BACKLOG, NetUtil.SOMAXCONN)
        .option(
            ChannelOption.RECVBUF_ALLOCATOR,
            new ServerChannelRecvByteBufAllocator()
                .maxMessagesPerRead(AcceptQueue.ACCEPTS_PER_ROUND))
        .childOption(ChannelOption.ALLOW_HALF_CLOSURE, true)
        // With less room, a request of the usual size would often take a second system call.
        .childOption(
            ChannelOption.RECVBUF_ALLOCATOR, new AdaptiveRecvByteBufAllocator(2048, 2048, 64 << 10))
        .handler(
            new ChannelInboundHandlerAdapter() {
              @Override
              public void channelRead(ChannelHandlerContext context, Object accepted) {

                if (admit((Channel) accepted)) {
                  context.fireChannelRead(accepted);
                }
              }

              @Override
              public void channelReadComplete(ChannelHandlerContext context) {
                acceptQueue.endRound();
                context.fireChannelReadComplete();
              }
            })
        .childHandler(
            new ChannelInitializer<>() {
              @Override
              protected void initChannel(Channel channel) {
                serve(channel);
              }
            });
  }

  /** On the accepting thread, or sockets on their way to a busy loop would not be bounded. */
  private boolean admit(Channel channel) {
    channel.attr(PAUSES_BEFORE).set(acceptQueue.accept());
    HeapPool.Account heap = HeapPool.OF_THIS_JVM.open();
    boolean fits =
        limits.connections() - connectionSlots.availablePermits()
                < HeapBudget.OF_THIS_JVM.assuredConnections()
            || heap.resize(HeapBudget.BYTES_PER_CONNECTION);
    for (Semaphore slots :
        fits ? List.of(connectionSlots, overflowSlots) : List.of(overflowSlots)) {
      if (slots.tryAcquire()) {
        channel.attr(HEAP).set(heap);
        channel.attr(SLOTS).set(slots);

        return true;
      }
    }
    heap.close();
    channel.unsafe().closeForcibly();
    return false;
  }

  private void serve(Channel channel) {
    Semaphore slots = channel.attr(SLOTS).get();
    int pausesBefore = channel.attr(PAUSES_BEFORE).get();
    var excessConnections = new ExcessConnections(application, limits);
    boolean isServed = slots.equals(connectionSlots);
    var heads = new BudgetReservation(budgets.headBytes());
    var connection =
        new Connection(
            channel,
            isServed ? application : excessConnections,
            isServed ? limits : excessConnections.limits(),
            budgets,
            () -> isServed && isCrowded(),
            clock,
            heads,
            pauses,
            pausesBefore);
    Runnable giveBack =
        () -> {
          heads.release();
          channel.attr(HEAP).get().close();
          slots.release();
        };
    // A request that outlives its connection keeps its place, or nothing would bound such requests.
    var _ = channel.closeFuture().addListener(_ -> connection.afterLastAnswer(giveBack));
    encryption.addTo(channel);
    connection.install();
    channels.add(channel);
  }

  private boolean isCrowded() {
    return connectionSlots.availablePermits() <= limits.connections() / 8;
  }
}
