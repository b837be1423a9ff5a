package tessera.server.http;

import static io.netty.handler.codec.http.HttpHeaderNames.HOST;
import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static java.util.concurrent.TimeUnit.NANOSECONDS;
import static tessera.index.Refusal.Code.INVALID_REQUEST;
import static tessera.index.Refusal.Code.TOO_LARGE;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufAllocator;
import io.netty.buffer.Unpooled;
import io.netty.channel.Channel;
import io.netty.channel.ChannelFuture;
import io.netty.channel.ChannelFutureListener;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelInboundHandlerAdapter;
import io.netty.channel.ChannelOption;
import io.netty.channel.socket.ChannelInputShutdownEvent;
import io.netty.handler.codec.TooLongFrameException;
import io.netty.handler.codec.http.HttpContent;
import io.netty.handler.codec.http.HttpObject;
import io.netty.handler.codec.http.HttpRequest;
import io.netty.handler.codec.http.HttpUtil;
import io.netty.handler.codec.http.LastHttpContent;
import io.netty.handler.ssl.SslCloseCompletionEvent;
import io.netty.util.ReferenceCountUtil;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.Optional;
import java.util.Queue;
import java.util.concurrent.Future;
import java.util.function.BooleanSupplier;
import javax.net.ssl.SSLException;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import tessera.index.Refusal;

/** One client's connection: its requests, taken one at a time, and their answers. */
final class Connection extends ChannelInboundHandlerAdapter {
  private static final Logger LOG = LoggerFactory.getLogger(Connection.class);

  /** How long a refused client may be silent before its connection is closed. */
  private static final Duration LINGER = Duration.ofSeconds(1);

  /** How long a connection may be idle while the server is nearly out of them. */
  private static final Duration CROWDED_IDLE = Duration.ofSeconds(5);

  /** Left to itself the kernel takes megabytes, and a stream runs far ahead of its reader. */
  private static final int STREAM_SOCKET_BYTES = 128 << 10;

  private static final int PIECE_BYTES = 256 << 10;

  /** Answers wait for the end of the loop's round, to be sent together, until they pass this. */
  static final int GATHERED_BYTES = 32 << 10;

  private static final byte[] CONTINUE = "HTTP/1.1 100 Continue\r\n\r\n".getBytes(ISO_8859_1);

  /** What every answer starts with. */
  private static final byte[] OPENING = "HTTP/1.1 ".getBytes(ISO_8859_1);

  private sealed interface State {}

  /** Between requests. */
  private record Waiting() implements State {}

  private record Receiving(Exchange exchange) implements State {}

  /** From a request's last byte to its answer's. */
  private record Answering() implements State {}

  private record Streaming(Runnable onChange) implements State {}

  /**
   * A request was refused before its end. Closing on unread input would reset the connection, and
   * the client might never see why.
   */
  private record Discarding() implements State {}

  private final Channel channel;
  private final Application application;
  private final HttpLimits limits;
  private final Budgets budgets;
  private final HttpLoop loop;
  private final BooleanSupplier crowded;
  private final ClientTimeout deadline;
  private final NodeClock clock;
  private final PauseDetector pauses;

  private final RequestDecoder decoder;
  private final PausedInput input;

  private boolean inputEnded;

  /** Whether the request in hand is answered even if its client seems to have left. */
  private boolean owesAnswer;

  /** How much of {@link #OPENING} has been sent for the request in hand. */
  private int probedBytes;

  /** What a client sent ahead. Reading and decoding stop while it holds anything. */
  private final Queue<HttpObject> backlog = new ArrayDeque<>();

  private State state = new Waiting();
  private @Nullable Future<?> watch;
  private volatile boolean lastRequest;
  private boolean hurried;

  /** Whether a whole request has yet to be answered, and so is kept by whatever works on it. */
  private boolean isInHand;

  private @Nullable Runnable afterAnswer;

  /** Of the answers written since the socket was last seen to have taken all. */
  private int gatheredBytes;

  private volatile boolean resetsOnClose;

  Connection(
      Channel channel,
      Application application,
      HttpLimits limits,
      Budgets budgets,
      BooleanSupplier crowded,
      NodeClock clock,
      BudgetReservation heads,
      PauseDetector pauses,
      int pausesBeforeConnecting) {
    this.clock = clock;
    this.pauses = pauses;
    this.decoder = new RequestDecoder(backlog::isEmpty, heads);
    int pausesNow = pauses.count();
    this.input = new PausedInput(channel, decoder, pausesNow, pausesNow != pausesBeforeConnecting);
    this.crowded = crowded;
    this.channel = channel;
    this.application = application;
    this.limits = limits;
    this.deadline = new ClientTimeout(Math.min(LINGER.toNanos(), limits.stall().toNanos() / 4));
    this.budgets = budgets;
    this.loop = (HttpLoop) channel.eventLoop();
  }

