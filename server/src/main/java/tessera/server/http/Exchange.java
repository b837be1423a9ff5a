package tessera.server.http;

import static io.netty.handler.codec.http.HttpHeaderNames.ACCEPT_ENCODING;
import static tessera.index.Refusal.Code.OVERLOADED;

import io.netty.buffer.ByteBuf;
import io.netty.channel.ChannelFuture;
import io.netty.handler.codec.http.HttpMethod;
import io.netty.handler.codec.http.HttpRequest;
import io.netty.handler.codec.http.HttpUtil;
import io.netty.handler.codec.http.HttpVersion;
import java.time.Duration;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Future;
import java.util.concurrent.RejectedExecutionException;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.function.UnaryOperator;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import tessera.cluster.api.Caller;
import tessera.cluster.secrets.ApiKey;
import tessera.index.Refusal;
import tessera.index.memory.HeapPool;

/** One request, and the means to answer it once. Tasks run on its event loop. */
public final class Exchange implements Requester {
  private static final Response SHED =
      Problem.of(OVERLOADED, "this node is sent more reads than it can answer").toResponse();

  private static final long SLOW_UPLOAD_NANOS = TimeUnit.SECONDS.toNanos(2);

  private static final Problem NO_ROOM =
      Problem.of(OVERLOADED, "this node is holding too many large answers");

  /** It takes about a millisecond, for which the loop's other shoppers wait. */
  private static final int MOST_COMPRESSED_ON_A_LOOP = 128 << 10;

  private final Connection connection;
  private final HttpRequest head;
  private final RequestTarget target;
  private final Endpoint endpoint;
  private final BodyBuffer body;
  private final BudgetReservation arguments;
  private final BudgetReservation answer;
  private final int pausesBefore;
  private final long startNanos = System.nanoTime();
  private volatile boolean tellsTime;
  private volatile boolean isChange;
  private boolean isAnswered;
  private volatile @Nullable ApiKey key;
  private volatile @Nullable String allowedOrigin;
  private volatile @Nullable Observer observer;
  private volatile @Nullable UnaryOperator<Response> edit;
  private @Nullable Response declined;

  /** Hears how an exchange that counts in the metrics has ended, on its event loop. */
  public interface Observer {
    /** The code is {@code ok} or a problem's. */
    void answered(String code, long elapsedNanos);
  }

  Exchange(
      Connection connection,
      HttpRequest head,
      RequestTarget target,
      Endpoint endpoint,
      Budgets budgets) {
    this.connection = connection;
    this.pausesBefore = connection.pausesBeforeRequest();
    this.head = head;
    this.target = target;
    this.endpoint = endpoint;
    this.body = new BodyBuffer(endpoint.maxBodyBytes(), budgets);
    this.arguments = new BudgetReservation(budgets.argumentBytes());
    this.answer = new BudgetReservation(budgets.answerBytes());
  }

  /** The name under which it is counted. */
  public String route() {
    return endpoint.route();
  }

  /** Whether it is the node's own rehearsal, and no client's. */
  public boolean isRehearsal() {
    return !connection.isMetered();
  }

  /** When its head was read. */
  public long startNanos() {
    return startNanos;
  }

  public RequestTarget target() {
    return target;
  }

  public List<String> headers(String name) {
    return head.headers().getAll(name);
  }

  /** The elements of a header that is a list, on however many lines. */
  public List<String> listed(String name) {
    return headers(name).stream()
        .flatMap(line -> Stream.of(line.split(",", -1)))
        .map(String::strip)
        .toList();
  }

  /** Has its answer give the time, from which a client can reckon deadlines. */
  public void tellTime() {
    tellsTime = true;
  }

  /** Null if it needed none. */
  public @Nullable ApiKey key() {
    return key;
  }

  public void admitWith(ApiKey shown) {
    key = shown;
  }

  /** Lets the pages of an origin read the answer. It must be the server's own text. */
  public void allowOrigin(String origin) {
    allowedOrigin = origin;
  }

  /** Has it refused once its body is read, which unlike a guard's refusal keeps the connection. */
  public void decline(Response refusal) {
    declined = refusal;
  }

  /** Has its answer changed before it is sent, unless that is a refusal. */
  public void editSuccess(UnaryOperator<Response> change) {
    edit = change;
  }

