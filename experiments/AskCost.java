import module java.base;
import java.lang.management.ManagementFactory;
import tessera.cluster.api.Ask;
import tessera.cluster.env.Addressee;
import tessera.cluster.net.Address;
import tessera.cluster.net.PeerNetwork;
import tessera.cluster.net.PeerTls;
import tessera.cluster.secrets.Certificates;
import tessera.server.http.ReadWorkers;
import tessera.store.id.Epoch;
import tessera.store.id.GroupId;
import tessera.store.id.Token;

/**
 * What the channel for asks costs one node of a row of 20 at 12,500 searches a second, with TLS and
 * no searching, for journal/sharing-packets.md. The other 19 talk only to it. Run it as
 * GatherCost.java. Its argument is the least µs between two batches of a gatherer's waves.
 */
class AskCost {
  static final int NODES = 20;
  static final int WAVES_A_SECOND = 12_500 / NODES;
  static final Ask ASK = new Ask(Ask.Kind.SEARCH, 0, new Token(1, Epoch.NONE, 1), new byte[200]);
  static final int REPLY_BYTES = 800;

  static long gapNanos;

  final LongAdder answered = new LongAdder();
  final Set<Thread> ioThreads = ConcurrentHashMap.newKeySet();
  final Set<Thread> workerThreads = ConcurrentHashMap.newKeySet();
  final Queue<Long> waveNanos = new ConcurrentLinkedQueue<>();

  void main(String[] args) throws Exception {
    gapNanos = 1000 * Long.parseLong(args[0]);
    PeerTls tls = PeerTls.of(Certificates.newAuthority());
    List<PeerNetwork> nodes = new ArrayList<>();
    for (int i = 0; i < NODES; i++) {
      nodes.add(PeerNetwork.bind(Address.loopback(17_400 + i), tls, Runnable::run));
      nodes.get(i).asks().answerWith(_ -> CompletableFuture.completedFuture(new byte[REPLY_BYTES]), (_, _) -> false);
    }
    var workers = new ReadWorkers();
    nodes.getFirst().asks().answerWith(_ -> answer(workers), (_, _) -> false);
    Thread gatherer = repeat(WAVES_A_SECOND, nodes.getFirst(), this::gather);
    nodes.stream().skip(1).forEach(node -> repeat(WAVES_A_SECOND, node, _ -> ask(node, 0)));
    for (int i = 0; i < 6; i++) {
      long[] before = {cpu(ioThreads), cpu(workerThreads), cpu(Set.of(gatherer)), packets()};
      answered.reset();
      waveNanos.clear();
      Thread.sleep(3000);
      double asks = answered.sum() * 1e3;
      List<Long> took = waveNanos.stream().sorted().toList();
      System.out.printf(
          "%.0f asks/s; µs for each: I/O %.1f, workers %.1f, gatherer %.1f; %.2f packets;"
              + " a wave's p50 %.2f ms%n",
          asks / 3e3,
          (cpu(ioThreads) - before[0]) / asks,
          (cpu(workerThreads) - before[1]) / asks,
          (cpu(Set.of(gatherer)) - before[2]) / asks,
          (packets() - before[3]) * 1e3 / asks,
          took.isEmpty() ? 0 : took.get(took.size() / 2) / 1e6);
    }
    System.exit(0);
  }

  CompletableFuture<byte[]> answer(ReadWorkers workers) {
    var reply = new CompletableFuture<byte[]>();
    ioThreads.add(Thread.currentThread());
    workers.enqueue(
        () -> {
          workerThreads.add(Thread.currentThread());
          answered.increment();
          reply.complete(new byte[REPLY_BYTES]);
        },
        false);
    return reply;
  }

  void gather(PeerNetwork node) {
    long start = System.nanoTime();
    CompletableFuture.allOf(
            IntStream.range(1, NODES).mapToObj(i -> ask(node, i)).toArray(CompletableFuture[]::new))
        .thenRun(() -> waveNanos.add(System.nanoTime() - start));
  }

  static CompletableFuture<byte[]> ask(PeerNetwork node, int other) {
    return node.asks().ask(new Addressee("n" + other, "127.0.0.1:" + (17_400 + other), GroupId.SOLE), ASK);
  }

  static Thread repeat(int rate, PeerNetwork node, Consumer<PeerNetwork> task) {
    return Thread.ofPlatform()
        .start(
            () -> {
              for (long due = System.nanoTime(), sent = due; ; ) {
                sent = Math.max(due, sent + gapNanos);
                LockSupport.parkNanos(sent - System.nanoTime());
                List<PeerNetwork> batch = new ArrayList<>();
                for (; due <= sent; batch.add(node)) {
                  due += 1 + (long) (ThreadLocalRandom.current().nextExponential() * 1e9 / rate);
                }
                if (gapNanos == 0) {
                  batch.forEach(task);
                } else {
                  node.asks().schedule(Duration.ZERO, () -> batch.forEach(task));
                }
              }
            });
  }

  /** The TCP segments of this network namespace. */
  static long packets() throws IOException {
    List<String> tcp =
        Files.readAllLines(Path.of("/proc/net/snmp")).stream()
            .filter(line -> line.startsWith("Tcp:"))
            .toList();
    return Long.parseLong(tcp.getLast().split(" ")[11]);
  }

  static long cpu(Set<Thread> threads) {
    var times = ManagementFactory.getThreadMXBean();
    return threads.stream().mapToLong(thread -> times.getThreadCpuTime(thread.threadId())).sum();
  }
}
