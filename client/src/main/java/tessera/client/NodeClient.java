package tessera.client;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.concurrent.TimeUnit.NANOSECONDS;
import static java.util.stream.Collectors.joining;

import java.io.IOException;
import java.io.InterruptedIOException;
import java.net.URLEncoder;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpRequest.BodyPublishers;
import java.net.http.HttpResponse;
import java.net.http.HttpResponse.BodyHandler;
import java.net.http.HttpResponse.BodyHandlers;
import java.net.http.HttpTimeoutException;
import java.time.Duration;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.TimeoutException;
import org.jspecify.annotations.Nullable;

/** A client of one node. It never repeats a write, and never turns to another node. */
public final class NodeClient implements AutoCloseable {
  private static final Duration DEFAULT_TIMEOUT = Duration.ofSeconds(30);

  private final String address;
  private final Duration timeout;
  private final Credentials credentials;
  private final HttpClient http;

  /** A client of the node at HOST:PORT, with a timeout of 30 seconds. */
  public NodeClient(String address) {
    this(address, DEFAULT_TIMEOUT);
  }

  /** The timeout covers the whole of a call, or one silence in an export. */
  public NodeClient(String address, Duration timeout) {
    this(address, timeout, Credentials.NONE);
  }

  public NodeClient(String address, Credentials credentials) {
    this(address, DEFAULT_TIMEOUT, credentials);
  }

  public NodeClient(String address, Duration timeout, Credentials credentials) {
    this.credentials = credentials;
    this.address = address;
    this.timeout = timeout;
    this.http =
        credentials
            .configure(HttpClient.newBuilder())
            .version(HttpClient.Version.HTTP_1_1)
            .proxy(HttpClient.Builder.NO_PROXY)
            .connectTimeout(timeout)
            .build();
  }

  public String address() {
    return address;
  }

  public Reply write(String ndjson) throws IOException {
    return write(ndjson.getBytes(UTF_8), null);
  }

  public Reply write(byte[] ndjson, @Nullable String idempotencyKey) throws IOException {
    HttpRequest.Builder request = post("/v1/writes", "application/x-ndjson", ndjson);
    if (idempotencyKey != null) {
      request.header("Idempotency-Key", idempotencyKey);
    }
    return call(request);
  }

  public Reply get(String id) throws IOException {
    return get(id, Map.of());
  }

  /** Reads one listing, on terms such as {@code token}, {@code at} and {@code fresh}. */
  public Reply get(String id, Map<String, ?> parameters) throws IOException {
    String query =
        parameters.entrySet().stream()
            .map(entry -> encode(entry.getKey()) + "=" + encode(String.valueOf(entry.getValue())))
            .collect(joining("&"));
    return call(request("/v1/listings/" + encode(id) + (query.isEmpty() ? "" : "?" + query)));
  }

  public Reply search(String json) throws IOException {
    return call(postJson("/v1/search", json));
  }

  /** Starts an export, which the caller must close. */
  public Export export(String json) throws IOException {
    var response = send(postJson("/v1/export", json), BodyHandlers.ofPublisher());
    var body = new PacedBody(timeout);
    response.body().subscribe(body);
    return Export.of(response.statusCode(), body);
  }

  public Reply status() throws IOException {
    return call(request("/v1/status"));
  }

  public Reply cluster() throws IOException {
    return call(request("/v1/cluster"));
  }

  /** Is {@linkplain Reply#isOk ok} just while the node serves reads. */
  public Reply ready() throws IOException {
    return call(request("/health/ready"));
  }

  /** The node's metrics, in Prometheus's text format. */
  public Reply metrics() throws IOException {
    return call(request("/metrics"));
  }

  /** Has the primary pass its role to the named standby, or to either. */
  public Reply handOver(@Nullable String successor) throws IOException {
    Map<String, String> body = successor == null ? Map.of() : Map.of("successor", successor);
    return call(postJson("/v1/cluster/handover", Reply.JSON.writeValueAsString(body)));
  }

  /** Forces a takeover, giving up for good any writes that only absent nodes hold. */
  public Reply recover() throws IOException {
    return call(postJson("/v1/cluster/recover", "{\"accept_data_loss\":true}"));
  }

  /** Closes its connections, failing any call in progress. */
  @Override
  public void close() {
    http.shutdownNow();
  }

  private HttpRequest.Builder request(String target) {
    return credentials.request(address, target);
  }

  private HttpRequest.Builder post(String target, String contentType, byte[] body) {
    return request(target)
        .header("Content-Type", contentType)
        .POST(BodyPublishers.ofByteArray(body));
  }

  private HttpRequest.Builder postJson(String target, String json) {
    return post(target, "application/json", json.getBytes(UTF_8));
  }

  private Reply call(HttpRequest.Builder request) throws IOException {
    HttpResponse<byte[]> response = send(request, BodyHandlers.ofByteArray());
    return new Reply(response.statusCode(), response.body());
  }

  // A request's own timeout ends with the headers, and a node can be paused after sending those.
  private <T> HttpResponse<T> send(HttpRequest.Builder request, BodyHandler<T> handler)
      throws IOException {
    CompletableFuture<HttpResponse<T>> response = http.sendAsync(request.build(), handler);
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

  private static String encode(String text) {
    return URLEncoder.encode(text, UTF_8).replace("+", "%20");
  }
}