  public void observe(Observer ending) {
    observer = ending;
  }

  public ProxyHeaders marks() {
    return new ProxyHeaders(head);
  }

  /** Whether it says when its client gives up. */
  public boolean hasDeadline() {
    return head.headers().contains(WaitingClient.DEADLINE)
        || head.headers().contains(NodeClock.DEADLINES);
  }

  /** Valid until the exchange is answered. */
  public byte[] body() {
    return body.bytes();
  }

  @Override
  public boolean isAbandoned() {
    return connection.isClosed();
  }

  @Override
  public Runnable whenAbandoned(Runnable task) {
    return connection.whenClosed(task);
  }

  /** Whether the request would still be let in, as it is not once its key has been revoked. */
  public boolean isStillAdmitted() {
    return endpoint.guard().refusalOf(this) == null;
  }

  /**
   * A request is let in by its head, and since then its cluster may have been promoted by force, or
   * its key revoked. A repeat of it learns which.
   */
  public Optional<Refusal> refusalIfShutOut() {
    return isStillAdmitted()
        ? Optional.empty()
        : Optional.of(
            Refusal.Code.UNAVAILABLE.because(
                "this node's cluster id or keys have changed since the request began; it was not applied"));
  }

  /**
   * Has a request for a change handled, unless it is past its deadline. The change must be started
   * only once the caller is confirmed.
   *
   * @param settling how long to wait for the news that the client has left
   */
  public void change(Duration settling, Consumer<Caller> handler) {
    isChange = true;
    tellsTime = head.headers().contains(NodeClock.DEADLINES);
    var client = new WaitingClient(connection, pausesBefore, this, settling);
    client.refusalIfOverdue().ifPresentOrElse(this::respond, () -> handler.accept(client));
  }

  /** Has reads handled in their turn, on any event loop, unless the node is overloaded. */
  public record Queued(Consumer<Exchange> handler) implements Consumer<Exchange> {
    @Override
    public void accept(Exchange exchange) {
      exchange.enqueue(handler);
    }
  }

  private void enqueue(Consumer<Exchange> handler) {
    var read = new ReadQueue.Entry(System.nanoTime(), () -> handleWith(handler), this::shed);
    if (!connection.loop().enqueue(read)) {
      shed();
    }
  }

  private void shed() {
    respond(SHED);
  }

  @Override
  public void reserveAnswer(int bytes) {
    if (!answer.resize(bytes)) {
      throw OVERLOADED.because(NO_ROOM.detail());
    }
  }

  @Override
  public void respond(Response response) {
    String code = response.code();
    UnaryOperator<Response> change = edit;
    Response edited =
        change != null && code.equals(Response.OK) ? change.apply(response) : response;
    Response sent = tellsTime ? connection.clock().addReadingTo(edited) : edited;
    String origin = allowedOrigin;
    if (origin != null) {
      sent = sent.withHeader("access-control-allow-origin", origin).withHeader("vary", "origin");
    }
    if (!isWorthCompressing(sent) || !takesGzip()) {
      send(sent);
    } else if (sent.length() <= MOST_COMPRESSED_ON_A_LOOP) {
      send(sent.gzipped());
    } else {
      try (HeapPool.Account heap = HeapPool.OF_THIS_JVM.open()) {
        send(heap.resize(Gzip.mostBytes(sent.length())) ? sent.gzipped() : sent);
      }
    }
  }

  /** Its room is taken before its first byte leaves. A change has been made, and must be told. */
  private void send(Response sent) {
    if (sent.length() > Connection.GATHERED_BYTES
        && !answer.resize(sent.encodedBytes() + Connection.GATHERED_BYTES)
        && !isChange) {
      respond(NO_ROOM.toResponse());
      return;
    }
    ResponseHead.Persistence persistence = persistence();
    String code = sent.code();
    boolean withBody = !head.method().equals(HttpMethod.HEAD);
    ByteBuf encoded =
        sent.encode(connection.allocator(), persistence, withBody, System.nanoTime() - startNanos);
    if (connection.loop().inEventLoop()) {
      connection.respond(this, code, encoded, persistence);
    } else if (!connection
        .loop()
        .writeSoon(() -> connection.respond(this, code, encoded, persistence))) {
      encoded.release();
    }
  }

