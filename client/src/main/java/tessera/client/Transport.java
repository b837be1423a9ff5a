package tessera.client;

import static java.util.concurrent.TimeUnit.NANOSECONDS;

import java.io.IOException;
import java.io.InterruptedIOException;
import java.net.ConnectException;
import java.net.URI;
import java.net.URISyntaxException;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpRequest.BodyPublishers;
import java.net.http.HttpResponse;
import java.net.http.HttpResponse.BodyHandlers;
import java.net.http.HttpTimeoutException;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.TimeoutException;
import java.util.function.Function;
import java.util.function.Supplier;

/** Carries one request to one node, over a pool of connections. */
final class Transport implements AutoCloseable {
  static final String UNUSABLE =
      " is not HOST:PORT as Java takes it; for a host whose name has an underscore, give its IP address";

  final ClusterIdentity identity = new ClusterIdentity();
  private final Credentials credentials;
  private final Clocks clocks = new Clocks();
  private final HttpClient http;

  Transport(Credentials credentials, Duration connectTimeout) {
    this.credentials = credentials;
    HttpClient.Builder builder =
        HttpClient.newBuilder()
            .version(HttpClient.Version.HTTP_1_1)
            .proxy(HttpClient.Builder.NO_PROXY)
            .connectTimeout(connectTimeout);
    credentials.configure(builder);
    this.http = builder.build();
  }

  /**
   * Has no time limit. Cancelling the future closes the request's connection.
   *
   * @param left how much longer the caller waits, after which no node starts a change
   * @param onBytes hears of each piece of the answer
   */
  CompletableFuture<Reply> start(
      String address, Request request, Supplier<Duration> left, Runnable onBytes) {
    if (!canReach(address)) {
      return CompletableFuture.failedFuture(unusable(address));
    }
    Function<Request, CompletableFuture<HttpResponse<byte[]>>> sender =
        next -> http.sendAsync(toHttp(address, next), head -> new WatchedBody(onBytes));
    return request.isChange()
        ? new ChangeSender(clocks, address, request, left, sender).start()
        : sender.apply(request).thenApply(Reply::of);
  }

  Reply call(String address, Request request, Duration timeout) throws IOException {
    return await(start(address, request, countdown(timeout), () -> {}), address, timeout);
  }

  /** What is left of a time that starts now. */
  static Supplier<Duration> countdown(Duration time) {
    long startNanos = System.nanoTime();
    return () -> time.minusNanos(System.nanoTime() - startNanos);
  }

  /** Starts an export, which fails once the node has been silent for the timeout. */
  Export stream(String address, Request request, Duration timeout) throws IOException {
    if (!canReach(address)) {
      throw unusable(address);
    }
    var headers = http.sendAsync(toHttp(address, request), BodyHandlers.ofPublisher());
    var response = await(headers, address, timeout);
    var body = new PacedBody(timeout);
    response.body().subscribe(body);
    return Export.of(response.statusCode(), body);
  }

  /** Before Java 21, connections close only when their client is garbage. */
  @Override
  public void close() {
    if (Runtime.version().feature() >= 21) {
      try {
        HttpClient.class.getMethod("shutdownNow").invoke(http);
      } catch (ReflectiveOperationException e) {
        throw new LinkageError("HttpClient.shutdownNow", e);
      }
    }
  }

  /** Whether it is a HOST:PORT that the JDK takes, which one with an underscore is not. */
  static boolean canReach(String address) {
    try {
      URI uri = new URI("//" + address);
      return address.equals(uri.getHost() + ":" + uri.getPort());
    } catch (URISyntaxException e) {
      return false;
    }
  }

  /** It counts as that one node's failure, so the client goes on with the others. */
  private static ConnectException unusable(String address) {
    return new ConnectException(address + UNUSABLE);
  }

  private HttpRequest toHttp(String address, Request request) {
    HttpRequest.Builder builder = credentials.request(address, request.target());
    request.headers().forEach(builder::header);
    String cluster = identity.id();
    if (cluster != null) {
      builder.header(ClusterIdentity.HEADER, cluster);
    }
    byte[] body = request.body();
    return builder
        .method(
            request.method(),
            body.length == 0 ? BodyPublishers.noBody() : BodyPublishers.ofByteArray(body))
        .build();
  }

  // A request's own timeout ends with the headers, and a node can be paused after sending those.
  private static <T> T await(CompletableFuture<T> response, String address, Duration timeout)
      throws IOException {
    try {
      return response.get(timeout.toNanos(), NANOSECONDS);
    } catch (ExecutionException e) {
      throw e.getCause() instanceof IOException cause ? cause : new IOException(e);
    } catch (TimeoutException e) {
      response.cancel(true);
      throw new HttpTimeoutException(address + " gave no answer in " + timeout.toMillis() + " ms");
    } catch (InterruptedException e) {
      response.cancel(true);
      Thread.currentThread().interrupt();
      throw new InterruptedIOException("interrupted while waiting for " + address);
    }
  }
}
