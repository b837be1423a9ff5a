package tessera.bench.traffic;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.time.Duration;
import java.util.List;
import tessera.verify.history.Answer;
import tessera.verify.history.SentBatch;
import tessera.verify.oracle.Json;
import tools.jackson.databind.JsonNode;

/**
 * Times a write from when it was due until a search finds it, on every replica. The searches start
 * at the acknowledgement, so the figure is an upper bound.
 */
final class Probes {
  private static final Duration GIVE_UP_AFTER = Duration.ofSeconds(30);
  private static final Duration RETRY_INTERVAL = Duration.ofMillis(50);

  private final Driver driver;
  private final List<String> replicas;
  private final Latencies latencies = new Latencies();
  private volatile boolean stopping;

  Probes(Driver driver, List<String> replicas) {
    this.driver = driver;
    this.replicas = replicas;
  }

  void send(long number, long dueNanos) throws InterruptedException {
    String word = "probe" + number;
    String put = "{\"put\":{\"id\":\"" + word + "\",\"title\":\"" + word + "\"}}";
    Answer ack = driver.commit(SentBatch.of(word, put.getBytes(UTF_8)));
    JsonNode search = Json.object().put("q", word).put("token", ack.token());
    Pacer.Task onReplica = (i, _) -> awaitHit(replicas.get((int) i), search, dueNanos);
    int count = replicas.size();
    new Pacer(driver, Double.POSITIVE_INFINITY, count, count, onReplica).join();
  }

  /** A probe that was given up counts with the time that it had waited. */
  Latencies latencies() {
    return latencies;
  }

  void stop() {
    stopping = true;
  }

  private void awaitHit(String replica, JsonNode search, long dueNanos)
      throws InterruptedException {
    while (driver.search(replica, search).json().path("hits").isEmpty()
        && driver.nowNanos() - dueNanos < GIVE_UP_AFTER.toNanos()
        && !stopping) {
      Thread.sleep(RETRY_INTERVAL);
    }
    latencies.record(replica, driver.nowNanos() - dueNanos);
  }
}
