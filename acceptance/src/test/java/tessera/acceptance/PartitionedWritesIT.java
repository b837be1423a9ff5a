package tessera.acceptance;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.stream.Collectors.joining;
import static org.assertj.core.api.Assertions.assertThat;
import static org.junit.jupiter.api.io.CleanupMode.ON_SUCCESS;
import static tessera.bench.traffic.Driver.anyOf;

import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import java.util.concurrent.Callable;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.concurrent.atomic.AtomicLong;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import tessera.bench.cluster.Await;
import tessera.verify.history.Answer;
import tessera.verify.history.SentBatch;
import tessera.verify.oracle.Json;
import tessera.verify.random.RandomBatches;

/**
 * Checkouts, feeds and writes by filter across three partitions, while their leaders are killed.
 */
@Timeout(600)
class PartitionedWritesIT {
  private static final int PARTITIONS = 3;
  private static final int IDS = 200;
  private static final int HOT_LISTINGS = 8;
  private static final int BATCHES_EACH_PHASE = 200;

  private final AtomicLong keys = new AtomicLong();
  private final AtomicLong saved = new AtomicLong();
  private final AtomicLong refused = new AtomicLong();
  private volatile List<String> alive = List.of();
  private volatile boolean open = true;
  private Testbed bed;

  @Test
  void everyBatchIsAppliedWholeAndOnceOrNotAtAll(@TempDir(cleanup = ON_SUCCESS) Path directory)
      throws Exception {
    try (Testbed started = new Testbed(directory, PARTITIONS, 2, Testbed.limits(15, 300, 0));
        ExecutorService threads = Executors.newCachedThreadPool()) {
      bed = started;
      alive = bed.driver.nodes();
      List<Future<?>> clients = startClients(threads);
      try {
        awaitBatches();
        killAndRestart(List.of(builder()));
        killAndRestart(List.of(bed.primary()));
        killAndRestart(List.of(bed.primary(), builder()));
      } finally {
        open = false;
      }
      for (Future<?> client : clients) {
        client.get();
      }
      assertThat(refused).hasPositiveValue();
      bed.assertPromisesKept();
    }
  }

  private List<Future<?>> startClients(ExecutorService threads) {
    RandomBatches feed = new RandomBatches(1, IDS).withVersions(0.3);
    RandomBatches dependent = new RandomBatches(2, IDS).withDependentLines(0.7, true, _ -> true);
    List<Callable<?>> steps = new ArrayList<>();
    steps.add(() -> write(feed.batch(30)));
    steps.add(() -> write(dependent.batch(3)));
    steps.add(() -> bed.driver.search(anyOf(alive), Json.object().put("q", "hot")));
    for (int shopper = 0; shopper < 4; shopper++) {
      Random random = new Random(shopper);
      steps.add(() -> write(checkout(random)));
    }
    return steps.stream().<Future<?>>map(step -> threads.submit(() -> repeat(step))).toList();
  }

  private boolean repeat(Callable<?> step) throws Exception {
    while (open) {
      step.call();
      Thread.sleep(Duration.ofMillis(20));
    }
    return true;
  }

  private static byte[] checkout(Random random) {
    String restock = "{'put':{'id':'hot%d','title':'hot','stock':3}}";
    String sale = "{'patch':{'id':'hot%d'},'add':{'stock':-1},'if':{'stock':{'gt':0}}}";
    return json(
        random
            .ints(1 + random.nextInt(3), 0, HOT_LISTINGS)
            .mapToObj(id -> (random.nextInt(3) == 0 ? restock : sale).formatted(id))
            .collect(joining("\n")));
  }

  /** Repeats a batch under one key until it has a final answer. */
  private Answer write(byte[] body) throws InterruptedException {
    SentBatch batch = SentBatch.of("key-" + keys.incrementAndGet(), body);
    long deadline = System.nanoTime() + Testbed.PATIENCE.toNanos();
    while (true) {
      Answer answer = bed.driver.write(anyOf(alive), batch);
      if (answer.isOk() || answer.isRemembered()) {
        (answer.isOk() ? saved : refused).incrementAndGet();
        return answer;
      }
      assertThat(System.nanoTime() - deadline).as("time over, with %s", answer).isNegative();
      Thread.sleep(Duration.ofMillis(50));
    }
  }

  private void killAndRestart(List<String> victims) throws Exception {
    alive = bed.driver.nodes().stream().filter(node -> !victims.contains(node)).toList();
    long killedNanos = System.nanoTime();
    for (String victim : victims) {
      bed.kill(victim);
    }
    String everywhere =
        IntStream.range(0, 30)
            .mapToObj("{'put':{'id':'probe%d'}}"::formatted)
            .collect(joining("\n"));
    assertThat(write(json(everywhere)).isOk()).isTrue();
    System.out.printf(
        "Writes were back %d ms after %s was killed%n",
        (System.nanoTime() - killedNanos) / 1_000_000, victims);
    awaitBatches();
    for (String victim : victims) {
      bed.cluster.node(victim).start();
    }
    Await.until(
        "every group to have two standbys",
        Testbed.PATIENCE,
        () -> bed.driver.nodesWithRole("standby").size() == 2 * (PARTITIONS + 1));
    alive = bed.driver.nodes();
  }

  private void awaitBatches() throws InterruptedException {
    long wanted = saved.get() + BATCHES_EACH_PHASE;
    Await.until("batches to be saved", Testbed.PATIENCE, () -> saved.get() >= wanted);
  }

  private String builder() {
    return Eventually.first("a builder", () -> bed.driver.nodesWithRole("builder"));
  }

  private static byte[] json(String text) {
    return text.replace('\'', '"').getBytes(UTF_8);
  }
}
