package tessera.fuzz;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.concurrent.CompletableFuture.completedFuture;
import static tessera.index.Refusal.Code.UNAVAILABLE;

import java.io.IOException;
import java.lang.reflect.InvocationHandler;
import java.lang.reflect.Proxy;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.Socket;
import java.net.SocketException;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import tessera.cluster.api.IoTotals;
import tessera.cluster.api.Service;
import tessera.index.segment.IndexView;
import tessera.index.segment.LiveSegment;
import tessera.server.HttpServer;
import tessera.server.ListenerSettings;
import tessera.store.config.Config;
import tessera.store.config.Limits;
import tessera.store.id.Epoch;
import tessera.store.id.Token;
import tessera.store.read.Snapshot;

/**
 * No bytes on a client's connection get a 500, or leave it open once the client has finished. This
 * reaches the URL's parameters, and the cursors of searches and exports.
 */
final class HttpRequests implements Target {
  private static final Pattern CURSOR = Pattern.compile("\"next\":\"([\\w-]+)\"");

  private record Fixed(Token token, IndexView index, boolean isRevoked) implements Snapshot {
    @Override
    public long deletesKeptFromMillis() {
      return 0;
    }

    @Override
    public List<LiveSegment> versions() {
      return List.of();
    }

    @Override
    public long listingsToIndex() {
      return 0;
    }

    @Override
    public Config config() {
      return new Config(Shop.SCHEMA.toJson(), Limits.DEFAULT);
    }

    @Override
    public void close() {}
  }

  private final Snapshot snapshot = new Fixed(new Token(77, new Epoch(1), 5), Shop.view(), false);
  private final HttpServer server;

  HttpRequests() throws IOException {
    // A node that serves reads from one snapshot, and refuses all else.
    InvocationHandler node =
        (_, method, _) ->
            switch (method.getName()) {
              case "read" -> completedFuture(snapshot);
              case "isServing" -> true;
              case "watch" -> null;
              case "unready", "partitions", "heir" -> Optional.empty();
              default -> {
                if (method.getReturnType() != boolean.class) {
                  throw UNAVAILABLE.because("there is no cluster");
                }
                yield false;
              }
            };
    Class<?>[] types = {Service.class};
    var service = (Service) Proxy.newProxyInstance(Service.class.getClassLoader(), types, node);
    var anyPort = new InetSocketAddress(InetAddress.getLoopbackAddress(), 0);
    server = HttpServer.start(ListenerSettings.open(anyPort), service, () -> new IoTotals(0, 0));
  }

  @Override
  public List<byte[]> seeds() throws IOException {
    String page = "GET /v1/search?q=red+kettle&limit=2&fields=id,title";
    Matcher cursor;
    try (var client = connect()) {
      client.getOutputStream().write((page + " HTTP/1.0\r\n\r\n").getBytes(UTF_8));
      cursor = CURSOR.matcher(new String(client.getInputStream().readAllBytes(), UTF_8));
    }
    if (!cursor.find()) {
      throw new AssertionError("a full page has no cursor");
    }
    List<String> seeds = new ArrayList<>();
    Shop.SEARCHES.forEach(search -> seeds.add(request("POST /v1/search", search)));
    seeds.add(request(page + "&after=" + cursor.group(1), ""));
    seeds.add(request("GET /v1/search?filter=%7B%22stock%22:1%7D&fresh=true&facets=brand", ""));
    seeds.add(request("GET /v1/listings/k%31?wait_ms=1&token=" + snapshot.token().encode(), ""));
    seeds.add(request("POST /v1/export?at=5", "{\"q\": \"7\", \"part\": [0, 1]}"));
    seeds.add(request("PUT /v1/listings/%C3%A9?id=%C3%A9&version=1", "{\n\"title\": \"x\"}"));
    seeds.add(request("HEAD /health/ready", "") + request("POST /v1/cluster/handover", "{}"));
    seeds.add(
        """
        POST /v1/writes HTTP/1.1
        Idempotency-Key: a
        Origin: http://[::1]
        Host: [::1]
        Expect: 100-continue
        Transfer-Encoding: chunked

        2
        {}
        0

        """
            .replace("\n", "\r\n"));
    return Shop.utf8(seeds);
  }

  private static String request(String line, String body) {
    return "%s HTTP/1.1\r\nHost: localhost\r\nContent-Length: %d\r\n\r\n%s"
        .formatted(line, body.getBytes(UTF_8).length, body);
  }

  @Override
  public boolean run(byte[] input) throws IOException {
    String answers = exchange(input);
    if (answers.contains("\"code\":\"internal_error\"")) {
      throw new AssertionError("the server failed; its trace is above: " + answers);
    }
    return !answers.startsWith("HTTP/1.1 40");
  }

  private Socket connect() throws IOException {
    var socket = new Socket(server.address().getAddress(), server.address().getPort());
    // Or closed connections would use up the ports.
    socket.setSoLinger(true, 0);
    socket.setSoTimeout(30_000);
    return socket;
  }

  private String exchange(byte[] input) throws IOException {
    try (var socket = connect()) {
      socket.getOutputStream().write(input);
      socket.shutdownOutput();
      return new String(socket.getInputStream().readAllBytes(), ISO_8859_1);
    } catch (SocketException reset) {
      return "";
    }
  }
}
