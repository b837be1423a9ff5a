package tessera.server;

import java.io.IOException;
import java.net.InetSocketAddress;
import java.time.Duration;
import java.util.Map;
import java.util.TreeMap;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.TimeoutException;
import java.util.function.Supplier;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import tessera.cluster.api.IoTotals;
import tessera.cluster.api.Service;
import tessera.index.memory.HeapBudget;
import tessera.server.http.HttpLimits;
import tessera.server.http.HttpListener;
import tessera.server.read.AskHandler;
import tessera.server.read.ExportHandler;
import tessera.server.read.HeavyWorkLimiter;
import tessera.server.read.OwnPartitionClient;
import tessera.server.read.ReadLimits;
import tessera.server.read.ReadProxy;
import tessera.server.read.SearchHandler;
import tessera.server.read.SearchMemory;
import tessera.server.read.Warmup;
import tessera.server.vector.CodebookKeeper;

/** One node's HTTP interface. */
public final class HttpServer implements AutoCloseable {
  /** With the wait for requests in hand, a drain ends inside the 30 s that supervisors allow. */
  public static final Duration LONGEST_DRAIN_DELAY = Duration.ofSeconds(15);

  private static final Duration LONGEST_DRAIN = Duration.ofSeconds(25);
  private static final Logger LOG = LoggerFactory.getLogger(HttpServer.class);

  private final Service service;
  final Routes routes;
  private final SearchHandler searches;
  private final ExportHandler exports;
  private final ReadProxy proxy;
  private final AskHandler asks;
  private final HeavyWorkLimiter share;
  private final SearchMemory memory;
  private final Warmup warmup;
  private final CodebookKeeper codebooks;
  private final HttpListener listener;

  HttpServer(
      ListenerSettings listenerSettings,
      Service service,
      Supplier<IoTotals> io,
      HttpLimits http,
      ReadLimits reads,
      HeavyWorkLimiter share,
      SearchMemory memory)
      throws IOException {
    this.memory = memory;
    this.share = share;
    this.searches = new SearchHandler(service, reads, share, memory);
    this.exports = new ExportHandler(service, searches, reads, share, memory);
    this.service = service;
    this.warmup = new Warmup(service);
    this.codebooks = new CodebookKeeper(service, this::newLoopbackClient);
    this.proxy = new ReadProxy(service, listenerSettings.toOtherNodes());
    this.routes =
        new Routes(
            service,
            searches,
            exports,
            proxy,
            warmup,
            codebooks,
            new Metrics(
                io, listenerSettings.certificateExpiry(), searches.log(), codebooks::recalls),
            listenerSettings.accessPolicy());
    this.asks = new AskHandler(service, searches, exports, routes);
    this.listener =
        new HttpListener(listenerSettings.address(), listenerSettings.encryption(), routes, http);
    service.partitions().ifPresent(partitions -> partitions.answerWith(asks));
  }

  /** Listens at once. Port 0 takes any free port. */
  public static HttpServer start(
      ListenerSettings listenerSettings, Service service, Supplier<IoTotals> io)
      throws IOException {
    var share = new HeavyWorkLimiter(Runtime.getRuntime().availableProcessors(), System.nanoTime());
    var memory = new SearchMemory(HeapBudget.OF_THIS_JVM);
    var server =
        new HttpServer(
            listenerSettings, service, io, HttpLimits.DEFAULT, ReadLimits.DEFAULT, share, memory);
    server.warm(Warmup.Limits.DEFAULT);
    server.codebooks.start();
    return server;
  }

  void warm(Warmup.Limits limits) {
    warmup.start(limits, () -> OwnPartitionClient.open(service, asks, this::newLoopbackClient));
  }

  private LoopbackClient newLoopbackClient() throws IOException {
    return new LoopbackClient(routes);
  }

  /** How much requests hold now, of each thing that is bounded. An idle server holds none. */
  Map<String, Long> held() {
    Map<String, Long> held = new TreeMap<>(listener.heldBytes());
    held.put("search bytes", memory.takenBytes());
    held.put("heavy permits", (long) share.taken());
    held.put("long searches", (long) searches.longCount());
    held.put("stuck nanoseconds", searches.longestStuck().toNanos());
    held.put("exports", (long) exports.count());
    return held;
  }

  /** A search that takes this long to answer, waits included, is logged. */
  public void setSlowThreshold(Duration threshold) {
    searches.log().setThreshold(threshold);
  }

  /** Where it listens. */
  public InetSocketAddress address() {
    return listener.address();
  }

  /**
   * Prepares to close without failing a request. The node is unready at once, and leaves the group.
   * It takes requests until that is done and the delay has passed, and then finishes those in hand.
   */
  public void drain(Duration delay) throws InterruptedException {
    long startNanos = System.nanoTime();
    routes.drain();
    listener.dismissClients();
    try {
      service.leave().get(LONGEST_DRAIN_DELAY.toNanos(), TimeUnit.NANOSECONDS);
    } catch (ExecutionException | TimeoutException stuck) {
      LOG.warn("Stopping without having left the group", stuck);
    }
    Thread.sleep(delay.minusNanos(System.nanoTime() - startNanos));
    if (!listener.finish(LONGEST_DRAIN.minusNanos(System.nanoTime() - startNanos))) {
      LOG.warn("Cutting off the requests that are still running; exports can go on elsewhere");
    }
  }

  /** Closes every connection, and returns once every snapshot that it pinned is released. */
  @Override
  public void close() {
    // In this order: reads stop on finding their clients gone, and need the loops to end on.
    listener.disconnect();
    warmup.close();
    codebooks.close();
    asks.close();
    proxy.close();
    searches.close();
    exports.close();
    listener.close();
  }
}