  private boolean isWorthCompressing(Response response) {
    return response.length() >= Gzip.FEWEST_BYTES
        && (response.length() <= MOST_COMPRESSED_ON_A_LOOP || !connection.loop().inEventLoop());
  }

  boolean takesGzip() {
    return head.headers().contains(ACCEPT_ENCODING) && Gzip.isAmong(listed("accept-encoding"));
  }

  /** Answers with the future's value or failure, which is put into words on the event loop. */
  public <T> void respondWhen(CompletableFuture<T> future, Function<T, Response> answer) {
    var _ =
        future
            .thenApplyAsync(answer, connection.loop())
            .whenComplete(
                (response, failure) -> {
                  // A stopped loop has no client left to tell.
                  if (!connection.loop().isShuttingDown()) {
                    respond(failure == null ? response : Problem.of(failure).toResponse());
                  }
                });
  }

  /**
   * Starts a streamed answer with status 200. Call it on the event loop.
   *
   * @param onChange run on the event loop when the client has made room, or gone
   */
  public ResponseStream stream(String contentType, Runnable onChange) {
    return connection.stream(this, contentType, onChange);
  }

  @Override
  public boolean onLoop(Runnable task) {
    try {
      connection.loop().execute(task);
      return true;
    } catch (RejectedExecutionException e) {
      return false;
    }
  }

  @Override
  public Future<?> after(Duration delay, Runnable task) {
    return connection.loop().schedule(task, delay.toNanos(), TimeUnit.NANOSECONDS);
  }

  /** Runs a task on the event loop at intervals, until it is cancelled. */
  public Future<?> repeat(Duration interval, Runnable task) {
    long nanos = interval.toNanos();
    return connection.loop().scheduleWithFixedDelay(task, nanos, nanos, TimeUnit.NANOSECONDS);
  }

  /** HTTP/1.0 has no chunks: there a stream ends with its connection. */
  boolean takesChunks() {
    return head.protocolVersion().equals(HttpVersion.HTTP_1_1);
  }

  ResponseHead.Persistence persistence() {
    if (connection.isEnding() || !HttpUtil.isKeepAlive(head)) {
      return ResponseHead.Persistence.CLOSE;
    }
    return head.protocolVersion().isKeepAliveDefault()
        ? ResponseHead.Persistence.IMPLIED
        : ResponseHead.Persistence.KEEP_ALIVE;
  }

  void expectBody(long bytes) {
    body.expect(bytes);
  }

  /** Call it now and then while the body arrives. Throws {@code overloaded}. */
  void checkPace() {
    if (System.nanoTime() - startNanos > SLOW_UPLOAD_NANOS) {
      body.markSlow();
    }
  }

  void reserveArguments(int bytes) {
    if (!arguments.resize(bytes)) {
      throw OVERLOADED.because("this node is holding too many requests with long lists");
    }
  }

  /** Counts an answer for as long as its socket has not taken it. False if there is no room. */
  boolean holdUntil(ChannelFuture sent, int bytes) {
    if (sent.isDone()) {
      answer.release();
      return true;
    }
    var _ = sent.addListener(_ -> answer.release());
    return answer.resize(bytes);
  }

  void receive(ByteBuf piece) {
    body.append(piece);
  }

  void handle() {
    body.complete();
    if (declined != null) {
      respond(declined);
    } else if (connection.loop().isInRead() && !(endpoint.handler() instanceof Queued)) {
      connection.loop().defer(() -> handleWith(endpoint.handler()));
    } else {
      handleWith(endpoint.handler());
    }
  }

  private void handleWith(Consumer<Exchange> handler) {
    try {
      handler.accept(this);
    } catch (Throwable failure) {
      respond(Problem.of(failure).toResponse());
    }
  }

  void releaseBody() {
    body.release();
    arguments.release();
  }

  /** Call it on the loop. */
  boolean isAnswered() {
    return isAnswered;
  }

  void end(Application application, String code) {
    isAnswered = true;
    releaseBody();
    long elapsedNanos = System.nanoTime() - startNanos;
    application.answered(endpoint.route(), code, elapsedNanos);
    Observer ending = observer;
    if (ending != null && application.isMetered()) {
      ending.answered(code, elapsedNanos);
    }
    observer = null;
  }
}
