package tessera.bench.faults;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.time.Duration;
import tessera.bench.traffic.Driver;
import tessera.verify.history.Answer;
import tessera.verify.history.SentBatch;
import tessera.verify.oracle.Json;

/**
 * What a client took from the cluster just before a fault, and brings back after it: a key, a
 * token, a snapshot and a cursor. Ordinary traffic seldom keeps one for that long.
 */
record Keepsake(long takenNanos, String id, SentBatch batch, Answer acknowledgement, Answer page) {
  /** The ten minutes for which a key is promised, less time for a repeat to get through. */
  private static final Duration KEY_LIFETIME = Duration.ofMinutes(9);

  static Keepsake take(Driver driver, int number) throws InterruptedException {
    String id = "keepsake-" + number;
    String lines =
        """
        {"put":{"id":"%s"}}
        {"delete":{"id":"keepsake-%d"}}"""
            .formatted(id, number - 1);
    SentBatch batch = SentBatch.of(id, lines.getBytes(UTF_8));
    long takenNanos = driver.nowNanos();
    Answer acknowledgement = driver.commit(batch);
    return new Keepsake(
        takenNanos,
        id,
        batch,
        acknowledgement,
        driver.search(Driver.anyOf(driver.nodes()), Json.object()));
  }

  boolean keyMustBeRemembered(Driver driver) {
    return driver.nowNanos() - takenNanos < KEY_LIFETIME.toNanos();
  }

  /** This pins no old snapshot. The checker judges the answers. */
  void bringBackKeyAndToken(Driver driver) throws InterruptedException {
    if (keyMustBeRemembered(driver)) {
      driver.commit(batch);
    }
    for (String node : driver.nodes()) {
      driver.get(node, id, Json.object().put("token", acknowledgement.token()));
    }
  }

  /** This renews the snapshot's lease. */
  void bringBackSnapshotAndCursor(Driver driver) {
    if (page.next() != null) {
      for (String node : driver.nodes()) {
        driver.get(node, id, Json.object().put("at", page.seq()));
        driver.search(node, Json.object().put("after", page.next()));
      }
    }
  }
}