  /** Joins its channel's pipeline, on either side of any TLS that is there. */
  void install() {
    channel.pipeline().addFirst(input).addLast(new RetransmitDetector(), decoder, this);
  }

  HttpLoop loop() {
    return loop;
  }

  /** Has its next answer end the connection, and if {@code hurried} ends it once it is idle. */
  void windDown(boolean hurried) {
    lastRequest = true;
    this.hurried = hurried;
    if (hurried && state instanceof Waiting && backlog.isEmpty()) {
      var _ = channel.close();
    }
  }

  /** Whether no request is to follow this one. Safe on any thread. */
  boolean isEnding() {
    return lastRequest;
  }

  boolean wantsMore() {
    return backlog.isEmpty();
  }

  boolean isClosed() {
    return !channel.isOpen();
  }

  /** Runs a task as soon as no request of this closed connection is in hand. */
  void afterLastAnswer(Runnable task) {
    if (isInHand) {
      afterAnswer = task;
    } else {
      task.run();
    }
  }

  /** See {@link Exchange#whenAbandoned}. */
  Runnable whenClosed(Runnable task) {
    ChannelFutureListener listener = _ -> task.run();
    ChannelFuture closed = channel.closeFuture().addListener(listener);
    return () -> {
      var _ = closed.removeListener(listener);
    };
  }

  /**
   * As far as has arrived. The kernel is asked, since a poll may not have reached this socket. A
   * client that has shut only its sending side looks the same.
   */
  boolean hasClientLeft() {
    return inputEnded || !channel.isActive() || TcpInfo.of(channel).hasPeerClosed();
  }

  /**
   * Sends the next byte of the answer to the request in hand, to which the kernel of a client that
   * has left replies with a reset. Returns how long that may take, unless no such byte is known.
   */
  Optional<Duration> probe() {
    if (probedBytes == OPENING.length) {
      return Optional.empty();
    }
    var _ = channel.writeAndFlush(Unpooled.wrappedBuffer(OPENING, probedBytes++, 1));
    return Optional.of(TcpInfo.of(channel).patience());
  }

  /** A client that is still listening must hear whether its change was made. */
  void answerDespiteHalfClose() {
    owesAnswer = true;
  }

  /** See {@link RetransmitDetector#trailOn}. */
  Duration trail() {
    return RetransmitDetector.trailOn(channel);
  }

  NodeClock clock() {
    return clock;
  }

  int pauses() {
    return pauses.count();
  }

  int pausesBeforeRequest() {
    return input.pausesBeforeRequest();
  }

  /** Requests that begin to arrive after this call are free of the pauses so far. */
  void noticePauses() {
    input.notice(pauses.count());
  }

  ByteBufAllocator allocator() {
    return channel.alloc();
  }

  @Override
  public void channelActive(ChannelHandlerContext context) {
    deadline.start(limits.idle());
    long period = deadline.periodNanos();
    watch = loop().scheduleWithFixedDelay(this::watch, period, period, NANOSECONDS);
  }

  @Override
  public void channelRead(ChannelHandlerContext context, Object message) {
    backlog.add((HttpObject) message);
    advance();
  }

  @Override
  public void channelWritabilityChanged(ChannelHandlerContext context) {
    if (state instanceof Streaming(Runnable onChange)) {
      if (channel.isWritable()) {
        deadline.stop();
        // Not directly: this event can be raised from inside the stream's own send.
        loop().execute(onChange);
      } else {
        deadline.start(limits.streamStall());
      }
    }
  }

  @Override
  public void channelInactive(ChannelHandlerContext context) {
    if (watch != null) {
      watch.cancel(false);
    }
    backlog.forEach(ReferenceCountUtil::release);
    backlog.clear();
    switch (state) {
      case Receiving(Exchange exchange) -> exchange.releaseBody();
      case Streaming(Runnable onChange) -> onChange.run();
      case Waiting _, Answering _, Discarding _ -> {}
    }
  }

  @Override
  public void userEventTriggered(ChannelHandlerContext context, Object event) {
    if (event instanceof ChannelInputShutdownEvent && loop.isInRead()) {
      // The request before it may have been deferred too.
      loop.defer(() -> userEventTriggered(context, event));
      return;
    }
    inputEnded |= event instanceof SslCloseCompletionEvent;
    if (event instanceof ChannelInputShutdownEvent) {
      inputEnded = true;
      lastRequest = true;
      if (!owesAnswer) {
        channel.flush();
        var _ = close();
      }
    }
    context.fireUserEventTriggered(event);
  }

