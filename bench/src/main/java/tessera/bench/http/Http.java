package tessera.bench.http;

import static java.util.concurrent.TimeUnit.SECONDS;
import static jdk.net.ExtendedSocketOptions.TCP_KEEPIDLE;
import static jdk.net.ExtendedSocketOptions.TCP_KEEPINTERVAL;

import io.netty.bootstrap.Bootstrap;
import io.netty.buffer.ByteBufUtil;
import io.netty.channel.Channel;
import io.netty.channel.ChannelFuture;
import io.netty.channel.ChannelFutureListener;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelInitializer;
import io.netty.channel.ChannelOption;
import io.netty.channel.EventLoopGroup;
import io.netty.channel.MultiThreadIoEventLoopGroup;
import io.netty.channel.SimpleChannelInboundHandler;
import io.netty.channel.nio.NioIoHandler;
import io.netty.channel.socket.nio.NioChannelOption;
import io.netty.channel.socket.nio.NioSocketChannel;
import io.netty.handler.codec.http.FullHttpRequest;
import io.netty.handler.codec.http.FullHttpResponse;
import io.netty.handler.codec.http.HttpClientCodec;
import io.netty.handler.codec.http.HttpDecoderConfig;
import io.netty.handler.codec.http.HttpObjectAggregator;
import io.netty.handler.codec.http.HttpUtil;
import io.netty.handler.ssl.SslContext;
import io.netty.util.concurrent.DefaultThreadFactory;
import java.net.URI;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.IntSupplier;
import org.jspecify.annotations.Nullable;
import tessera.bench.cluster.Security;
import tessera.client.Reply;

/**
 * Opens a connection for each request in flight, and keeps them. Past a bound, requests wait their
 * turn. Writes, GETs and searches never wait for each other.
 */
public final class Http implements AutoCloseable {
  /** What a request gets when its connection fails. It may have been carried out. */
  public static final Reply NO_ANSWER = new Reply(0, new byte[0]);

  private static final int MAX_ANSWER_BYTES = 64 << 20;
  private static final int CALL_TIMEOUT_SECONDS = 120;

  /** A machine that loses power closes nothing, and a request on it would wait for ever. */
  private static final int SILENT_SECONDS = 5;

  // Shared among the servers that a kind of request goes to. A backlog would otherwise use up the
  // driver's cores and file descriptors in connecting.
  private static final int CONNECTIONS_PER_KIND = 8_000;
  private static final int LEAST_CONNECTIONS_EACH = 64;

  /** The driver has better uses for its time than checking each character of each header. */
  private static final HttpDecoderConfig UNVALIDATED =
      new HttpDecoderConfig().setValidateHeaders(false);

  private final Security security;
  private final EventLoopGroup loops;
  private final int connectionsPerKind;
  private final Map<String, Pool> writePools = new ConcurrentHashMap<>();
  private final Map<String, Pool> getPools = new ConcurrentHashMap<>();
  private final Map<String, Pool> otherPools = new ConcurrentHashMap<>();

  public Http() {
    this(Security.NONE);
  }

  public Http(Security security) {
    this(security, CONNECTIONS_PER_KIND);
  }

  Http(Security security, int connectionsPerKind) {
    this.connectionsPerKind = connectionsPerKind;
    this.security = security;
    int threads = Runtime.getRuntime().availableProcessors();
    loops =
        new MultiThreadIoEventLoopGroup(
            threads, new DefaultThreadFactory("http", true), NioIoHandler.newFactory());
  }

  public Security security() {
    return security;
  }

  /** Sends to HOST:PORT. The future never fails, and has no time limit. */
  public CompletableFuture<Reply> send(String address, Request request) {
    Map<String, Pool> ofKind =
        request.idempotencyKey() != null
            ? writePools
            : request.method().equals("GET") ? getPools : otherPools;
    var call = new Call(request, new CompletableFuture<>());
    ofKind.computeIfAbsent(address, _ -> new Pool(address, ofKind::size)).submit(call);
    return call.reply;
  }

  /** Waits for the answer, and throws unless it is a success. */
  public Reply call(String address, Request request) {
    Reply reply = send(address, request).orTimeout(CALL_TIMEOUT_SECONDS, SECONDS).join();
    if (!reply.isOk()) {
      throw new IllegalStateException(address + request.target() + " answered " + reply);
    }
    return reply;
  }

  @Override
  public void close() {
    loops.shutdownGracefully(0, 1, SECONDS).awaitUninterruptibly();
  }

