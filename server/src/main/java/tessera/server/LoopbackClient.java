package tessera.server;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.io.BufferedReader;
import java.io.IOException;
import java.io.InputStream;
import java.io.InputStreamReader;
import java.net.HttpURLConnection;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.Proxy;
import java.net.URI;
import java.net.URISyntaxException;
import java.net.URLEncoder;
import java.time.Duration;
import java.util.List;
import java.util.Optional;
import java.util.function.Consumer;
import tessera.cluster.net.Encryption;
import tessera.cluster.secrets.Access;
import tessera.cluster.secrets.ApiKey;
import tessera.index.Json;
import tessera.server.http.Application;
import tessera.server.http.Endpoint;
import tessera.server.http.Guard;
import tessera.server.http.HttpLimits;
import tessera.server.http.HttpListener;
import tessera.server.read.SelfClient;
import tessera.server.vector.VectorReads;
import tools.jackson.core.JacksonException;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.node.MissingNode;

/**
 * Reaches the node's routes through a listener of its own, on the loopback address. That admits
 * only a key which never leaves this object, so it opens nothing to the machine's other users.
 */
final class LoopbackClient implements SelfClient, VectorReads.Client {
  private static final Duration PATIENCE = Duration.ofSeconds(30);
  private static final HttpLimits LIMITS =
      new HttpLimits(16, 16 << 20, PATIENCE, PATIENCE, PATIENCE);

  private record Unmetered(Application routes, Guard guard) implements Application {
    @Override
    public Endpoint endpointFor(String method, String path) {
      Endpoint usual = routes.endpointFor(method, path);
      return new Endpoint(usual.route(), guard, usual.maxBodyBytes(), usual.handler());
    }

    @Override
    public void answered(String route, String code, long elapsedNanos) {}

    @Override
    public boolean isMetered() {
      return false;
    }
  }

  private final ApiKey key = ApiKey.generate("rehearsal", Access.SEARCH);
  private final HttpListener listener;
  private final URI root;

  LoopbackClient(Application routes) throws IOException {
    InetAddress loopback = InetAddress.getLoopbackAddress();
    var guarded = new Unmetered(routes, new ApiKeyPolicy(List.of(key)).guard(Access.SEARCH));
    listener =
        new HttpListener(new InetSocketAddress(loopback, 0), Encryption.NONE, guarded, LIMITS);
    try {
      root = new URI("http", null, loopback.getHostAddress(), address().getPort(), "/", null, null);
    } catch (URISyntaxException impossible) {
      throw new IllegalStateException(impossible);
    }
  }

  InetSocketAddress address() {
    return listener.address();
  }

  @Override
  public Optional<JsonNode> search(JsonNode search) throws IOException {
    return answerTo(post("/v1/search", search)).map(Json::read);
  }

  @Override
  public void export(JsonNode export, Consumer<JsonNode> lines) throws IOException {
    JsonNode last = MissingNode.getInstance();
    try (var in =
        new BufferedReader(
            new InputStreamReader(post("/v1/export", export).getInputStream(), UTF_8))) {
      for (String line = in.readLine(); line != null; line = in.readLine()) {
        last = Json.MAPPER.readTree(line);
        lines.accept(last);
      }
    } catch (JacksonException cut) {
      throw new IOException("an export was cut off", cut);
    }
    if (!last.has("done")) {
      throw new IOException("an export ended early");
    }
  }

  @Override
  public void get(String id) throws IOException {
    answerTo(request(ListingIds.PATH + "?id=" + URLEncoder.encode(id, UTF_8)));
  }

  @Override
  public void close() {
    listener.close();
  }

  private HttpURLConnection post(String path, JsonNode body) throws IOException {
    HttpURLConnection request = request(path);
    request.setDoOutput(true);
    request.setRequestProperty("Content-Type", "application/json");
    request.getOutputStream().write(Json.MAPPER.writeValueAsBytes(body));
    return request;
  }

  /** The JDK's newer client has far more code, which the compilers would be busy with. */
  private HttpURLConnection request(String target) throws IOException {
    var request = (HttpURLConnection) root.resolve(target).toURL().openConnection(Proxy.NO_PROXY);
    request.setReadTimeout((int) PATIENCE.toMillis());
    request.setRequestProperty("Authorization", "Bearer " + key.secret());
    return request;
  }

  private static Optional<byte[]> answerTo(HttpURLConnection request) throws IOException {
    boolean ok = request.getResponseCode() == HttpURLConnection.HTTP_OK;
    try (InputStream body = ok ? request.getInputStream() : request.getErrorStream()) {
      return Optional.of(body.readAllBytes()).filter(_ -> ok);
    }
  }
}
