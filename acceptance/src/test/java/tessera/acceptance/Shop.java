package tessera.acceptance;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.Callable;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.LongFunction;
import java.util.stream.LongStream;
import tessera.bench.cluster.Address;
import tessera.bench.traffic.Driver;
import tessera.bench.workload.Market;
import tessera.bench.workload.Workload;
import tessera.client.Operation;
import tessera.client.Query;
import tessera.client.Session;
import tessera.client.Tessera;
import tessera.client.Written;
import tessera.verify.history.Answer;
import tessera.verify.history.Call;
import tessera.verify.history.Read;
import tessera.verify.history.SentBatch;
import tessera.verify.history.Write;
import tessera.verify.oracle.Json;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.node.ObjectNode;

/**
 * An application that writes and searches through the Java client, and so must see no request fail.
 * It also reads from each node directly. All that it is told goes into its driver's history.
 */
final class Shop implements AutoCloseable {
  static final int LISTINGS = 20_000;

  private static final int BATCH_LINES = 200;
  private static final Duration PAUSE = Duration.ofMillis(100);
  static final String CLIENT = "the Java client";

  /** The lines of one of the benchmarks' workloads, by their numbers. */
  record Lines(
      LongFunction<String> listing, LongFunction<String> write, LongFunction<JsonNode> search) {
    static Lines of(String workload) {
      if (workload.equals("market")) {
        var market = new Market(1, LISTINGS);
        return new Lines(market::listing, market::write, n -> Json.parse(market.search(n).body()));
      }
      var reference = new Workload(1, LISTINGS);
      return new Lines(
          reference::listing,
          reference::write,
          n -> Json.parse(reference.query(n)).withObjectProperty("search"));
    }
  }

  final Driver driver;

  private final Lines lines;
  private final Tessera tessera;
  private final Session shopper;
  private final AtomicLong batches = new AtomicLong();
  private final AtomicLong searches = new AtomicLong();

  private final ExecutorService threads = Executors.newCachedThreadPool();
  private final List<Future<?>> running = new ArrayList<>();
  private volatile boolean open;

  Shop(List<Address> nodes, Lines lines) {
    this.lines = lines;
    driver = new Driver(nodes, Duration.ofSeconds(60));
    tessera = Tessera.connect(nodes.stream().map(Address::http).toArray(String[]::new));
    shopper = tessera.session();
  }

  /** Every listing has a colour and a weight, which the default schema does not index. */
  void load() {
    for (long from = 0; from < LISTINGS; from += 1000) {
      write(
          "load-" + from,
          LongStream.range(from, from + 1000)
              .mapToObj(
                  n ->
                      ((ObjectNode) Json.parse(lines.listing.apply(n)))
                          .put("colour", "c" + n % 7)
                          .put("weight", n % 977))
              .map(listing -> "{\"put\":" + listing + "}")
              .toList());
    }
  }

  /** Sends the next batch of the workload. One in four has versions, of which some are late. */
  Written update() {
    long batch = batches.getAndIncrement();
    LongFunction<String> versioned =
        n -> Workload.withVersion(lines.write.apply(n), n % 3 == 0 ? n / 2 : n);
    return write(
        "update-" + batch,
        LongStream.range(batch * BATCH_LINES, (batch + 1) * BATCH_LINES)
            .mapToObj(batch % 4 == 0 ? versioned : lines.write)
            .toList());
  }

  Written write(String key, List<String> batch) {
    List<Operation> operations = operations(batch);
    long sentNanos = driver.nowNanos();
    Written written = tessera.write(key, operations);
    ObjectNode answer = Json.object().put("seq", written.seq()).put("token", written.token());
    written.missing().forEach(answer.putArray("missing")::add);
    if (batch.stream().anyMatch(line -> Json.parse(line).has("version"))) {
      written.stale().forEach(answer.putArray("stale")::add);
    }
    SentBatch sent = SentBatch.of(key, String.join("\n", batch).getBytes(UTF_8));
    driver.history().add(new Write(callSince(sentNanos), sent, ok(answer)));
    return written;
  }

  /** Sends a batch again. The history has it already. */
  Written repeat(String key, List<String> batch) {
    return tessera.write(key, operations(batch));
  }

  /** Keeps writing and reading until {@link #pause}. */
  void open() {
    openWithoutTheClientsSearches();
    keep(this::searchThroughTheClient);
  }

  /** The same, for a time in which no node may be able to answer. */
  void openWithoutTheClientsSearches() {
    open = true;
    keep(this::update);
    keep(() -> browse(Driver.anyOf(driver.nodes())));
  }

  /** Throws if a request has failed. */
  void pause() throws InterruptedException, ExecutionException {
    open = false;
    for (Future<?> each : running) {
      each.get();
    }
    running.clear();
  }

  /** Has every node answer some searches, and export everything. */
  void readEveryNode() throws InterruptedException {
    for (String node : driver.nodes()) {
      assertThat(driver.export(node, Testbed.fresh(), Driver.Pace.FLAT_OUT).isDone())
          .as("the export of %s", node)
          .isTrue();
      for (int i = 0; i < 50; i++) {
        browse(node);
      }
    }
  }

  void keep(Callable<?> request) {
    running.add(
        threads.submit(
            () -> {
              while (open) {
                request.call();
                Thread.sleep(PAUSE);
              }
              return true;
            }));
  }

  private JsonNode searchThroughTheClient() {
    ObjectNode request = nextSearch();
    Query query = Query.all();
    for (var member : request.properties()) {
      query = query.with(member.getKey(), member.getValue());
    }
    long sentNanos = driver.nowNanos();
    JsonNode page = shopper.search(query).json();
    driver.history().add(new Read.Search(callSince(sentNanos), request.toString(), ok(page)));
    return page;
  }

  /** The second page comes from any node, so that cursors pass between the releases. */
  private Answer browse(String node) {
    ObjectNode request = nextSearch();

    Answer first = driver.search(node, request);
    if (first.next() == null) {
      return first;
    }
    return driver.search(Driver.anyOf(driver.nodes()), request.put("after", first.next()));
  }

  private ObjectNode nextSearch() {
    return (ObjectNode) lines.search.apply(searches.getAndIncrement());
  }

  private Call callSince(long sentNanos) {
    return new Call(CLIENT, sentNanos, driver.nowNanos());
  }

  private static Answer ok(JsonNode body) {
    return Answer.of(200, Json.bytes(body));
  }

  private static List<Operation> operations(List<String> batch) {
    return batch.stream().map(Json::parse).map(Shop::operation).toList();
  }

  private static Operation operation(JsonNode line) {
    String verb = line.propertyNames().iterator().next();
    String id = line.path(verb).required("id").asString();
    Operation operation =
        switch (verb) {
          case "put" -> Operation.put(line.path(verb));
          case "patch" -> Operation.patch(id, line.path(verb));
          default -> Operation.delete(id);
        };
    return line.has("version") ? operation.version(line.path("version").longValue()) : operation;
  }

  @Override
  public void close() {
    open = false;
    threads.shutdownNow();
    tessera.close();
    driver.close();
  }
}
