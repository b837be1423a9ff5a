import module java.base;
import java.lang.management.ManagementFactory;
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
 */
class GatherCost {
  static final int SHOPPERS = 32;
  static final int SECONDS = 8;

  final AtomicLong searches = new AtomicLong();
  final List<String> row = new ArrayList<>();
  Market market;

  void main(String[] args) throws Exception {
    int partitions = Integer.parseInt(args[2]);
    int listings = Integer.parseInt(args[3]);
    market = new Market(1, listings);
    System.setProperty("http.maxConnections", "" + SHOPPERS);
    start(Address.parse(args[0]), Path.of(args[1]), partitions);
    load(listings);
    for (int i = 0; i < 5; i++) {
      search(100_000);
    }
    for (int i = 4; i < args.length; i++) {
      Map<String, Long> beforeIdle = cpuByKind();
      Thread.sleep(SECONDS * 1000 / 2);
      Map<String, Long> before = cpuByKind();
      long[] nanos = search(Integer.parseInt(args[i]));
      Map<String, Long> micros = cpuByKind();
      micros.keySet().retainAll(Set.of("http", "asks", "asks-io"));
      Map<String, Long> idle = new TreeMap<>(micros);
      idle.replaceAll((kind, _) -> 2 * (before.get(kind) - beforeIdle.get(kind)));
      micros.replaceAll(
          (kind, cpu) -> (cpu - before.get(kind) - idle.get(kind)) / 1000 / nanos.length);
      idle.replaceAll((_, cpu) -> cpu / SECONDS / 1_000_000);
      System.out.printf(
          "RESULT P=%d %d/s p50=%.1f p99=%.1f ms, µs a search: %s, beside idle ms a second: %s%n",
          partitions,
          nanos.length / SECONDS,
          nanos[nanos.length / 2] / 1e6,
          nanos[nanos.length * 99 / 100] / 1e6,
          micros,
          idle);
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

  /** Gives the times that they took, in order. */
  long[] search(int rate) {
    return IntStream.range(0, SHOPPERS)
        .mapToObj(n -> CompletableFuture.supplyAsync(() -> shop(n, rate), task -> new Thread(task).start()))
        .toList()
        .stream()
        .flatMapToLong(CompletableFuture::join)
        .sorted()
        .toArray();
  }

  LongStream shop(int number, int rate) {
    var client = new NodeClient(row.get(number % row.size()));
    var took = LongStream.builder();
    long due = System.nanoTime();
    for (long end = due + SECONDS * 1_000_000_000L; System.nanoTime() < end; ) {
      due += (long) (ThreadLocalRandom.current().nextExponential() * 1e9 * SHOPPERS / rate);
      LockSupport.parkNanos(due - System.nanoTime());
      String body = market.search(searches.getAndIncrement()).body();
      long start = System.nanoTime();
      try {
        if (client.search(body).isOk()) {
          took.add(System.nanoTime() - start);
        }
      } catch (IOException e) {
        throw new UncheckedIOException(e);
      }
    }
    return took.build();
  }

  static Map<String, Long> cpuByKind() {
    Map<String, Long> nanos = new TreeMap<>();
    for (Thread thread : Thread.getAllStackTraces().keySet()) {
      long cpu = ManagementFactory.getThreadMXBean().getThreadCpuTime(thread.threadId());
      nanos.merge(thread.getName().replaceAll("\\b[ab]\\d+|[-\\d]+$", ""), cpu, Long::sum);
    }
    return nanos;
  }
}