  @Override
  public void exceptionCaught(ChannelHandlerContext context, Throwable failure) {
    if (!(failure instanceof IOException || failure.getCause() instanceof SSLException)) {
      LOG.error("Closing the connection from {}", channel.remoteAddress(), failure);
    }
    var _ = close();
  }

  private void watch() {
    noticePauses();
    if (deadline.hasPassed()
        || (state instanceof Waiting
            && deadline.hasRunFor(CROWDED_IDLE)
            && crowded.getAsBoolean())) {
      var _ = close();
    } else if (state instanceof Receiving(Exchange exchange)) {
      try {
        exchange.checkPace();
      } catch (Refusal refusal) {
        refuseEarly(exchange, refusal);
      }
    }
  }

  /** Takes what has arrived, as far as the first request that cannot be answered at once. */
  private void advance() {
    while (!backlog.isEmpty() && !(state instanceof Answering || state instanceof Streaming)) {
      HttpObject message = backlog.remove();
      try {
        take(message);
      } finally {
        ReferenceCountUtil.release(message);
      }
    }
    // Reading goes on during an answer if it can, since that is how a client's leaving shows.
    if (channel.config().isAutoRead() != backlog.isEmpty()) {
      channel.config().setAutoRead(backlog.isEmpty());
    }
  }

  private void resume() {
    advance();
    RequestDecoder.resume(channel.pipeline());
  }

  private void take(HttpObject message) {
    if (state instanceof Waiting && message instanceof HttpRequest head) {
      begin(head);
    }
    if (message instanceof HttpContent piece) {
      deadline.credit(piece.content().readableBytes());
      if (state instanceof Receiving(Exchange exchange)) {
        receive(exchange, piece);
      }
    }
  }

  private void begin(HttpRequest head) {
    RequestTarget target = RequestTarget.of(head.uri());
    if (target.host() != null) {
      head.headers().set(HOST, target.host());
    }
    Endpoint endpoint = application.endpointFor(head.method().name(), target.path());
    var exchange = new Exchange(this, head, target, endpoint, budgets);
    state = new Receiving(exchange);
    deadline.start(limits.stall());
    try {
      requireWellFormed(head);
      Response denial = endpoint.guard().refusalOf(exchange);
      if (denial != null) {
        refuseEarly(exchange, denial);
        return;
      }
      UnsupportedHeaders.refuseUnmet(head);
      if (HttpUtil.isContentLengthSet(head)) {
        exchange.expectBody(HttpUtil.getContentLength(head));
      }
    } catch (Refusal refusal) {
      refuseEarly(exchange, refusal);
      return;
    }
    if (HttpUtil.is100ContinueExpected(head)) {
      var _ = channel.writeAndFlush(Unpooled.wrappedBuffer(CONTINUE));
    }
  }

  private void receive(Exchange exchange, HttpContent piece) {
    try {
      requireWellFormed(piece);
      exchange.receive(piece.content());
    } catch (Refusal refusal) {
      refuseEarly(exchange, refusal);
      return;
    }
    if (piece instanceof LastHttpContent) {
      state = new Answering();
      deadline.stop();
      isInHand = true;
      exchange.handle();
    }
  }

  private static void requireWellFormed(HttpObject message) {
    Throwable cause = message.decoderResult().cause();
    if (cause instanceof Refusal refusal) {
      throw refusal;
    }
    if (cause instanceof TooLongFrameException) {
      throw TOO_LARGE.because(String.valueOf(cause.getMessage()));
    }
    if (cause != null) {
      throw INVALID_REQUEST.because("malformed HTTP: " + cause.getMessage());
    }
  }

  private void refuseEarly(Exchange exchange, Refusal refusal) {
    refuseEarly(exchange, Problem.of(refusal).toResponse());
  }

  private void refuseEarly(Exchange exchange, Response response) {
    state = new Discarding();
    lastRequest = true;
    deadline.start(LINGER);
    exchange.respond(response);
  }

  void respond(
      Exchange exchange, String code, ByteBuf answer, ResponseHead.Persistence persistence) {
    answer.skipBytes(probedBytes);
    probedBytes = 0;
    end(exchange, code);
    if (state instanceof Discarding) {
      var _ = channel.writeAndFlush(answer);
      return;
    }
    boolean keepAlive = persistence != ResponseHead.Persistence.CLOSE;
    int sizeBytes = answer.readableBytes();
    ChannelFuture sent = write(answer);
    gatheredBytes += sizeBytes;
    if (gatheredBytes > GATHERED_BYTES) {
      send(exchange, sent, keepAlive);
    } else if (keepAlive && !backlog.isEmpty()) {
      // The answers to what it has sent ahead may leave together with this one.
      loop.flushLater(channel::flush);
      exchange.reserveAnswer(0);
      goOn(true);
    } else {
      loop.flushLater(() -> send(exchange, sent, keepAlive));
    }
  }

