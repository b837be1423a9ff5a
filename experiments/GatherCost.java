import module java.base;
import java.lang.management.ManagementFactory;
import tessera.bench.http.Http;
import tessera.bench.http.Request;
import tessera.bench.workload.Market;
import tessera.client.NodeClient;
import tessera.cluster.env.NodeSettings;
import tessera.cluster.net.Address;
import tessera.cluster.net.PeerTls;
import tessera.cluster.runtime.RunningNode;
import tessera.cluster.secrets.Certificates;
import tessera.cluster.zookeeper.CoordinatorTls;
import tessera.server.HttpServer;
import tessera.server.ListenerSettings;
import tessera.store.config.Formats;
import tessera.store.config.Tuning;

/**
 * The CPU that one search costs a row, by kind of thread, for journal/gatherer.md. Two rows run in
 * this one JVM, so that its code is compiled once, with TLS between them. Give it a coordinator on
 * which a cluster of so many partitions has been made:
 *
 * <pre>
 * java @bin/jvm.options --add-modules jdk.incubator.vector -Xmx5g \
 *   -cp 'cli/target/*:cli/target/lib/*:bench/target/*:bench/target/lib/*' \
 *   experiments/GatherCost.java COORDINATOR DIRECTORY PARTITIONS LISTINGS SEARCHES_A_SECOND...
 * </pre>
 *
 * Each rate is offered for 8 s. The first five or so only warm the JVM. A rate of 2000+300
 * adds a flood of 300 costly facet searches a second, whose times are left out.
 */
class GatherCost {
  static final int CONNECTIONS = 3000;
  static final int SECONDS = 8;

  final Http http = new Http();
  final AtomicLong failed = new AtomicLong();
  long searches;
  final List<String> row = new ArrayList<>();
  Market market;

  void main(String[] args) throws Exception {
    int partitions = Integer.parseInt(args[2]);
    int listings = Integer.parseInt(args[3]);
    market = new Market(1, listings);
    start(Address.parse(args[0]), Path.of(args[1]), partitions);
    load(listings);
    for (int i = 4; i < args.length; i++) {
      Map<String, Long> before = counters();
      int[] rates = Stream.of((args[i] + "+0").split("\\+")).mapToInt(Integer::parseInt).toArray();
      int offered = rates[0];
      var flood = CompletableFuture.supplyAsync(() -> search(rates[1], GatherCost::costly, new AtomicLong()));
      long[] nanos = search(offered, () -> market.search(searches++).body(), failed);
      int flooded = flood.join().length;
      Map<String, Long> each = counters();
      each.replaceAll((kind, count) -> (count - before.getOrDefault(kind, 0L)) / nanos.length);
      System.out.printf(
          "RESULT P=%d offered %d/s, answered %d/s, failed %d, p50=%.1f p99=%.1f ms,"
              + " flood %d of %d/s, a search: %s%n",
          partitions,
          offered,
          nanos.length / SECONDS,
          failed.getAndSet(0),
          nanos[nanos.length / 2] / 1e6,
          nanos[nanos.length * 99 / 100] / 1e6,
          flooded / SECONDS,
          rates[1],
          each);
    }
    System.exit(0);
  }

  void start(Address coordinator, Path directory, int partitions) throws Exception {
    PeerTls tls = PeerTls.of(Certificates.newAuthority());
    int port = 17_400;
    for (String rowName : List.of("a", "b")) {
      for (int partition = partitions == 1 ? 0 : -1; partition < partitions; partition++) {
        Address http = Address.loopback(port++);
        Address peer = Address.loopback(port++);
        String name = rowName + (partition + 1);
        var settings =
            new NodeSettings(
                name,
                peer.toString(),
                http.toString(),
                "",
                Tuning.DEFAULT,
                Formats.Range.THIS_RELEASE,
                OptionalInt.of(partition));
        Path data = directory.resolve(name);
        var node =
            RunningNode.start(
                new RunningNode.Options(
                    settings, data, 2L << 30, peer, tls, List.of(coordinator), CoordinatorTls.NONE));
        HttpServer.start(ListenerSettings.open(http.resolve()), node.service(), node::io);
        if (rowName.equals("b") && partition >= 0) {
          row.add(http.toString());
        }
      }
    }
  }

  void load(int listings) throws Exception {
    var client = new NodeClient(row.getFirst());
    for (long from = 0; from < listings; from += 2000) {
      String batch =
          LongStream.range(from, from + 2000)
              .mapToObj(n -> "{\"put\":" + market.listing(n) + "}")
              .collect(Collectors.joining("\n"));
      while (!client.write(batch).isOk()) {
        Thread.sleep(200);
      }
    }
  }

  /** Each has a filter of its own, so no count is found in a cache. */
  static String costly() {
    return """
    {"filter":{"price":{"gte":%de-2}},"facets":["seller","brand","category"],"count_up_to":"all"}"""
        .formatted(ThreadLocalRandom.current().nextInt(1000));
  }

  /** Sends at random times, and gives how long the answered ones took, in order. */
  long[] search(int rate, Supplier<String> bodies, AtomicLong failed) {
    Queue<Long> took = new ConcurrentLinkedQueue<>();
    var connections = new Semaphore(CONNECTIONS);
    long due = System.nanoTime();
    for (long end = due + SECONDS * 1_000_000_000L; rate > 0 && System.nanoTime() < end; ) {
      due += (long) (ThreadLocalRandom.current().nextExponential() * 1e9 / rate);
      LockSupport.parkNanos(due - System.nanoTime());
      var request = Request.post("/v1/search", bodies.get());
      connections.acquireUninterruptibly();
      long start = System.nanoTime();
      http.send(row.get(ThreadLocalRandom.current().nextInt(row.size())), request)
          .thenAccept(
              reply -> {
                if (reply.isOk()) {
                  took.add(System.nanoTime() - start);
                } else {
                  failed.incrementAndGet();
                }
                connections.release();
              });
    }
    connections.acquireUninterruptibly(CONNECTIONS);
    return took.stream().mapToLong(nanos -> nanos).sorted().toArray();
  }

  /** The µs of each kind of thread, and the TCP segments of this network namespace. */
  static Map<String, Long> counters() throws IOException {
    Map<String, Long> counts = new TreeMap<>();
    for (Thread thread : Thread.getAllStackTraces().keySet()) {
      long cpu = ManagementFactory.getThreadMXBean().getThreadCpuTime(thread.threadId());
      counts.merge(thread.getName().replaceAll("\\b[ab]\\d+|[-\\d]+$", ""), cpu / 1000, Long::sum);
    }
    counts.keySet().retainAll(Set.of("http", "asks", "asks-io"));
    String tcp =
        Files.readAllLines(Path.of("/proc/net/snmp")).stream()
            .filter(line -> line.startsWith("Tcp:"))
            .toList()
            .getLast();
    counts.put("packets", Long.parseLong(tcp.split(" ")[11]));
    return counts;
  }
}
