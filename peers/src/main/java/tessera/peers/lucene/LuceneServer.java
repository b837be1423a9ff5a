package tessera.peers.lucene;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static java.util.concurrent.TimeUnit.NANOSECONDS;

import com.sun.net.httpserver.HttpExchange;
import com.sun.net.httpserver.HttpServer;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.nio.file.Path;
import java.util.Locale;
import java.util.Map;
import java.util.concurrent.Executors;
import java.util.concurrent.Semaphore;
import org.apache.lucene.util.BytesRef;
import org.apache.lucene.util.IOFunction;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.MappingIterator;
import tools.jackson.databind.node.ObjectNode;

/**
 * Gives Lucene as much of Tessera's protocol as the benchmark uses, on loopback. Its arguments are
 * a directory and a port.
 */
public final class LuceneServer {
  private static final long REFRESH_MILLIS = Long.getLong("refreshMillis", 1_000);
  private static final int BACKLOG = 4096;
  private static final String LISTINGS = "/v1/listings/";

  private final Listings listings;

  /** Each thread that writes at once fills a segment of its own, so no more than the cores do. */
  private final Semaphore writers = new Semaphore(Runtime.getRuntime().availableProcessors(), true);

  private LuceneServer(Listings listings) {
    this.listings = listings;
  }

  public static void main(String[] arguments) throws IOException, InterruptedException {
    var listings = new Listings(Path.of(arguments[0]));
    new LuceneServer(listings).listen(Integer.parseInt(arguments[1]));
    while (true) {
      long nextNanos = System.nanoTime() + MILLISECONDS.toNanos(REFRESH_MILLIS);
      listings.refresh();
      NANOSECONDS.sleep(nextNanos - System.nanoTime());
    }
  }

  private void listen(int port) throws IOException {
    var server =
        HttpServer.create(new InetSocketAddress(InetAddress.getLoopbackAddress(), port), BACKLOG);
    Map<String, IOFunction<HttpExchange, String>> routes =
        Map.of(
            "/v1/writes",
            this::write,
            "/v1/search",
            this::search,
            "/metrics",
            _ -> metrics(),
            "/health/ready",
            _ -> "{}",
            LISTINGS,
            this::listing);
    routes.forEach(
        (path, route) -> server.createContext(path, exchange -> respond(exchange, route)));
    server.setExecutor(Executors.newFixedThreadPool(64));
    server.start();
  }

  private static void respond(HttpExchange exchange, IOFunction<HttpExchange, String> route)
      throws IOException {
    try (exchange) {
      byte[] body = route.apply(exchange).getBytes(UTF_8);
      exchange.sendResponseHeaders(200, body.length);
      exchange.getResponseBody().write(body);
    } catch (IOException | RuntimeException e) {
      // The server would drop the connection, and say nothing.
      System.err.println(exchange.getRequestURI() + " failed: " + e);
      throw e;
    }
  }

  private String write(HttpExchange exchange) throws IOException {
    byte[] body = exchange.getRequestBody().readAllBytes();
    writers.acquireUninterruptibly();
    try (MappingIterator<JsonNode> lines =
        Documents.JSON.readerFor(JsonNode.class).readValues(body)) {
      while (lines.hasNext()) {
        Map.Entry<String, JsonNode> line = lines.next().properties().iterator().next();
        listings.apply(line.getKey(), (ObjectNode) line.getValue());
      }
    } finally {
      writers.release();
    }
    return "{}";
  }

  private String listing(HttpExchange exchange) throws IOException {
    String id = exchange.getRequestURI().getPath().substring(LISTINGS.length());
    String method = exchange.getRequestMethod();
    if (method.equals("GET")) {
      return listings.read(
          searcher -> {
            BytesRef source = Listings.find(searcher, id);
            return source == null ? "{}" : "{\"listing\":" + source.utf8ToString() + "}";
          });
    }
    ObjectNode members =
        method.equals("DELETE")
            ? Documents.JSON.createObjectNode()
            : (ObjectNode) Documents.JSON.readTree(exchange.getRequestBody());
    listings.apply(method.toLowerCase(Locale.ROOT), members.put("id", id));
    return "{}";
  }

  private String search(HttpExchange exchange) throws IOException {
    JsonNode request = Documents.JSON.readTree(exchange.getRequestBody());
    return listings.read(searcher -> new Search(searcher, request).answer()).toString();
  }

  private String metrics() throws IOException {
    return listings.read(
        searcher ->
            "tessera_segments %d\ntessera_listings %d\ntessera_segment_bytes %d\n"
                .formatted(
                    searcher.getLeafContexts().size(),
                    searcher.getIndexReader().numDocs(),
                    Listings.sizeBytes(searcher)));
  }
}