  private void end(Exchange exchange, String code) {
    exchange.end(application, code);
    isInHand = false;
    owesAnswer = false;
    Runnable task = afterAnswer;
    afterAnswer = null;
    if (task != null) {
      task.run();
    }
  }

  /** A large answer goes in pieces, so that a client which has stopped reading shows soon. */
  private ChannelFuture write(ByteBuf answer) {
    while (answer.readableBytes() > PIECE_BYTES) {
      ByteBuf piece = answer.readRetainedSlice(PIECE_BYTES);
      var _ = channel.write(piece).addListener(_ -> deadline.credit(PIECE_BYTES));
    }
    return channel.write(answer);
  }

  private void send(Exchange exchange, ChannelFuture sent, boolean keepAlive) {
    channel.flush();
    if (!sent.isDone()) {
      deadline.start(limits.stall(), Math.min(gatheredBytes, PIECE_BYTES));
    }
    if (!exchange.holdUntil(sent, gatheredBytes)) {
      // It is small or that of a change, its client is not keeping up, and others have the room.
      var _ = channel.close();
    }
    gatheredBytes = 0;
    goOnAfter(sent, keepAlive);
  }

  boolean isMetered() {
    return application.isMetered();
  }

  ResponseStream stream(Exchange exchange, String contentType, Runnable onChange) {
    exchange.releaseBody();
    state = new Streaming(onChange);
    channel.config().setOption(ChannelOption.SO_SNDBUF, STREAM_SOCKET_BYTES);
    if (!exchange.takesChunks()) {
      resetOnClose(true);
      ignoreInput();
    }
    return new ResponseStream(this, channel, exchange, contentType);
  }

  void finishStream(Exchange exchange, ByteBuf ending, ResponseHead.Persistence persistence) {
    end(exchange, Response.OK);
    state = new Answering();
    deadline.start(limits.streamStall());
    ChannelFuture sent = channel.writeAndFlush(ending);
    var _ = sent.addListener(_ -> resetOnClose(false));
    goOnAfter(sent, persistence != ResponseHead.Persistence.CLOSE && !isEnding());
  }

  void cutStream(Exchange exchange, Problem cause) {
    end(exchange, cause.code());
    state = new Answering();
    deadline.start(limits.streamStall());
    ChannelFuture sent = channel.writeAndFlush(Unpooled.EMPTY_BUFFER);
    if (resetsOnClose) {
      // A reset drops whatever the kernel has not sent, and the client should hear the cause.
      var _ = sent.addListener(_ -> deadline.start(LINGER));
    } else {
      goOnAfter(sent, false);
    }
  }

  /**
   * An answer without chunks or a length looks whole however its connection is closed, unless that
   * is by a reset. The kernel keeps to this if the process is killed.
   */
  private void resetOnClose(boolean wanted) {
    if (wanted != resetsOnClose && channel.isActive()) {
      resetsOnClose = wanted;
      channel.config().setOption(ChannelOption.SO_LINGER, wanted ? 0 : -1);
    }
  }

  /** The TLS handler would answer a client's orderly end with its own, in mid-stream. */
  private void ignoreInput() {
    channel
        .pipeline()
        .addFirst(
            new ChannelInboundHandlerAdapter() {
              @Override
              public void channelRead(ChannelHandlerContext context, Object bytes) {
                ReferenceCountUtil.release(bytes);
              }
            });
  }

  /** A reset goes round the TLS handler, which would first announce an orderly end. */
  ChannelFuture close() {
    ChannelHandlerContext first = channel.pipeline().firstContext();
    return resetsOnClose && first != null ? first.close() : channel.close();
  }

  /** Waiting for the socket to take the answer bounds what a client that never reads can queue. */
  private void goOnAfter(ChannelFuture sent, boolean keepAlive) {
    if (sent.isDone()) {
      goOn(keepAlive && sent.isSuccess());
    } else {
      var _ = sent.addListener(_ -> goOn(keepAlive && sent.isSuccess()));
    }
  }

  private void goOn(boolean keepAlive) {
    if (!keepAlive || (hurried && backlog.isEmpty())) {
      var _ = channel.close();
      return;
    }
    state = new Waiting();
    deadline.start(limits.idle());
    if (!backlog.isEmpty()) {
      // Not directly: the handler that answered is still on the stack, with its buffers.
      loop.defer(this::resume);
    }
  }
}
