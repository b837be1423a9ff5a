import module java.base;
import java.lang.management.ManagementFactory;
import tessera.cluster.api.Ask;
import tessera.cluster.net.Address;
import tessera.cluster.net.PeerNetwork;
import tessera.cluster.net.PeerTls;
import tessera.cluster.secrets.Certificates;
import tessera.server.http.ReadWorkers;
import tessera.store.id.Epoch;
import tessera.store.id.Token;

/**
 * What the channel for asks costs one node of a row of 16 at 12,500 searches a second, with TLS and
 * no searching, for journal/gatherer.md. The other 15 talk only to it. Run it as GatherCost.java,
 * with no arguments.
 */
class AskCost {
  static final int NODES = 16;
  static final int WAVES_A_SECOND = 12_500 / NODES;
  static final Ask ASK = new Ask(Ask.Kind.SEARCH, 0, new Token(1, Epoch.NONE, 1), new byte[200]);
  static final int REPLY_BYTES = 3000;

  final LongAdder answered = new LongAdder();
  final Set<Thread> ioThreads = ConcurrentHashMap.newKeySet();
  final Set<Thread> workerThreads = ConcurrentHashMap.newKeySet();
  final Queue<Long> waveNanos = new ConcurrentLinkedQueue<>();

  void main() throws Exception {
    PeerTls tls = PeerTls.of(Certificates.newAuthority());
    List<PeerNetwork> nodes = new ArrayList<>();
    for (int i = 0; i < NODES; i++) {
      nodes.add(PeerNetwork.bind(Address.loopback(17_400 + i), tls, Runnable::run));
      nodes.get(i).asks().answerWith(_ -> CompletableFuture.completedFuture(new byte[REPLY_BYTES]));
    }
    var workers = new ReadWorkers();
    nodes.getFirst().asks().answerWith(_ -> answer(workers));
    Thread gatherer = repeat(WAVES_A_SECOND, () -> gather(nodes.getFirst()));
    nodes.stream().skip(1).forEach(node -> repeat(WAVES_A_SECOND, () -> ask(node, 0)));
    for (int i = 0; i < 8; i++) {
      long[] before = {cpu(ioThreads), cpu(workerThreads), cpu(Set.of(gatherer))};
      answered.reset();
      waveNanos.clear();
      Thread.sleep(3000);
      double asks = answered.sum() * 1e3;
      List<Long> took = waveNanos.stream().sorted().toList();
      System.out.printf(
          "%.0f asks/s; µs for each: I/O %.1f, workers %.1f, gatherer %.1f; a wave's p50 %.2f ms%n",
          asks / 3e3,
          (cpu(ioThreads) - before[0]) / asks,
          (cpu(workerThreads) - before[1]) / asks,
          (cpu(Set.of(gatherer)) - before[2]) / asks,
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
    return node.asks().ask("127.0.0.1:" + (17_400 + other), ASK);
  }

  static Thread repeat(int rate, Runnable task) {
    return Thread.ofPlatform()
        .start(
            () -> {
              for (long due = System.nanoTime(); ; task.run()) {
                due += (long) (ThreadLocalRandom.current().nextExponential() * 1e9 / rate);
                LockSupport.parkNanos(due - System.nanoTime());
              }
            });
  }

  static long cpu(Set<Thread> threads) {
    var times = ManagementFactory.getThreadMXBean();
    return threads.stream().mapToLong(thread -> times.getThreadCpuTime(thread.threadId())).sum();
  }
}