  private record Call(Request request, CompletableFuture<Reply> reply) {}

  /** The connections to one server for one kind of request, and the calls that wait for one. */
  private final class Pool {
    private final String address;
    private final IntSupplier servers;
    private final Deque<Connection> idle = new ArrayDeque<>();
    private final Deque<Call> waiting = new ArrayDeque<>();
    private int busy;

    Pool(String address, IntSupplier servers) {
      this.address = address;
      this.servers = servers;
    }

    void submit(Call call) {
      synchronized (this) {
        if (busy >= Math.max(LEAST_CONNECTIONS_EACH, connectionsPerKind / servers.getAsInt())) {
          waiting.add(call);
          return;
        }
        busy++;
      }
      start(call);
    }

    synchronized void keep(Connection connection) {
      idle.addFirst(connection);
    }

    private void start(Call call) {
      FullHttpRequest encoded = call.request.encode(address);
      security
          .credentials()
          .authorization()
          .ifPresent(key -> encoded.headers().add("Authorization", key));
      Connection kept = takeIdle();
      var _ =
          (kept == null ? new Connection(this) : kept)
              .send(encoded)
              .thenAccept(
                  reply -> {
                    passOn();
                    call.reply.complete(reply);
                  });
    }

    private synchronized @Nullable Connection takeIdle() {
      Connection connection = idle.pollFirst();
      while (connection != null && !connection.connected.channel().isActive()) {
        connection = idle.pollFirst();
      }
      return connection;
    }

    /** A call whose caller has given it up is never sent. */
    private synchronized void passOn() {
      while (!waiting.isEmpty()) {
        Call next = waiting.remove();
        if (!next.reply.isDone() && !loops.isShuttingDown()) {
          loops.execute(() -> start(next));
          return;
        }
      }
      busy--;
    }
  }

  private final class Connection extends SimpleChannelInboundHandler<FullHttpResponse> {
    private final Pool pool;
    private final ChannelFuture connected;
    private volatile @Nullable CompletableFuture<Reply> awaited;

    Connection(Pool pool) {
      this.pool = pool;
      URI server = URI.create("http://" + pool.address);
      connected =
          new Bootstrap()
              .group(loops)
              .channel(NioSocketChannel.class)
              .option(ChannelOption.SO_KEEPALIVE, true)
              .option(NioChannelOption.of(TCP_KEEPIDLE), SILENT_SECONDS)
              .option(NioChannelOption.of(TCP_KEEPINTERVAL), SILENT_SECONDS)
              .handler(
                  new ChannelInitializer<>() {
                    @Override
                    protected void initChannel(Channel channel) {
                      SslContext tls = security.tls();
                      if (tls != null) {
                        channel
                            .pipeline()
                            .addLast(
                                tls.newHandler(
                                    channel.alloc(), server.getHost(), server.getPort()));
                      }
                      var aggregator = new HttpObjectAggregator(MAX_ANSWER_BYTES);
                      channel
                          .pipeline()
                          .addLast(
                              new HttpClientCodec(UNVALIDATED, false, false),
                              aggregator,
                              Connection.this);
                    }
                  })
              .connect(server.getHost(), server.getPort());
    }

    CompletableFuture<Reply> send(FullHttpRequest request) {
      var reply = new CompletableFuture<Reply>();
      awaited = reply;
      ChannelFutureListener giveUpOnFailure =
          written -> {
            if (!written.isSuccess()) {
              reply.complete(NO_ANSWER);
            }
          };
      var _ =
          connected.addListener(
              _ -> {
                if (connected.isSuccess()) {
                  var _ = connected.channel().writeAndFlush(request).addListener(giveUpOnFailure);
                } else {
                  reply.complete(NO_ANSWER);
                }
              });
      return reply;
    }

    @Override
    protected void channelRead0(ChannelHandlerContext context, FullHttpResponse response) {
      CompletableFuture<Reply> reply = awaited;
      awaited = null;
      if (HttpUtil.isKeepAlive(response)) {
        pool.keep(this);
      } else {
        var _ = context.close();
      }
      if (reply != null) {
        reply.complete(
            new Reply(response.status().code(), ByteBufUtil.getBytes(response.content())));
      }
    }

    @Override
    public void channelInactive(ChannelHandlerContext context) {
      CompletableFuture<Reply> reply = awaited;
      if (reply != null) {
        reply.complete(NO_ANSWER);
      }
    }

    @Override
    public void exceptionCaught(ChannelHandlerContext context, Throwable cause) {
      var _ = context.close();
    }
  }
}
