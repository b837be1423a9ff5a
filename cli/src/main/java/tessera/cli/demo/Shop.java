package tessera.cli.demo;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.stream.Collectors.joining;

import java.io.Console;
import java.io.IOException;
import java.io.PrintWriter;
import java.time.Duration;
import java.util.List;
import java.util.Locale;
import java.util.UUID;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import tessera.client.NodeClient;
import tessera.client.Reply;
import tessera.cluster.net.Address;

/** Fills a running cluster with listings, says what to try, and keeps them changing. */
public final class Shop implements AutoCloseable {
  private static final int LOAD_BATCH = 2000;
  private static final int CHANGE_BATCH = 50;
  private static final Duration CHANGE_INTERVAL = Duration.ofMillis(100);
  private static final int BAR_WIDTH = 30;

  private final List<NodeClient> nodes;
  private final int listings;
  private final DemoCatalogue catalogue;
  private final PrintWriter out;
  private final boolean onTerminal =
      Stream.ofNullable(System.console()).anyMatch(Console::isTerminal);
  private int writeTo;

  public Shop(List<Address> addresses, int listings, PrintWriter out) {
    this.nodes =
        addresses.stream()
            .map(node -> new NodeClient(node.toString(), Duration.ofSeconds(10)))
            .toList();
    this.listings = listings;
    this.catalogue = new DemoCatalogue(listings);
    this.out = out;
  }

  /** Ends only by being interrupted, or by failing. */
  public void run() throws IOException, InterruptedException {
    String cluster = nodes.getFirst().status().json().path("cluster_id").stringValue(null);
    nodes.forEach(node -> node.keepTo(cluster));
    out.println();
    load();
    printExamples();
    for (long batches = 1; ; batches++) {
      long seq = write(Stream.generate(catalogue::change).limit(CHANGE_BATCH).collect(joining()));
      if ((batches - 1) % (onTerminal ? 10 : 100) == 0) {
        show(
            String.format(
                Locale.ROOT,
                "Sellers have sent %,d updates; the newest snapshot is %d.",
                batches * CHANGE_BATCH,
                seq));
      }
      Thread.sleep(CHANGE_INTERVAL);
    }
  }

  private void load() throws IOException, InterruptedException {
    for (int loaded = 0; loaded < listings; ) {
      int end = loaded + Math.min(LOAD_BATCH, listings - loaded);
      write(IntStream.range(loaded, end).mapToObj(catalogue::put).collect(joining()));
      if (onTerminal || 5L * end / listings > 5L * loaded / listings) {
        int filled = (int) ((long) BAR_WIDTH * end / listings);
        String bar = "#".repeat(filled) + "-".repeat(BAR_WIDTH - filled);
        show(String.format(Locale.ROOT, "Loading [%s] %,d of %,d listings", bar, end, listings));
      }
      loaded = end;
    }
    out.println(onTerminal ? "\n" : "");
  }

  /** A terminal's last line is written over; a file gets a new one. */
  private void show(String progress) {
    out.print(onTerminal ? "\r" + progress : progress + "\n");
    out.flush();
  }

  private void printExamples() {
    out.printf(
        """
        Try these in another terminal. Any node takes any request.

        # Search as a shopper would, with a typo.
        curl -s 'http://%2$s/v1/search?q=red+steel+ketle&preset=shopper&limit=3'

        # Filter, sort and count by brand.
        curl -s http://%3$s/v1/search -H 'Content-Type: application/json' -d '{"q": "desk lamp", "filter": {"price": {"lt": 50}, "stock": {"gt": 0}}, "sort": "price:asc", "facets": ["brand"], "fields": ["title", "price"], "limit": 3}'

        # List something on one node, and read it at once from another.
        curl -s http://%1$s/v1/writes -H 'Content-Type: application/json' -d '{"put": {"id": "mine", "title": "Purple velvet armchair", "price": 249.00, "stock": 1}}'
        curl -s 'http://%4$s/v1/listings/mine?fresh=true'

        # Export every match from one snapshot.
        curl -s http://%1$s/v1/export -H 'Content-Type: application/json' -d '{"q": "vintage blue tin robot", "fields": ["title", "price"]}'

        # See which node is the primary.
        curl -s http://%1$s/v1/cluster

        Or watch it, and search, in a browser: http://%1$s/

        Updates keep flowing. Ctrl-C stops everything and removes the data.
        """,
        nodes.stream().map(NodeClient::address).toArray());
  }

  /** Tries the nodes in turn under one key, so that the demo outlives any nodes being killed. */
  private long write(String ndjson) throws IOException, InterruptedException {
    String key = UUID.randomUUID().toString();
    while (true) {
      Reply reply = tryToWrite(ndjson, key);
      if (reply != null && reply.isOk()) {
        return reply.json().path("seq").asLong();
      } else if (reply != null && !reply.isRetryable()) {
        throw new IOException("the demo's cluster would not take a write: " + reply.detail());
      }
      writeTo = (writeTo + 1) % nodes.size();
      Thread.sleep(CHANGE_INTERVAL);
    }
  }

  private @Nullable Reply tryToWrite(String ndjson, String key) {
    try {
      return nodes.get(writeTo).write(ndjson.getBytes(UTF_8), key);
    } catch (IOException silence) {
      return null;
    }
  }

  @Override
  public void close() {
    nodes.forEach(NodeClient::close);
  }
}
