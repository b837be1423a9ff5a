package tessera.bench.faults;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.stream.Collectors.joining;

import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.LongFunction;
import java.util.stream.LongStream;
import tessera.bench.cluster.Address;
import tessera.bench.traffic.Driver;
import tessera.bench.workload.Workload;
import tessera.client.NodeClient;
import tessera.client.Reply;

/**
 * Clients that never wait for anything but an answer. Only counts are kept, since half an hour of
 * this would not fit in a history. Requests are made beforehand, to leave the cores to the cluster.
 */
final class Flood implements AutoCloseable {
  private static final int BATCH_LINES = 1000;
  private static final String TITLE = "\"title\":\"";
  private static final int DISTINCT_BATCHES = 500;
  private static final Duration CALL_TIMEOUT = Duration.ofSeconds(30);
  private static final Duration AFTER_A_REFUSAL = Duration.ofMillis(100);
  private static final int MAX_TRIES = 6000;
  private static final String COSTLY_SEARCH =
      """
      {"count_up_to": "all", "facets": ["brand", "category"], "sort": "price:asc"}""";

  private interface Call {
    Reply on(NodeClient node) throws IOException;
  }

  private interface Step {
    void run() throws InterruptedException;
  }

  private final List<NodeClient> nodes;
  private final Workload workload;
  private final List<Thread> clients = new ArrayList<>();
  private final Map<String, Long> answers = new ConcurrentHashMap<>();
  private final AtomicLong batches = new AtomicLong();
  private volatile boolean stopping;

  Flood(List<Address> addresses, Workload workload) {
    nodes = addresses.stream().map(node -> node.client(CALL_TIMEOUT)).toList();
    this.workload = workload;
  }

  void load(long listings) throws InterruptedException {
    for (long from = 0; from < listings; from += BATCH_LINES) {
      commit(batch(from, n -> "{\"put\":" + workload.listing(n) + "}"));
    }
  }

  void start(int writers, int searchers) {
    List<String> bodies =
        LongStream.range(0, DISTINCT_BATCHES)
            .mapToObj(n -> batch(n * BATCH_LINES, workload::write))
            .toList();
    repeat(writers, () -> commit(retitled(Driver.anyOf(bodies))));
    repeat(searchers, () -> ask("search", node -> node.search(COSTLY_SEARCH)));
  }

  /** Returns once every batch that was begun has been acknowledged or given up. */
  void finish() throws InterruptedException {
    stopping = true;
    for (Thread client : clients) {
      client.join();
    }
  }

  long batchesAcknowledged() {
    return answers.getOrDefault("write ok", 0L);
  }

  SortedMap<String, Long> answers() {
    return new TreeMap<>(answers);
  }

  @Override
  public void close() {
    stopping = true;
    clients.forEach(Thread::interrupt);
    nodes.forEach(NodeClient::close);
  }

  private void repeat(int count, Step step) {
    Runnable client =
        () -> {
          try {
            while (!stopping) {
              step.run();
            }
          } catch (InterruptedException closed) {
            Thread.currentThread().interrupt();
          }
        };
    for (int i = 0; i < count; i++) {
      clients.add(Thread.startVirtualThread(client));
    }
  }

  private void commit(String lines) throws InterruptedException {
    byte[] body = lines.getBytes(UTF_8);
    String key = "flood-" + batches.incrementAndGet();
    for (int i = 0; i < MAX_TRIES; i++) {
      if (ask("write", node -> node.write(body, key))) {
        return;
      }
    }
    answers.merge("write given up", 1L, Long::sum);
  }

  private boolean ask(String kind, Call call) throws InterruptedException {
    String outcome;
    try {
      Reply reply = call.on(Driver.anyOf(nodes));
      outcome = reply.isOk() ? "ok" : reply.code();
    } catch (IOException e) {
      outcome = "no_answer";
    }
    answers.merge(kind + " " + outcome, 1L, Long::sum);
    if (!outcome.equals("ok")) {
      Thread.sleep(AFTER_A_REFUSAL);
    }
    return outcome.equals("ok");
  }

  /** A put that is sent again unchanged costs nothing, so each title gains a word that varies. */
  private String retitled(String lines) {
    return lines.replace(TITLE, TITLE + "lot" + batches.get() % 1000 + " ");
  }

  private static String batch(long from, LongFunction<String> line) {
    return LongStream.range(from, from + BATCH_LINES).mapToObj(line).collect(joining("\n"));
  }
}
