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
import java.util.Deque;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.LinkedBlockingDeque;
import org.jspecify.annotations.Nullable;
import tessera.bench.cluster.Security;
import tessera.client.Reply;

/** Opens as many connections to a server as it has requests in flight, which callers bound. */
public final class Http implements AutoCloseable {
  /** What a request gets when its connection fails. It may have been carried out. */
  public static final Reply NO_ANSWER = new Reply(0, new byte[0]);

  private static final int MAX_ANSWER_BYTES = 64 << 20;
  private static final int CALL_TIMEOUT_SECONDS = 120;

  /** A machine that loses power closes nothing, and a request on it would wait for ever. */
  private static final int SILENT_SECONDS = 5;

  // A slow server draws all the requests in flight to itself. If each kept those connections, a
  // few slow moments would use up the driver's file descriptors.
  private static final int MOST_IDLE = 6_000;
  private static final int LEAST_IDLE_EACH = 16;

  /** The driver has better uses for its time than checking each character of each header. */
  private static final HttpDecoderConfig UNVALIDATED =
      new HttpDecoderConfig().setValidateHeaders(false);

  private final Security security;
  private final EventLoopGroup loops;
  private final Map<String, Deque<Connection>> idleByAddress = new ConcurrentHashMap<>();

  public Http() {
    this(Security.NONE);
  }

  public Http(Security security) {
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
    Deque<Connection> idle =
        idleByAddress.computeIfAbsent(address, _ -> new LinkedBlockingDeque<>());
    FullHttpRequest encoded = request.encode(address);
    security
        .credentials()
        .authorization()
        .ifPresent(key -> encoded.headers().add("Authorization", key));
    Connection connection = idle.pollFirst();
    while (connection != null && !connection.connected.channel().isActive()) {
      connection = idle.pollFirst();
    }
    return (connection == null ? new Connection(address, idle) : connection).send(encoded);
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

  private boolean hasRoom(Deque<Connection> idle) {
    return idle.size() < Math.max(LEAST_IDLE_EACH, MOST_IDLE / idleByAddress.size());
  }

  private final class Connection extends SimpleChannelInboundHandler<FullHttpResponse> {
    private final Deque<Connection> idle;
    private final ChannelFuture connected;
    private volatile @Nullable CompletableFuture<Reply> awaited;

    Connection(String address, Deque<Connection> idle) {
      this.idle = idle;
      URI server = URI.create("http://" + address);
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
      if (HttpUtil.isKeepAlive(response) && hasRoom(idle)) {
        idle.addFirst(this);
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
